#include "core/tunnels/network_diameter.h"

#include <algorithm>

#include "core/paths/best_values.h"

namespace pomona {

Duration NetworkDiameter::get_delay() {
  NodeIndex farthest = graph_.find_node(own_id_);
  for (int sweep_count = delay_ || farthest == kNoNode ? 0 : 2; sweep_count > 0; --sweep_count) {
    auto delays_us = compute_best_values(graph_, farthest, 0, [&](std::int64_t delay_us, EdgeIndex edge) {
      return graph_.get_edge(edge).is_usable ? delay_us + graph_.get_edge(edge).delay_us : kNotReached;
    });
    std::ranges::replace(delays_us, kNotReached, -1);
    farthest = static_cast<NodeIndex>(std::ranges::max_element(delays_us) - delays_us.begin());
    delay_ = Duration(delays_us[farthest]);
    budget_.charge(delays_us.size() * kNodeVisitUnits);
  }
  return delay_.value_or(Duration{});
}

}  // namespace pomona
