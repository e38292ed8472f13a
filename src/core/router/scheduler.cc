#include "core/router/scheduler.h"

#include <algorithm>

#include "core/model/context.h"
#include "core/model/invariant.h"

namespace pomona {
namespace {

// How the deadlines of a class meet the batching of an overloaded router.
enum class Batching : std::uint8_t {
  kEndsBatch,   // The deadline never waits.
  kJoinsBatch,  // A timer waits for the batch. Work that remains goes on at once, since it has timeouts.
  // Work that remains waits too, for half as long. All routers have such work at the same time, and would
  // fill the run queue, in which every keepalive waits.
  kHalvesBatch,
};

Batching get_batching(WorkClass work_class) {
  switch (work_class) {
    case WorkClass::kLiveness:
    case WorkClass::kRepair:
      return Batching::kEndsBatch;
    case WorkClass::kFlooding:
      return Batching::kHalvesBatch;
    default:
      return Batching::kJoinsBatch;
  }
}

TimePoint get_batching_limit(Batching batching, TimePoint deadline, TimePoint now, Duration batching_delay) {
  if (batching == Batching::kEndsBatch) {
    return std::max(deadline, now);
  }
  if (deadline > now) {
    return kNever;
  }
  return batching == Batching::kHalvesBatch ? now + batching_delay / 2 : now;
}

}  // namespace

TaskScheduler::TaskIndex TaskScheduler::add_task(Task task) {
  POMONA_CHECK(tasks_.size() < kMaxTaskCount, "a scheduler has at most {} tasks", kMaxTaskCount);
  tasks_.push_back(std::move(task));
  deadlines_.push_back(kNever);
  return tasks_.size() - 1;
}

void TaskScheduler::run_ready_tasks() {
  const TimePoint now = context_.now.monotonic;
  for (TaskIndex index = 0; index < tasks_.size(); ++index) {
    const Task& task = tasks_[index];
    if (now < get_start_time(task)) {
      continue;
    }
    const bool may_have_changed = phase_ != Phase::kQuiet;
    if (task.trigger == TaskTrigger::kEverySlice ||
        (may_have_changed && task.trigger == TaskTrigger::kChange)) {
      wake_task(index);
    }
    if (task.trigger != TaskTrigger::kEverySlice &&
        (deadlines_[index] <= now || (may_have_changed && task.get_deadline() <= now))) {
      wake_task(index);
      record_change();
    }
    if (ready_mask_.test(index)) {
      ready_mask_.reset(index);
      run_mask_.set(index);
      context_.budget.switch_class(task.work_class);
      task.run();
    }
  }
}

SliceTimes TaskScheduler::plan_next_slice(TimePoint output_time, Duration batching_delay) {
  const TimePoint now = context_.now.monotonic;
  SliceTimes times{.next_deadline = output_time, .read_deadline = kNever};
  TimePoint batch_end = std::clamp(output_time, now, now + batching_delay);
  for (TaskIndex index = 0; index < tasks_.size(); ++index) {
    const Task& task = tasks_[index];
    const TimePoint start_time = get_start_time(task);
    if (phase_ != Phase::kQuiet && task.trigger == TaskTrigger::kChange && now < start_time) {
      deadlines_[index] = start_time;  // It has missed a change.
    } else if (phase_ != Phase::kQuiet || run_mask_.test(index)) {
      deadlines_[index] = task.get_deadline();
    }
    const TimePoint deadline = std::max(deadlines_[index], start_time);
    times.next_deadline = std::min(times.next_deadline, deadline);
    batch_end =
        std::min(batch_end, get_batching_limit(get_batching(task.work_class), deadline, now, batching_delay));
    if (task.work_class == WorkClass::kLiveness) {
      times.read_deadline = std::min(times.read_deadline, deadline);
    }
  }
  times.next_deadline = std::max(times.next_deadline, batch_end);
  times.batching_end = std::min(batch_end, now + context_.overload.get_input_delay(now));
  run_mask_.reset();
  phase_ = phase_ == Phase::kChanged ? Phase::kSettling : Phase::kQuiet;
  return times;
}

TimePoint TaskScheduler::get_start_time(const Task& task) const {
  return task.is_deferrable ? context_.overload.get_start_time(task.work_class) : TimePoint::min();
}

}  // namespace pomona
