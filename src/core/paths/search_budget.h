// Bounds the searches of one slice. A count alone does not: a search that fails may visit the whole graph,
// and on a saturated machine a long slice outlasts the leases of the router's adjacencies.
#pragma once

#include "core/paths/path_finder.h"

namespace pomona {

class SearchBudget {
 public:
  SearchBudget(const PathFinder& finder, int max_step_count,
               std::uint64_t max_expansion_count = kMaxExpansionCount)
      : finder_(finder),
        remaining_step_count_(max_step_count),
        expansion_limit_(finder.get_total_expansion_count() + max_expansion_count) {}

  // Returns whether another step may start. The first one always may.
  bool take_step() {
    return remaining_step_count_-- > 0 && finder_.get_total_expansion_count() < expansion_limit_;
  }

 private:
  static constexpr std::uint64_t kMaxExpansionCount = 4096;

  const PathFinder& finder_;
  int remaining_step_count_;
  std::uint64_t expansion_limit_;
};

}  // namespace pomona
