// The TLS versions and ciphers of the API, for its server and its client.
#pragma once

#include <openssl/ssl.h>

namespace pomona {

// Limits `context` to TLS 1.2 or later, with forward secrecy and authenticated encryption. It enables no
// version or cipher that the host's OpenSSL configuration disables. `context` must come from SSL_CTX_new:
// Asio's constructor that takes a method lowers the minimum to TLS 1.0.
void restrict_tls_context(SSL_CTX* context);

}  // namespace pomona
