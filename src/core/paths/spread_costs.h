// Setups that have lost a race for a link would all choose the same next path, and fill only that one in each
// round trip. So each adds a random cost to the edges that it would leave nearly full. See
// journal/spread-retries.md.
#pragma once

#include "core/database/graph.h"

namespace pomona {

class SpreadCosts {
 public:
  explicit SpreadCosts(const Graph& graph) : graph_(graph) {}

  // Different seeds draw independent costs.
  void begin_search(std::uint64_t seed);
  // `spare_mbps` is what `edge` would have left.
  [[nodiscard]] std::uint64_t compute_cost(EdgeIndex edge, Mbps spare_mbps) const;

 private:
  void measure_graph();

  const Graph& graph_;
  std::uint64_t structure_version_ = 0;  // Of the graph that has the two values below.
  double full_cost_ = 0;                 // The mean for an edge that would have nothing left.
  Mbps wide_mbps_ = 0;                   // An edge that would have this much left costs nothing.
  std::uint64_t seed_ = 0;
};

}  // namespace pomona
