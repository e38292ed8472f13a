// Measures restoration. It copies the state just before each failure and follows the affected tunnels for 2
// s. The planner and the floor are computed afterwards, so that they take no CPU from the routers.
#pragma once

#include "testbed/driver/report.h"
#include "verify/checks/history_checker.h"

namespace pomona {

struct TunnelOutcome {
  bool is_affected = false;  // false for a tunnel that is recorded only as a diverse partner.
  std::optional<Duration> restore_time;
  bool has_gone_down = false;
  bool is_deleted = false;
  std::uint64_t metric = 0;
  SetupTrace setup;
};

// The cuts, kills and pauses that a workload schedules for one time.
struct CutRecord {
  UnixTime time;
  Duration at{};
  Duration window{};  // See get_restoration_window.
  std::string target;
  std::string mode;
  std::vector<verify::LinkIndex> failed_links;
  verify::LinkUsage usage;  // The reservations before the failure, and the links that survive it.
  std::vector<verify::RoutedTunnel> tunnels;
  std::vector<TunnelOutcome> outcomes;  // Of `tunnels`.
  // The value is the bandwidth of an unaffected tunnel that is still down.
  std::map<TunnelId, Mbps> preempted;
  bool has_event_gaps = false;
  std::optional<UnixTime> next_topology_change;
};

class CutRecorder {
 public:
  // `checker` must outlive the recorder.
  CutRecorder(const verify::HistoryChecker& checker, const Timers& timers);

  // Call it before the checker processes the item.
  void process_item(UnixTime time, const verify::HistoryItem& item);

  [[nodiscard]] const std::vector<CutRecord>& get_records() const { return records_; }

 private:
  struct OpenCut {
    std::size_t record_index = 0;
    absl::flat_hash_map<TunnelId, std::size_t> affected;  // To the index in CutRecord::tunnels.
  };

  void handle_actions(UnixTime time, const verify::InjectedActions& entry);
  void open_cut(CutRecord record);
  void credit_repairs(UnixTime time, const OpenCut& cut);
  void handle_tunnel_event(UnixTime time, const OpenCut& cut, verify::RouterIndex router,
                           const TunnelEvent& event);
  void handle_snapshot(const OpenCut& cut, const verify::TunnelsSnapshot& snapshot);
  [[nodiscard]] bool avoids_cut(const CutRecord& record, const verify::Path& path) const;

  const verify::HistoryChecker& checker_;
  const verify::NetworkGraph& graph_;
  Timers timers_;
  FaultState faults_;  // Includes the item being processed, which the checker's mirror does not yet.
  std::vector<CutRecord> records_;
  std::vector<OpenCut> open_cuts_;  // Oldest first.
};

}  // namespace pomona
