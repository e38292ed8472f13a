// What an HttpListener serves, such as a router's API or the dashboard. It is free of sockets and of Beast.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "core/model/units.h"

namespace pomona {

enum class Access : std::uint8_t { kNone, kReadOnly, kAdmin };

struct HttpRequest {
  std::string method;  // GET for a HEAD request, whose response the connection sends without its body.
  std::string target;
  std::map<std::string, std::string, std::less<>> preconditions;  // The If-* fields, by their standard name.
  std::string body;
  Access access = Access::kNone;
  std::string user;                  // Who has sent a request with admin access.
  bool is_memory_exhausted = false;  // The server has no memory to spare for a large snapshot.
  // Whether the client has closed the connection, or its own side of it.
  std::function<bool()> is_abandoned = [] { return false; };
  std::string router_name;      // For which the request is meant, or empty.
  bool is_from_backup = false;  // See kFromBackupField.
};

// A response body that is produced in slices. The connection asks for a slice only once the previous one is
// sent, so a large body neither blocks the event loop nor exists in memory as a whole.
class BodySource {
 public:
  // The links wait while a slice is encoded. With its framing, it fits one TLS record.
  static constexpr std::size_t kSliceBytes = 15'000;

  enum class Progress : std::uint8_t {
    kMore,
    kWaiting,  // The source calls request_slice once it has more.
    kFinished,
    kFailed,  // The connection closes, so the client sees that the body is incomplete.
  };

  virtual ~BodySource() = default;

  // Appends a bounded number of bytes, usually about kSliceBytes, and possibly nothing.
  virtual Progress produce_slice(std::string& slice) = 0;
  // An endless body ends only with its connection.
  [[nodiscard]] virtual bool is_endless() const { return false; }
  // Appends bytes without content to an endless body that has been silent for the heartbeat interval.
  virtual void append_heartbeat(std::string& /*slice*/) {}

  void set_slice_requester(std::function<void(Duration)> requester) { requester_ = std::move(requester); }

 protected:
  // Makes the connection call produce_slice after `delay`, and never from inside this call.
  void request_slice(Duration delay = {}) const { requester_(delay); }

 private:
  std::function<void(Duration)> requester_;
};

struct HttpResponse {
  unsigned status = 200;
  std::string_view content_type = "application/json";
  std::vector<std::pair<std::string_view, std::string>> headers;
  std::string body;
  std::shared_ptr<BodySource> source;  // Replaces `body`.
  // The size of a large snapshot behind the response, even if little of it is sent.
  std::size_t snapshot_bytes = 0;
};

using ResponseHandler = std::function<void(HttpResponse)>;

// From the header of a request. A missing field is empty.
struct Credentials {
  std::string host;
  std::string token;  // Of the Bearer scheme.
};

enum class ClientProblem : std::uint8_t { kAccessDenied, kConnectionLimit, kMemoryLimit };

class HttpService {
 public:
  virtual ~HttpService() = default;

  // Returns what the client may do, or the response that refuses it before its body is read.
  [[nodiscard]] virtual tl::expected<Access, HttpResponse> authorize(
      const Credentials& credentials) const = 0;
  // Names the client of `credentials`, which give admin access.
  [[nodiscard]] virtual std::string identify_user(const Credentials& /*credentials*/) const { return {}; }
  // Calls `respond` exactly once, before or after it returns. `request` lives as long as a copy of `respond`.
  virtual void handle_request(const HttpRequest& request, const ResponseHandler& respond) = 0;
  // Whether a GET of `target` is small and quick. It is then served beyond the limit of connections with a
  // token.
  [[nodiscard]] virtual bool is_health_check(std::string_view /*target*/) const { return false; }
  // Whether an admin's request for `target` may use the reserved connections, which other clients can neither
  // displace nor keep from their memory.
  [[nodiscard]] virtual bool is_critical_call(std::string_view /*target*/) const { return false; }
  // For the operator's log.
  virtual void report_problem(ClientProblem /*problem*/, std::string_view /*message*/) {}
};

// The time that this takes depends on the lengths only. An empty token matches nothing.
bool is_same_token(std::string_view presented, std::string_view expected);

// For the errors of the HTTP layer, which have no ErrorCode.
HttpResponse make_error_response(unsigned status, std::string_view code, std::string_view message);
// Status 503 with Retry-After, which tells the client that its request has not started.
HttpResponse make_retry_response(std::string_view code, std::string_view message);
HttpResponse make_unauthorized_response();

}  // namespace pomona
