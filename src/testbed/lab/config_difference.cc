#include "testbed/lab/config_difference.h"

#include <fmt/core.h>

#include <ranges>

#include "testbed/lab/lab_error.h"

namespace pomona {

RouterConfigs read_local_configs(const Lab& lab) {
  RouterConfigs configs;
  for (const std::string& router : list_local_routers(lab)) {
    if (const std::filesystem::path file = lab.directory.get_router_files(router).config; exists(file)) {
      configs.emplace(router, get_or_throw(read_router_config(file)));
    }
  }
  return configs;
}

namespace {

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

}  // namespace

ConfigDifference compare_labs(const Lab& current, const Lab& next, const FaultState& faults) {
  ConfigDifference difference{.removed = read_local_configs(current)};
  for (auto& [router, planned] : make_local_configs(next)) {
    auto before = difference.removed.extract(router);
    RouterConfig after = before ? replace_links(before.mapped(), planned) : planned;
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
    if (after != before.mapped() || current.settings.is_changing) {
      if (probe_process_state(current, router) == ProcessState::kPaused) {
        throw LabError(fmt::format("the router {} is paused and cannot reload; resume it first", router));
      }
      difference.changed.emplace(router, std::move(after));
      difference.changed_before.insert(std::move(before));
    }
  }
  return difference;
}

ConfigDifference reverse_difference(const ConfigDifference& difference, const Lab& transition) {
  ConfigDifference reverse{.changed = difference.changed_before};
  reverse.changed.insert(difference.removed.begin(), difference.removed.end());
  for (const auto& entry : read_local_configs(transition)) {
    if (reverse.changed.contains(entry.first)) {
      reverse.changed_before.insert(entry);
    }
  }
  return reverse;
}

ConfigDifference omit_renamed_links(ConfigDifference difference, const std::set<std::string>& drained_links) {
  for (auto& [router, after] : difference.changed) {
    const RouterConfig& before = difference.changed_before.at(router);
    std::set<std::string> neighbors;
    for (const LinkSettings& link : before.settings.links) {
      if (drained_links.contains(link.name) && !after.links.contains(link.name)) {
        neighbors.insert(link.neighbor);
      }
    }
    const auto is_renamed = [&](const LinkSettings& link) {
      return neighbors.contains(link.neighbor) && !before.links.contains(link.name);
    };
    for (const LinkSettings& link : after.settings.links | std::views::filter(is_renamed)) {
      after.links.erase(link.name);
    }
    std::erase_if(after.settings.links, is_renamed);
  }
  return difference;
}

RouterConfigs make_extending_configs(const ConfigDifference& difference) {
  RouterConfigs configs;
  for (const auto& [router, after] : difference.changed) {
    const RouterConfig& before = difference.changed_before.at(router);
    for (const LinkSettings& link : after.settings.links) {
      const auto existing = std::ranges::find(before.settings.links, link.name, &LinkSettings::name);
      if (existing == before.settings.links.end()) {
        RouterConfig& config = configs.try_emplace(router, before).first->second;
        config.settings.links.push_back(link);
        config.links.emplace(link.name, after.links.at(link.name));
      } else if (existing->neighbor == link.neighbor && existing->reservable_mbps < link.reservable_mbps) {
        LinkSettings& raised = configs.try_emplace(router, before)
                                   .first->second.settings.links.at(existing - before.settings.links.begin());
        raised.reservable_mbps = link.reservable_mbps;
        raised.capacity_mbps = std::max(raised.capacity_mbps, link.capacity_mbps);
      }
    }
  }
  return configs;
}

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

}  // namespace pomona
