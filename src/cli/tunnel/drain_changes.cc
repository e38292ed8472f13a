#include "cli/tunnel/drain_changes.h"

#include <fmt/core.h>

#include "cli/tunnel/saved_drains.h"

namespace pomona {
namespace {

// As in a router, the drain of a link that is gone covers each newer link between the same routers.
std::set<Drain> list_renamed_drains(const Drain& drain, const Topology& topology,
                                    const LinksByRouter& links) {
  const auto old_link = std::ranges::find(topology.links, drain.name, &TopologyLink::name);
  if (drain.kind != DrainKind::kLink || old_link == topology.links.end() ||
      !select_links(links, drain).links.empty()) {
    return {drain};
  }
  const std::set<std::string> links_of_b = select_links(links, {DrainKind::kRouter, old_link->b}).links;
  std::set<Drain> renamed;
  for (const std::string& name : select_links(links, {DrainKind::kRouter, old_link->a}).links) {
    if (links_of_b.contains(name) && std::ranges::count(topology.links, name, &TopologyLink::name) == 0) {
      renamed.insert({DrainKind::kLink, name});
    }
  }
  return renamed.empty() ? std::set{drain} : renamed;
}

}  // namespace

DrainPlan plan_drain_changes(Application& application, const BackupRequests& backup,
                             const LinksByRouter& links, bool prunes, RouterErrors& unanswered) {
  std::set<Drain> drains;
  for (const Drain& drain : backup.drains) {
    drains.merge(list_renamed_drains(drain, backup.topology, links));
  }
  DrainPlan plan;
  std::set<std::pair<Drain, std::string>> saved;
  for (const RouterDrain& drain : read_router_drains(application, links, unanswered)) {
    bool is_listed = backup.drains.contains(drain.saved);
    for (const Drain& equivalent : drain.equivalents) {
      saved.emplace(equivalent, drain.router);
      is_listed = is_listed || drains.contains(equivalent);
    }
    if (prunes && !is_listed) {
      plan.removals[drain.saved].push_back(drain.router);
    }
  }
  for (const Drain& drain : drains) {
    const std::set<std::string> routers = select_links(links, drain).routers;
    if (routers.empty() && std::ranges::count(saved, drain, &std::pair<Drain, std::string>::first) == 0) {
      plan.warnings.push_back(
          fmt::format("{}, so its drain is left out", describe_unknown_element(drain).what()));
    }
    for (const std::string& router : routers) {
      // The neighbors save the drain of a router that does not answer.
      if (!saved.contains({drain, router}) &&
          (drain.kind != DrainKind::kRouter || router == drain.name || unanswered.contains(drain.name))) {
        plan.additions[drain].push_back(router);
      }
    }
  }
  return plan;
}

std::size_t submit_drain_changes(Application& application, const DrainChanges& changes, bool is_drained,
                                 RouterErrors& unanswered) {
  std::size_t change_count = 0;
  for (const auto& [drain, routers] : changes) {
    const std::size_t reply_count =
        query_routers(application, routers, make_command_call(SetDrain{drain, is_drained}), unanswered)
            .size();
    change_count += reply_count >= (is_drained ? 1 : routers.size()) ? 1 : 0;
  }
  return change_count;
}

}  // namespace pomona
