#include "core/database/routes.h"

#include <algorithm>
#include <bitset>
#include <queue>

namespace pomona {
namespace {

struct Label {
  std::uint64_t metric = std::numeric_limits<std::uint64_t>::max();
  std::bitset<kMaxLinkCount> first_hops;  // Indexes into the source's out_edges.
};

RouteView make_route(const Graph& graph, NodeIndex source, NodeIndex destination, const Label& label) {
  RouteView route{.destination = std::string(graph.get_router_name(destination)), .metric = label.metric};
  const std::vector<EdgeIndex>& edges = graph.get_node(source).out_edges;
  for (std::size_t index = 0; index < edges.size(); ++index) {
    if (label.first_hops[index]) {
      route.next_hops.push_back(
          {.link = std::string(graph.get_link_name(edges[index])),
           .router = std::string(graph.get_router_name(graph.get_edge(edges[index]).to))});
    }
  }
  return route;
}

}  // namespace

// Dijkstra's algorithm. Metrics are positive, so a node's first hops are complete when it leaves the queue.
std::vector<RouteView> compute_routes(const Graph& graph, NodeIndex source) {
  using Candidate = std::pair<std::uint64_t, NodeIndex>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> queue;
  std::vector<Label> labels(graph.get_nodes().size());
  std::vector<RouteView> routes;
  labels[source].metric = 0;
  queue.emplace(0, source);
  while (!queue.empty()) {
    const auto [metric, node] = queue.top();
    queue.pop();
    if (metric > labels[node].metric) {
      continue;
    }
    if (node != source) {
      routes.push_back(make_route(graph, source, node, labels[node]));
    }
    const std::vector<EdgeIndex>& edges = graph.get_node(node).out_edges;
    for (std::size_t index = 0; index < edges.size(); ++index) {
      const Edge& edge = graph.get_edge(edges[index]);
      Label& label = labels[edge.to];
      if (!edge.is_usable || metric + edge.metric > label.metric) {
        continue;
      }
      if (metric + edge.metric < label.metric) {
        label = {.metric = metric + edge.metric};
        queue.emplace(label.metric, edge.to);
      }
      label.first_hops |= node == source ? std::bitset<kMaxLinkCount>().set(index) : labels[node].first_hops;
    }
  }
  std::ranges::sort(routes, {}, &RouteView::destination);
  return routes;
}

}  // namespace pomona
