// A bypass replaces the part of a path around a failure, and keeps the prefix and the suffix. Its inner
// routers are not on the path, so the LSP keeps its ID, and only the bypass needs admission.
#pragma once

#include "core/paths/path_finder.h"

namespace pomona {

// Replaces the edges from `branch_index` up to, but without, `merge_index`.
struct Bypass {
  std::uint32_t branch_index = 0;
  std::uint32_t merge_index = 0;
  EdgeList edges;

  [[nodiscard]] EdgeList apply(std::span<const EdgeIndex> path) const;
};

using NodeList = absl::InlinedVector<NodeIndex, 24>;

// A prefix and a suffix that need a bypass between them.
struct BrokenPath {
  EdgeList edges;  // kNoEdge at `gap_index`.
  NodeList nodes;  // One more than `edges`.
  std::uint32_t gap_index = 0;
};

// Cuts `found` from its last router among `nodes` up to `prefix_size`, to its first one after those.
Bypass trim_to_bypass(const Graph& graph, const NodeList& nodes, std::uint32_t prefix_size,
                      std::span<const EdgeIndex> found);

// The edges of a path from the first lost one up to the last.
struct LostRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

// An edge is lost if it is down, excluded, or avoided in either direction. The range is empty if none is.
LostRange find_lost_range(const BandwidthView& view, std::span<const EdgeIndex> excluded_edges,
                          std::span<const EdgeIndex> path);

// Whether `path`, which is not empty, is usable and meets `constraints`, whatever its bandwidth.
bool meets_constraints(const BandwidthView& view, const ResolvedConstraints* constraints,
                       std::span<const EdgeIndex> path);

// What makes a route a last resort.
struct RoutePenalties {
  bool is_drained = false;
  bool is_congested = false;
};

// For a tunnel of `bandwidth_mbps` that takes `edges` in place of its `path`, or of a part of it.
RoutePenalties assess_penalties(const BandwidthView& view, std::span<const EdgeIndex> edges,
                                std::span<const EdgeIndex> path, Mbps bandwidth_mbps);

// How many edges before and after the lost range a search may replace.
struct BypassWindow {
  std::uint32_t upstream_edge_count = kMaxHopCount;
  std::uint32_t downstream_edge_count = kMaxHopCount;
};

// `query` gives the bandwidth, the constraints of the whole path and the exclusions. `lost` is not empty.
std::optional<Bypass> find_bypass(PathFinder& finder, const BandwidthView& view, PathQuery query,
                                  std::span<const EdgeIndex> path, LostRange lost, BypassWindow window);
std::optional<Bypass> find_bypass(PathFinder& finder, const BandwidthView& view, const PathQuery& query,
                                  const BrokenPath& path);

}  // namespace pomona
