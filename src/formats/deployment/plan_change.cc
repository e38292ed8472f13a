#include "formats/deployment/plan_change.h"

#include <fmt/format.h>

#include "formats/placement/replica_placement.h"

namespace pomona {
namespace {

CopyAddresses list_planned_copies(const DeploymentPlan& plan, const std::string& owner) {
  CopyAddresses copies{{owner, get_api_endpoint(plan, owner).host}};
  for (const std::string& replica : plan.routers.at(owner).replicas) {
    copies.emplace(replica, plan.routers.contains(replica) ? get_api_endpoint(plan, replica).host : "");
  }
  return copies;
}

// Afterwards the former states of each router are all that may be in force.
DeploymentPlan add_planned_states(DeploymentPlan plan) {
  for (const auto& [router, placement] : plan.routers) {
    add_planned_state(plan, router);
  }
  return plan;
}

DeploymentPlan remove_planned_states(DeploymentPlan plan) {
  for (auto& [router, placement] : plan.routers) {
    placement.former_apis.erase(get_api_location(plan, router));
    placement.former_copies.erase(list_planned_copies(plan, router));
  }
  return plan;
}

// Includes the removed routers that may still be replicas.
RouterApis list_former_apis(const DeploymentPlan& plan) {
  std::map<std::string, const RouterPlacement*> placements;
  for (const auto& [owner, placement] : plan.routers) {
    placements.emplace(owner, &placement);
    for (const CopyAddresses& copies : placement.former_copies) {
      for (const auto& [router, address] : copies) {
        if (plan.removed_routers.contains(router)) {
          placements.emplace(router, &plan.removed_routers.at(router));
        }
      }
    }
  }
  RouterApis apis;
  for (const auto& [router, placement] : placements) {
    for (const ApiLocation& api : placement->former_apis) {
      apis.emplace(router, api);
    }
  }
  return apis;
}

// Adds where the removed `router` may still run. Its placement has no APIs if an older release removed it.
void add_returning_apis(const std::string& router, const DeploymentPlan& previous, const DeploymentPlan& plan,
                        RouterApis& apis) {
  std::set<ApiLocation> locations = plan.removed_routers.at(router).former_apis;
  for (const DeploymentPlan* source : {&previous, &plan}) {
    const RouterPlacement& placement = source->removed_routers.at(router);
    if (placement.former_apis.empty() && std::ranges::count(source->hosts, placement.host, &Host::name) > 0) {
      locations.insert(get_api_location(
          {.base_port = previous.base_port, .hosts = source->hosts, .routers = {{router, placement}}},
          router));
    }
  }
  for (const ApiLocation& api : locations) {
    apis.emplace(router, api);
  }
}

// Returns nullptr unless exactly one process has answered for `router`. One process can have several
// addresses; the result then has that of `plan`, if it is among them.
const RouterReport* find_only_report(const RouterReports& reports, const DeploymentPlan& plan,
                                     const std::string& router) {
  const RouterReport* result = nullptr;
  for (auto [entry, end] = reports.equal_range(router); entry != end; ++entry) {
    if (result != nullptr && result->boot_id != entry->second.boot_id) {
      return nullptr;
    }
    if (result == nullptr ||
        (plan.routers.contains(router) && entry->second.api == get_api_location(plan, router))) {
      result = &entry->second;
    }
  }
  return result;
}

// Replaces the former states in `plan` with what the routers report.
void apply_reports(DeploymentPlan& plan, const DeploymentPlan& previous, const RouterReports& reports) {
  for (auto& [owner, placement] : plan.routers) {
    const RouterReport* report = find_only_report(reports, previous, owner);
    // A router that is not ready may be waiting for its log on an empty disk.
    if (report == nullptr || !report->is_ready) {
      continue;
    }
    if (previous.routers.contains(owner) && report->api == get_api_location(previous, owner)) {
      placement.former_apis.clear();
    }
    placement.former_apis.insert(report->api);
    CopyAddresses copies{{owner, report->api.address}};
    for (const auto& [replica, is_caught_up] : report->is_caught_up_by_replica) {
      const RouterReport* holder = is_caught_up ? find_only_report(reports, previous, replica) : nullptr;
      copies.emplace(replica, holder != nullptr ? holder->api.address : "");
    }
    placement.former_copies = {copies};
  }
}

bool is_rolled_out(const DeploymentPlan& plan, const std::map<std::string, std::size_t>& link_counts,
                   const RouterReports& reports) {
  return std::ranges::all_of(plan.routers, [&](const auto& entry) {
    const RouterReport* report = find_only_report(reports, plan, entry.first);
    const auto is_running = [&](const std::string& name) {
      return report->is_caught_up_by_replica.contains(name);
    };
    const auto is_planned = [&](const std::string& name) { return plan.routers.contains(name); };
    return report != nullptr && report->api == get_api_location(plan, entry.first) &&
           std::ranges::all_of(report->neighbors, is_planned) && link_counts.contains(entry.first) &&
           link_counts.at(entry.first) == report->link_count &&
           report->is_caught_up_by_replica.size() == entry.second.replicas.size() &&
           std::ranges::all_of(entry.second.replicas, is_running);
  });
}

bool keeps_planned_copies(const DeploymentPlan& before, const DeploymentPlan& after,
                          const std::string& owner) {
  const auto keeps_machines = [&](const CopyAddresses& copies) {
    return std::ranges::all_of(copies, [&](const auto& copy) {
      return !after.routers.contains(copy.first) ||
             (before.routers.contains(copy.first) &&
              get_api_endpoint(before, copy.first).host == get_api_endpoint(after, copy.first).host);
    });
  };
  return before.routers.contains(owner) &&
         std::ranges::all_of(before.routers.at(owner).former_copies, keeps_machines) &&
         std::ranges::includes(list_planned_copies(after, owner), list_planned_copies(before, owner));
}

// Returns why `owner` cannot safely go from `copies` to `plan`, or nullopt. If `reports` is empty, the
// network is out of reach, and no router counts as dead.
std::optional<std::string> find_unsafe_transition(const std::string& owner, const CopyAddresses& copies,
                                                  const DeploymentPlan& plan, const RouterReports& reports) {
  const auto is_dead = [&](const std::string& router) {
    return !reports.empty() && !reports.contains(router);
  };
  const CopyAddresses planned = list_planned_copies(plan, owner);
  std::vector<std::string> lost;
  std::vector<std::string> removed;
  std::vector<std::string> moved;
  for (const auto& [router, address] : copies) {
    const auto next = planned.find(router);
    if (next == planned.end()) {
      removed.push_back(router);
    } else if (next->second != address &&
               std::ranges::any_of(plan.routers.at(router).former_apis,
                                   [&](const ApiLocation& api) { return api.address != next->second; })) {
      moved.push_back(router);
    }
    if (next == planned.end() || next->second != address || is_dead(router)) {
      lost.push_back(router);
    }
  }
  if (lost.size() > std::min(kMaxAbandonedCopyCount, copies.size() - 1)) {
    return fmt::format(
        "{} store the saved requests of {}, and all of them move to other machines, are removed, lag behind "
        "or do not answer",
        fmt::join(lost, ", "), owner);
  }
  if (removed.size() > 1) {
    return fmt::format("{} runs with the replicas {}, and refuses to give up more than one at a time", owner,
                       fmt::join(removed, ", "));
  }
  if (!removed.empty() && !moved.empty() && std::ranges::count(moved, owner) == 0 &&
      !is_dead(removed.front()) &&
      std::ranges::count(plan.hosts, copies.at(removed.front()), &Host::address) > 0 &&
      (!plan.routers.contains(removed.front()) ||
       get_api_endpoint(plan, removed.front()).host == copies.at(removed.front()))) {
    return fmt::format("{} refuses to give up the replica {} while {} moves to another machine", owner,
                       removed.front(), moved.front());
  }
  return std::nullopt;
}

// Returns a message for each owner whose copies `after` puts at a risk that `before` did not.
std::map<std::string, std::string> list_unsafe_changes(const DeploymentPlan& before,
                                                       const DeploymentPlan& after,
                                                       const RouterReports& reports) {
  std::map<std::string, std::string> messages;
  for (const auto& [owner, placement] : after.routers) {
    if (keeps_planned_copies(before, after, owner)) {
      continue;
    }
    for (const CopyAddresses& copies : placement.former_copies) {
      // A partial rollout can combine the states, so a copy is certain only if they agree on its machine.
      CopyAddresses certain_copies = copies;
      for (const CopyAddresses& other : placement.former_copies) {
        for (auto& [router, address] : certain_copies) {
          address = other.contains(router) && other.at(router) != address ? "" : address;
        }
      }
      for (const CopyAddresses& state : {copies, certain_copies}) {
        if (const auto message = find_unsafe_transition(owner, state, after, reports)) {
          messages.emplace(owner, *message);
        }
      }
    }
  }
  return messages;
}

// Undoes a replacement that only spread the copies of `owner` better, if it is not rolled out.
void restore_running_replicas(DeploymentPlan& plan, const std::string& owner, const RouterReport* report) {
  RouterPlacement& placement = plan.routers.at(owner);
  if (report == nullptr || !report->is_ready ||
      std::ranges::any_of(placement.replaced_replicas, [&](const std::string& replica) {
        return report->is_caught_up_by_replica.contains(replica);
      })) {
    return;
  }
  placement.replicas.clear();
  for (const auto& [replica, is_caught_up] : report->is_caught_up_by_replica) {
    placement.replicas.push_back(replica);
  }
}

// If the network is out of reach, these are the routers that an operator has replaced in every replica set.
std::set<std::string> list_silent_routers(const DeploymentPlan& plan, const RouterReports& reports) {
  std::set<std::string> routers;
  for (const auto& [router, placement] : plan.routers) {
    if (reports.empty()) {
      routers.insert(placement.replaced_replicas.begin(), placement.replaced_replicas.end());
    } else if (!reports.contains(router)) {
      routers.insert(router);
    }
  }
  std::erase_if(routers, [&](const std::string& router) {
    return reports.empty() && std::ranges::any_of(plan.routers, [&](const auto& entry) {
             return std::ranges::count(entry.second.replicas, router) > 0;
           });
  });
  return routers;
}

// Returns the largest group of the holders of `owner`'s log that share a host.
std::vector<std::string> list_colocated_holders(const DeploymentPlan& plan, const std::string& owner) {
  std::map<std::string, std::vector<std::string>> holders_by_address;
  for (const auto& [holder, address] : list_planned_copies(plan, owner)) {
    if (!address.empty()) {
      holders_by_address[address].push_back(holder);
    }
  }
  const auto count_holders = [](const auto& entry) { return entry.second.size(); };
  return std::ranges::max_element(holders_by_address, {}, count_holders)->second;
}

std::string describe_remedy(const DeploymentPlan& before, const DeploymentPlan& after) {
  const auto renamed_hosts = list_renamed_hosts(before.hosts, after.hosts);
  for (const Host& host : after.hosts) {
    const auto previous = std::ranges::find(before.hosts, host.address, &Host::address);
    if (previous != before.hosts.end() && previous->name != host.name && !renamed_hosts.contains(host.name)) {
      return fmt::format(
          ". The host {} has the address that {} had. A renamed host keeps its routers only if no other host "
          "had its new "
          "name, or gets its old one",
          host.name, previous->name);
    }
  }
  return ". Change one host or router at a time, roll each change out, and pass `check --wait --redundant`";
}

// The operator's consent covers every cause, so the message names each. `unconfirmed_names` are those of new
// routers whose retired namesakes may still be in use.
std::optional<std::string> find_data_loss(const DeploymentPlan& before, const DeploymentPlan& after,
                                          const RouterReports& reports,
                                          const std::vector<std::string>& unconfirmed_names) {
  std::vector<std::string> causes;
  if (const auto messages = list_unsafe_changes(before, after, reports); !messages.empty()) {
    causes.push_back(messages.begin()->second + describe_remedy(before, after));
  }
  if (!unconfirmed_names.empty()) {
    causes.push_back(fmt::format(
        "{} does not answer, and its removal may not be rolled out. Start it to keep its saved requests, "
        "which a new router of that name erases",
        unconfirmed_names.front()));
  }
  if (auto concentration = find_concentrated_copies(before, after)) {
    causes.push_back(std::move(*concentration));
  }
  return causes.empty() ? std::nullopt : std::optional(fmt::to_string(fmt::join(causes, ". Also, ")));
}

}  // namespace

tl::expected<PlanChange, std::string> make_plan_change(const DeploymentPlan& previous,
                                                       const PlanOptions& options, const Topology& topology,
                                                       const std::map<std::string, std::size_t>& link_counts,
                                                       const ReportFetcher& fetch_reports) {
  DeploymentPlan plan = apply_plan_options(add_planned_states(previous), options);
  // A router gives up one replica in one change, and none in the change that gives its log an identity.
  const std::size_t max_replacement_count = plan.network_id.empty() ? 0 : 1;
  plan.network_id = plan.network_id.empty() ? generate_network_id() : plan.network_id;
  auto updated = update_plan(plan, topology, max_replacement_count, previous);
  if (!updated) {
    return tl::unexpected(updated.error());
  }
  const std::vector<std::string> returning_routers = list_returning_routers(plan, topology);
  if (previous.routers.empty() || std::ranges::all_of(updated->routers, [&](const auto& entry) {
        return keeps_planned_copies(previous, *updated, entry.first);
      })) {
    return PlanChange{.plan = remove_planned_states(*updated),
                      .data_loss = find_concentrated_copies(previous, *updated)};
  }

  RouterApis apis = list_former_apis(plan);
  for (const std::string& router : returning_routers) {
    add_returning_apis(router, previous, plan, apis);
  }
  const RouterReports reports = fetch_reports(apis);
  // A router that was left out of the topology by mistake still runs, and a new generation would end its log.
  for (const std::string& router : returning_routers) {
    if (reports.contains(router)) {
      reinstate_router(plan, router);
    }
  }
  apply_reports(plan, previous, reports);
  const bool is_complete = is_rolled_out(previous, link_counts, reports);
  const bool may_spread = is_complete || (reports.empty() && !has_unconfirmed_rollout(previous));
  const std::set<std::string> silent_routers = list_silent_routers(previous, reports);
  updated = update_plan(plan, topology, may_spread ? max_replacement_count : 0, previous, silent_routers,
                        reports.empty());
  if (updated && !list_unsafe_changes(previous, *updated, reports).empty()) {
    for (const auto& [owner, message] : list_unsafe_changes(previous, *updated, reports)) {
      restore_running_replicas(plan, owner, find_only_report(reports, previous, owner));
    }
    updated = update_plan(plan, topology, /*max_replacement_count=*/0, previous, silent_routers);
  }
  if (!updated) {
    return tl::unexpected(updated.error());
  }
  // Choosing the hosts of the displaced routers by their replica sets may keep the copies apart.
  if (find_concentrated_copies(previous, *updated)) {
    auto rehosted = update_plan(plan, topology, /*max_replacement_count=*/0, previous, silent_routers,
                                /*is_network_silent=*/true);
    if (rehosted && !find_concentrated_copies(previous, *rehosted) &&
        list_unsafe_changes(previous, *rehosted, reports).empty()) {
      updated = std::move(rehosted);
    }
  }

  PlanChange change{remove_planned_states(*updated), list_returning_routers(plan, topology)};
  change.data_loss = find_data_loss(previous, *updated, reports,
                                    is_complete ? std::vector<std::string>() : change.reused_names);
  return change;
}

std::optional<std::string> find_concentrated_copies(const DeploymentPlan& before,
                                                    const DeploymentPlan& after) {
  if (before.hosts.size() == 1 && after.hosts.size() == 1) {
    return std::nullopt;
  }
  for (const auto& [owner, placement] : after.routers) {
    const std::vector<std::string> holders = list_colocated_holders(after, owner);
    if (holders.size() > kMaxAbandonedCopyCount &&
        (!before.routers.contains(owner) ||
         list_colocated_holders(before, owner).size() <= kMaxAbandonedCopyCount)) {
      return fmt::format(
          "{} would store the saved requests of {} on the same host {}, whose loss could then lose an "
          "acknowledged "
          "write. Spread the routers over more hosts, or remove one host at a time while the routers run",
          fmt::join(holders, ", "), owner, after.routers.at(holders.front()).host);
    }
  }
  return std::nullopt;
}

void add_planned_state(DeploymentPlan& plan, const std::string& owner) {
  plan.routers.at(owner).former_apis.insert(get_api_location(plan, owner));
  plan.routers.at(owner).former_copies.insert(list_planned_copies(plan, owner));
}

bool has_unconfirmed_rollout(const DeploymentPlan& plan) {
  return std::ranges::any_of(plan.routers, [](const auto& entry) {
    return !entry.second.former_apis.empty() || !entry.second.former_copies.empty();
  });
}

DeploymentPlan confirm_rollout(const DeploymentPlan& plan, const ReportFetcher& fetch_reports) {
  DeploymentPlan confirmed = add_planned_states(plan);
  apply_reports(confirmed, plan, fetch_reports(list_former_apis(confirmed)));
  confirmed = remove_planned_states(std::move(confirmed));
  for (auto& [router, placement] : confirmed.routers) {
    if (!placement.former_copies.empty()) {
      placement.former_copies = plan.routers.at(router).former_copies;
    }
  }
  return confirmed;
}

}  // namespace pomona
