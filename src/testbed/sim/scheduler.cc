#include "testbed/sim/scheduler.h"

#include <algorithm>
#include <utility>

namespace pomona {

void Scheduler::schedule_at(TimePoint time, Task task) {
  if (free_task_indices_.empty()) {
    free_task_indices_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const std::size_t task_index = free_task_indices_.back();
  free_task_indices_.pop_back();
  tasks_[task_index] = std::move(task);
  entries_.push({std::max(time, now_), ++last_sequence_, task_index});
}

void Scheduler::schedule_handler(Task handler) {
  schedule_at(now_, [this, handler = std::move(handler)] {
    handler();
    has_run_handler_ = true;
  });
}

bool Scheduler::run_until(TimePoint deadline, const std::function<bool()>& is_done) {
  if (is_done()) {
    return true;
  }
  while (!entries_.empty() && entries_.top().time <= deadline) {
    const Entry entry = entries_.top();
    entries_.pop();
    const Task task = std::exchange(tasks_[entry.task_index], nullptr);
    free_task_indices_.push_back(entry.task_index);
    now_ = entry.time;
    task();
    if (std::exchange(has_run_handler_, false) && is_done()) {
      return true;
    }
  }
  now_ = std::max(now_, deadline);
  return is_done();
}

}  // namespace pomona
