#include "formats/deployment/deployment_plan.h"

#include <fmt/core.h>

#include <set>

#include "formats/files/json_file.h"
#include "formats/placement/router_settings.h"
#include "formats/workload/topology_index.h"

namespace pomona {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Host, name, address, weight, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RouterPlacement, host, port_index, replicas)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeploymentPlan, base_port, hosts, routers)

namespace {

constexpr std::uint32_t kPortsPerRouter = 2;
constexpr std::uint32_t kMaxPort = 65'535;

std::uint32_t get_api_port(const DeploymentPlan& plan, const RouterPlacement& placement) {
  return plan.base_port + kPortsPerRouter * placement.port_index;
}

// Gives each router that is new on its host the lowest ports that `plan` does not use there. The ports of a
// router that this update removes count as used, because it runs until the others have been reconfigured.
std::map<std::string, RouterPlacement> place_routers(const DeploymentPlan& plan, const Topology& topology,
                                                     const std::vector<std::size_t>& host_indices) {
  std::set<std::pair<std::string, std::uint32_t>> used_ports;
  for (const auto& [router, placement] : plan.routers) {
    used_ports.emplace(placement.host, placement.port_index);
  }
  std::vector<std::uint32_t> next_port_indices(plan.hosts.size());
  std::map<std::string, RouterPlacement> placements;
  for (std::size_t router = 0; router < topology.routers.size(); ++router) {
    const std::string& name = topology.routers[router].name;
    const std::string& host = plan.hosts[host_indices[router]].name;
    RouterPlacement& placement = placements[name] =
        plan.routers.contains(name) ? plan.routers.at(name) : RouterPlacement{};
    if (std::exchange(placement.host, host) != host) {
      do {
        placement.port_index = next_port_indices[host_indices[router]]++;
      } while (used_ports.contains({host, placement.port_index}));
    }
  }
  return placements;
}

void complete_replicas(DeploymentPlan& plan, const Topology& topology,
                       const std::vector<std::size_t>& host_indices) {
  const TopologyIndex index(topology);
  ReplicaSets replicas;
  for (const TopologyRouter& router : topology.routers) {
    auto& kept = replicas.emplace_back();
    for (const std::string& name : std::exchange(plan.routers.at(router.name).replicas, {})) {
      if (const auto replica = index.find_router(name)) {
        kept.push_back(*replica);
      }
    }
  }
  replicas = place_replicas(host_indices, std::move(replicas));
  for (std::size_t owner = 0; owner < replicas.size(); ++owner) {
    for (const std::size_t replica : replicas[owner]) {
      plan.routers.at(topology.routers[owner].name).replicas.push_back(topology.routers[replica].name);
    }
  }
}

}  // namespace

DeploymentPlan apply_plan_options(DeploymentPlan plan, const PlanOptions& options) {
  plan.base_port = options.base_port.value_or(plan.base_port);
  plan.hosts = options.hosts.value_or(plan.hosts);
  return plan;
}

tl::expected<DeploymentPlan, std::string> update_plan(DeploymentPlan plan, const Topology& topology) {
  std::map<std::string, std::string> previous_hosts;
  for (const auto& [router, placement] : plan.routers) {
    previous_hosts.emplace(router, placement.host);
  }
  const auto host_indices = assign_hosts(topology, plan.hosts, previous_hosts);
  if (!host_indices) {
    return tl::unexpected(host_indices.error());
  }
  plan.routers = place_routers(plan, topology, *host_indices);
  complete_replicas(plan, topology, *host_indices);
  for (const auto& [router, placement] : plan.routers) {
    if (get_api_port(plan, placement) + 1 > kMaxPort) {
      return tl::unexpected(
          fmt::format("the base port {} leaves no ports for the router {}; each router takes {}",
                      plan.base_port, router, kPortsPerRouter));
    }
  }
  return plan;
}

tl::expected<DeploymentPlan, std::string> read_plan(const std::filesystem::path& path) {
  std::error_code error;
  return exists(path, error) || error ? read_json_file<DeploymentPlan>(path) : DeploymentPlan{};
}

tl::expected<void, std::string> write_plan(const std::filesystem::path& path, const DeploymentPlan& plan) {
  return write_json_file(path, plan);
}

bool uses_api_tls(const DeploymentPlan& plan) {
  return plan.hosts.size() > 1 || !is_loopback({.host = plan.hosts.at(0).address});
}

Endpoint get_api_endpoint(const DeploymentPlan& plan, const std::string& router) {
  const RouterPlacement& placement = plan.routers.at(router);
  const auto host = std::ranges::find(plan.hosts, placement.host, &Host::name);
  return {plan.hosts.at(host - plan.hosts.begin()).address,
          static_cast<std::uint16_t>(get_api_port(plan, placement))};
}

Endpoint get_link_endpoint(const DeploymentPlan& plan, const std::string& router) {
  Endpoint endpoint = get_api_endpoint(plan, router);
  ++endpoint.port;
  return endpoint;
}

tl::expected<std::vector<RouterConfig>, std::string> make_router_configs(const Topology& topology,
                                                                         const DeploymentPlan& plan,
                                                                         const RouterSettings& defaults) {
  std::vector<RouterConfig> configs;
  for (RouterSettings& settings : make_router_settings(topology, defaults)) {
    settings.replicas = plan.routers.at(settings.name).replicas;
    if (const auto error = find_settings_error(settings)) {
      return tl::unexpected(fmt::format("router {}: {}", settings.name, *error));
    }
    RouterConfig& config = configs.emplace_back();
    config.listen = get_link_endpoint(plan, settings.name);
    config.api.listen = get_api_endpoint(plan, settings.name);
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
