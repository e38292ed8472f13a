// Head-ends do not coordinate their setups, so a prediction is exact only if their timing does not matter.
// This runs setups at random times, and releases each former path after a random delay. In the nominal run,
// events keep the order in which they were scheduled.
#pragma once

#include <functional>

#include "prediction/head_end_model.h"

namespace pomona {

class RandomSchedule {
 public:
  // Handles a tunnel that has a path. Returns false if it must try again once another path has changed.
  using Review = std::function<bool(TunnelIndex)>;

  explicit RandomSchedule(HeadEndModel& head_ends);

  // Schedules a review within one unit of time after `delay`.
  void schedule_review(TunnelIndex index, double delay = 0);
  // Runs the reviews, the moves off drains and the restorations until no path changes any more.
  void run_until_stable(const Review& review);
  // Runs the scheduled events until `is_done` holds or none is left. `handler` also gets the tunnels without
  // a path, and each tunnel whose path has changed.
  void run_events(const Review& handler, const std::function<bool()>& is_done = {});
  // Drops the scheduled events, and releases every former path.
  void cancel_events();

 private:
  struct ScheduledEvent {
    TunnelIndex index = 0;
    bool is_release = false;
  };

  double draw_delay(double max_delay);
  void schedule_retry(TunnelIndex index);
  // Returns false if the tunnel must try again.
  bool handle_tunnel(TunnelIndex index, const Review& review);
  void delay_release(const HeadEndModel::PathChange& change);
  // Returns whether the tunnel had a delayed release.
  bool release_former_path(TunnelIndex index);

  HeadEndModel& head_ends_;
  NetworkModel& model_;
  double max_release_delay_;
  double max_retry_delay_;
  double time_ = 0;
  std::multimap<double, ScheduledEvent> events_;
  std::map<TunnelIndex, std::vector<std::pair<EdgeIndex, Mbps>>> unreleased_reservations_;
  std::set<TunnelIndex> blocked_tunnels_;  // They try again after the next release.
  absl::flat_hash_map<TunnelIndex, int> change_counts_;
  absl::flat_hash_map<TunnelIndex, int> retry_counts_;
};

}  // namespace pomona
