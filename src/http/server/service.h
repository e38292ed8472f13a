// What an HttpListener serves: a router's API, or the dashboard.
#pragma once

#include <tl/expected.hpp>

#include "http/server/messages.h"

namespace pomona {

// From the header of a request. A missing field is empty.
struct Credentials {
  std::string host;
  std::string token;  // Of the Bearer scheme.
};

enum class ClientProblem : std::uint8_t { kAccessDenied, kConnectionLimit };

class HttpService {
 public:
  virtual ~HttpService() = default;

  // Returns what the client may do, or the response that refuses it before its body is read.
  [[nodiscard]] virtual tl::expected<Access, HttpResponse> authorize(
      const Credentials& credentials) const = 0;
  // Calls `respond` exactly once, before or after it returns. `request` lives as long as a copy of `respond`.
  virtual void handle_request(const HttpRequest& request, const ResponseHandler& respond) = 0;
  // For the operator's log.
  virtual void report_problem(ClientProblem /*problem*/, std::string_view /*message*/) {}
};

// The time that this takes depends on the lengths only. An empty token matches nothing.
bool is_same_token(std::string_view presented, std::string_view expected);

HttpResponse make_unauthorized_response();

}  // namespace pomona
