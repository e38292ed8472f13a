// Measures restoration. It copies the state just before each failure and follows the affected tunnels for 2
// s. The planner and the floor are computed afterwards, so that they take no CPU from the routers.
#pragma once

#include "core/adjacency/flap_damper.h"
#include "testbed/driver/report.h"
#include "verify/checks/history_checker.h"

namespace pomona {

// The guards that look beyond a cut's 2 s apply only if the topology stays unchanged for these times.
inline constexpr Duration kMetricSettlingTime = std::chrono::seconds(10);  // From the failure.
inline constexpr Duration kReturnTime = std::chrono::seconds(5);           // From its repair.

struct TunnelOutcome {
  bool is_affected = false;  // false for a diverse partner or a possible victim.
  std::optional<Duration> restore_time;
  bool is_deleted = false;
  std::uint64_t metric = 0;
  std::optional<std::uint64_t> settled_metric;  // After kMetricSettlingTime, if the tunnel is up.
  SetupTrace setup;
};

// A tunnel that was preempted within a cut's 2 s.
struct CutVictim {
  Mbps down_mbps = 0;  // While it is down. For the cut's own victims, only what the net bandwidth subtracts.
  std::optional<Duration> down_since;
  Duration outage{};  // Without the current one.
};

// The cuts, kills and pauses that a workload schedules for one time.
struct CutRecord {
  UnixTime time;
  Duration at{};
  Duration window{};  // See get_restoration_window.
  std::string target;
  std::string mode;
  std::vector<verify::LinkIndex> failed_links;
  // The reservations before the failure, less the setups that never came up, and the links that survive it.
  verify::LinkUsage usage;
  // The affected tunnels and their diverse partners. Unless the routers have shown that the cut forces no
  // preemption, the tunnels that it could preempt too.
  std::vector<verify::RoutedTunnel> tunnels;
  std::vector<TunnelOutcome> outcomes;    // Of `tunnels`.
  std::map<TunnelId, CutVictim> victims;  // Of an affected tunnel, or of a victim of one.
  std::map<TunnelId, CutVictim> request_victims;
  std::vector<std::pair<Duration, Mbps>> net_changes;  // Of the net restored bandwidth, which starts at 0.
  bool has_event_gaps = false;
  std::optional<UnixTime> next_topology_change;
  // Both are from kReturnTime after the repair, and relative to the affected tunnels that still exist and
  // whose earlier path has no unstable link.
  std::optional<double> return_ratio;      // All tunnels on `failed_links`.
  std::optional<double> short_path_ratio;  // The affected ones whose metric has not grown.
};

class CutRecorder {
 public:
  // `checker` must outlive the recorder.
  CutRecorder(const verify::HistoryChecker& checker, const Timers& timers);

  // Call it before the checker processes the item.
  void process_item(UnixTime time, const verify::HistoryItem& item);

  // Completes the records of the cuts whose 2 s have ended before `time`.
  void close_cuts(UnixTime time);

  [[nodiscard]] const std::vector<CutRecord>& get_records() const { return records_; }

 private:
  struct OpenCut {
    std::size_t record_index = 0;
    absl::flat_hash_map<TunnelId, std::size_t> affected;  // To the index in CutRecord::tunnels.
    absl::flat_hash_map<TunnelId, bool> was_up;           // At the cut, for the tunnels with a later event.
    // The reservations at the cut that no up tunnel explains, until their tunnel comes up on them.
    absl::flat_hash_map<TunnelId, std::vector<std::pair<verify::DirectionIndex, Mbps>>> setups_in_flight;
    std::vector<verify::RoutedTunnel> possible_victims;
  };

  void record_adjacency_loss(UnixTime time, const verify::RouterEvent& entry);
  [[nodiscard]] bool is_unstable(verify::DirectionIndex direction) const;
  void handle_actions(UnixTime time, const verify::InjectedActions& entry);
  void open_cut(CutRecord record);
  void transfer_restored_tunnels(const OpenCut& later_cut);
  void record_settled_metrics(CutRecord& record) const;
  void record_return_ratios(CutRecord& record) const;
  void run_follow_ups(UnixTime time);
  void credit_repairs(UnixTime time, const OpenCut& cut);
  void record_setups_in_flight(OpenCut& cut) const;
  void handle_tunnel_event(UnixTime time, OpenCut& cut, verify::RouterIndex router, const TunnelEvent& event);
  // Returns whether `event` reports a preemption that a request caused.
  bool record_victim(Duration elapsed, OpenCut& cut, TunnelId id, const TunnelEvent& event);
  void handle_snapshot(OpenCut& cut, const verify::TunnelsSnapshot& snapshot);
  [[nodiscard]] bool avoids_cut(const CutRecord& record, const verify::Path& path) const;

  const verify::HistoryChecker& checker_;
  const verify::NetworkGraph& graph_;
  Timers timers_;
  FaultState faults_;  // Includes the item being processed, which the checker's mirror does not yet.
  std::vector<FlapDamper>
      dampers_;  // By direction. They follow the losses, and not the routers' own verdict.
  std::vector<CutRecord> records_;
  std::vector<OpenCut> open_cuts_;  // Oldest first.
  // Indices into `records_`. The last two lists start at `last_topology_change_`, and end with the next one.
  std::vector<std::size_t> unrepaired_indices_;
  std::vector<std::size_t> settling_indices_;
  std::vector<std::size_t> returning_indices_;
  UnixTime last_topology_change_;
};

}  // namespace pomona
