#include "formats/config/tls_group.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>

namespace pomona {

tl::expected<void, std::string> set_tls_group(SSL_CTX* context, const std::string& group) {
  if (SSL_CTX_set1_groups_list(context, group.c_str()) != 1) {
    ERR_clear_error();
    return tl::unexpected(
        fmt::format("tls_group: OpenSSL has no group \"{}\"; use X25519, P-256 or P-384", group));
  }
  return {};
}

tl::expected<void, std::string> validate_tls_group(const std::string& group) {
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  return set_tls_group(context.get(), group);
}

}  // namespace pomona
