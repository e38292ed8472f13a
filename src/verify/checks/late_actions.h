// The faults and repairs that took effect long after their issue, or have yet to.
#pragma once

#include <list>
#include <optional>
#include <string>
#include <vector>

#include "core/model/units.h"

namespace pomona::verify {

class LateActions {
 public:
  struct Action {
    std::string description;
    std::vector<std::size_t> link_indices;  // Of the links that it cuts or repairs.
    UnixTime issued;
    UnixTime applied = UnixTime::max();
  };
  using Handle = std::list<Action>::iterator;

  Handle begin_action(UnixTime time, std::string description, std::vector<std::size_t> link_indices);
  void finish_action(Handle action, UnixTime time);

  // Returns the description of an action that was overdue at `time`, or within P3's deadline before it.
  // With `link_index`, the action must affect that link.
  [[nodiscard]] std::optional<std::string> find_action(UnixTime time,
                                                       std::optional<std::size_t> link_index) const;

 private:
  std::list<Action> actions_;
};

}  // namespace pomona::verify
