#include "http/server/service.h"

#include <openssl/crypto.h>

namespace pomona {

bool is_same_token(std::string_view presented, std::string_view expected) {
  return !expected.empty() && presented.size() == expected.size() &&
         CRYPTO_memcmp(presented.data(), expected.data(), expected.size()) == 0;
}

HttpResponse make_unauthorized_response() {
  HttpResponse response =
      make_error_response(401, "unauthorized", "the Authorization header has no valid Bearer token");
  response.headers.emplace_back("WWW-Authenticate", "Bearer");
  return response;
}

}  // namespace pomona
