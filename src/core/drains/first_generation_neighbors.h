// The neighbors that this router has seen with generation 0, which tells them from those that it has never
// seen. They are stored only on the own disk, since an entry of the request log would give each new log a
// history.
#pragma once

#include <functional>
#include <set>

#include "core/model/context.h"
#include "core/model/settings.h"

namespace pomona {

class FirstGenerationNeighbors {
 public:
  FirstGenerationNeighbors(Context& context, const RouterSettings& settings, const StoredState& stored_state);

  // Adds the configured neighbors that have 0 in `generations`, and removes the former neighbors for which
  // `is_retained` is false. Changes are stored together at get_next_deadline().
  void update_neighbors(const std::map<std::string, std::uint64_t>& generations,
                        const std::function<bool(const std::string&)>& is_retained);
  [[nodiscard]] bool contains(const std::string& router) const { return routers_.contains(router); }
  [[nodiscard]] TimePoint get_next_deadline() const { return write_deadline_; }

 private:
  Context& context_;
  const RouterSettings& settings_;
  std::set<std::string> routers_;
  TimePoint write_deadline_ = kNever;  // Derived: the next process sees the same records.
};

}  // namespace pomona
