// Keeps one bridge equal to one router's forwarding table. It outlasts restarts of both, and meanwhile leaves
// the flows in the switch, until their lease ends. See docs/forwarding.md.
#pragma once

#include "client/api_client.h"
#include "forwarder/switch_connection.h"
#include "forwarder/switch_programmer.h"

namespace pomona {

struct ForwarderOptions {
  std::string router;  // If it is empty, the first client names it.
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
  void handle_switch_failure(const std::string& message);
  void set_switch_error(std::string error);
  void send_acknowledgment();
  void send_report();
  // Logs `message` unless it is the latest one about the same peer.
  void log_change(std::string& last_message, std::string message) const;
  [[nodiscard]] EventQuery make_event_query() const;

  ForwarderOptions options_;
  SwitchProgrammer programmer_;
  boost::asio::steady_timer retry_timer_;
  boost::asio::steady_timer tick_timer_;

  std::unique_ptr<ApiClient> client_;
  bool is_following_ = false;
  std::uint64_t last_event_number_ = 0;
  // The versions of the table that the mirror has, and that the router knows to be programmed.
  std::optional<AcknowledgeForwarding> mirrored_;
  std::optional<AcknowledgeForwarding> acknowledged_;
  bool is_acknowledging_ = false;

  std::string switch_error_;  // Empty once the switch is verified.
  TimePoint next_error_report_time_;
  std::optional<ReportSwitch> unsent_report_;
  bool is_reporting_ = false;

  TimePoint next_confirmation_time_;

  std::string last_router_message_;
  std::string last_switch_message_;
  SwitchConnection switch_;
};

}  // namespace pomona
