// Virtual time: a queue of tasks, run in the order of their times. Tasks with equal times run in the order in
// which they were scheduled, so a run has exactly one possible order.
#pragma once

#include <functional>
#include <queue>
#include <vector>

#include "core/model/units.h"

namespace pomona {

class Scheduler {
 public:
  using Task = std::function<void()>;

  [[nodiscard]] TimePoint get_time() const { return now_; }

  // A `time` in the past means now.
  void schedule_at(TimePoint time, Task task);
  void schedule_after(Duration delay, Task task) { schedule_at(now_ + delay, std::move(task)); }

  // Schedules, for now, a task after which run_until evaluates its predicate.
  void schedule_handler(Task handler);

  // Runs tasks until `is_done` holds or the time is `deadline`. Returns the last value of `is_done`.
  bool run_until(TimePoint deadline, const std::function<bool()>& is_done);

 private:
  struct Entry {
    TimePoint time;
    std::uint64_t sequence = 0;
    std::size_t task_index = 0;

    auto operator<=>(const Entry&) const = default;
  };

  TimePoint now_{};
  std::uint64_t last_sequence_ = 0;
  bool has_run_handler_ = false;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  std::vector<Task> tasks_;  // Kept outside the heap, so that sifting moves only small entries.
  std::vector<std::size_t> free_task_indices_;
};

}  // namespace pomona
