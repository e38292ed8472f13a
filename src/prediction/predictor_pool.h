// Predicts many failures on all cores.
#pragma once

#include "prediction/cut_prediction.h"

namespace pomona {

// Gets the number of finished tasks and that of all tasks. The calls come from any thread, one at a time.
using ProgressHandler = std::function<void(std::size_t, std::size_t)>;

// The cores on which this process may run.
std::size_t count_usable_cores();

class PredictorPool {
 public:
  // `model` must outlive this object. `report_progress` may be empty.
  PredictorPool(const NetworkModel& model, ProgressHandler report_progress);

  // Calls `run_task` for each index below `task_count`, in ascending order of their starts.
  void run_tasks(std::size_t task_count, const std::function<void(CutPredictor&, std::size_t)>& run_task);

 private:
  const NetworkModel& model_;
  ProgressHandler report_progress_;
  std::vector<std::unique_ptr<CutPredictor>> predictors_;  // Each thread creates its own.
};

}  // namespace pomona
