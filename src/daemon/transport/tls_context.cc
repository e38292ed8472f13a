#include "daemon/transport/tls_context.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <span>

#include "formats/config/tls_group.h"

namespace pomona {
namespace {

std::array<unsigned char, SHA256_DIGEST_LENGTH> derive_bytes(std::string_view label,
                                                             std::string_view secret) {
  const std::string input = fmt::format("pomona {} {}", label, secret);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), digest.data());
  return digest;
}

NetworkKey derive_key(std::string_view secret) {
  const auto id_bytes = derive_bytes("id", secret);
  return {.id = fmt::format("{:02x}", fmt::join(std::span(id_bytes).first(8), "")),
          .secret = derive_bytes("key", secret)};
}

}  // namespace

tl::expected<TlsContext, std::string> TlsContext::create(const std::string& group,
                                                         const std::vector<std::string>& secrets) {
  TlsContext context;
  context.group_ = group;
  context.handle_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* handle = context.get_handle();
  // The protocol fixes the version, so the host's maximum does not apply. A pre-shared key is bound to one
  // hash function, so the suite is fixed too.
  if (handle == nullptr || SSL_CTX_set_min_proto_version(handle, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_max_proto_version(handle, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256") != 1) {
    return tl::unexpected(fmt::format("cannot set up TLS 1.3: {}", take_tls_error()));
  }
  if (const auto result = set_tls_group(handle, group); !result) {
    return tl::unexpected(result.error());
  }
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(handle, SSL_OP_NO_TLSv1_3 | SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // An idle connection then holds neither of its 17 KB record buffers.
  SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS);
  for (const std::string& secret : secrets) {
    context.keys_.push_back(derive_key(secret));
  }
  return context;
}

std::string take_tls_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason == nullptr ? "no reason given" : reason;
}

}  // namespace pomona
