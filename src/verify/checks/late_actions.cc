#include "verify/checks/late_actions.h"

#include <algorithm>

#include "verify/checks/history.h"

namespace pomona::verify {
namespace {

constexpr Duration kMaxActionDuration = std::chrono::milliseconds(500);

}  // namespace

LateActions::Handle LateActions::begin_action(UnixTime time, std::string description,
                                              std::vector<std::size_t> link_indices) {
  return actions_.insert(actions_.end(), {std::move(description), std::move(link_indices), time});
}

void LateActions::finish_action(Handle action, UnixTime time) {
  action->applied = time;
  if (time - action->issued <= kMaxActionDuration) {
    actions_.erase(action);
  }
}

std::optional<std::string> LateActions::find_action(UnixTime time,
                                                    std::optional<std::size_t> link_index) const {
  for (const Action& action : actions_) {
    if (action.issued + kMaxActionDuration <= time && time - kRerouteDeadline <= action.applied &&
        (!link_index || std::ranges::count(action.link_indices, *link_index) > 0)) {
      return action.description;
    }
  }
  return std::nullopt;
}

}  // namespace pomona::verify
