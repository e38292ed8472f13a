// What the HTTP server needs from the daemon. Every call is made on the event-loop thread, outside the
// daemon's own handlers, so an implementation begins a slice (which expires leases) before it touches the
// router.
#pragma once

#include <functional>

#include "core/model/commands.h"
#include "core/model/emulation_state.h"
#include "core/model/forwarding.h"
#include "core/model/link_summary.h"
#include "daemon/http/record_backend.h"

namespace pomona {

class ApiBackend {
 public:
  // Called exactly once, before or after the call that received it returns. It never calls the backend.
  using ReplyHandler = std::function<void(Reply)>;

  virtual ~ApiBackend() = default;

  // A batch makes many of these calls in a row, so the slice should end later, not inside each call.
  virtual void submit_command(Command command, ReplyHandler handle_reply,
                              std::function<bool()> is_abandoned) = 0;
  // Reads the configuration file again. An invalid file gives kInvalidRequest, and changes nothing.
  virtual void reload_configuration(ReplyHandler handle_reply) = 0;
  // Applies all of `changes` or none: kNotFound for an unknown link, kRefused if emulation is not enabled.
  // With `due_time`, it applies them then, and gives kRefused unless that is in the near future.
  virtual Reply set_emulation(const std::vector<LinkEmulation>& changes,
                              std::optional<UnixTime> due_time) = 0;

  // The first `max_count` tunnels whose names follow `after_name`.
  virtual tl::expected<std::vector<TunnelView>, CommandError> get_tunnel_page(std::string_view after_name,
                                                                              std::size_t max_count) = 0;
  virtual tl::expected<TunnelView, CommandError> get_tunnel(std::string_view name) = 0;
  virtual std::vector<LinkView> get_links() = 0;
  virtual std::vector<LinkSummary> get_link_summaries() = 0;
  virtual DatabaseView get_database() = 0;
  virtual std::vector<RouteView> get_routes() = 0;
  // From the first call on, the router publishes each change of the table as an event.
  virtual ForwardingView get_forwarding_table() = 0;
  virtual void start_label_quarantine() = 0;
  // The daemon may add counters of its own. /metrics exports each as pomona_NAME_total.
  virtual StatusView get_status() = 0;
  virtual RecordBackend& get_records() = 0;

  virtual void log_warning(std::string_view event, std::string_view message) = 0;
};

}  // namespace pomona
