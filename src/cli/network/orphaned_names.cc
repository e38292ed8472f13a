#include "cli/network/orphaned_names.h"

#include <fmt/core.h>

#include "cli/common/constraint_names.h"

namespace pomona {
namespace {

NetworkNames list_reported_names(const ReportedNetwork& network) {
  NetworkNames names;
  for (const auto& [router, links] : network.links) {
    names.routers.insert(router);
    for (const LinkView& link : links) {
      names.routers.insert(link.neighbor);
      names.add_link_groups(link);
    }
  }
  return names;
}

NetworkNames list_topology_names(const Topology& topology) {
  NetworkNames names;
  for (const TopologyRouter& router : topology.routers) {
    names.routers.insert(router.name);
  }
  for (const TopologyLink& link : topology.links) {
    names.add_link_groups(make_link_settings(link, link.a));
    names.add_link_groups(make_link_settings(link, link.b));
  }
  return names;
}

Orphan make_drain_orphan(const Drain& drain) {
  return {
      format_unknown_name(fmt::format("a saved drain of kind {}", get_enum_name(drain.kind)), drain.name)};
}

Orphan make_tunnel_orphan(const TunnelView& tunnel, std::string_view message) {
  return {fmt::format("{}/{}: {}", tunnel.head_end, tunnel.name, message),
          TunnelName{tunnel.head_end, tunnel.name}};
}

// Returns the links of `current` that `topology` keeps, or may have renamed: it has a new link with their
// ends.
std::set<std::string> list_remaining_links(const ReportedNetwork& current, const Topology& topology) {
  std::set<std::string> current_links;
  for (const auto& [router, links] : current.links) {
    std::ranges::transform(links, std::inserter(current_links, current_links.end()), &LinkView::name);
  }
  std::set<std::string> remaining_links;
  std::set<std::pair<std::string, std::string>> new_link_ends;
  for (const TopologyLink& link : topology.links) {
    if (current_links.contains(link.name)) {
      remaining_links.insert(link.name);
    } else {
      new_link_ends.insert({{link.a, link.b}, {link.b, link.a}});
    }
  }
  for (const auto& [router, links] : current.links) {
    for (const LinkView& link : links) {
      if (new_link_ends.contains({router, link.neighbor})) {
        remaining_links.insert(link.name);
      }
    }
  }
  return remaining_links;
}

}  // namespace

std::vector<Orphan> list_orphans(const ReportedNetwork& network) {
  const NetworkNames names = list_reported_names(network);
  std::vector<Orphan> orphans;
  for (const Drain& drain : network.drains) {
    if (drain.kind == DrainKind::kSrlg && !names.srlgs.contains(drain.name)) {
      orphans.push_back(make_drain_orphan(drain));
    }
  }
  for (const TunnelView& tunnel : network.tunnels) {
    for (const std::string& message : list_unknown_names(names, tunnel.spec.constraints)) {
      orphans.push_back(make_tunnel_orphan(tunnel, message));
    }
  }
  return orphans;
}

std::vector<Orphan> list_new_orphans(const ReportedNetwork& current, bool is_complete,
                                     const Topology& topology) {
  const NetworkNames names = list_topology_names(topology);
  const std::set<std::string> remaining_links = list_remaining_links(current, topology);
  std::vector<Orphan> orphans;
  for (const Drain& drain : current.drains) {
    if (drain.kind != DrainKind::kLink &&
        !(drain.kind == DrainKind::kSrlg ? names.srlgs : names.routers).contains(drain.name) &&
        std::ranges::any_of(select_links(current.links, drain).links,
                            [&](const std::string& link) { return remaining_links.contains(link); })) {
      orphans.push_back(make_drain_orphan(drain));
    }
  }
  const NetworkNames current_names = list_reported_names(current);
  for (const TunnelView& tunnel : current.tunnels) {
    const std::vector<std::string> earlier_messages =
        list_unknown_names(current_names, tunnel.spec.constraints);
    for (const std::string& message : list_unknown_names(names, tunnel.spec.constraints)) {
      if (names.routers.contains(tunnel.head_end) &&
          (!is_complete || std::ranges::count(earlier_messages, message) == 0)) {
        orphans.push_back(make_tunnel_orphan(tunnel, message));
      }
    }
  }
  return orphans;
}

std::optional<std::string> find_renamed_group(const Topology& current, const Topology& topology) {
  const NetworkNames names = list_topology_names(topology);
  std::set<std::pair<std::string_view, std::string_view>> link_ends;
  for (const TopologyLink& link : topology.links) {
    link_ends.insert({{link.a, link.b}, {link.b, link.a}});
  }
  NetworkNames former_names;
  for (const TopologyLink& link : current.links) {
    if (link_ends.contains({link.a, link.b})) {
      former_names.add_link_groups(link);
    }
  }
  std::vector<std::string> missing_names;
  std::ranges::set_difference(former_names.srlgs, names.srlgs, std::back_inserter(missing_names));
  std::ranges::set_difference(former_names.admin_groups, names.admin_groups,
                              std::back_inserter(missing_names));
  return missing_names.empty() ? std::nullopt : std::optional(missing_names.front());
}

}  // namespace pomona
