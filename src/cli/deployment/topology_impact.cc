#include "cli/deployment/topology_impact.h"

#include <fmt/core.h>

#include <numeric>

#include "cli/network/live_network.h"
#include "core/paths/path_check.h"
#include "prediction/cut_prediction.h"
#include "prediction/model_query.h"

namespace pomona {
namespace {

// Returns the links as the routers would report them. A new link comes up, unless an end does not answer.
std::map<std::string, std::vector<LinkView>> predict_links(const Topology& topology,
                                                           const ReportedNetwork& current,
                                                           const RouterErrors& unanswered) {
  std::set<std::string> used_links;  // They are up, even if an end does not answer.
  for (const TunnelView& tunnel : current.tunnels) {
    used_links.insert(tunnel.path.begin(), tunnel.path.end());
  }
  std::map<std::string, std::vector<LinkView>> links;
  for (const TopologyLink& link : topology.links) {
    for (const std::string& router : {link.a, link.b}) {
      const LinkSettings settings = make_link_settings(link, router);
      LinkView& view = links[router].emplace_back(
          LinkView{.name = link.name,
                   .neighbor = settings.neighbor,
                   .is_up = !unanswered.contains(router) || used_links.contains(link.name),
                   .capacity_mbps = settings.capacity_mbps,
                   .reservable_mbps = settings.reservable_mbps,
                   .srlgs = settings.srlgs,
                   .admin_groups = settings.admin_groups,
                   .metric = settings.metric,
                   .delay = settings.delay});
      if (const auto views = current.links.find(router); views != current.links.end()) {
        const auto existing = std::ranges::find(views->second, link.name, &LinkView::name);
        view.is_up = existing == views->second.end() || existing->is_up;
      }
    }
  }
  return links;
}

// Returns whether every link of the tunnel's path exists in `graph`.
bool has_known_path(const Graph& graph, const TunnelView& tunnel) {
  NodeIndex node = graph.find_node(make_router_id(tunnel.head_end));
  return std::ranges::all_of(tunnel.path, [&](const std::string& link) {
    const EdgeIndex edge = graph.find_edge(node, make_link_id(link));
    node = edge == kNoEdge ? kNoNode : graph.get_edge(edge).to;
    return edge != kNoEdge;
  });
}

// Releases each path that breaks a constraint or exceeds a reservable bandwidth, the lowest priority first.
void release_invalid_paths(NetworkModel& model) {
  std::vector<TunnelIndex> indexes(model.get_tunnels().size());
  std::iota(indexes.begin(), indexes.end(), 0);
  model.sort_for_setup(indexes);
  std::ranges::reverse(indexes);
  const BandwidthView view(model.get_graph());
  for (const TunnelIndex index : indexes) {
    const auto& edges = model.get_tunnels()[index].edges;
    ModelQuery query(model, index);
    query.get().level = AdmissionLevel::kIgnoreBandwidth;
    const auto is_overbooked = [&](EdgeIndex edge) { return model.get_graph().get_edge(edge).free_mbps < 0; };
    if (!edges.empty() &&
        (check_path(view, query.get(), edges) || std::ranges::any_of(edges, is_overbooked))) {
      model.set_path(index, {});
    }
  }
}

// The inventory of `config generate` already lists the routers that `topology` adds. No running router has a
// link to one of those.
void remove_added_routers(const Topology& topology, const ReportedNetwork& current,
                          RouterErrors& unanswered) {
  std::set<std::string> existing_routers;
  for (const auto& [router, links] : current.links) {
    existing_routers.insert(router);
    std::ranges::transform(links, std::inserter(existing_routers, existing_routers.end()),
                           &LinkView::neighbor);
  }
  std::set<std::string> added_routers;
  for (bool has_progress = true; std::exchange(has_progress, false);) {
    for (const TopologyLink& link : topology.links) {
      for (const auto& [router, neighbor] : {std::tie(link.a, link.b), std::tie(link.b, link.a)}) {
        if ((current.links.contains(router) || added_routers.contains(router)) &&
            !existing_routers.contains(neighbor)) {
          has_progress |= added_routers.insert(neighbor).second;
          unanswered.erase(neighbor);
        }
      }
    }
  }
}

}  // namespace

TopologyImpact predict_topology_impact(Application& application, const Topology& topology) {
  RouterErrors unanswered;
  ReportedNetwork current = read_live_network(application, unanswered);
  ReportedNetwork next{.links = predict_links(topology, current, unanswered), .drains = current.drains};
  for (const TopologyRouter& router : topology.routers) {
    next.links.try_emplace(router.name);
  }
  remove_added_routers(topology, current, unanswered);
  TopologyImpact impact{.unanswered = std::move(unanswered)};
  const NetworkModel empty_model(next);
  for (TunnelView& tunnel : current.tunnels) {
    if (!next.links.contains(tunnel.head_end)) {
      impact.deleted_tunnels.push_back({tunnel.head_end, tunnel.name});
    } else if (tunnel.is_up && !next.links.contains(tunnel.spec.tail_end)) {
      impact.failing_tunnels.push_back({tunnel.head_end, tunnel.name});
    } else if (tunnel.is_up) {
      tunnel.path.resize(has_known_path(empty_model.get_graph(), tunnel) ? tunnel.path.size() : 0);
      next.tunnels.push_back(std::move(tunnel));
    }
  }
  NetworkModel model(next);
  release_invalid_paths(model);
  const CutPrediction prediction = predict_cut(model, {});
  for (const ModelTunnel& tunnel : prediction.outcome.get_tunnels()) {
    if (tunnel.edges.empty()) {
      impact.failing_tunnels.push_back(tunnel.get_name());
    }
  }
  return impact;
}

void require_no_impact(const TopologyImpact& impact, std::string_view remedy) {
  CommandError error{.code = ErrorCode::kRefused, .blocking_tunnels = impact.deleted_tunnels};
  std::ranges::copy(impact.failing_tunnels, std::back_inserter(error.blocking_tunnels));
  if (!error.blocking_tunnels.empty()) {
    error.message =
        fmt::format("the change would take {} tunnel(s) down, and delete {} with their head-end{}",
                    impact.failing_tunnels.size(), impact.deleted_tunnels.size(), remedy);
    print_unanswered_routers(impact.unanswered);
    throw CliError(std::move(error));
  }
}

}  // namespace pomona
