// Measures congestion steering. An episode starts when new loads raise the network's total excess, and lasts
// until the next loads or for 10 s. The planner runs afterwards, on a copy of the state at the episode's
// start.
#pragma once

#include "testbed/driver/report.h"
#include "verify/checks/history_checker.h"

namespace pomona {

class CongestionRecorder {
 public:
  // Both arguments must outlive the recorder.
  CongestionRecorder(const verify::HistoryChecker& checker, std::span<const WorkloadEvent> events)
      : checker_(checker), events_(events) {}

  // Call it before the checker processes the item.
  void process_item(UnixTime time, const verify::HistoryItem& item);

  [[nodiscard]] CongestionReport evaluate_episodes();

 private:
  struct Episode {
    UnixTime time;
    CongestionEpisode report;
    verify::LinkUsage usage;
    std::vector<verify::RoutedTunnel> tunnels;
    std::vector<std::pair<Duration, Mbps>> excess_changes;  // From the moment at which all its loads are set.
  };

  struct MoveCounts {
    std::size_t total = 0;
    std::size_t under_load = 0;
  };

  void handle_loads(UnixTime time, Duration at);
  void handle_tunnel_event(UnixTime time, verify::RouterIndex router, const TunnelEvent& event);
  void sample_excess();
  [[nodiscard]] CongestionEpisode evaluate_episode(const Episode& episode) const;

  const verify::HistoryChecker& checker_;
  std::span<const WorkloadEvent> events_;
  std::vector<Episode> episodes_;
  bool is_episode_open_ = false;
  UnixTime last_item_time_;
  Duration last_load_at_ = Duration::min();  // Of the loads that the checker has seen.
  Duration step_end_ = Duration::min();      // The time of the last load of the current step.
  CongestionReport totals_;
  absl::flat_hash_map<TunnelId, MoveCounts> move_counts_;
};

}  // namespace pomona
