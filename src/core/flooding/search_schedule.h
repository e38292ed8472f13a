// When a search of the whole graph may run after the topology has changed. Every router repeats that search,
// so it waits until a restoration is over, and each router takes a random time within one round.
#pragma once

#include "core/model/context.h"
#include "core/model/link_state_timing.h"

namespace pomona {

class SearchSchedule {
 public:
  // Later changes do not postpone a search that is scheduled, except as handle_withdrawal says.
  void schedule_search(Context& context, const Timers& timers) {
    if (start_time_ == kNever) {
      jitter_ = context.draw_jitter(get_round_interval(timers));
      start_time_ = std::max(context.now.monotonic, held_until_) + jitter_;
    }
  }

  // A series of failures postpones the search by one pacing interval at most.
  void handle_withdrawal(Context& context, const Timers& timers) {
    schedule_search(context, timers);
    const TimePoint now = context.now.monotonic;
    if (now >= postponement_limit_ + timers.bandwidth_pacing_interval) {
      postponement_limit_ = now + timers.bandwidth_pacing_interval;
    }
    start_time_ =
        std::max(start_time_, std::min(now + get_restoration_time(timers) + jitter_, postponement_limit_));
  }

  // Calls `run_step`, which charges the budget, and returns its result.
  auto run_search_step(Context& context, const auto& run_step) {
    const WorkUnits old_units = context.budget.get_spent_units();
    auto result = run_step();
    spent_units_ += context.budget.get_spent_units() - old_units;
    return result;
  }

  void finish_search(TimePoint now) {
    start_time_ = kNever;
    postponement_limit_ = TimePoint::min();
    held_until_ = now + get_search_hold_time(std::exchange(spent_units_, 0));
  }

  // Returns kNever unless a search is scheduled or running.
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

 private:
  TimePoint start_time_ = kNever;
  TimePoint postponement_limit_ = TimePoint::min();
  TimePoint held_until_ = TimePoint::min();
  Duration jitter_{};
  WorkUnits spent_units_ = 0;
};

}  // namespace pomona
