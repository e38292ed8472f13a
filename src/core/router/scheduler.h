// Decides which of a router's tasks run in a slice, and when the next slice is due. See journal/scheduler.md.
#pragma once

#include <bitset>
#include <functional>
#include <vector>

#include "core/model/units.h"
#include "core/model/work_class.h"

namespace pomona {

struct Context;

// What makes a task ready besides its deadline.
enum class TaskTrigger : std::uint8_t {
  kDeadlineOnly,
  kChange,      // Any change: its module has work that its deadline does not show.
  kEverySlice,  // Its runs are no change, so it calls record_change if it affects another task.
};

struct Task {
  WorkClass work_class{};
  TaskTrigger trigger = TaskTrigger::kDeadlineOnly;
  bool is_deferrable = false;  // It waits for the start time that the overload policy gives its class.
  std::function<TimePoint()> get_deadline;
  std::function<void()> run;
};

// See the same fields of Output.
struct SliceTimes {
  TimePoint next_deadline;
  TimePoint read_deadline = TimePoint::min();
  TimePoint batching_end = TimePoint::min();
};

class TaskScheduler {
 public:
  using TaskIndex = std::size_t;

  explicit TaskScheduler(Context& context) : context_(context) {}
  // Tasks run in the order of these calls.
  TaskIndex add_task(Task task);

  // An input may have given any task work. A task that runs at its deadline counts as a change too.
  void record_change() { phase_ = Phase::kChanged; }
  // The task runs at its next turn, which starts no slice. That run may move only its own deadline.
  void wake_task(TaskIndex index) { ready_mask_.set(index); }

  // Runs each ready task once, and counts its charges for its class.
  void run_ready_tasks();
  // Ends the slice. Output waits to be sent from `output_time`. The timers that no repair waits for may wait
  // for each other for `batching_delay`.
  SliceTimes plan_next_slice(TimePoint output_time, Duration batching_delay);

 private:
  static constexpr std::size_t kMaxTaskCount = 32;

  enum class Phase : std::uint8_t {
    kQuiet,     // The table of deadlines is current, so a slice touches no module that has no work.
    kChanged,   // In this slice.
    kSettling,  // In the previous slice, in which a task may have passed work to an earlier one.
  };

  [[nodiscard]] TimePoint get_start_time(const Task& task) const;

  Context& context_;
  std::vector<Task> tasks_;
  std::vector<TimePoint> deadlines_;  // In the order of `tasks_`, as of the last slice.
  std::bitset<kMaxTaskCount> ready_mask_;
  std::bitset<kMaxTaskCount> run_mask_;  // The tasks that have run in this slice.
  Phase phase_ = Phase::kChanged;
};

}  // namespace pomona
