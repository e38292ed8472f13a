#include "core/paths/failure_explanation.h"

#include <fmt/format.h>

#include <array>
#include <tuple>

#include "core/model/evidence_limits.h"
#include "core/paths/best_values.h"
#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

// The requirements of a query are dropped in this order until it has a path. The last one dropped is the
// reason. Transient causes come first, so a permanent one is reported only if it blocks by itself.
constexpr std::array kRelaxationOrder{ReasonCode::kCongested,      ReasonCode::kInsufficientBandwidth,
                                      ReasonCode::kLinkDown,       ReasonCode::kDrained,
                                      ReasonCode::kMaxDelay,       ReasonCode::kMaxHops,
                                      ReasonCode::kDiversity,      ReasonCode::kExplicitHop,
                                      ReasonCode::kExcludedSrlg,   ReasonCode::kAdminGroup,
                                      ReasonCode::kExceedsCapacity};

// A query with its own copy of the constraints.
class RelaxedQuery {
 public:
  explicit RelaxedQuery(const PathQuery& query) : query_(query), constraints_(get_constraints(query)) {}

  [[nodiscard]] PathQuery get_query() const {
    PathQuery query = query_;
    query.constraints = &constraints_;
    return query;
  }

  // Returns whether the query had the requirement.
  bool drop_requirement(ReasonCode requirement) {
    switch (requirement) {
      case ReasonCode::kCongested:
        return raise_level(AdmissionLevel::kUnreservedOnly);
      case ReasonCode::kInsufficientBandwidth:
        return raise_level(AdmissionLevel::kEmptyNetwork);
      case ReasonCode::kExceedsCapacity:
        return raise_level(AdmissionLevel::kIgnoreBandwidth);
      case ReasonCode::kLinkDown:
        return reset_fields(query_.honors_avoided, query_.max_metric, query_.excluded_edges,
                            query_.excluded_nodes);
      case ReasonCode::kDrained:
        return !std::exchange(query_.allows_drained, true);
      case ReasonCode::kMaxDelay:
        return reset_fields(constraints_.max_delay);
      case ReasonCode::kMaxHops:
        return reset_fields(constraints_.max_hops);
      case ReasonCode::kDiversity:
        return reset_fields(query_.diverse_links, query_.diverse_srlgs, query_.diverse_routers);
      case ReasonCode::kExplicitHop:
        return reset_fields(constraints_.explicit_hops);
      case ReasonCode::kExcludedSrlg:
        return reset_fields(constraints_.exclude_srlgs);
      case ReasonCode::kAdminGroup:
        return reset_fields(constraints_.include_admin_groups, constraints_.exclude_admin_groups);
      default:
        return false;
    }
  }

 private:
  bool raise_level(AdmissionLevel level) {
    return std::exchange(query_.level, std::max(query_.level, level)) < level;
  }

  template <typename Field>
  static bool is_set(const Field& field) {
    if constexpr (std::ranges::range<Field>) {
      return !field.empty();
    } else {
      return static_cast<bool>(field);
    }
  }

  template <typename... Fields>
  static bool reset_fields(Fields&... fields) {
    const bool was_set = (is_set(fields) || ...);
    ((fields = Fields{}), ...);
    return was_set;
  }

  PathQuery query_;
  ResolvedConstraints constraints_;
};

// Returns the edges of a minimal cut: admitting any one of them, and the rest of `relaxed`, would connect the
// nodes that `failed` reaches to the destination. It is empty if `failed` reaches the destination, which
// means that only a bound on the whole path blocks.
std::vector<EdgeIndex> find_blocking_cut(const BandwidthView& view, const PathQuery& failed,
                                         const PathQuery& relaxed) {
  const Graph& graph = view.get_graph();
  const EdgeFilter failed_filter(view, failed);
  const auto source_side = compute_best_values(graph, failed.source, 0, [&](std::int64_t, EdgeIndex edge) {
    return failed_filter.assess_edge(edge).rejection ? kNotReached : 0;
  });
  std::vector<EdgeIndex> cut;
  if (source_side[failed.destination] != kNotReached) {
    return cut;
  }
  const EdgeFilter relaxed_filter(view, relaxed);
  compute_best_values(graph, failed.destination, 0, [&](std::int64_t, EdgeIndex index) -> std::int64_t {
    const Edge& edge = graph.get_edge(index);
    if (!edge.is_usable || relaxed_filter.assess_edge(edge.reverse).rejection) {
      return kNotReached;
    }
    if (source_side[edge.to] == kNotReached) {
      return 0;
    }
    cut.push_back(edge.reverse);
    return kNotReached;
  });
  return cut;
}

BlockingLink make_blocking_link(const Graph& graph, const EdgeFilter& filter, const PathQuery& query,
                                EdgeIndex edge, ReasonCode constraint) {
  return {.link = std::string(graph.get_link_name(edge)),
          .from = std::string(graph.get_router_name(graph.get_edge(edge).from)),
          .constraint = constraint,
          .requested_mbps = query.bandwidth_mbps,
          .available_mbps = std::min(filter.get_available_mbps(edge), kMaxMbps)};
}

// The link that comes closest to fitting is first.
void sort_blocking_links(std::vector<BlockingLink>& links) {
  std::ranges::sort(links, [](const BlockingLink& first, const BlockingLink& second) {
    return std::tie(second.available_mbps, first.link) < std::tie(first.available_mbps, second.link);
  });
}

std::vector<BlockingLink> list_blocking_links(const BandwidthView& view, const PathQuery& failed,
                                              const PathQuery& relaxed, const Path& relaxed_path) {
  const Graph& graph = view.get_graph();
  std::vector<EdgeIndex> edges = find_blocking_cut(view, failed, relaxed);
  if (edges.empty()) {
    edges.assign(relaxed_path.edges.begin(), relaxed_path.edges.end());
  }
  const EdgeFilter filter(view, failed);
  std::vector<BlockingLink> links;
  for (const EdgeIndex edge : edges) {
    if (const auto rejection = filter.assess_edge(edge).rejection) {
      links.push_back(make_blocking_link(graph, filter, failed, edge, *rejection));
    }
  }
  sort_blocking_links(links);
  links.resize(std::min(links.size(), kMaxBlockingLinks));
  return links;
}

// max_delay and max_hops prune no single link. Adds to `reason` the least delay or hop count of any path that
// meets the other constraints of `query`, and the links of that path that end beyond the bound. `relaxed`
// lacks the bound, and has `relaxed_path`. Adds nothing if the path is within the bound, which only the
// effort limit causes.
void explain_exceeded_bound(PathFinder& finder, const BandwidthView& view, const PathQuery& query,
                            PathQuery relaxed, const Path& relaxed_path, Reason& reason) {
  const Graph& graph = view.get_graph();
  const bool is_delay = reason.code == ReasonCode::kMaxDelay;
  const ResolvedConstraints& constraints = get_constraints(query);
  const std::int64_t bound = is_delay ? constraints.max_delay->count() : *constraints.max_hops;
  relaxed.objective = is_delay ? SearchObjective::kDelay : SearchObjective::kHopCount;
  std::optional<Path> path;
  if (!is_delay && constraints.max_delay) {  // `relaxed` has dropped that bound too.
    ResolvedConstraints delay_constraints = get_constraints(relaxed);
    delay_constraints.max_delay = constraints.max_delay;
    PathQuery delay_query = relaxed;
    delay_query.constraints = &delay_constraints;
    path = finder.find_path(view, delay_query);
  }
  if (!path) {
    path = finder.find_path(view, relaxed).value_or(relaxed_path);
  }

  const EdgeFilter filter(view, relaxed);
  std::int64_t total = 0;
  for (const EdgeIndex edge : path->edges) {
    total += is_delay ? graph.get_edge(edge).delay_us : 1;
    if (total > bound && reason.blocking_links.size() < kMaxBlockingLinks) {
      reason.blocking_links.push_back(make_blocking_link(graph, filter, query, edge, reason.code));
    }
  }
  if (total > bound) {
    reason.message += fmt::format("; the least possible is {}{}", total,
                                  relaxed.diverse_links.empty() ? "" : " unless its partner moves");
  }
}

// Completes the sentence "no path from A to B ...".
std::string describe_requirement(ReasonCode requirement, const PathQuery& query) {
  const ResolvedConstraints& constraints = get_constraints(query);
  switch (requirement) {
    case ReasonCode::kCongested:
      return fmt::format("stays uncongested with {} Mbit/s more", query.bandwidth_mbps);
    case ReasonCode::kInsufficientBandwidth:
      return fmt::format("has {} Mbit/s available at priority {}", query.bandwidth_mbps, query.priority);
    case ReasonCode::kExceedsCapacity:
      return fmt::format("could hold {} Mbit/s even without reservations", query.bandwidth_mbps);
    case ReasonCode::kLinkDown:
      return "avoids the links that have just failed or refused";
    case ReasonCode::kDrained:
      return "avoids the drained links and routers";
    case ReasonCode::kMaxDelay:
      return fmt::format("meets max_delay_us {}", constraints.max_delay->count());
    case ReasonCode::kMaxHops:
      return fmt::format("meets max_hops {}", *constraints.max_hops);
    case ReasonCode::kDiversity:
      return fmt::format(
          "avoids the {} of the tunnel in diverse_from",
          query.diverse_routers.empty() ? "links and SRLGs" : "links, SRLGs and transit routers");
    case ReasonCode::kExplicitHop:
      return "visits explicit_hops in order and no router twice";
    case ReasonCode::kExcludedSrlg:
      return "avoids exclude_srlgs";
    case ReasonCode::kAdminGroup:
      return "meets include_admin_groups and exclude_admin_groups";
    default:
      return fmt::format("has live links and at most {} hops", kMaxHopCount);
  }
}

Reason make_reason(const Graph& graph, ReasonCode code, const PathQuery& query) {
  return {
      .code = code,
      .message = fmt::format("no path from {} to {} {}", graph.get_router_name(query.source),
                             graph.get_router_name(query.destination), describe_requirement(code, query))};
}

}  // namespace

ExplanationStep run_explanation_step(PathFinder& finder, const BandwidthView& view, const PathQuery& query,
                                     std::size_t step_index) {
  if (query.source == kNoNode || query.destination == kNoNode) {
    return {Reason{ReasonCode::kUnreachable, "the tail-end is not in the link-state database"}};
  }
  if (finder.is_reachable(query.source) != finder.is_reachable(query.destination)) {
    return {make_reason(view.get_graph(), ReasonCode::kUnreachable, query)};
  }
  RelaxedQuery relaxed(query);
  for (std::size_t index = 0; index < kRelaxationOrder.size(); ++index) {
    const ReasonCode requirement = kRelaxationOrder[index];
    const RelaxedQuery failed = relaxed;
    if (!relaxed.drop_requirement(requirement) || index < step_index) {
      continue;
    }
    const auto path = finder.find_path(view, relaxed.get_query());
    if (!path) {
      return {.next_index = index + 1};
    }
    Reason reason = make_reason(view.get_graph(), requirement, query);
    if (requirement == ReasonCode::kMaxDelay || requirement == ReasonCode::kMaxHops) {
      explain_exceeded_bound(finder, view, query, relaxed.get_query(), *path, reason);
    } else {
      finder.record_other_search(view.get_graph().get_nodes().size());
      reason.blocking_links = list_blocking_links(view, failed.get_query(), relaxed.get_query(), *path);
    }
    return {std::move(reason)};
  }
  PathQuery unlimited = relaxed.get_query();
  unlimited.limits_path_length = false;
  if (const auto path = finder.find_path(view, unlimited)) {
    return {Reason{ReasonCode::kMaxDelay,
                   fmt::format("the path to {} has {} links and {} us of delay; a failure is reported within "
                               "2 s only up to {} us",
                               view.get_graph().get_router_name(query.destination), path->edges.size(),
                               path->delay.count(), get_max_path_delay(path->edges.size()).count())}};
  }
  return {make_reason(view.get_graph(), ReasonCode::kUnreachable, query)};
}

Reason explain_failure(PathFinder& finder, const BandwidthView& view, const PathQuery& query) {
  ExplanationStep step;
  while (!step.reason) {
    step = run_explanation_step(finder, view, query, step.next_index);
  }
  return std::move(*step.reason);
}

bool update_blocking_links(const BandwidthView& view, Priority priority, std::vector<BlockingLink>& links) {
  const Graph& graph = view.get_graph();
  const PathQuery query{.priority = priority, .level = AdmissionLevel::kPreempt};
  const EdgeFilter filter(view, query);
  for (BlockingLink& link : links) {
    if (link.constraint != ReasonCode::kInsufficientBandwidth) {
      continue;
    }
    const EdgeIndex edge =
        graph.find_edge(graph.find_node(make_router_id(link.from)), make_link_id(link.link));
    if (edge == kNoEdge || filter.get_available_mbps(edge) >= link.requested_mbps) {
      return false;
    }
    link.available_mbps = filter.get_available_mbps(edge);
  }
  sort_blocking_links(links);
  return true;
}

bool can_ever_fit(PathFinder& finder, const BandwidthView& view, const PathQuery& query) {
  PathQuery empty_network = query;
  empty_network.level = AdmissionLevel::kEmptyNetwork;
  empty_network.honors_avoided = false;
  empty_network.allows_drained = true;
  return finder.find_path(view, empty_network).has_value();
}

bool may_fit_after_repairs(const BandwidthView& view, const PathQuery& query) {
  const Graph& graph = view.get_graph();
  const EdgeFilter filter(view, query);
  std::vector<bool> is_reached(graph.get_nodes().size());
  std::vector<NodeIndex> pending_nodes{query.source};
  while (!pending_nodes.empty() && pending_nodes.back() != query.destination) {
    const Node& node = graph.get_node(pending_nodes.back());
    pending_nodes.pop_back();
    for (const EdgeIndex edge : node.out_edges) {
      if (const NodeIndex next = graph.get_edge(edge).to;
          !is_reached[next] && graph.get_details(edge).reservable_mbps >= query.bandwidth_mbps &&
          !filter.find_restriction(edge)) {
        is_reached[next] = true;
        pending_nodes.push_back(next);
      }
    }
  }
  return !pending_nodes.empty();
}

}  // namespace pomona
