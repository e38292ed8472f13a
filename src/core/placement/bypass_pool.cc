#include "core/placement/bypass_pool.h"

#include <algorithm>

namespace pomona {

void BypassPool::add_bypass(std::span<const EdgeIndex> edges) {
  const auto first_offset = static_cast<std::uint32_t>(edges_.size());
  edges_.insert(edges_.end(), edges.begin(), edges.end());
  edges_.push_back(kNoEdge);
  for (std::uint32_t index = 0; index < edges.size(); ++index) {
    auto& offsets = offsets_[graph_.get_edge(edges[index]).from];
    // The terminator of a shorter bypass is a mismatch, and a later bypass follows each stored one.
    const auto rest = edges.subspan(index);
    if (std::ranges::any_of(offsets, [&](std::uint32_t offset) {
          return std::equal(rest.begin(), rest.end(), edges_.begin() + offset);
        })) {
      return;
    }
    if (offsets.size() == kMaxBypassesPerNode) {
      offsets.erase(offsets.begin());
    }
    offsets.push_back(first_offset + index);
  }
}

std::optional<Bypass> BypassPool::find_bypass(std::span<const EdgeIndex> path, LostRange lost,
                                              BypassWindow window, std::int64_t max_added_cost,
                                              absl::FunctionRef<bool(EdgeIndex)> has_room) {
  absl::InlinedVector<NodeIndex, 24> nodes{graph_.get_edge(path.front()).from};
  absl::InlinedVector<std::int64_t, 24> costs{0};  // From the head-end to each of `nodes`.
  for (const EdgeIndex edge : path) {
    nodes.push_back(graph_.get_edge(edge).to);
    costs.push_back(costs.back() + graph_.get_edge(edge).metric + hop_cost_);
  }
  std::optional<Bypass> best;
  const std::uint32_t first_index = lost.begin - std::min(lost.begin, window.upstream_edge_count);
  const std::size_t last_index = std::min<std::size_t>(lost.end + window.downstream_edge_count, path.size());
  for (std::uint32_t branch_index = lost.begin + 1; branch_index-- > first_index;) {
    const auto entry = offsets_.find(nodes[branch_index]);
    if (entry == offsets_.end()) {
      continue;
    }
    for (const std::uint32_t offset : entry->second) {
      std::int64_t cost = costs[branch_index];
      for (const EdgeIndex* edge = &edges_[offset]; *edge != kNoEdge && has_room(*edge); ++edge) {
        cost += graph_.get_edge(*edge).metric + hop_cost_;
        const auto index =
            static_cast<std::uint32_t>(std::ranges::find(nodes, graph_.get_edge(*edge).to) - nodes.begin());
        if (index == nodes.size() && cost - costs.back() < max_added_cost) {
          continue;
        }
        if (index >= lost.end && index <= last_index && cost - costs[index] <= max_added_cost) {
          max_added_cost = cost - costs[index] - 1;
          best = {branch_index, index, EdgeList(&std::as_const(edges_)[offset], edge + 1)};
        }
        break;
      }
    }
  }
  return best;
}

}  // namespace pomona
