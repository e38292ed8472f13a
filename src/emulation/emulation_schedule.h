// Changes of link states that are due later, so that all ends of a cut change at one instant.
#pragma once

#include <map>
#include <optional>

#include "core/model/emulation_state.h"
#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

class EmulationSchedule {
 public:
  struct Change {
    LinkId link{};
    EmulationState state = EmulationState::kUp;
    TimePoint time;  // When it is due. add_change sets it.
  };

  // Changes with the same `due_time` keep their order.
  void add_change(TimePoint due_time, Change change) {
    changes_.emplace(due_time, change)->second.time = due_time;
  }

  // Removes and returns the earliest change if it is due at `now`.
  [[nodiscard]] std::optional<Change> pop_due_change(TimePoint now);

  // Returns whether a change that is still listed takes the signal from `link` by `time`.
  [[nodiscard]] bool is_signal_lost(LinkId link, TimePoint time) const;

  // When a listed change next cuts `link`, or kNever.
  [[nodiscard]] TimePoint find_cut_time(LinkId link) const;

  // The time at which the earliest change is due, or kNever.
  [[nodiscard]] TimePoint get_next_due_time() const {
    return changes_.empty() ? kNever : changes_.begin()->first;
  }
  [[nodiscard]] std::size_t get_change_count() const { return changes_.size(); }

 private:
  std::multimap<TimePoint, Change> changes_;
};

}  // namespace pomona
