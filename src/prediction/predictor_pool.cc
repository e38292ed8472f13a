#include "prediction/predictor_pool.h"

#include <sched.h>

#include <atomic>
#include <mutex>
#include <thread>

namespace pomona {

std::size_t count_usable_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return static_cast<std::size_t>(std::max(1, CPU_COUNT(&cores)));
}

PredictorPool::PredictorPool(const NetworkModel& model, ProgressHandler report_progress)
    : model_(model), report_progress_(std::move(report_progress)), predictors_(count_usable_cores()) {}

void PredictorPool::run_tasks(std::size_t task_count,
                              const std::function<void(CutPredictor&, std::size_t)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  std::mutex progress_mutex;
  std::size_t finished_count = 0;
  const auto run_worker = [&](std::unique_ptr<CutPredictor>& predictor) {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      if (!predictor) {
        predictor = std::make_unique<CutPredictor>(model_);
      }
      run_task(*predictor, index);
      if (const std::scoped_lock lock(progress_mutex); report_progress_) {
        report_progress_(++finished_count, task_count);
      }
    }
  };
  std::vector<std::jthread> threads;
  for (std::size_t index = 1; index < std::min(task_count, predictors_.size()); ++index) {
    threads.emplace_back(run_worker, std::ref(predictors_[index]));
  }
  run_worker(predictors_.front());
}

}  // namespace pomona
