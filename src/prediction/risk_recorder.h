// Collects the tunnels that the runs of one failure leave down, or might have left down.
//
// A run that loses or preempts a tunnel shows a shortage, but only one of its possible losers. So every
// tunnel that competes for the same cut is at risk too, unless it would fit a second time together with the
// losers.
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
  struct ContestedEdge {
    bool is_preempted = false;
    // A tunnel of this or a lower priority can count on `spare_mbps` at most.
    Priority losing_priority = kLowestPriority;
    Mbps spare_mbps = kMaxMbps;
  };

  [[nodiscard]] Priority get_priority(TunnelIndex index) const {
    return model_.get_tunnels()[index].view->spec.priority;
  }
  void check_margins(std::span<const TunnelIndex> lost_tunnels);
  void add_preemption_cuts();
  void add_shortage_cuts(std::span<const TunnelIndex> lost_tunnels);
  // Whether the tunnel would have fitted on `edge` if it had come first.
  [[nodiscard]] bool could_have_won(TunnelIndex index, EdgeIndex edge) const;
  // The reservations on which the tunnel can count with any timing.
  [[nodiscard]] std::vector<EdgeIndex> list_kept_edges(TunnelIndex index) const;
  void record_bottleneck(TunnelIndex index, std::span<const EdgeIndex> kept_edges);
  PathQuery& make_query(TunnelIndex index, std::span<const EdgeIndex> credited_edges);

  const NetworkModel& initial_;
  HeadEndModel& head_ends_;
  const NetworkModel& model_ = head_ends_.get_model();
  std::span<const TunnelIndex> watched_tunnels_;
  FailurePrediction& prediction_;
  // Of the present run.
  std::map<EdgeIndex, ContestedEdge> contested_edges_;
  std::map<TunnelIndex, bool> rivals_;  // True if a watched tunnel may preempt it.
  std::optional<ModelQuery> query_;
  std::vector<EdgeIndex> excluded_edges_;
  std::vector<Credit> credits_;
};

}  // namespace pomona
