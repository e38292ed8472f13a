// The setting tls_group, whose values OpenSSL defines.
#pragma once

#include <openssl/types.h>

#include <string>
#include <tl/expected.hpp>

namespace pomona {

tl::expected<void, std::string> set_tls_group(SSL_CTX* context, const std::string& group);
tl::expected<void, std::string> validate_tls_group(const std::string& group);

}  // namespace pomona
