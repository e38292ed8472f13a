#include "http/server/service.h"

#include <openssl/crypto.h>

#include <nlohmann/json.hpp>

#include "formats/api/json.h"

namespace pomona {

HttpResponse make_error_response(unsigned status, std::string_view code, std::string_view message) {
  return {.status = status, .body = format_json({{"error", {{"code", code}, {"message", message}}}}) + '\n'};
}

HttpResponse make_retry_response(std::string_view code, std::string_view message) {
  HttpResponse response = make_error_response(503, code, message);
  response.headers.emplace_back("Retry-After", "1");
  return response;
}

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
