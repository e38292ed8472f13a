// The bypasses of one plan, from which further tunnels take theirs without a search. Tunnels that share a
// bypass also share the frames of their repairs.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "core/placement/bypass.h"

namespace pomona {

class BypassPool {
 public:
  // `hop_cost` is added to the metric of each edge.
  BypassPool(const Graph& graph, std::uint32_t hop_cost) : graph_(graph), hop_cost_(hop_cost) {}

  void add_bypass(std::span<const EdgeIndex> edges);
  // Returns the part of a stored bypass within `window` that gives `path` the least cost, if that adds at
  // most `max_added_cost`.
  [[nodiscard]] std::optional<Bypass> find_bypass(std::span<const EdgeIndex> path, LostRange lost,
                                                  BypassWindow window, std::int64_t max_added_cost,
                                                  absl::FunctionRef<bool(EdgeIndex)> has_room);

 private:
  // A router forgets its oldest bypass beyond this number, which bounds the cost of a lookup.
  static constexpr std::size_t kMaxBypassesPerNode = 16;

  const Graph& graph_;
  std::uint32_t hop_cost_;
  std::vector<EdgeIndex> edges_;  // Of all bypasses. kNoEdge ends each.
  // By router, the indexes in `edges_` of the edges that leave it, the oldest first.
  absl::flat_hash_map<NodeIndex, absl::InlinedVector<std::uint32_t, kMaxBypassesPerNode>> offsets_;
};

}  // namespace pomona
