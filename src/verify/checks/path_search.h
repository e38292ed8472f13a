// Reference path algorithms: plain rather than fast, and independent of core/paths.
#pragma once

#include <absl/functional/function_ref.h>

#include <limits>

#include "core/model/requests.h"
#include "verify/checks/network_graph.h"

namespace pomona::verify {

using DirectionFilter = absl::FunctionRef<bool(DirectionIndex)>;

enum class Weight : std::uint8_t { kMetric, kDelayUs };

inline constexpr std::int64_t kUnreachable = std::numeric_limits<std::int64_t>::max();

// Returns each router's distance from the nearest of `sources`, or kUnreachable.
std::vector<std::int64_t> compute_distances(const NetworkGraph& graph, std::span<const RouterIndex> sources,
                                            Weight weight, DirectionFilter is_usable);

// Returns the connected components, each in ascending order. `is_usable` must be symmetric.
std::vector<std::vector<RouterIndex>> find_partitions(const NetworkGraph& graph, DirectionFilter is_usable);

// Returns the simple path of least metric that meets `constraints`, apart from diversity.
std::optional<Path> find_path(const NetworkGraph& graph, RouterIndex head_end, RouterIndex tail_end,
                              const Constraints& constraints, DirectionFilter is_usable);

// A simple path through loose hops is an NP-hard problem, so with them one correct search may miss a path
// that another finds.
bool has_loose_hops(const Constraints& constraints);

// Returns why `path` is not a simple path to `spec.tail_end` that meets the constraints apart from diversity.
std::optional<std::string> find_path_error(const NetworkGraph& graph, const Path& path,
                                           const TunnelSpec& spec);

// Returns whether the link of `direction` is on `path`, or shares an SRLG with one that is.
bool shares_risk(const NetworkGraph& graph, DirectionIndex direction, const Path& path);

// Returns whether `router` is on `path`, and is neither of its ends.
bool is_transit_router(const NetworkGraph& graph, RouterIndex router, const Path& path);

// Returns whether the paths share no link and no SRLG, and for Diversity::kNode no transit router.
bool are_diverse(const NetworkGraph& graph, const Path& first, const Path& second, Diversity diversity);

// Like find_path, for a path with Diversity::kNode from `other`, which has the same ends.
std::optional<Path> find_standby_path(const NetworkGraph& graph, const Path& other,
                                      const Constraints& constraints, DirectionFilter is_usable);

// Returns the simple paths, without regard to constraints. In a large graph it stops after kMaxPathListSteps.
std::vector<Path> list_simple_paths(const NetworkGraph& graph, RouterIndex head_end, RouterIndex tail_end,
                                    DirectionFilter is_usable);
inline constexpr std::size_t kMaxPathListSteps = 5000;

// Returns whether it finds two paths with Diversity::kNode. It is exact if list_simple_paths is complete.
bool has_protected_pair(const NetworkGraph& graph, RouterIndex head_end, RouterIndex tail_end,
                        const Constraints& constraints, DirectionFilter is_usable);

}  // namespace pomona::verify
