#include "random_queries.h"

#include <algorithm>

namespace pomona {
namespace {

std::vector<std::string> draw_group_names(RandomSource& random, std::uint32_t percent) {
  std::vector<std::string> names;
  for (const char* name : {"red", "green", "blue"}) {
    if (random.draw_chance(percent)) {
      names.emplace_back(name);
    }
  }
  return names;
}

Constraints draw_constraints(RandomSource& random, std::size_t node_count) {
  Constraints constraints{.include_admin_groups = draw_group_names(random, 4),
                          .exclude_admin_groups = draw_group_names(random, 2),
                          .exclude_srlgs = draw_group_names(random, 8)};
  if (random.draw_chance(35)) {
    constraints.max_delay = Duration(random.draw_below(40));
  }
  if (random.draw_chance(25)) {
    constraints.max_hops = 1 + random.draw_below(5);
  }
  while (random.draw_chance(35)) {
    constraints.explicit_hops.push_back(
        {TestNetwork::get_router_name(random.draw_below(node_count)), random.draw_chance(25)});
  }
  return constraints;
}

template <typename Range, typename Value>
bool contains(const Range& range, const Value& value) {
  return std::ranges::count(range, value) > 0;
}

bool overlaps(std::span<const GroupId> first, std::span<const GroupId> second) {
  return std::ranges::any_of(first, [&](GroupId group) { return contains(second, group); });
}

bool is_edge_allowed(const BandwidthView& view, const PathQuery& query, EdgeIndex edge) {
  const Graph& graph = view.get_graph();
  const ResolvedConstraints& constraints = *query.constraints;
  return graph.get_edge(edge).is_usable && (!query.honors_avoided || !view.is_avoided(edge)) &&
         !contains(query.excluded_edges, edge) && !contains(query.excluded_nodes, graph.get_edge(edge).to) &&
         !contains(query.diverse_links, graph.get_details(edge).link) &&
         !overlaps(graph.get_srlgs(edge), query.diverse_srlgs) &&
         !overlaps(graph.get_srlgs(edge), constraints.exclude_srlgs) &&
         !overlaps(graph.get_admin_groups(edge), constraints.exclude_admin_groups) &&
         (constraints.include_admin_groups.empty() ||
          overlaps(graph.get_admin_groups(edge), constraints.include_admin_groups));
}

// Adds an edge to `score`. Returns false if its bandwidth or its drain rules it out.
bool score_edge(const BandwidthView& view, const PathQuery& query, EdgeIndex index, PathScore& score) {
  auto& [preempted_count, drained_count, congested_count, metric] = score;
  const Graph& graph = view.get_graph();
  const Edge& edge = graph.get_edge(index);
  const EdgeDetails& details = graph.get_details(index);
  Mbps credit_mbps = 0;
  for (const Credit& credit : query.credits) {
    credit_mbps = std::max(credit_mbps, credit.edge == index ? credit.bandwidth_mbps : 0);
  }
  metric += edge.metric;
  const bool has_drained_transit = edge.to != query.destination && graph.get_node(edge.to).is_drained;
  if (edge.is_drained || has_drained_transit) {
    drained_count += edge.is_drained && has_drained_transit ? 2 : 1;
    if (!query.allows_drained && (!query.allows_credited_drained || credit_mbps == 0)) {
      return false;
    }
  }
  if (query.level >= AdmissionLevel::kEmptyNetwork) {
    return query.level == AdmissionLevel::kIgnoreBandwidth || query.bandwidth_mbps <= details.reservable_mbps;
  }
  const Mbps growth_mbps = query.bandwidth_mbps - credit_mbps;
  if (growth_mbps <= 0) {
    return true;
  }
  // The threshold of a test link is its reservable bandwidth.
  const Mbps remaining_mbps = view.get_free_mbps(index) - growth_mbps;
  const bool is_congested = details.load_mbps > std::max<Mbps>(remaining_mbps, 0);
  congested_count += is_congested ? 1 : 0;
  if (remaining_mbps < 0) {
    ++preempted_count;
    return query.level == AdmissionLevel::kPreempt &&
           details.unreserved_mbps[query.priority] - details.unreserved_mbps.back() >= -remaining_mbps;
  }
  return !is_congested || query.level != AdmissionLevel::kUncongested;
}

bool has_explicit_hops(const Graph& graph, const std::vector<ResolvedHop>& hops, const EdgeList& edges) {
  const EdgeIndex* next = edges.begin();
  for (const ResolvedHop& hop : hops) {
    const EdgeIndex* arrival = std::find_if(next, edges.end(), [&](EdgeIndex edge) {
      return graph.get_node(graph.get_edge(edge).to).id == hop.router;
    });
    if (arrival == edges.end() || (hop.is_strict && arrival != next)) {
      return false;
    }
    next = arrival + 1;
  }
  return true;
}

void extend_paths(const Graph& graph, NodeIndex destination, std::vector<NodeIndex>& nodes, EdgeList& edges,
                  std::vector<EdgeList>& paths) {
  if (nodes.back() == destination) {
    paths.push_back(edges);
    return;
  }
  for (const EdgeIndex edge : graph.get_node(nodes.back()).out_edges) {
    if (!contains(nodes, graph.get_edge(edge).to)) {
      nodes.push_back(graph.get_edge(edge).to);
      edges.push_back(edge);
      extend_paths(graph, destination, nodes, edges, paths);
      nodes.pop_back();
      edges.pop_back();
    }
  }
}

}  // namespace

std::unique_ptr<TestNetwork> make_random_network(RandomSource& random, NodeIndex node_count) {
  std::vector<TestLink> links(node_count + random.draw_below(std::size_t{2} * node_count));
  for (TestLink& link : links) {
    link.a = random.draw_below(node_count);
    link.b = (link.a + 1 + random.draw_below(node_count - 1)) % node_count;
    link.metric = 1 + random.draw_below(20);
    link.reverse_metric = random.draw_chance(30) ? 1 + random.draw_below(20) : 0;
    link.delay_us = random.draw_below(20);
    link.capacity_mbps = 40 + random.draw_below(100);
    link.srlgs = draw_group_names(random, 12);
    link.admin_groups = draw_group_names(random, 50);
    link.is_up = random.draw_chance(93);
    link.is_drained = random.draw_chance(8);
  }
  auto network = std::make_unique<TestNetwork>(node_count, links);
  network->is_router_drained[random.draw_below(node_count)] = random.draw_chance(30);
  network->update_graph();
  for (EdgeIndex edge = 0; edge < network->graph.get_edges().size(); ++edge) {
    LinkBandwidth bandwidth{.load_mbps = random.draw_chance(25) ? random.draw_below(80) : 0};
    Mbps unreserved_mbps = network->graph.get_details(edge).reservable_mbps;
    for (Mbps& value_mbps : bandwidth.unreserved_mbps) {
      unreserved_mbps = std::max<Mbps>(unreserved_mbps - random.draw_below(10), 0);
      value_mbps = unreserved_mbps;
    }
    network->graph.set_bandwidth(edge, bandwidth);
    if (random.draw_chance(10)) {
      network->view.set_observed(edge, random.draw_below(40));
    }
    network->view.add_pending(edge, random.draw_chance(15) ? Mbps{random.draw_below(40)} - 10 : 0);
    network->view.set_avoided(edge, random.draw_chance(10));
  }
  return network;
}

RandomQuery::RandomQuery(RandomSource& random, const Graph& graph)
    : constraints(resolve_constraints(draw_constraints(random, graph.get_nodes().size()))),
      diverse_srlgs(resolve_constraints({.exclude_srlgs = draw_group_names(random, 4)}).exclude_srlgs) {
  const std::size_t node_count = graph.get_nodes().size();
  const std::size_t edge_count = graph.get_edges().size();
  while (random.draw_chance(60)) {
    credits.push_back({random.draw_below(edge_count), 1 + random.draw_below(50)});
  }
  if (random.draw_chance(25)) {
    excluded_edges = {random.draw_below(edge_count)};
    excluded_nodes = {random.draw_below(node_count)};
    diverse_links = {graph.get_details(random.draw_below(edge_count)).link};
  }
  const NodeIndex source = random.draw_chance(50) ? 0 : random.draw_below(node_count);
  query = {
      .source = source,
      .destination = static_cast<NodeIndex>((source + 1 + random.draw_below(node_count - 1)) % node_count),
      .bandwidth_mbps = 1 + random.draw_below(50),
      .priority = random.draw_below(kPriorityCount),
      .level = static_cast<AdmissionLevel>(random.draw_below(5)),
      .constraints = &constraints,
      .credits = credits,
      .excluded_edges = excluded_edges,
      .excluded_nodes = excluded_nodes,
      .diverse_links = diverse_links,
      .diverse_srlgs = diverse_srlgs,
      .max_metric = random.draw_chance(20) ? std::optional(random.draw_below(50)) : std::nullopt,
      .honors_avoided = random.draw_chance(30),
      .allows_drained = random.draw_chance(60),
      .allows_credited_drained = random.draw_chance(50)};
}

std::vector<EdgeList> list_simple_paths(const Graph& graph, NodeIndex source, NodeIndex destination) {
  std::vector<EdgeList> paths;
  std::vector<NodeIndex> nodes{source};
  EdgeList edges;
  extend_paths(graph, destination, nodes, edges, paths);
  return paths;
}

std::optional<PathScore> score_path(const BandwidthView& view, const PathQuery& query,
                                    const EdgeList& edges) {
  const ResolvedConstraints& constraints = *query.constraints;
  PathScore score;
  Duration delay{};
  for (const EdgeIndex edge : edges) {
    if (!is_edge_allowed(view, query, edge) || !score_edge(view, query, edge, score)) {
      return std::nullopt;
    }
    delay += Duration(view.get_graph().get_edge(edge).delay_us);
  }
  const bool is_feasible = delay <= constraints.max_delay.value_or(Duration::max()) &&
                           edges.size() <= constraints.max_hops.value_or(kMaxHopCount) &&
                           (!query.max_metric || std::get<3>(score) <= *query.max_metric) &&
                           has_explicit_hops(view.get_graph(), constraints.explicit_hops, edges);
  return is_feasible ? std::optional(score) : std::nullopt;
}

}  // namespace pomona
