#include "formats/deployment/deployment_plan.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "formats/config/secrets.h"
#include "formats/files/json_file.h"
#include "formats/placement/router_settings.h"
#include "formats/workload/topology_index.h"

namespace pomona {

// A plan of release 0.1.0 lacks some fields.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Host, name, address, weight, members, listen)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ApiLocation, address, port, uses_tls)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PendingFileChanges, renames, settings, resets_data_directories)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RouterPlacement, host, site, port_index, generation, replicas,
                                                replaced_replicas, former_apis, former_copies)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DeploymentPlan, network_id, generation, base_port, data_root,
                                                settings, hosts, hosts_file, routers, removed_routers,
                                                pending_changes)

namespace {

constexpr std::uint32_t kPortsPerRouter = 2;
constexpr std::uint32_t kMaxPort = 65'535;

const Host& get_host(const DeploymentPlan& plan, const std::string& router) {
  return plan.hosts.at(std::ranges::find(plan.hosts, plan.routers.at(router).host, &Host::name) -
                       plan.hosts.begin());
}

std::uint32_t get_api_port(const DeploymentPlan& plan, const RouterPlacement& placement) {
  return plan.base_port + kPortsPerRouter * placement.port_index;
}

// Returns the port indices on `host` at which the router of `placement` may still run.
std::vector<std::uint32_t> list_former_port_indices(const DeploymentPlan& plan,
                                                    const RouterPlacement& placement, const Host& host) {
  std::vector<std::uint32_t> indices;
  for (const ApiLocation& api : placement.former_apis) {
    if (api.address == host.address && api.port >= plan.base_port) {
      indices.push_back((api.port - plan.base_port) / kPortsPerRouter);
    }
  }
  return indices;
}

// Has an entry of a host's name and a port index for each router that may run there.
std::multiset<std::pair<std::string, std::uint32_t>> list_used_ports(const DeploymentPlan& plan) {
  std::multiset<std::pair<std::string, std::uint32_t>> used_ports;
  for (const auto& [router, placement] : plan.routers) {
    used_ports.emplace(placement.host, placement.port_index);
  }
  for (const auto* placements : {&plan.routers, &plan.removed_routers}) {
    for (const auto& [router, placement] : *placements) {
      for (const Host& host : plan.hosts) {
        for (const std::uint32_t index : list_former_port_indices(plan, placement, host)) {
          used_ports.emplace(host.name, index);
        }
      }
    }
  }
  return used_ports;
}

// Gives each router that is new on its host the lowest ports that `plan` does not use there. The ports of a
// router that this update removes count as used, because it runs until the others have been reconfigured.
std::map<std::string, RouterPlacement> place_routers(const DeploymentPlan& plan, const Topology& topology,
                                                     const std::vector<std::size_t>& host_indices) {
  const auto used_ports = list_used_ports(plan);
  std::vector<std::uint32_t> next_port_indices(plan.hosts.size());
  std::map<std::string, RouterPlacement> placements;
  for (std::size_t router = 0; router < topology.routers.size(); ++router) {
    const std::string& name = topology.routers[router].name;
    const std::string& host = plan.hosts[host_indices[router]].name;
    RouterPlacement& placement = placements[name] =
        plan.routers.contains(name) ? plan.routers.at(name) : RouterPlacement{.generation = plan.generation};
    placement.site = topology.routers[router].site;
    if (std::exchange(placement.host, host) == host) {
      continue;
    }
    // A move that is undone before its rollout must not restart the router.
    if (const auto former = list_former_port_indices(plan, placement, plan.hosts[host_indices[router]]);
        !former.empty() && used_ports.count({host, former.front()}) == 1) {
      placement.port_index = former.front();
    } else {
      do {
        placement.port_index = next_port_indices[host_indices[router]]++;
      } while (used_ports.contains({host, placement.port_index}));
    }
  }
  return placements;
}

std::vector<std::size_t> find_routers(const TopologyIndex& index, const std::vector<std::string>& names) {
  std::vector<std::size_t> routers;
  for (const std::string& name : names) {
    if (const auto router = index.find_router(name)) {
      routers.push_back(*router);
    }
  }
  return routers;
}

// Returns the new routers that should not be each other's replicas. Until they start, they cannot be told
// from routers that were lost with all copies of a write. The list is empty if they outnumber the others,
// which would then store too many copies.
std::vector<std::size_t> list_avoided_new_routers(const DeploymentPlan& plan, const Topology& topology) {
  std::vector<std::size_t> routers;
  for (std::size_t router = 0; router < topology.routers.size(); ++router) {
    if (plan.routers.at(topology.routers[router].name).replicas.empty()) {
      routers.push_back(router);
    }
  }
  return 2 * routers.size() <= topology.routers.size() ? routers : std::vector<std::size_t>();
}

// Chooses the hosts of the routers whose host is gone by their replica sets, for a change that keeps those.
std::vector<std::size_t> rehost_displaced_routers(const DeploymentPlan& plan, const Topology& topology,
                                                  std::vector<std::size_t> host_indices) {
  const TopologyIndex index(topology);
  ReplicaSets replicas(topology.routers.size());
  std::vector<std::size_t> displaced_routers;
  for (std::size_t router = 0; router < topology.routers.size(); ++router) {
    const TopologyRouter& attributes = topology.routers[router];
    const auto placement = plan.routers.find(attributes.name);
    if (placement == plan.routers.end()) {
      continue;
    }
    replicas[router] = find_routers(index, placement->second.replicas);
    const std::vector<std::string>& members = plan.hosts[host_indices[router]].members;
    if (std::ranges::count(plan.hosts, placement->second.host, &Host::name) == 0 &&
        std::ranges::count(members, attributes.name) == 0 &&
        std::ranges::count(members, attributes.site) == 0) {
      displaced_routers.push_back(router);
    }
  }
  return spread_movable_routers(std::move(host_indices), plan.hosts.size(), replicas, displaced_routers);
}

// Returns whether `plan` is a first one, whose hosts run several routers each and can spare a host.
bool needs_replica_groups(const DeploymentPlan& plan) {
  return plan.hosts.size() > kReplicaCount + 1 && plan.routers.size() >= 2 * plan.hosts.size() &&
         std::ranges::all_of(plan.routers, [](const auto& entry) { return entry.second.replicas.empty(); });
}

void update_replicas(DeploymentPlan& plan, const Topology& topology,
                     const std::vector<std::size_t>& host_indices, const std::set<std::string>& moved_routers,
                     const std::set<std::string>& silent_routers, bool is_network_silent,
                     std::size_t max_replacement_count) {
  const TopologyIndex index(topology);
  const auto has_moved = [&](std::size_t router) {
    return moved_routers.contains(topology.routers[router].name);
  };
  std::vector<std::string> dead_routers;
  std::ranges::set_difference(silent_routers, moved_routers, std::back_inserter(dead_routers));
  const std::vector<std::size_t> dead_indices = find_routers(index, dead_routers);
  const std::vector<std::size_t> new_routers = list_avoided_new_routers(plan, topology);
  std::vector<ExistingReplicas> existing;
  for (std::size_t owner = 0; owner < topology.routers.size(); ++owner) {
    RouterPlacement& placement = plan.routers.at(topology.routers[owner].name);
    std::erase_if(placement.replaced_replicas,
                  [&](const std::string& name) { return !index.find_router(name); });
    ExistingReplicas& set = existing.emplace_back();
    set.replicas = find_routers(index, placement.replicas);
    set.excluded_routers = find_routers(index, placement.replaced_replicas);
    std::ranges::copy(dead_indices, std::back_inserter(set.excluded_routers));
    if (placement.replicas.empty()) {
      set.avoided_routers = new_routers;
    }
    // A replica that has moved has an empty disk, so replacing it discards no further copy.
    const std::size_t moved_count =
        set.replicas.size() - std::ranges::stable_partition(set.replicas, has_moved).size();
    // The owner is disconnected from a moved replica until it reloads, and refuses to remove another
    // meanwhile.
    set.replaceable_count = moved_count > 0 ? moved_count : set.replicas.size();
    const std::size_t removed_count = placement.replicas.size() - set.replicas.size();
    const std::size_t moved_copy_count = moved_count + (has_moved(owner) ? 1 : 0);
    if (removed_count + moved_copy_count < kMaxAbandonedCopyCount &&
        (!is_network_silent || moved_copy_count == 0)) {
      set.max_replacement_count = max_replacement_count - std::min(max_replacement_count, removed_count);
    }
  }
  const std::vector<FailureDomains> domains = list_failure_domains(topology, host_indices);
  if (needs_replica_groups(plan)) {
    const ReplicaSets groups = group_replicas(domains);
    for (std::size_t owner = 0; owner < groups.size(); ++owner) {
      existing[owner].replicas = groups[owner];
    }
  }
  const ReplicaSets replicas = place_replicas(domains, std::move(existing));
  for (std::size_t owner = 0; owner < replicas.size(); ++owner) {
    std::vector<std::string>& names = plan.routers.at(topology.routers[owner].name).replicas;
    names.clear();
    for (const std::size_t replica : replicas[owner]) {
      names.push_back(topology.routers[replica].name);
    }
  }
}

// Release 0.2.1 stored an address as it was typed. Its two spellings must not count as two hosts.
void normalize_addresses(DeploymentPlan& plan) {
  const auto normalize_address = [](std::string& address) {
    address = parse_host(address).value_or(address);
  };
  for (Host& host : plan.hosts) {
    normalize_address(host.address);
    normalize_address(host.listen);
  }
  for (auto* placements : {&plan.routers, &plan.removed_routers}) {
    for (auto& [router, placement] : *placements) {
      for (ApiLocation api : std::exchange(placement.former_apis, {})) {
        normalize_address(api.address);
        placement.former_apis.insert(std::move(api));
      }
      for (CopyAddresses copies : std::exchange(placement.former_copies, {})) {
        std::ranges::for_each(copies, normalize_address, &CopyAddresses::value_type::second);
        placement.former_copies.insert(std::move(copies));
      }
    }
  }
}

}  // namespace

std::map<std::string, std::string> list_renamed_hosts(std::span<const Host> before,
                                                      std::span<const Host> after) {
  std::map<std::string, std::string> previous_names;
  for (const Host& host : after) {
    const auto previous = std::ranges::find(before, host.address, &Host::address);
    if (previous != before.end() && std::ranges::count(after, previous->name, &Host::name) == 0 &&
        std::ranges::count(before, host.name, &Host::name) == 0) {
      previous_names.emplace(host.name, previous->name);
    }
  }
  return previous_names;
}

DeploymentPlan apply_plan_options(DeploymentPlan plan, const PlanOptions& options) {
  plan.base_port = options.base_port.value_or(plan.base_port);
  const std::vector<Host> previous_hosts = std::exchange(plan.hosts, options.hosts.value_or(plan.hosts));
  for (Host& host : plan.hosts) {
    const auto previous = std::ranges::find(previous_hosts, host.address, &Host::address);
    if (previous == previous_hosts.end()) {
      continue;
    }
    // Another bind address would need a restart of the host's routers.
    if (host.listen.empty() && previous->listen == host.address) {
      host.listen = host.address;
    }
  }
  for (const auto& [name, previous_name] : list_renamed_hosts(previous_hosts, plan.hosts)) {
    for (auto* placements : {&plan.routers, &plan.removed_routers}) {
      for (auto& [router, placement] : *placements) {
        placement.host = placement.host == previous_name ? name : placement.host;
      }
    }
  }
  for (const auto& [key, value] : options.settings) {
    plan.settings[key] = value;
  }
  return plan;
}

std::string generate_network_id() {
  return generate_secret().substr(0, 16);
}

std::vector<std::string> list_returning_routers(const DeploymentPlan& plan, const Topology& topology) {
  std::vector<std::string> routers;
  for (const TopologyRouter& router : topology.routers) {
    if (plan.removed_routers.contains(router.name)) {
      routers.push_back(router.name);
    }
  }
  return routers;
}

void reinstate_router(DeploymentPlan& plan, const std::string& router) {
  RouterPlacement placement = std::move(plan.removed_routers.extract(router).mapped());
  while (std::ranges::any_of(plan.routers, [&](const auto& other) {
    return other.second.host == placement.host && other.second.port_index == placement.port_index;
  })) {
    ++placement.port_index;
  }
  plan.routers.emplace(router, std::move(placement));
}

tl::expected<DeploymentPlan, std::string> update_plan(DeploymentPlan plan, const Topology& topology,
                                                      std::size_t max_replacement_count,
                                                      const DeploymentPlan& previous,
                                                      const std::set<std::string>& silent_routers,
                                                      bool is_network_silent) {
  std::map<std::string, std::string> previous_hosts;
  for (const auto& [router, placement] : plan.routers) {
    previous_hosts.emplace(router, placement.host);
  }
  auto host_indices = assign_hosts(topology, plan.hosts, previous_hosts);
  if (!host_indices) {
    return tl::unexpected(host_indices.error());
  }
  if (is_network_silent) {
    host_indices = rehost_displaced_routers(plan, topology, std::move(*host_indices));
  }
  // One counter for all names also exceeds the generation of a router whose removal no plan has recorded.
  const auto is_new = [&](const TopologyRouter& router) { return !plan.routers.contains(router.name); };
  plan.generation += !plan.routers.empty() && std::ranges::any_of(topology.routers, is_new) ? 1 : 0;
  plan.removed_routers.merge(std::exchange(plan.routers, place_routers(plan, topology, *host_indices)));
  std::set<std::string> moved_routers;
  for (const auto& [router, placement] : plan.routers) {
    plan.removed_routers.erase(router);
    if ((previous_hosts.contains(router) && previous_hosts.at(router) != placement.host) ||
        (previous.routers.contains(router) &&
         get_host(previous, router).address != get_host(plan, router).address)) {
      moved_routers.insert(router);
    }
  }
  update_replicas(plan, topology, *host_indices, moved_routers, silent_routers, is_network_silent,
                  max_replacement_count);
  for (const auto& [router, placement] : plan.routers) {
    if (get_api_port(plan, placement) + 1 > kMaxPort) {
      return tl::unexpected(
          fmt::format("the base port {} leaves no ports for the router {}; each router takes {}",
                      plan.base_port, router, kPortsPerRouter));
    }
  }
  return plan;
}

std::vector<std::string> list_shared_domains(const DeploymentPlan& plan, const std::string& owner,
                                             std::vector<std::string> replicas) {
  replicas.insert(replicas.begin(), owner);
  std::erase_if(replicas, [&](const std::string& router) { return !plan.routers.contains(router); });
  std::vector<std::string> messages;
  for (const auto& kind :
       {std::pair("site", &RouterPlacement::site), std::pair("host", &RouterPlacement::host)}) {
    std::map<std::string, std::vector<std::string>> copies;  // By domain.
    for (const std::string& router : replicas) {
      copies[plan.routers.at(router).*kind.second].push_back(router);
    }
    for (const auto& domain : copies) {
      const auto is_outside = [&](const auto& entry) { return entry.second.*kind.second != domain.first; };
      if (!domain.first.empty() && domain.second.size() > 1 &&
          std::ranges::any_of(plan.routers, is_outside)) {
        messages.push_back(fmt::format("the saved requests of {} have {} copies in the {} {}: {}", owner,
                                       domain.second.size(), kind.first, domain.first,
                                       fmt::join(domain.second, ", ")));
      }
    }
  }
  return messages;
}

tl::expected<DeploymentPlan, std::string> read_plan(const std::filesystem::path& path) {
  if (std::error_code error; !exists(path, error) && !error) {
    return DeploymentPlan{};
  }
  auto plan = read_json_file<DeploymentPlan>(path);
  if (!plan) {
    return plan;
  }
  const auto has_host = [&](const auto& entry) {
    return std::ranges::count(plan->hosts, entry.second.host, &Host::name) > 0;
  };
  if (plan->routers.empty() || !std::ranges::all_of(plan->routers, has_host)) {
    return tl::unexpected(path.string() + ": the plan lists no router, or one on an unknown host");
  }
  normalize_addresses(*plan);
  // Release 0.1.0 bound the address that others dial.
  for (Host& host : plan->hosts) {
    host.listen = plan->network_id.empty() && host.listen.empty() ? host.address : host.listen;
  }
  return plan;
}

tl::expected<void, std::string> write_plan(const std::filesystem::path& path, const DeploymentPlan& plan) {
  return write_json_file(path, plan);
}

bool uses_api_tls(const DeploymentPlan& plan) {
  const Host& host = plan.hosts.at(0);
  return plan.hosts.size() > 1 || !is_loopback({.host = host.address}) ||
         !is_loopback({.host = get_bind_address(host)});
}

Endpoint get_api_endpoint(const DeploymentPlan& plan, const std::string& router) {
  return {get_host(plan, router).address,
          static_cast<std::uint16_t>(get_api_port(plan, plan.routers.at(router)))};
}

Endpoint get_link_endpoint(const DeploymentPlan& plan, const std::string& router) {
  Endpoint endpoint = get_api_endpoint(plan, router);
  ++endpoint.port;
  return endpoint;
}

std::optional<Endpoint> find_link_endpoint(const DeploymentPlan& plan, const std::string& router) {
  if (plan.routers.contains(router)) {
    return get_link_endpoint(plan, router);
  }
  const auto removed = plan.removed_routers.find(router);
  if (removed == plan.removed_routers.end() || removed->second.former_apis.size() != 1) {
    return std::nullopt;
  }
  const ApiLocation& api = *removed->second.former_apis.begin();
  return Endpoint{api.address, static_cast<std::uint16_t>(api.port + 1)};
}

ApiLocation get_api_location(const DeploymentPlan& plan, const std::string& router) {
  const Endpoint endpoint = get_api_endpoint(plan, router);
  return {endpoint.host, endpoint.port, uses_api_tls(plan)};
}

std::string format_api_url(const ApiLocation& api) {
  return (api.uses_tls ? "https://" : "http://") +
         format_endpoint({absl::StrReplaceAll(api.address, {{"%", "%25"}}), api.port});
}

tl::expected<std::vector<RouterConfig>, std::string> make_router_configs(const Topology& topology,
                                                                         const DeploymentPlan& plan,
                                                                         const RouterSettings& defaults) {
  RouterConfig base{.settings = defaults};
  base.settings.network_id = plan.network_id;
  if (const auto result = apply_overrides(base, plan.settings); !result) {
    return tl::unexpected(result.error());
  }
  std::vector<RouterConfig> configs;
  for (RouterSettings& settings : make_router_settings(topology, base.settings)) {
    settings.generation = plan.routers.at(settings.name).generation;
    settings.replicas = plan.routers.at(settings.name).replicas;
    if (const auto error = find_settings_error(settings)) {
      return tl::unexpected(fmt::format("router {}: {}", settings.name, *error));
    }
    RouterConfig& config = configs.emplace_back(base);
    const std::string bind_address = get_bind_address(get_host(plan, settings.name));
    config.listen = {bind_address, get_link_endpoint(plan, settings.name).port};
    config.api.listen = {bind_address, get_api_endpoint(plan, settings.name).port};
    for (const LinkSettings& link : settings.links) {
      config.links[link.name].address = get_link_endpoint(plan, link.neighbor);
    }
    for (const std::string& replica : settings.replicas) {
      config.replica_addresses[replica] = get_link_endpoint(plan, replica);
    }
    config.settings = std::move(settings);
  }
  return configs;
}

}  // namespace pomona
