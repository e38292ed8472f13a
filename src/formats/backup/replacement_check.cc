#include "formats/backup/replacement_check.h"

#include <fmt/core.h>

#include <algorithm>

namespace pomona {
namespace {

// Returns the routers of `previous` that the export did not read. In a complete export, the others were
// retired, unless none is left: then it has read another network.
std::set<std::string> list_unread_routers(const BackupRequests& previous, const Backup& backup) {
  std::set<std::string> routers;
  for (const TopologyRouter& router : previous.topology.routers) {
    routers.insert(router.name);
  }
  for (const TunnelRow& row : previous.tunnels.rows) {
    routers.insert(row.request.head_end);
  }
  std::size_t read_count = 0;
  for (const TopologyRouter& router : backup.topology.routers) {
    read_count += backup.missing_routers.contains(router.name) ? 0 : routers.erase(router.name);
  }
  return backup.missing_routers.empty() && read_count > 0 ? std::set<std::string>() : routers;
}

// Returns a drain that only `previous` has, and that the end `router` of `link` would save.
std::optional<Drain> find_lost_drain(const BackupRequests& previous, const Backup& backup,
                                     const TopologyLink& link, const std::string& router) {
  std::vector<Drain> drains{{DrainKind::kRouter, router}, {DrainKind::kLink, link.name}};
  for (const std::string& srlg : link.srlgs) {
    drains.push_back({DrainKind::kSrlg, srlg});
  }
  const auto lost = std::ranges::find_if(drains, [&](const Drain& drain) {
    return previous.drains.contains(drain) && !backup.drains.contains(drain);
  });
  return lost == drains.end() ? std::nullopt : std::optional(*lost);
}

// Returns whether `link` still has what the end `router` may have configured in `previous`.
bool keeps_link_end(const TopologyLink& link, const TopologyLink& previous, const std::string& router) {
  return get_link_direction(link, router) == get_link_direction(previous, router) &&
         std::ranges::all_of(previous.srlgs, [&](const std::string& srlg) {
           return std::ranges::count(link.srlgs, srlg) > 0;
         });
}

}  // namespace

std::optional<std::string> find_replacement_loss(const BackupRequests& previous, const Backup& backup) {
  const std::set<std::string> unread_routers = list_unread_routers(previous, backup);
  const auto describe_loss = [&](const std::string& content, const std::string& router) {
    return fmt::format(
        "{} of {}, which {}", content, router,
        backup.missing_routers.contains(router) ? "did not answer" : "is not in the inventory");
  };
  for (const TunnelRow& row : previous.tunnels.rows) {
    if (unread_routers.contains(row.request.head_end)) {
      return describe_loss("tunnels", row.request.head_end);
    }
  }
  if (backup.tunnels.empty() && !previous.tunnels.rows.empty()) {
    return fmt::format("{} tunnels, and the network has none", previous.tunnels.rows.size());
  }
  const TopologyIndex index(backup.topology);
  for (const TopologyLink& link : previous.topology.links) {
    const auto match = index.find_link(link.name);
    for (const auto& [router, neighbor] : {std::pair(link.a, link.b), std::pair(link.b, link.a)}) {
      if (!unread_routers.contains(router) || previous.missing_routers.contains(router)) {
        continue;
      }
      if (const std::optional<Drain> drain = find_lost_drain(previous, backup, link, router)) {
        return describe_loss(fmt::format("the drain {}/{}", get_enum_name(drain->kind), drain->name), router);
      }
      if (match ? !keeps_link_end(backup.topology.links[*match], link, router)
                : unread_routers.contains(neighbor)) {
        return describe_loss("the settings of the link " + link.name, router);
      }
    }
  }
  return std::nullopt;
}

}  // namespace pomona
