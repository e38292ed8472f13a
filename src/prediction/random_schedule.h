// Head-ends do not coordinate their setups, so a prediction is exact only if their timing does not matter.
// This runs setups at random times, and releases each former path after a random delay.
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

 private:
  struct ScheduledEvent {
    TunnelIndex index = 0;
    bool is_release = false;
  };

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
  std::map<TunnelIndex, std::vector<EdgeIndex>> unreleased_edges_;
};

}  // namespace pomona
