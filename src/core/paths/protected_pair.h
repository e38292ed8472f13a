// The two paths of a protected tunnel, which share no link, SRLG or transit router. See
// journal/standby-paths.md.
#pragma once

#include <functional>

#include "core/model/reason.h"
#include "core/paths/path_finder.h"

namespace pomona {

struct ProtectedPair {
  Path active;
  Path standby;
};

// The active path is the one that is not drained, or else not congested, or else of the lower metric.
ProtectedPair make_protected_pair(Path first, Path second);

// Returns the best path for `query` that shares no link, SRLG or transit router with `other`.
std::optional<Path> find_disjoint_path(PathFinder& finder, const BandwidthView& view, const PathQuery& query,
                                       std::span<const EdgeIndex> other);

// Returns two paths for `query`: its best path and a second one if that exists, and otherwise any pair. If
// that preempts on several edges, a bounded search looks for one that preempts on fewer. The result is exact
// unless the finder's truncation count rises.
std::optional<ProtectedPair> find_protected_pair(PathFinder& finder, const BandwidthView& view,
                                                 const PathQuery& query);

// For an optional move of a tunnel whose credits admit the unstable and the congested links of
// `standby_edges`: the same, but the active path takes none of those.
std::optional<ProtectedPair> find_pair_for_optional_move(PathFinder& finder, const BandwidthView& view,
                                                         const PathQuery& query,
                                                         std::span<const EdgeIndex> standby_edges);

// Returns one link, SRLG or transit router that every path for `query` has, or nothing.
Risks find_unavoidable_risk(PathFinder& finder, const BandwidthView& view, const PathQuery& query);

// Returns the name of an SRLG that an edge has. The graph stores only identifiers.
using SrlgNamer = std::function<std::string(EdgeIndex, GroupId)>;

// Returns why `query` has no pair. If it has one path, the message names what two paths would share.
Reason explain_missing_pair(PathFinder& finder, const BandwidthView& view, PathQuery query,
                            const SrlgNamer& get_srlg_name);

}  // namespace pomona
