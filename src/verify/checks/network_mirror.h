// The state of the whole network at one point of its history, rebuilt from the history alone. It judges
// nothing: the checkers and the measurements read it.
#pragma once

#include <set>

#include "verify/access/fault_state.h"
#include "verify/checks/history.h"
#include "verify/checks/planner.h"

namespace pomona::verify {

// A tunnel as its head-end last reported it.
struct MirroredTunnel {
  std::string name;
  RouterIndex head_end = 0;
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  ChangeCause cause = ChangeCause::kRequest;
  UnixTime changed;
  Path path;  // Empty while down.
  Path standby_path;
};

struct MirroredDirection {
  absl::flat_hash_map<TunnelId, Mbps> reservations;
  Mbps reserved_mbps = 0;  // The sum of `reservations`.
  Mbps claimed_mbps = 0;   // Held for pending preemptions.
  Mbps load_mbps = 0;
  UnixTime adjacency_up_since = kEndOfTime;
  // Former totals of `reserved_mbps` and `claimed_mbps`, with the time at which they ended. Times ascend and
  // totals descend.
  std::vector<std::pair<UnixTime, Mbps>> recent_peaks;
};

struct MirroredLink {
  bool is_live = true;    // No injected fault is in force.
  UnixTime live_changed;  // The last change of `is_live`.
  UnixTime last_failure;  // The start of the last injected fault, or the last loss of the adjacency.
  // The faults since the link was last live, oldest first. A pause that has ended while both ends kept the
  // adjacency was no loss of the link, and is left out. Empty only if `is_live`.
  std::vector<UnixTime> fault_starts;

  [[nodiscard]] UnixTime get_loss_time() const { return is_live ? live_changed : fault_starts.front(); }
};

struct MirroredRouter {
  ProcessState state = ProcessState::kRunning;
  UnixTime state_changed;
  bool may_be_alive = false;  // Although it counts as dead: its host is lost.
  // The mirror of the router's ledgers, or of its tunnels, is exact after these times.
  UnixTime links_exact_after;
  UnixTime tunnels_exact_after;
};

class NetworkMirror {
 public:
  // `graph` must outlive the mirror. The network starts empty, with every router running and no adjacency up.
  explicit NetworkMirror(const NetworkGraph& graph);

  void apply_actions(UnixTime time, std::span<const WorkloadAction> actions);
  void set_may_be_alive(RouterIndex router, bool may_be_alive) {
    routers_[router].may_be_alive = may_be_alive;
  }
  void apply_gap(RouterIndex router);
  void suspend_tunnel_reports(RouterIndex router, UnixTime end) {
    routers_[router].tunnels_exact_after = end;
  }
  void apply_snapshot(UnixTime time, const LinksSnapshot& snapshot);
  void apply_snapshot(const TunnelsSnapshot& snapshot);
  void apply_ledger_event(UnixTime time, DirectionIndex direction, const LedgerEvent& event);
  void set_adjacency(UnixTime time, DirectionIndex direction, bool is_up);
  void set_tunnel(TunnelId id, MirroredTunnel tunnel);
  void remove_tunnel(TunnelId id);

  [[nodiscard]] const NetworkGraph& get_graph() const { return graph_; }
  [[nodiscard]] const MirroredRouter& get_router(RouterIndex router) const { return routers_[router]; }
  [[nodiscard]] bool is_running(std::string_view router) const;
  [[nodiscard]] const MirroredLink& get_link(LinkIndex link) const { return links_[link]; }
  [[nodiscard]] const MirroredDirection& get_direction(DirectionIndex direction) const {
    return directions_[direction];
  }
  // The order of iteration differs between processes.
  [[nodiscard]] const absl::flat_hash_map<TunnelId, MirroredTunnel>& get_tunnels() const { return tunnels_; }
  [[nodiscard]] const MirroredTunnel* find_tunnel(TunnelId id) const;
  // Returns whether either path of the tunnel has ever had `direction`, or none of its paths is known.
  [[nodiscard]] bool may_have_used(TunnelId id, DirectionIndex direction) const;
  // Returns whether `event`, which the mirror has not applied yet, ends an LSP of the tunnel by a failure or
  // a preemption: it reports the tunnel down, or switches it straight to a restored LSP.
  [[nodiscard]] bool is_outage(TunnelId id, const TunnelEvent& event) const;
  [[nodiscard]] Mbps get_reservation(DirectionIndex direction, TunnelId tunnel) const;
  [[nodiscard]] Mbps get_total_excess() const { return total_excess_mbps_; }
  [[nodiscard]] Mbps get_total_load() const { return total_load_mbps_; }
  [[nodiscard]] LinkUsage get_usage() const;

  [[nodiscard]] bool was_drained(LinkIndex link, UnixTime since) const;
  [[nodiscard]] bool has_kept_adjacency(LinkIndex link, UnixTime since) const;  // At both ends.
  // Returns since when the direction has been live, up at both ends and observed, or kEndOfTime.
  [[nodiscard]] UnixTime get_usable_since(DirectionIndex direction) const;
  // Returns whether the direction has been up, undrained and observed without interruption since `start`,
  // always with `bandwidth_mbps` free. Totals are remembered for kPeakRetention.
  [[nodiscard]] bool has_had_capacity(DirectionIndex direction, UnixTime start, Mbps bandwidth_mbps) const;

  static constexpr Duration kPeakRetention = std::chrono::seconds(10);

 private:
  void update_fault_starts(UnixTime time, const WorkloadAction& action);
  void update_process_states(UnixTime time);
  void clear_router(UnixTime time, RouterIndex router);
  void remove_tunnels(RouterIndex head_end);
  void set_totals(DirectionIndex direction, Mbps reserved_mbps, Mbps load_mbps);
  void set_committed(UnixTime time, DirectionIndex direction, Mbps reserved_mbps, Mbps claimed_mbps);
  void apply_drain(UnixTime time, const DrainAction& action);

  const NetworkGraph& graph_;
  FaultState faults_;
  std::vector<MirroredRouter> routers_;
  std::vector<MirroredLink> links_;
  std::vector<MirroredDirection> directions_;
  absl::flat_hash_map<TunnelId, MirroredTunnel> tunnels_;
  absl::flat_hash_map<TunnelId, std::vector<DirectionIndex>> used_directions_;  // They outlast a crash.
  std::vector<std::set<TunnelId>> head_end_tunnels_;
  std::vector<std::map<Drain, UnixTime>> drain_ends_;  // By link; kEndOfTime while a drain is in force.
  Mbps total_excess_mbps_ = 0;
  Mbps total_load_mbps_ = 0;
};

}  // namespace pomona::verify
