// The cuts of the graph that failed searches have found full. Under shortage most searches fail at the same
// few cuts, and each would visit half of the graph to learn that.
#pragma once

#include "core/paths/bandwidth_view.h"

namespace pomona {

// Valid while no edge of `view` gains free bandwidth.
class FullCuts {
 public:
  // Follows a failed search between the ends of `path`.
  void record_failure(const BandwidthView& view, std::span<const EdgeIndex> path, Mbps bandwidth_mbps,
                      bool keeps_path);
  // Whether a known cut separates the ends of `path`. A tunnel that `keeps_path` may still cross it on that
  // path.
  [[nodiscard]] bool is_blocked(const BandwidthView& view, std::span<const EdgeIndex> path,
                                Mbps bandwidth_mbps, bool keeps_path) const;
  void clear() { cuts_.clear(); }

 private:
  struct Cut {
    std::vector<bool> is_inside;  // By node.
    Mbps widest_mbps = 0;         // The most free bandwidth on an edge that leaves it.
  };

  std::vector<Cut> cuts_;
};

}  // namespace pomona
