#include "http/stream/tls_policy.h"

#include <string>

namespace pomona {

void restrict_tls_context(SSL_CTX* context) {
  // This selects ciphers of TLS 1.2 only. Those of TLS 1.3 have NID_kx_any, and a list of their own.
  std::string cipher_list;
  const STACK_OF(SSL_CIPHER)* ciphers = SSL_CTX_get_ciphers(context);
  for (int index = 0; index < sk_SSL_CIPHER_num(ciphers); ++index) {
    const SSL_CIPHER* cipher = sk_SSL_CIPHER_value(ciphers, index);
    if (SSL_CIPHER_get_kx_nid(cipher) == NID_kx_ecdhe && SSL_CIPHER_is_aead(cipher) == 1) {
      cipher_list.append(SSL_CIPHER_get_name(cipher)).append(":");
    }
  }
  const int min_version = cipher_list.empty() ? TLS1_3_VERSION : TLS1_2_VERSION;
  if (SSL_CTX_get_min_proto_version(context) < min_version) {
    SSL_CTX_set_min_proto_version(context, min_version);
  }
  if (!cipher_list.empty()) {
    SSL_CTX_set_cipher_list(context, cipher_list.c_str());
  }
}

}  // namespace pomona
