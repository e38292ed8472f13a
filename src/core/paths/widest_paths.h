#pragma once

#include <vector>

#include "core/paths/bandwidth_view.h"
#include "core/paths/path_query.h"

namespace pomona {

// Returns, by node index, the largest bandwidth that some path from `source` offers at `level` and
// `priority`; 0 if there is none. It ignores constraints, drains and avoided marks, so a tunnel without
// credits that needs more has no path. Widths end at `max_mbps`, and the lower that is, the faster the
// search.
std::vector<Mbps> compute_widest_paths(const BandwidthView& view, NodeIndex source, Priority priority,
                                       AdmissionLevel level, Mbps max_mbps = kMaxMbps);

// Tells which tunnels of one head-end cannot fit, even with preemption. Asked by priority and then the
// largest first, it needs one widest-path search for each priority in place of a failing search for each
// tunnel.
class FitFilter {
 public:
  FitFilter(const BandwidthView& view, NodeIndex source) : view_(view), source_(source) {}

  [[nodiscard]] bool may_fit(NodeIndex destination, Mbps bandwidth_mbps, Priority priority);
  // The nodes that all calls have visited.
  [[nodiscard]] std::size_t get_visit_count() const {
    return backward_expansion_count_ + forward_visit_count_;
  }

 private:
  // Searches backward, and returns false once the calls together have expanded a quarter of the graph.
  bool is_cut_off(NodeIndex destination, Mbps bandwidth_mbps, Priority priority);

  const BandwidthView& view_;
  NodeIndex source_;
  // The last search.
  Priority priority_ = kLowestPriority;
  Mbps max_mbps_ = 0;
  std::vector<Mbps> widths_mbps_;
  std::size_t backward_expansion_count_ = 0;
  std::size_t forward_visit_count_ = 0;
};

}  // namespace pomona
