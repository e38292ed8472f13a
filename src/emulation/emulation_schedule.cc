#include "emulation/emulation_schedule.h"

#include <algorithm>

namespace pomona {

std::optional<EmulationSchedule::Change> EmulationSchedule::pop_due_change(TimePoint now) {
  if (changes_.empty() || changes_.begin()->first > now) {
    return std::nullopt;
  }
  return changes_.extract(changes_.begin()).mapped();
}

TimePoint EmulationSchedule::find_cut_time(LinkId link) const {
  const auto cut = std::ranges::find_if(changes_, [link](const auto& entry) {
    return entry.second.link == link && entry.second.state != EmulationState::kUp;
  });
  return cut == changes_.end() ? kNever : cut->first;
}

bool EmulationSchedule::is_signal_lost(LinkId link, TimePoint time) const {
  return std::any_of(changes_.begin(), changes_.upper_bound(time), [link](const auto& entry) {
    return entry.second.link == link && entry.second.state == EmulationState::kSignal;
  });
}

}  // namespace pomona
