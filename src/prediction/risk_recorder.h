// Collects the tunnels that the runs of one failure leave down, or might have left down.
//
// A run that loses or preempts a tunnel shows a shortage, but only one of its possible losers. So every
// tunnel that could have taken the loser's place is at risk too, unless it would fit a second time.
#pragma once

#include "prediction/cut_prediction.h"

namespace pomona {

class RiskRecorder {
 public:
  // `initial` is the initial model of `head_ends`. The results go to `prediction`.
  RiskRecorder(const NetworkModel& initial, HeadEndModel& head_ends,
               std::span<const TunnelIndex> watched_tunnels, FailurePrediction& prediction);

  // Call it at the end of each run.
  void record_run(std::span<const TunnelIndex> lost_tunnels);

 private:
  [[nodiscard]] Priority get_priority(TunnelIndex index) const {
    return model_.get_tunnels()[index].view->spec.priority;
  }
  void check_margins(std::span<const TunnelIndex> lost_tunnels);
  // Returns whether the tunnel lacks a path on which it may count only on its reservations on `kept_edges`.
  bool lacks_margin(TunnelIndex index, std::span<const EdgeIndex> kept_edges);
  void record_bottleneck(TunnelIndex index, std::span<const EdgeIndex> kept_edges);
  PathQuery& make_query(TunnelIndex index, std::span<const EdgeIndex> credited_edges);

  const NetworkModel& initial_;
  HeadEndModel& head_ends_;
  const NetworkModel& model_ = head_ends_.get_model();
  std::span<const TunnelIndex> watched_tunnels_;
  FailurePrediction& prediction_;
  std::optional<ModelQuery> query_;
  std::vector<Credit> credits_;
};

}  // namespace pomona
