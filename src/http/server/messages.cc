#include "http/server/messages.h"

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

}  // namespace pomona
