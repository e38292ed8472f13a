// What a network's configuration files are generated from, besides its topology: where each router runs, and
// which routers replicate it. The plan is saved and changes as little as possible, because a router must find
// its data directory and its replicas where it left them.
#pragma once

#include <set>

#include "formats/config/router_config.h"
#include "formats/deployment/hosts.h"

namespace pomona {

struct RouterPlacement {
  std::string host;
  std::string site;
  std::uint32_t port_index = 0;  // The API is at base_port + 2 * port_index, and links use the next port.
  std::uint64_t generation = 0;
  std::vector<std::string> replicas;
  std::vector<std::string> replaced_replicas;  // An operator replaced these, so they may be dead.

  bool operator==(const RouterPlacement&) const = default;
};

struct DeploymentPlan {
  std::string network_id;        // Empty in a plan of release 0.1.0.
  std::uint64_t generation = 0;  // Of the routers that were added last.
  std::uint32_t base_port = 10'000;
  std::string data_root;  // Empty in a lab.
  ConfigOverrides settings;
  std::vector<Host> hosts{{.name = "localhost", .address = "127.0.0.1"}};
  std::map<std::string, RouterPlacement> routers;
  std::map<std::string, RouterPlacement> removed_routers;

  bool operator==(const DeploymentPlan&) const = default;
};

// What the user chooses. A value that is not set stays as the plan has it.
struct PlanOptions {
  std::optional<std::uint32_t> base_port;
  std::optional<std::vector<Host>> hosts;
  ConfigOverrides settings;
};

DeploymentPlan apply_plan_options(DeploymentPlan plan, const PlanOptions& options);

std::string generate_network_id();

// Returns the removed routers of `plan` whose names `topology` has again.
std::vector<std::string> list_returning_routers(const DeploymentPlan& plan, const Topology& topology);
// Undoes the removal of `router`, so that it keeps its generation and its saved requests.
void reinstate_router(DeploymentPlan& plan, const std::string& router);

// Returns `plan` with exactly the routers of `topology`; those that it adds get a new generation. A replica
// is replaced if its router is removed. Up to `max_replacement_count` for each router, those included, it is
// also replaced if that spreads the copies better.
tl::expected<DeploymentPlan, std::string> update_plan(DeploymentPlan plan, const Topology& topology,
                                                      std::size_t max_replacement_count = 1);

// The replicas that each router runs with, for the routers that answer. Empty if the network is out of reach.
using RunningReplicas = std::map<std::string, std::vector<std::string>>;

// Returns whether a router of both plans moves to another machine, or gets another replica.
bool moves_copies(const DeploymentPlan& before, const DeploymentPlan& after);

// Returns a message if a router of both plans keeps too few of its copies on the same hosts to be sure of its
// saved requests, or nullopt. `running` adds what an earlier change that is not rolled out gives up.
std::optional<std::string> find_data_loss(const DeploymentPlan& before, const DeploymentPlan& after,
                                          const RunningReplicas& running = {});

// Returns a message for each site or host that stores several copies of the log of `owner`, unless it is the
// network's only one.
std::vector<std::string> list_shared_domains(const DeploymentPlan& plan, const std::string& owner,
                                             std::vector<std::string> replicas);

// Returns the default plan if `path` does not exist.
tl::expected<DeploymentPlan, std::string> read_plan(const std::filesystem::path& path);
tl::expected<void, std::string> write_plan(const std::filesystem::path& path, const DeploymentPlan& plan);

// Returns whether the APIs use TLS, which they do unless all routers share one loopback address.
bool uses_api_tls(const DeploymentPlan& plan);
// These return the addresses to dial.
Endpoint get_api_endpoint(const DeploymentPlan& plan, const std::string& router);
Endpoint get_link_endpoint(const DeploymentPlan& plan, const std::string& router);

// Returns the configuration of each router, in the order of `topology.routers`, without any file paths.
// What the plan does not set comes from `defaults`. Fails if a router would refuse its settings.
tl::expected<std::vector<RouterConfig>, std::string> make_router_configs(const Topology& topology,
                                                                         const DeploymentPlan& plan,
                                                                         const RouterSettings& defaults);

}  // namespace pomona
