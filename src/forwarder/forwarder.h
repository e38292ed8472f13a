// Keeps one bridge equal to one router's forwarding table. It outlasts restarts of both, and meanwhile leaves
// the flows in the switch, until their lease ends. See docs/forwarding.md.
#pragma once

#include "client/api_client.h"
#include "forwarder/switch_connection.h"

namespace pomona {

struct ForwarderOptions {
  std::string router;
  std::string socket_path;
  BridgeOptions bridge;
  // Called for each attempt to read the table, so a new token or address takes effect.
  std::function<tl::expected<std::unique_ptr<ApiClient>, std::string>()> create_client;
  std::function<void(const std::string&)> write_log;
};

class Forwarder {
 public:
  Forwarder(boost::asio::io_context& io, ForwarderOptions options);

 private:
  void read_table();
  void follow_table(ForwardingView table, TimePoint request_time);
  void lose_router(const std::string& message, Duration retry_delay = std::chrono::milliseconds(100));
  // Returns whether the mirror has every change of `page`.
  bool apply_page(ApiResult<EventPage> page);
  void confirm_mirror();
  void run_tick();
  void program_switch();
  void handle_commit();
  void send_acknowledgment();
  // Logs `message` unless it is the latest one about the same peer.
  void log_change(std::string& last_message, std::string message) const;
  [[nodiscard]] EventQuery make_event_query() const;

  ForwarderOptions options_;
  FlowTable flows_;
  boost::asio::steady_timer retry_timer_;
  boost::asio::steady_timer tick_timer_;

  std::unique_ptr<ApiClient> client_;
  bool is_following_ = false;
  std::uint64_t last_event_number_ = 0;
  // The versions of the table that the mirror has, that the switch is given and has, and that the router
  // knows of.
  std::optional<AcknowledgeForwarding> mirrored_;
  std::optional<AcknowledgeForwarding> committing_;
  std::optional<AcknowledgeForwarding> programmed_;
  std::optional<AcknowledgeForwarding> acknowledged_;
  bool is_acknowledging_ = false;

  TimePoint confirmation_time_;  // The mirror has every change until this time.
  TimePoint next_confirmation_time_;
  bool needs_lease_ = false;
  bool needs_all_flows_ = true;

  std::string last_router_message_;
  std::string last_switch_message_;
  std::set<std::string> logged_missing_ports_;
  SwitchConnection switch_;
};

}  // namespace pomona
