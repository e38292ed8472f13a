// Collects every router's status and links into one JSON document. It polls only when a browser asks, and at
// most once an interval however many ask, so a closed page costs the routers nothing.
#pragma once

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <boost/asio/steady_timer.hpp>

#include "client/api_client.h"

namespace pomona {

class NetworkPoller {
 public:
  // Receives {"interval_ms", "routers": [{"name", "status", "links", "error", "refused"}]}. "status" and
  // "links" are the router's own responses. If one is missing, "error" is the cause, and "refused" tells an
  // error response from silence.
  using DocumentHandler = std::function<void(const std::string&)>;

  // Returns a client on the poller's io_context, or nullptr if the inventory has not changed since the last
  // call.
  using ClientLoader = std::function<std::unique_ptr<ApiClient>()>;

  // Calls `load_client` now, when it must return a client, and before each round.
  NetworkPoller(boost::asio::io_context& io, ClientLoader load_client);

  [[nodiscard]] ApiClient& get_client() { return *client_; }

  // Calls `handle_document` with the result of the running round, or else of the next one.
  void request_document(DocumentHandler handle_document);

 private:
  struct RouterState {
    std::string name;
    bool is_pending = false;
    std::string fields;  // The members of its JSON object, other than the name.
  };

  void update_client();
  void start_round();
  void poll_router(RouterState& router);
  void finish_router(RouterState& router, std::string fields);
  void finish_round();

  ClientLoader load_client_;
  std::unique_ptr<ApiClient> client_;
  Duration interval_{};
  boost::asio::steady_timer start_timer_;
  boost::asio::steady_timer deadline_timer_;
  std::chrono::steady_clock::time_point round_start_;
  bool is_round_running_ = false;
  std::vector<RouterState> routers_;
  std::size_t pending_count_ = 0;
  std::vector<DocumentHandler> handlers_;
};

}  // namespace pomona
