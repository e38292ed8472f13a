// Collects the last day's outages of all head-ends, and summarizes them by failure. It asks only when a
// browser does, and spends about a tenth of the time on it however many ask.
#pragma once

#include "client/api_client.h"

namespace pomona {

class FailureTimeline {
 public:
  // Receives {"from_unix_us", "to_unix_us", "failures", "omitted_count", "unanswered", "truncated",
  // "unrecorded"}. See summarize_failures. The last three name the head-ends that did not answer, that have
  // more outages than one page, and that lack records.
  using DocumentHandler = std::function<void(const std::string&)>;

  explicit FailureTimeline(boost::asio::io_context& io) : io_(io) {}

  void request_document(ApiClient& client, DocumentHandler handle_document);

 private:
  struct Round;

  static void ask_next_router(ApiClient& client, const std::shared_ptr<Round>& round);

  // A round may outlast this object and the client.
  struct State {
    std::string document;
    std::chrono::steady_clock::time_point expiry;
    std::vector<DocumentHandler> handlers;
  };

  boost::asio::io_context& io_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace pomona
