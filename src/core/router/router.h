// One router: the protocol modules, connected. It does no I/O, reads no clock and starts no thread.
//
// A host (the daemon or the simulator) drives it in slices:
//   1. begin_slice(now), which expires leases before any input or query is handled;
//   2. any number of handle_*, submit_command and get_* calls;
//   3. finish_slice(), which runs deferred work and returns what the host must do.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "core/model/link_summary.h"
#include "core/model/outage_batch.h"
#include "core/model/output.h"
#include "core/model/records.h"

namespace pomona {

class LivenessChannel;

// A host submits no more in one slice, so that links are read and written during a burst.
inline constexpr std::size_t kMaxCommandsPerSlice = 256;

class Router {
 public:
  // find_directory_conflict(settings, stored_state) must be nullopt.
  // `seed` determines the boot ID and every random choice, so a daemon draws a new one for each start.
  Router(RouterSettings settings, const StoredState& stored_state, std::uint64_t seed, Instant now);
  ~Router();
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;

  // A frame that waited for a late router may prove that its lease is still valid. So the host shows each
  // frame that the next slice will handle before it begins that slice, with the same `now`.
  void preview_link_frame(Instant now, LinkId link, std::string_view bytes);
  void begin_slice(Instant now);
  [[nodiscard]] Output finish_slice();
  // Optional. Lets the next slice reuse the memory of an `output` that the host has performed.
  void recycle_output(Output output);

  // Each link is one authenticated, ordered stream of frames, opened by the end with the smaller name. A new
  // connection replaces the previous one. A malformed frame closes its connection and raises an alarm.
  void handle_link_connected(LinkId link);
  void handle_link_closed(LinkId link, std::string_view cause);
  // `arrival_time` is for a frame that has waited. It must not precede the sending of the frame.
  void handle_link_frame(LinkId link, std::string_view bytes, TimePoint arrival_time = kNever);
  // A datagram of the link's current connection, which may be lost, duplicated or reordered. It needs a
  // preview like a frame.
  void handle_link_datagram(LinkId link, std::string_view bytes, TimePoint arrival_time = kNever);
  // One of the neighbor's Output::restart_datagrams.
  void handle_restart_datagram(LinkId link, std::string_view bytes);
  // While a connection is not writable, the router sends only keepalives on it. A new connection is writable.
  void set_link_writable(LinkId link, bool is_writable);

  // The host keeps a session open to each router of get_replica_names(), and accepts sessions from any owner.
  void handle_session_connected(const SessionId& session);
  void handle_session_closed(const SessionId& session);
  void handle_session_frame(const SessionId& session, std::string_view bytes);
  [[nodiscard]] std::vector<std::string> get_replica_names() const;

  // Every write up to `sequence` is durable.
  void handle_storage_synced(std::uint64_t sequence);
  // The oldest unsynced write failed. The host retries it, and performs no later write before it succeeds.
  void handle_storage_failed(std::string_view message);

  // The reply leaves in the output of this slice or a later one.
  void submit_command(RequestId request, Command command);
  // A tunnel's write, which may wait for earlier ones, does not start if `is_abandoned` returns true.
  void set_abandonment_check(std::function<bool(RequestId)> is_abandoned);

  // These three are called between slices. After the command RestartRouter, the host ends the process once it
  // is ready, and passes the export to the next one. That imports it before its first slice, on the same
  // monotonic clock, and is unusable after an error. An earlier export serves only to rehearse the import.
  [[nodiscard]] bool is_ready_for_handover() const;
  [[nodiscard]] std::string export_handover();
  [[nodiscard]] tl::expected<void, std::string> import_handover(std::string_view bytes);
  [[nodiscard]] bool is_preparing_restart() const;
  // Follows the rehearsal of an import, which took `silence` from the export to the end of the first slice.
  // Returns why the restart, or a reload of `next_settings` after it, would fail or change a tunnel.
  [[nodiscard]] std::optional<std::string> find_takeover_error(std::string_view handover_bytes,
                                                               const RouterSettings& next_settings,
                                                               Duration silence) const;

  // Tunnel queries fail with kNotReady until the request log has caught up, and once it is superseded.
  [[nodiscard]] tl::expected<std::vector<TunnelView>, CommandError> get_tunnels();
  // The first `max_count` tunnels whose names follow `after_name`.
  [[nodiscard]] tl::expected<std::vector<TunnelView>, CommandError> get_tunnel_page(
      std::string_view after_name, std::size_t max_count);
  [[nodiscard]] tl::expected<TunnelView, CommandError> get_tunnel(std::string_view name);
  [[nodiscard]] std::vector<LinkView> get_links() const;
  [[nodiscard]] std::vector<LinkSummary> get_link_summaries() const;
  [[nodiscard]] DatabaseView get_database();
  [[nodiscard]] std::vector<RouteView> get_routes();
  // From the first call on, the router reports each change of the table as a ForwardingEvent.
  [[nodiscard]] ForwardingView get_forwarding_table();
  // A switch is about to use the labels. From then on, they come from the stored range, and none is reused
  // soon.
  void start_label_quarantine();
  [[nodiscard]] StatusView get_status();
  // Identifies the monotonic clock in the change records. It is the `clock_id` of the OutageStore.
  void set_clock_id(std::uint64_t clock_id);
  // The tunnel queries and the next two calls fail with this error. See OutageRecorder.
  [[nodiscard]] std::optional<CommandError> find_read_error() const;
  [[nodiscard]] tl::expected<OutageBatch, CommandError> take_outage_batch(bool restarts_session);
  [[nodiscard]] tl::expected<ChangeSegments, CommandError> get_change_segments() const;
  [[nodiscard]] DrainView describe_drain(const Drain& drain) const;
  // May precede handle_link_closed, if the link has worked until it lost its signal at `time`.
  void record_signal_loss(LinkId link, TimePoint time);
  // When the router last learned of a failure, or when the precedence of its repairs ends.
  [[nodiscard]] TimePoint get_last_failure_time() const;
  // When a failure last began an outage of an own tunnel.
  [[nodiscard]] TimePoint get_last_outage_time() const;
  // When a pass is due for the end of a stored outage, or kNever. After a crash, that outage would last.
  [[nodiscard]] TimePoint get_outage_end_deadline() const;
  // A host that is this late for Output::read_deadline sends an empty datagram on each link of protocol
  // version
  // 3. Returns nullopt if there is none. See docs/protocol/keepalives.md#stall-notices.
  [[nodiscard]] std::optional<Duration> get_stall_timeout() const;
  // Precedes the first slice. The host runs a LivenessAgent on the result, which lives as long as the router.
  [[nodiscard]] LivenessChannel& enable_liveness_thread();
  [[nodiscard]] const RouterSettings& get_settings() const;
  [[nodiscard]] std::uint64_t get_boot_id() const;

 private:
  struct Modules;
  std::unique_ptr<Modules> modules_;
};

}  // namespace pomona
