// The calls of the HTTP API as a client makes them: a request, and how to decode its response.
#pragma once

#include <functional>
#include <span>

#include "core/model/events.h"
#include "core/model/records.h"
#include "formats/api/bodies.h"

namespace pomona {

template <typename Value>
using ApiResult = tl::expected<Value, CommandError>;

struct ApiRequest {
  std::string method;
  std::string target;
  std::string body;
  std::optional<std::uint64_t> expected_revision;  // Sent as If-Match or If-None-Match.
  bool honors_retry_after = true;                  // If the client's options do too.
  bool is_from_backup = false;                     // Sent as kFromBackupField.
};

struct ApiResponse {
  unsigned status = 0;
  std::string body;
  std::optional<UnixTime> applied_time;  // From kAppliedTimeHeader.
};

template <typename Value>
struct ApiCall {
  ApiRequest request;
  ApiResult<Value> (*decode_response)(const ApiResponse&) = nullptr;
};

struct EventQuery {
  std::uint64_t after = 0;
  std::vector<EventKind> kinds;          // Empty selects every kind.
  std::optional<std::uint64_t> boot_id;  // The boot to which `after` refers.
};

// Reconfigure becomes a reload: the router reads its own configuration file, and `settings` is not sent.
ApiCall<CommandResult> make_command_call(const Command& command);
ApiCall<CommandResult> make_reload_call();
ApiCall<CommandResult> make_ping_call();
// Applies all of `changes` in one step, now or at `due_time`. The result is the time of that step.
ApiCall<UnixTime> make_emulation_call(const std::vector<LinkEmulation>& changes,
                                      std::optional<UnixTime> due_time = std::nullopt);

ApiCall<StatusView> make_status_call();
ApiCall<std::vector<TunnelView>> make_tunnels_call();
ApiCall<TunnelView> make_tunnel_call(std::string_view name);
// Without reservations the response is small, and LinkView::reservations is empty.
ApiCall<std::vector<LinkView>> make_links_call(bool includes_reservations = true);
// A non-empty `origin` selects the records and the link directions of that router.
ApiCall<DatabaseView> make_database_call(std::string_view origin = {});
// A non-empty `destination` selects the route to that router.
ApiCall<std::vector<RouteView>> make_routes_call(std::string_view destination = {});
ApiCall<std::vector<Drain>> make_drains_call();
ApiCall<std::vector<DrainView>> make_drain_views_call();
ApiCall<OutagePage> make_outages_call(const RecordQuery& query);
ApiCall<AvailabilityReport> make_availability_call(const RecordQuery& query);
ApiCall<ChangeList> make_changes_call(const RecordQuery& query);
ApiCall<ForwardingView> make_forwarding_call();
ApiCall<EventPage> make_events_call(const EventQuery& query);

// The responses of these two calls are streams of JSON lines.
ApiRequest make_batch_request(std::span<const PutTunnel> tunnels);
ApiRequest make_follow_request(const EventQuery& query, std::chrono::milliseconds batching_interval);
ApiResult<BatchLine> parse_batch_line(std::string_view line);
ApiResult<EventPage> parse_follow_line(std::string_view line);
// The error of a stream that has ended without all of its lines.
CommandError decode_stream_error(const ApiResponse& response);

}  // namespace pomona
