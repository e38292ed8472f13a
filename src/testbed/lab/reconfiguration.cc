#include "testbed/lab/reconfiguration.h"

#include <fmt/core.h>

#include "formats/placement/replica_placement.h"
#include "testbed/lab/config_difference.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/shutdown.h"
#include "testbed/lab/startup.h"

namespace pomona {
namespace {

using Refusals = std::vector<ReloadRefusal>;

std::vector<std::string> list_names(const RouterConfigs& configs) {
  std::vector<std::string> names(configs.size());
  std::ranges::transform(configs, names.begin(), &RouterConfigs::value_type::first);
  return names;
}

FaultState read_faults(const Lab& lab) {
  FaultState faults(lab.topology);
  for (const CutAction& cut : read_cuts(lab.directory, lab.topology)) {
    faults.apply_action(cut);
  }
  return faults;
}

Lab make_next_lab(const Lab& lab, Topology topology) {
  const std::vector<std::string> routers = list_local_routers(lab);
  const auto get_state = [&](const std::string& router) { return probe_process_state(lab, router); };
  if (!routers.empty() &&
      std::ranges::count(routers, ProcessState::kDead, get_state) == std::ssize(routers)) {
    throw LabError("the lab is down; start it with `lab up`");
  }
  // Each host computes the plan for itself, so with several it must not depend on local processes.
  std::set<std::string> silent_routers(routers.begin(), routers.end());
  std::erase_if(silent_routers, [&](const std::string& router) {
    return lab.plan.hosts.size() > 1 || get_state(router) == ProcessState::kRunning;
  });
  Lab next = lab;
  next.topology = std::move(topology);
  // A replacement that only spreads the copies better can wait until every router runs.
  next.plan = update_lab_plan(lab.directory, lab.plan, next.topology,
                              silent_routers.empty() ? kReplicaCount : 0, silent_routers);
  next.settings.is_changing = false;
  next.settings.joining_routers.clear();
  return next;
}

// Returns `current` with the routers and links that only `next` has.
Lab make_transition_lab(Lab current, const Lab& next) {
  const TopologyIndex index(current.topology);
  for (const TopologyRouter& router : next.topology.routers) {
    if (!index.find_router(router.name)) {
      current.topology.routers.push_back(router);
      current.plan.routers.emplace(router.name, next.plan.routers.at(router.name));
      current.plan.removed_routers.erase(router.name);
      current.settings.joining_routers.insert(router.name);
    }
  }
  std::ranges::copy_if(next.topology.links, std::back_inserter(current.topology.links),
                       [&](const TopologyLink& link) { return !index.find_link(link.name); });
  current.plan.generation = next.plan.generation;
  current.settings.is_changing = true;
  return current;
}

// The directory records the routers meanwhile, so that the next call starts them if this process is killed.
void restart_routers(Lab& lab, const RouterConfigs& configs) {
  if (!configs.empty()) {
    lab.settings.starting_routers = list_names(configs);
    save_lab(lab);
    stop_routers(lab.directory, lab.settings.starting_routers);
    start_routers(lab, configs);
    wait_until_started(lab.directory, std::exchange(lab.settings.starting_routers, {}));
    save_lab(lab);
  }
}

bool is_restart_permitted(const ReloadRefusal& refusal, const Lab& next, ChangeConsent consent) {
  const auto is_removed = [&](const std::string& router) { return !next.plan.routers.contains(router); };
  const std::vector<TunnelName>& tunnels = refusal.error.blocking_tunnels;
  return !tunnels.empty() && !is_interrupted() &&
         (consent.permits_outages || (consent.permits_deletions && is_removed(refusal.router) &&
                                      std::ranges::all_of(tunnels, is_removed, &TunnelName::head_end)));
}

Refusals reload_or_restart(Lab& lab, const Lab& next, const RouterConfigs& configs, ChangeConsent consent) {
  Refusals refusals = reload_routers(lab, configs);
  RouterConfigs restarted;
  RouterConfigs refused;
  for (const ReloadRefusal& refusal : refusals) {
    (is_restart_permitted(refusal, next, consent) ? restarted : refused)
        .insert(*configs.find(refusal.router));
  }
  if (restarted.empty()) {
    return refusals;
  }
  restart_routers(lab, restarted);
  wait_until_ready(lab, list_names(restarted));
  // The tunnels that the restarts have taken down may have blocked the other routers too.
  return reload_routers(lab, refused);
}

enum class ChangeMode : std::uint8_t { kForward, kRollback };

Refusals change_links(Lab& lab, const Lab& next, const ConfigDifference& difference, ChangeMode mode,
                      ChangeConsent consent = {}) {
  restart_routers(lab, difference.added);
  const ConfigDifference preparation =
      omit_renamed_links(difference, query_drained_links(lab, list_names(difference.changed)));
  // The tunnels of the links to remove may need the new ones.
  const RouterConfigs extending_configs = make_extending_configs(preparation);
  if (Refusals refusals = reload_routers(lab, extending_configs); !refusals.empty()) {
    return refusals;
  }
  wait_for_new_links(lab, difference.changed_before, extending_configs);
  const RouterConfigs emptying_configs = make_emptying_configs(preparation, next);
  Refusals refusals = reload_or_restart(lab, next, emptying_configs, consent);
  if (mode != ChangeMode::kRollback && is_interrupted()) {
    throw LabError("interrupted; the topology is unchanged");
  }
  return refusals.empty() && emptying_configs != difference.changed
             ? reload_or_restart(lab, next, difference.changed, consent)
             : refusals;
}

// Returns the routers to the links of `previous`, unless one refuses that too.
void roll_back(Lab& transition, Lab previous, const ConfigDifference& difference) {
  if (const Refusals refusals = change_links(transition, previous, reverse_difference(difference, transition),
                                             ChangeMode::kRollback);
      !refusals.empty()) {
    throw LabError(fmt::format("the change failed, and the router {} refused to undo it: {}; {}",
                               refusals.front().router, refusals.front().error.message,
                               kUnfinishedChangeMessage));
  }
  stop_routers(previous.directory, list_names(difference.added));
  for (const auto& [router, config] : difference.added) {
    if (config.settings.generation > previous.plan.generation) {
      remove(previous.directory.get_router_files(router).config);
    }
  }
  previous.plan.generation = transition.plan.generation;
  save_lab(previous);
}

// The replicas of a new router on another host may not be running before that host applies the change too.
std::vector<std::string> list_startable_routers(const Lab& lab, const RouterConfigs& configs) {
  std::vector<std::string> routers;
  for (const auto& [router, config] : configs) {
    if (std::ranges::all_of(config.settings.replicas, std::bind_front(is_local_router, std::cref(lab)))) {
      routers.push_back(router);
    }
  }
  return routers;
}

}  // namespace

Lab finish_interrupted_starts(Lab lab) {
  const std::vector<std::string> routers = std::exchange(lab.settings.starting_routers, {});
  RouterConfigs configs = routers.empty() ? RouterConfigs() : read_local_configs(lab);
  std::erase_if(configs, [&](const auto& entry) { return std::ranges::count(routers, entry.first) == 0; });
  restart_routers(lab, configs);
  wait_until_ready(lab, list_names(configs));
  return lab;
}

ReconfigurationResult reconfigure_lab(const Lab& lab, Topology topology, ChangeConsent consent) {
  Lab next = make_next_lab(lab, std::move(topology));
  const FaultState faults = read_faults(next);
  const ConfigDifference difference = compare_labs(lab, next, faults);
  Lab transition = make_transition_lab(lab, next);
  set_aside_retired_data(lab.directory, lab.plan, next.plan);
  save_lab(transition);
  Refusals refusals;
  try {
    refusals = change_links(transition, next, difference, ChangeMode::kForward, consent);
  } catch (const std::exception&) {
    roll_back(transition, lab, difference);
    throw;
  }
  if (!refusals.empty()) {
    roll_back(transition, lab, difference);
    return {.refusals = std::move(refusals)};
  }
  ReplicaTargets replicas = difference.replicas;
  std::vector<std::string> postponed_owners = postpone_unstarted_replicas(transition, next, replicas);
  replace_replicas(transition, std::move(replicas));
  wait_for_remote_owners(lab, next);
  const std::vector<std::string> removed_routers = list_names(difference.removed);
  // If this process is killed now, the next call starts them again, and can then go to either topology.
  transition.settings.starting_routers = removed_routers;
  save_lab(transition);
  stop_routers(lab.directory, removed_routers);
  save_lab(next);
  for (const std::string& router : removed_routers) {
    remove(lab.directory.get_router_files(router).config);
  }
  write_cuts(lab.directory, faults.list_link_actions());
  wait_until_ready(next, list_startable_routers(next, difference.added));
  return {list_names(difference.added), list_names(difference.changed), removed_routers,
          std::move(postponed_owners)};
}

}  // namespace pomona
