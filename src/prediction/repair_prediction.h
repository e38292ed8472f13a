// Predicts which paths return once every link is up and undrained again. A new tunnel may take the bandwidth
// that a failure or planned work has freed only for a while.
#pragma once

#include "prediction/cut_prediction.h"

namespace pomona {

class RepairPredictor {
 public:
  // The indexes are those of NetworkModel(state, unsaved_views). `unsaved_views` must outlive this object.
  RepairPredictor(ReportedNetwork state, std::span<const TunnelView> unsaved_views);

  // Whether `state` has a missing path or standby path, and a link that is down or drained.
  static bool awaits_repair(const ReportedNetwork& state);

  // `at_risk` has the tunnels that lack a path or their standby path afterwards. Of `options`, only the
  // assignments and the watched tunnels apply.
  [[nodiscard]] FailurePrediction predict_repair(const PredictionOptions& options) const;

 private:
  ReportedNetwork state_;
  NetworkModel model_;
};

}  // namespace pomona
