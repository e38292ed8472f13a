// The input and the result of a constrained path search.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "core/database/graph.h"
#include "core/paths/constraints.h"

namespace pomona {

// The bandwidth that an edge must offer. Each level admits every edge that the previous one admits.
//
// A search minimizes, in this order: the edges that need preemption, the drained edges and routers, the edges
// that would be congested, and the metric. So one search at a level replaces a sequence of searches at the
// levels before it.
enum class AdmissionLevel : std::uint8_t {
  kUncongested,  // For optional moves. It also excludes the unstable links that the tunnel does not use yet.
  kUnreservedOnly,
  kPreempt,
  kEmptyNetwork,  // Only the reservable bandwidth counts.
  kIgnoreBandwidth,
};

// Bandwidth that the tunnel already reserves on an edge. The edge needs room for the increase only.
struct Credit {
  EdgeIndex edge = kNoEdge;
  Mbps bandwidth_mbps = 0;
  Priority priority = 0;
  bool is_last_edge = false;  // Of its LSP, which therefore does not cross the router that `edge` enters.
  Mbps preemptible_mbps =
      0;  // In a credit of two tunnels: the part that has a lower priority than the query.
};

// What a search minimizes.
enum class SearchObjective : std::uint8_t {
  kCost,  // In the order that AdmissionLevel states.
  kDelay,
  kHopCount,
};

// The elements whose failure breaks a path: the values for the fields of PathQuery that begin with "diverse".
struct Risks {
  std::vector<LinkId> links;
  std::vector<GroupId> srlgs;
  std::vector<NodeIndex> routers;  // Transit routers.
};

// A query owns nothing: what it points to must outlive the call that takes it.
struct PathQuery {
  NodeIndex source = kNoNode;
  NodeIndex destination = kNoNode;
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  AdmissionLevel level = AdmissionLevel::kUnreservedOnly;
  const ResolvedConstraints* constraints = nullptr;

  std::span<const Credit> credits;  // Of several credits for one edge, the largest counts.
  bool ignores_pending = false;     // Does not subtract the view's pending bandwidth.
  std::span<const EdgeIndex> excluded_edges;
  std::span<const NodeIndex> excluded_nodes;  // The path enters none of them, so the source may be listed.
  // The links and SRLGs of the tunnel that this one is diverse from.
  std::span<const LinkId> diverse_links;
  std::span<const GroupId> diverse_srlgs;
  // These two do not apply to the destination. A search avoids all of the second, unless that leaves it no
  // path, or only one that preempts, is drained or is congested where another is not.
  std::span<const NodeIndex> diverse_routers;
  std::span<const NodeIndex> preferably_diverse_routers;

  std::optional<std::uint64_t> max_metric;
  // These two give up the least metric, so a query with max_metric keeps their defaults. hop_cost is added to
  // the metric of each edge. A weight above 100 inflates the distance bounds, which saves expansions
  // (weighted A*).
  std::uint32_t hop_cost = 0;
  std::uint32_t bound_weight_percent = 100;
  // Adds SpreadCosts. The search then fails if its path exceeds max_metric, although a shorter one may exist.
  std::optional<std::uint64_t> spread_seed;
  bool honors_avoided = false;           // Prunes the edges that the BandwidthView marks as avoided.
  bool allows_drained = false;           // Admits drained links and transit routers, as few as possible.
  bool allows_credited_drained = false;  // The same for credited edges only.
  // A credited edge that is congested stays admitted, but counts as congested, so that one move leaves every
  // congested link that it can.
  bool leaves_congested_links = false;
  bool limits_path_length = true;  // To get_max_path_delay, which promise P3 needs.
  SearchObjective objective = SearchObjective::kCost;
};

// Effort counts the comparisons of two labels, and kEdgeEffort for each edge examined. This limit bounds the
// searches whose cost can exceed one visit of the graph, so that none of them stalls a router.
inline constexpr std::uint64_t kMaxSearchEffort = 1'200'000;
inline constexpr std::uint64_t kEdgeEffort = 4;

using EdgeList = absl::InlinedVector<EdgeIndex, 14>;

struct Path {
  EdgeList edges;  // From the source to the destination.
  std::uint64_t metric = 0;
  Duration delay{};
  bool needs_preemption = false;
  bool is_drained = false;    // It uses a drained link or transit router.
  bool is_congested = false;  // Its reservation would grow on a link that is then congested.
};

}  // namespace pomona
