// The link-state protocol of one router: adjacencies, origination, the database and flooding, connected.
//
// In each slice the router calls expire_leases first, then any handlers, then what is due of
// run_keepalive_timer, apply_record_backlog and run_flooding_timers, then fill_frame for each link that needs
// a frame or has signaling to send. See docs/protocol/link-state.md.
#pragma once

#include <memory>
#include <set>

#include "core/adjacency/adjacency_change.h"
#include "core/adjacency/datagram_path.h"
#include "core/adjacency/send_budgets.h"
#include "core/database/graph.h"
#include "core/link_state/local_link_source.h"
#include "core/model/context.h"
#include "core/model/evidence_limits.h"
#include "core/model/switch_gap.h"
#include "core/wire/frame.pb.h"

namespace pomona {

class AdjacencyTable;
class Database;

class LinkState {
 public:
  // `settings` has passed find_settings_error. `source` already answers for its links.
  LinkState(Context& context, const RouterSettings& settings, const StoredState& stored_state,
            LocalLinkSource source);
  ~LinkState();
  LinkState(const LinkState&) = delete;
  LinkState& operator=(const LinkState&) = delete;

  // Closes each link that was removed or has a new neighbor. Every other adjacency stays up.
  void reconfigure(const RouterSettings& settings);
  void set_drain_state(bool is_router_drained, const std::set<LinkId>& drained_links,
                       const std::vector<DrainId>& saved_drains = {});
  [[nodiscard]] bool is_drain_advertised(DrainId drain) { return !list_drain_advertisers(drain).empty(); }
  // See the same functions of Database.
  [[nodiscard]] std::vector<RouterId> list_drain_advertisers(DrainId drain);
  [[nodiscard]] bool take_drain_change();
  [[nodiscard]] const std::map<std::string, std::uint64_t>& get_generations() const;
  void set_switch_gap(const std::optional<SwitchGap>& gap);
  [[nodiscard]] const SwitchGaps& get_switch_gaps() const;
  // A topology record carries this for the request log, which the notices of all routers reach, by router.
  void set_replica_set_notice(std::string notice);
  std::map<std::string, std::string> take_replica_set_notices();
  // See LinkLossLog.
  void record_signal_loss(LinkId link, TimePoint time);
  // Returns an empty body if the database has no topology record of `router`.
  [[nodiscard]] const std::string& get_topology_body(RouterId router) const;
  // The record of a lost link waits this long, which leaves the CPU to the repairs.
  void set_withdrawal_delay(Duration delay);
  // The bandwidth of the largest down tunnel that has found no path, or 0. run_flooding_timers must follow.
  void set_needed_bandwidth(Mbps needed_mbps);
  // Until `time`, scarcity reports replace the urgent bandwidth records.
  void set_contention_end_time(TimePoint time);
  // A value that `source` returns has changed. This only sets a flag.
  void handle_bandwidth_changed();

  // Whether expire_leases would end the connection of `link` at `now`.
  [[nodiscard]] bool is_lease_expiring(LinkId link, TimePoint now) const;
  // Applies the lease of a frame ahead of handle_frame. `link` has a connection.
  void extend_lease(LinkId link, const wire::Lease& message, TimePoint now);

  // These may change adjacencies, as may reconfigure. They ignore a link that is not configured.
  bool expire_leases();  // Returns whether an adjacency has changed.
  void handle_connected(LinkId link);
  void handle_closed(LinkId link, std::string_view cause);
  // Ends a connection after a protocol error, and raises an alarm.
  void close_link(LinkId link, std::string_view cause);
  // Returns whether the adjacency is up, so that the rest of `frame` belongs to it. It adds the parts that
  // the frame's fragments complete.
  bool handle_frame(LinkId link, wire::Frame& frame, TimePoint arrival_time = kNever);
  // The same for a datagram, of which only the ages remain to be applied. See Adjacency for the next two.
  bool handle_datagram(LinkId link, wire::Frame& frame, TimePoint arrival_time = kNever);
  [[nodiscard]] AgeOrigin get_age_origin(LinkId link, const wire::Frame& frame) const;
  std::vector<EarlyAges> take_early_ages(LinkId link);
  // Requires a connection on `link`.
  [[nodiscard]] LinkTiming get_timing(LinkId link) const;

  // Returns the changes since the last call, in order. A new adjacency follows the end of the old one.
  std::vector<AdjacencyChange> take_adjacency_changes();
  [[nodiscard]] bool is_adjacency_up(LinkId link) const;
  // See Adjacency::is_coming_up.
  [[nodiscard]] bool is_adjacency_coming_up(LinkId link) const;
  // Returns 0 while the adjacency is down.
  [[nodiscard]] std::uint64_t get_adjacency_id(LinkId link) const;
  // Whether either end reports that the link keeps failing.
  [[nodiscard]] bool is_link_unstable(LinkId link) const;
  // Whether `link` carries bandwidth records, as of the last search.
  [[nodiscard]] bool is_in_flooding_topology(LinkId link) const;
  // The one-way delay that is advertised in place of the declared one, if any. `link` must be configured.
  [[nodiscard]] std::optional<Duration> get_measured_delay(LinkId link) const;

  // Returns whether a keepalive tick has passed. run_flooding_timers must then follow.
  // With `may_advance`, a tick that is due soon runs now, which saves its wake-up.
  bool run_keepalive_timer(bool may_advance = false);
  // Whether received records wait for the work budget.
  [[nodiscard]] bool has_record_backlog() const;
  // An invalid record ends its adjacency.
  void apply_record_backlog();
  // Must follow any change. Returns whether it may have changed the graph.
  bool run_flooding_timers();
  // While a link is not writable, it carries only keepalives. A new connection is writable.
  void set_writable(LinkId link, bool is_writable);
  // All are 0 unless the adjacency is up and the link is writable. They grow only in handle_frame and
  // set_writable.
  [[nodiscard]] SendBudgets get_send_budgets(LinkId link) const;
  // A keepalive leaves on `link`, which must be configured, without waiting for the next tick.
  void request_keepalive(LinkId link);
  [[nodiscard]] bool is_keepalive_due(LinkId link) const;
  // The next keepalive tick, or the earliest end of a lease.
  [[nodiscard]] TimePoint get_liveness_deadline() const;
  [[nodiscard]] bool needs_frame(LinkId link) const;
  // Adds under 256 KiB to `frame`, which the caller must send. `link` needs a frame, or its adjacency is up.
  // Returns whether the added part is only a keepalive. If `is_shared`, records leave half of their budget to
  // other payload.
  bool fill_frame(LinkId link, wire::Frame& frame, bool is_shared = false);
  // Follows fill_frame and all other payload, and charges `frame` to the send window.
  void finish_frame(LinkId link, wire::Frame& frame);
  // Replaces finish_frame and the sending of a frame that is only a keepalive, unless it returns false.
  bool send_as_datagrams(LinkId link, wire::Frame& frame);
  // Valid after the frames of the slice are filled.
  [[nodiscard]] TimePoint get_flooding_deadline() const;

  // For the handover of a restart. An import into either ends with reconfigure.
  [[nodiscard]] AdjacencyTable& get_adjacencies();
  [[nodiscard]] Database& get_records();

  [[nodiscard]] const Graph& get_graph() const;
  [[nodiscard]] NodeIndex get_own_node() const;
  // The first call after a topology change searches the whole graph. kNoNode is unreachable.
  [[nodiscard]] bool is_reachable(NodeIndex node);
  GraphChanges take_graph_changes();

  [[nodiscard]] DatabaseView get_database();
  [[nodiscard]] std::vector<RouteView> get_routes() const;
  // Sets the digests, change times, link and router counts and has_unadvertised_changes, and adds counters.
  void fill_status(StatusView& status);

 private:
  struct Modules;
  std::unique_ptr<Modules> modules_;
};

}  // namespace pomona
