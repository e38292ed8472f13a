// When the lab's faults and repairs took effect. The history dates each from its issue.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/model/units.h"

namespace pomona::verify {

class LateActions {
 public:
  using LinkTimes = std::map<std::size_t, UnixTime>;  // By link index.

  struct Action {
    std::string description;
    std::vector<std::size_t> link_indices;  // Of the links that it cuts or repairs.
    bool is_failure = false;
    UnixTime issued;
    UnixTime applied = UnixTime::max();  // The time of its confirmation.
    LinkTimes exact_times;               // Where the routers have reported them.
  };
  using Handle = std::list<Action>::iterator;

  // The bounds of the time at which a path lost its first link.
  struct FailureTime {
    UnixTime earliest;
    UnixTime latest;  // UnixTime::max() until the fault is confirmed.
  };

  Handle begin_action(UnixTime time, std::string description, std::vector<std::size_t> link_indices,
                      bool is_failure);
  void finish_action(Handle action, UnixTime time, LinkTimes exact_times);

  // Returns the description of an action that was overdue at `time`, or within P3's deadline before it.
  // With `link_index`, the action must affect that link.
  [[nodiscard]] std::optional<std::string> find_action(UnixTime time,
                                                       std::optional<std::size_t> link_index) const;

  // `path` says for each link from which issue time on its faults count. Returns nullopt unless one of them
  // was issued by `broken_since`.
  [[nodiscard]] std::optional<FailureTime> find_failure_time(UnixTime broken_since,
                                                             const LinkTimes& path) const;

 private:
  std::list<Action> actions_;
};

}  // namespace pomona::verify
