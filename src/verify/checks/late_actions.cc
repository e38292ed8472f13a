#include "verify/checks/late_actions.h"

#include <algorithm>

#include "verify/checks/history.h"

namespace pomona::verify {
namespace {

constexpr Duration kMaxActionDuration = std::chrono::milliseconds(500);

}  // namespace

LateActions::Handle LateActions::begin_action(UnixTime time, std::string description,
                                              std::vector<std::size_t> link_indices, bool is_failure) {
  return actions_.insert(actions_.end(), {std::move(description), std::move(link_indices), is_failure, time});
}

void LateActions::finish_action(Handle action, UnixTime time, LinkTimes exact_times) {
  action->applied = time;
  action->exact_times = std::move(exact_times);
  if (!action->is_failure && time - action->issued <= kMaxActionDuration) {
    actions_.erase(action);
  }
}

std::optional<std::string> LateActions::find_action(UnixTime time,
                                                    std::optional<std::size_t> link_index) const {
  for (const Action& action : actions_) {
    if (action.issued + kMaxActionDuration < std::min(time, action.applied) &&
        time - kRerouteDeadline <= action.applied &&
        (!link_index || std::ranges::count(action.link_indices, *link_index) > 0)) {
      return action.description;
    }
  }
  return std::nullopt;
}

std::optional<LateActions::FailureTime> LateActions::find_failure_time(UnixTime broken_since,
                                                                       const LinkTimes& path) const {
  FailureTime first{kEndOfTime, kEndOfTime};
  bool has_cause = false;
  for (const Action& action : actions_) {
    for (const auto& [link_index, since] : path) {
      if (!action.is_failure || action.issued < since ||
          std::ranges::count(action.link_indices, link_index) == 0) {
        continue;
      }
      FailureTime time{action.issued, action.applied};
      if (const auto exact = action.exact_times.find(link_index); exact != action.exact_times.end()) {
        time.earliest = time.latest = std::max(action.issued, std::min(exact->second, action.applied));
      }
      first = {std::min(first.earliest, time.earliest), std::min(first.latest, time.latest)};
      has_cause = has_cause || action.issued <= broken_since;
    }
  }
  return has_cause ? std::optional(first) : std::nullopt;
}

}  // namespace pomona::verify
