#include "core/tunnels/network_diameter.h"

#include <algorithm>

#include "core/model/link_state_timing.h"
#include "core/paths/best_values.h"

namespace pomona {

Duration NetworkDiameter::get_delay() {
  constexpr int kSweepCount = 2;
  NodeIndex farthest = graph_.find_node(own_id_);
  if (is_current_ || context_.now.monotonic < held_until_ || farthest == kNoNode) {
    return delay_;
  }
  for (int sweep = 0; sweep < kSweepCount; ++sweep) {
    auto delays_us = compute_best_values(graph_, farthest, 0, [&](std::int64_t delay_us, EdgeIndex edge) {
      return graph_.get_edge(edge).is_usable ? delay_us + graph_.get_edge(edge).delay_us : kNotReached;
    });
    std::ranges::replace(delays_us, kNotReached, -1);
    farthest = static_cast<NodeIndex>(std::ranges::max_element(delays_us) - delays_us.begin());
    delay_ = Duration(delays_us[farthest]);
  }
  const WorkUnits units = kSweepCount * graph_.get_nodes().size() * kNodeVisitUnits;
  context_.budget.charge(units);
  held_until_ = context_.now.monotonic + get_search_hold_time(units);
  is_current_ = true;
  return delay_;
}

}  // namespace pomona
