// Builds graphs for path tests. Routers are numbered, and a router's number is its node index.
#pragma once

#include <string>
#include <vector>

#include "core/paths/path_finder.h"

namespace pomona {

struct TestLink {
  NodeIndex a = 0;
  NodeIndex b = 0;
  std::uint32_t metric = 10;
  std::uint32_t reverse_metric = 0;  // 0 means the same as `metric`.
  std::uint32_t delay_us = 0;
  Mbps capacity_mbps = 100;
  std::vector<std::string> srlgs;
  std::vector<std::string> admin_groups;
  bool is_up = true;
  bool is_drained = false;
};

class TestNetwork {
 public:
  TestNetwork(NodeIndex node_count, std::vector<TestLink> test_links)
      : links(std::move(test_links)), is_router_drained(node_count) {
    for (NodeIndex node = 0; node < node_count; ++node) {
      graph.set_router(get_router_name(node), {});
    }
    update_graph();
  }

  static std::string get_router_name(NodeIndex node) { return "r" + std::to_string(node); }
  static std::string get_link_name(std::size_t link) { return "l" + std::to_string(link); }

  // Applies changes of `links` and `is_router_drained`.
  void update_graph() {
    std::vector<std::vector<AdvertisedLink>> records(is_router_drained.size());
    for (std::size_t index = 0; index < links.size(); ++index) {
      const TestLink& link = links[index];
      AdvertisedLink advertised{
          {get_link_name(index), get_router_name(link.b), link.capacity_mbps, link.capacity_mbps, link.metric,
           Duration(link.delay_us), link.srlgs, link.admin_groups},
          link.is_up ? 1U : 0U,
          link.is_drained};
      records[link.a].push_back(advertised);
      advertised.settings.neighbor = get_router_name(link.a);
      advertised.settings.metric = link.reverse_metric == 0 ? link.metric : link.reverse_metric;
      records[link.b].push_back(advertised);
    }
    for (NodeIndex node = 0; node < records.size(); ++node) {
      graph.set_router(get_router_name(node), records[node], is_router_drained[node]);
    }
    graph.take_changes();
  }

  // The direction from `a` to `b`.
  [[nodiscard]] EdgeIndex get_edge(std::size_t link) const {
    return graph.find_edge(links[link].a, make_link_id(get_link_name(link)));
  }

  // Everything that is reserved has the lowest priority.
  void set_free(std::size_t link, Mbps free_mbps, Mbps load_mbps = 0) {
    LinkBandwidth bandwidth{.load_mbps = load_mbps};
    bandwidth.unreserved_mbps.fill(links[link].capacity_mbps);
    bandwidth.unreserved_mbps.back() = free_mbps;
    graph.set_bandwidth(get_edge(link), bandwidth);
  }

  // Returns the link names of `path`, separated by spaces, or "none".
  [[nodiscard]] std::string format_path(const std::optional<Path>& path) const {
    std::string text;
    for (const EdgeIndex edge : path.value_or(Path{}).edges) {
      text.append(text.empty() ? "" : " ").append(graph.get_link_name(edge));
    }
    return path ? text : "none";
  }

  std::string find_path(const PathQuery& query) { return format_path(finder.find_path(view, query)); }

  std::vector<TestLink> links;
  std::vector<bool> is_router_drained;
  Graph graph;
  BandwidthView view{graph};
  PathFinder finder{graph, make_router_id("r0")};
};

}  // namespace pomona
