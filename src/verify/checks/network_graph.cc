#include "verify/checks/network_graph.h"

#include <fmt/core.h>

#include "core/model/congestion_threshold.h"

namespace pomona::verify {

NetworkGraph::NetworkGraph(Topology topology)
    : topology_(std::move(topology)), outgoing_(topology_.routers.size()) {
  for (RouterIndex router = 0; router < get_router_count(); ++router) {
    router_indices_.emplace(make_router_id(get_router_name(router)), router);
  }
  for (LinkIndex index = 0; index < get_link_count(); ++index) {
    const TopologyLink& link = topology_.links[index];
    link_indices_.emplace(make_link_id(link.name), index);
    const RouterIndex end_a = find_router(link.a).value();
    const RouterIndex end_b = find_router(link.b).value();
    for (const auto& [from, to] : {std::pair(end_a, end_b), std::pair(end_b, end_a)}) {
      outgoing_[from].push_back(static_cast<DirectionIndex>(directions_.size()));
      const LinkDirection values = get_link_direction(link, get_router_name(from));
      directions_.push_back({from, to, values.metric, values.delay, values.capacity_mbps,
                             values.reservable_mbps, values.admin_groups});
    }
  }
}

std::vector<std::string> NetworkGraph::get_router_names(std::span<const RouterIndex> routers) const {
  std::vector<std::string> names;
  std::ranges::transform(routers, std::back_inserter(names),
                         [&](RouterIndex router) { return get_router_name(router); });
  return names;
}

std::optional<RouterIndex> NetworkGraph::find_router(std::string_view name) const {
  const auto match = router_indices_.find(make_router_id(name));
  return match == router_indices_.end() ? std::nullopt : std::optional(match->second);
}

std::optional<DirectionIndex> NetworkGraph::find_direction(RouterIndex from, LinkId link) const {
  if (const auto match = link_indices_.find(link); match != link_indices_.end()) {
    for (const DirectionIndex direction : {2 * match->second, (2 * match->second) + 1}) {
      if (directions_[direction].from == from) {
        return direction;
      }
    }
  }
  return std::nullopt;
}

std::optional<DirectionIndex> NetworkGraph::find_direction(RouterIndex from, std::string_view link) const {
  return find_direction(from, make_link_id(link));
}

std::optional<Path> NetworkGraph::resolve_path(RouterIndex head_end,
                                               std::span<const std::string> links) const {
  Path path;
  path.reserve(links.size());
  RouterIndex router = head_end;
  for (const std::string& link : links) {
    const auto direction = find_direction(router, link);
    if (!direction) {
      return std::nullopt;
    }
    path.push_back(*direction);
    router = directions_[*direction].to;
  }
  return path;
}

TunnelId NetworkGraph::get_tunnel_id(RouterIndex head_end, std::string_view name) const {
  return make_tunnel_id(make_router_id(get_router_name(head_end)), name);
}

std::uint64_t NetworkGraph::compute_metric(const Path& path) const {
  std::uint64_t metric = 0;
  for (const DirectionIndex direction : path) {
    metric += directions_[direction].metric;
  }
  return metric;
}

Mbps NetworkGraph::compute_excess(DirectionIndex direction, Mbps used_mbps) const {
  const Direction& limits = directions_[direction];
  return std::max<Mbps>(
      0, used_mbps - compute_congestion_threshold(limits.capacity_mbps, limits.reservable_mbps));
}

std::string NetworkGraph::format_direction(DirectionIndex direction) const {
  return fmt::format("{} from {}", get_link(direction).name, get_router_name(directions_[direction].from));
}

std::string NetworkGraph::format_tunnel(RouterIndex head_end, std::string_view name) const {
  return fmt::format("{}/{}", get_router_name(head_end), name);
}

}  // namespace pomona::verify
