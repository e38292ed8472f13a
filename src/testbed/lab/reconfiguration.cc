#include "testbed/lab/reconfiguration.h"

#include <fmt/core.h>

#include "testbed/lab/lab_error.h"
#include "testbed/lab/shutdown.h"
#include "testbed/lab/startup.h"

namespace pomona {
namespace {

std::vector<std::string> list_names(const RouterConfigs& configs) {
  std::vector<std::string> names(configs.size());
  std::ranges::transform(configs, names.begin(), &RouterConfigs::value_type::first);
  return names;
}

RouterConfigs read_local_configs(const Lab& lab) {
  RouterConfigs configs;
  for (const std::string& router : list_local_routers(lab)) {
    configs.emplace(router, get_or_throw(read_router_config(lab.directory.get_router_files(router).config)));
  }
  return configs;
}

// Returns `current` with the links of `planned`. What an operator has edited elsewhere stays.
RouterConfig merge_links(RouterConfig current, RouterConfig planned) {
  for (auto& [name, link] : planned.links) {
    if (const auto existing = current.links.find(name); existing != current.links.end()) {
      link.load_mbps = existing->second.load_mbps;
      link.emulated_state = existing->second.emulated_state;
    }
  }
  current.settings.links = std::move(planned.settings.links);
  current.links = std::move(planned.links);
  return current;
}

// A link may have joined or left an SRLG that is cut.
void set_emulated_states(const FaultState& faults, RouterConfig& config) {
  for (auto& [name, link] : config.links) {
    const EmulationState state =
        faults.get_link_end_state(*faults.get_index().find_link(name), config.settings.name);
    if (link.emulated_state.value_or(EmulationState::kUp) != state) {
      link.emulated_state = state;
    }
  }
}

// The difference between two versions of a lab, in its local routers.
struct ConfigDifference {
  RouterConfigs added;
  RouterConfigs changed;
  RouterConfigs changed_before;
  RouterConfigs removed;
  ReplicaTargets replicas;
};

ConfigDifference compare_labs(const Lab& current, const Lab& next, const FaultState& faults) {
  ConfigDifference difference{.removed = read_local_configs(current)};
  for (auto& [router, planned] : make_local_configs(next)) {
    auto before = difference.removed.extract(router);
    RouterConfig after = before ? merge_links(before.mapped(), planned) : planned;
    set_emulated_states(faults, after);
    if (!before) {
      difference.added.emplace(router, std::move(after));
      continue;
    }
    if (planned.replica_addresses != after.replica_addresses) {
      if (probe_process_state(current, router) != ProcessState::kRunning) {
        throw LabError(fmt::format("the router {} needs other replicas; start or resume it first", router));
      }
      difference.replicas.emplace(router, planned.replica_addresses);
    }
    if (after != before.mapped()) {
      if (probe_process_state(current, router) == ProcessState::kPaused) {
        throw LabError(fmt::format("the router {} is paused and cannot reload; resume it first", router));
      }
      difference.changed.emplace(router, std::move(after));
      difference.changed_before.insert(std::move(before));
    }
  }
  return difference;
}

// Returns `after` with the links that it removes from `before`, without reservable bandwidth.
RouterConfig retain_removed_links(const RouterConfig& before, RouterConfig after) {
  std::vector<LinkSettings>& links = after.settings.links;
  for (LinkSettings link : before.settings.links) {
    const auto match = std::ranges::find(links, link.name, &LinkSettings::name);
    if (match == links.end() || match->neighbor != link.neighbor) {
      link.reservable_mbps = 0;
      after.links[link.name] = before.links.at(link.name);
      (match == links.end() ? links.emplace_back() : *match) = std::move(link);
    }
  }
  return after;
}

// Returns the configurations of a first step that empties the links to remove, and ends no adjacency. So a
// refusal at one router flaps no link at the others.
RouterConfigs make_emptying_configs(const ConfigDifference& difference, const Lab& next) {
  RouterConfigs configs;
  for (const auto& [router, after] : difference.changed) {
    configs.emplace(router, retain_removed_links(difference.changed_before.at(router), after));
  }
  for (const auto& [router, before] : difference.removed) {
    for (LinkSettings& link : configs.emplace(router, before).first->second.settings.links) {
      if (next.plan.routers.contains(link.neighbor)) {
        link.reservable_mbps = 0;
      }
    }
  }
  return configs;
}

std::vector<ReloadRefusal> reload_changed_routers(const Lab& lab, const Lab& next,
                                                  const ConfigDifference& difference) {
  const RouterConfigs emptying_configs = make_emptying_configs(difference, next);
  std::vector<ReloadRefusal> refusals = reload_routers(lab, emptying_configs);
  return refusals.empty() && emptying_configs != difference.changed ? reload_routers(lab, difference.changed)
                                                                    : refusals;
}

void roll_back(const Lab& lab, const ConfigDifference& difference) {
  RouterConfigs configs = difference.changed_before;
  configs.insert(difference.removed.begin(), difference.removed.end());
  const std::vector<ReloadRefusal> refusals = reload_routers(lab, configs);
  stop_routers(lab.directory, list_names(difference.added));
  if (!refusals.empty()) {
    throw LabError(fmt::format("the change was refused, and the router {} refused to undo it: {}",
                               refusals.front().router, refusals.front().error.message));
  }
}

}  // namespace

ReconfigurationResult reconfigure_lab(const Lab& lab, Topology topology) {
  const auto is_alive = [&](const std::string& router) {
    return probe_process_state(lab, router) != ProcessState::kDead;
  };
  if (const auto routers = list_local_routers(lab);
      !routers.empty() && std::ranges::none_of(routers, is_alive)) {
    throw LabError("the lab is down; start it with `lab up`");
  }
  Lab next = lab;
  next.topology = std::move(topology);
  adopt_configured_replicas(lab.directory, next.plan);
  next.plan = get_or_throw<LabInputError>(update_plan(next.plan, next.topology));
  FaultState faults(next.topology);
  for (const CutAction& cut : read_cuts(lab.directory, next.topology)) {
    faults.apply_action(cut);
  }
  const ConfigDifference difference = compare_labs(lab, next, faults);
  ReconfigurationResult result{list_names(difference.added), list_names(difference.changed),
                               list_names(difference.removed)};
  // An earlier attempt that failed while it replaced replicas has left its new routers running.
  RouterConfigs stopped_additions = difference.added;
  std::erase_if(stopped_additions, [&](const auto& entry) { return is_alive(entry.first); });
  try {
    start_routers(lab.directory, stopped_additions);
    result.refusals = reload_changed_routers(lab, next, difference);
  } catch (const std::exception&) {
    roll_back(lab, difference);
    throw;
  }
  if (!result.refusals.empty()) {
    roll_back(lab, difference);
    return {.refusals = std::move(result.refusals)};
  }
  replace_replicas(lab, difference.replicas);
  stop_routers(lab.directory, result.removed_routers);
  save_lab(next);
  write_cuts(lab.directory, faults.list_link_actions());
  return result;
}

}  // namespace pomona
