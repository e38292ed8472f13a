#include "cli/deployment/topology_impact.h"

#include <fmt/format.h>

#include "cli/network/live_network.h"
#include "prediction/change_prediction.h"

namespace pomona {
namespace {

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

// Counts each tunnel whose active path starts, ends or passes at one of `routers` as failing.
void add_interrupted_tunnels(const ReportedNetwork& current, const std::set<std::string>& routers,
                             ChangePrediction& prediction) {
  std::set<std::string> link_names;
  for (const auto& [router, links] : current.links) {
    for (const LinkView& link : links) {
      if (routers.contains(router) || routers.contains(link.neighbor)) {
        link_names.insert(link.name);
      }
    }
  }
  std::set<TunnelName> listed(prediction.failing_tunnels.begin(), prediction.failing_tunnels.end());
  listed.insert(prediction.deleted_tunnels.begin(), prediction.deleted_tunnels.end());
  for (const TunnelView& tunnel : current.tunnels) {
    if (const TunnelName name{tunnel.head_end, tunnel.name};
        tunnel.is_up &&
        std::ranges::any_of(tunnel.path,
                            [&](const std::string& link) { return link_names.contains(link); }) &&
        listed.insert(name).second) {
      prediction.failing_tunnels.push_back(name);
      std::erase(prediction.unprotected_tunnels, name);
    }
  }
}

}  // namespace

TopologyImpact predict_topology_impact(Application& application, const Topology& topology,
                                       const std::set<std::string>& stopped_routers) {
  RouterErrors unanswered;
  const ReportedNetwork current = read_live_network(application, unanswered);
  remove_added_routers(topology, current, unanswered);
  std::set<std::string> silent_routers;
  std::ranges::transform(unanswered, std::inserter(silent_routers, silent_routers.end()),
                         &RouterErrors::value_type::first);
  const Rollout rollout =
      application.get_options().lab_directory.empty() ? Rollout::kRouterByRouter : Rollout::kAdditionsFirst;
  ChangePrediction prediction = predict_change(current, topology, rollout, silent_routers);
  add_interrupted_tunnels(current, stopped_routers, prediction);
  if (prediction.has_race) {
    print_error_line(
        "pomona: the order of the reloads and of the moves decides which of the listed tunnels go down; "
        "it may help to roll out first what adds a path or lifts a restriction");
  }
  return {std::move(prediction.failing_tunnels), std::move(prediction.deleted_tunnels),
          list_new_orphans(current, unanswered.empty(), topology), std::move(unanswered),
          std::move(prediction.unprotected_tunnels)};
}

void require_no_impact(const TopologyImpact& impact, std::string_view remedy) {
  CommandError error{.code = ErrorCode::kRefused, .blocking_tunnels = impact.deleted_tunnels};
  std::ranges::copy(impact.failing_tunnels, std::back_inserter(error.blocking_tunnels));
  std::ranges::copy(impact.unprotected_tunnels, std::back_inserter(error.blocking_tunnels));
  if (error.blocking_tunnels.empty() && impact.orphans.empty()) {
    return;
  }
  std::set<TunnelName> listed_tunnels(error.blocking_tunnels.begin(), error.blocking_tunnels.end());
  std::vector<std::string_view> orphan_messages;
  for (const Orphan& orphan : impact.orphans) {
    if (orphan.tunnel && listed_tunnels.insert(*orphan.tunnel).second) {
      error.blocking_tunnels.push_back(*orphan.tunnel);
    }
    orphan_messages.emplace_back(orphan.message);
  }
  error.message = fmt::format("the change would take {} tunnel(s) down, and delete {} with their head-end",
                              impact.failing_tunnels.size(), impact.deleted_tunnels.size());
  if (!impact.unprotected_tunnels.empty()) {
    error.message +=
        fmt::format(". It would leave {} without a standby path", impact.unprotected_tunnels.size());
  }
  if (!impact.orphans.empty()) {
    error.message += fmt::format(
        ". It would void {} saved constraint(s) or drain(s): {}. To rename an SRLG or a group, add the new "
        "name "
        "beside the old one, change the tunnels and drains, and then remove the old name",
        impact.orphans.size(), fmt::join(orphan_messages, "; "));
  }
  error.message += remedy;
  print_unanswered_routers(impact.unanswered);
  throw CliError(std::move(error));
}

}  // namespace pomona
