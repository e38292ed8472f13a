// What a network's configuration files are generated from, besides its topology: where each router runs, and
// which routers replicate it. The plan is saved and changes as little as possible, because a router must find
// its data directory and its replicas where it left them.
#pragma once

#include <set>

#include "formats/config/router_config.h"
#include "formats/deployment/hosts.h"

namespace pomona {

struct ApiLocation {
  std::string address;
  std::uint16_t port = 0;
  bool uses_tls = false;

  auto operator<=>(const ApiLocation&) const = default;
};

// Where one request log is stored: the address of the machine of its owner and of each replica, by router. It
// is empty for a replica that is not known to have a current copy.
using CopyAddresses = std::map<std::string, std::string>;

struct RouterPlacement {
  std::string host;
  std::string site;
  std::uint32_t port_index = 0;  // The API is at base_port + 2 * port_index, and links use the next port.
  std::uint64_t generation = 0;
  std::vector<std::string> replicas;
  std::vector<std::string> replaced_replicas;  // An operator replaced these, so they may be dead.
  // What may still be in force instead of this plan, until the routers show that it is rolled out.
  std::set<ApiLocation> former_apis;
  std::set<CopyAddresses> former_copies;

  bool operator==(const RouterPlacement&) const = default;
};

// What `config generate` has yet to do to the existing files, after it has saved the plan.
struct PendingFileChanges {
  std::map<std::string, std::string> renames;  // Relative to the plan's directory.
  ConfigOverrides settings;
  bool resets_data_directories = false;

  bool operator==(const PendingFileChanges&) const = default;
};

struct DeploymentPlan {
  std::string network_id;        // Empty in a plan of release 0.1.0.
  std::uint64_t generation = 0;  // Of the routers that were added last.
  std::uint32_t base_port = 10'000;
  std::string data_root;  // Empty in a lab.
  ConfigOverrides settings;
  std::vector<Host> hosts{{.name = "localhost", .address = "127.0.0.1"}};
  std::string hosts_file;  // From which `config generate` read `hosts`, relative to the plan's directory.
  std::map<std::string, RouterPlacement> routers;
  std::map<std::string, RouterPlacement> removed_routers;
  PendingFileChanges pending_changes;

  bool operator==(const DeploymentPlan&) const = default;
};

// What the user chooses. A value that is not set stays as the plan has it.
struct PlanOptions {
  std::optional<std::uint32_t> base_port;
  std::optional<std::vector<Host>> hosts;
  ConfigOverrides settings;
  std::string hosts_file;  // The source of `hosts`.
};

// Returns the previous name of each host that is only renamed, by its new name. If either name is in both
// lists, the hosts may have been renamed or readdressed, so it counts as another machine.
std::map<std::string, std::string> list_renamed_hosts(std::span<const Host> before,
                                                      std::span<const Host> after);

DeploymentPlan apply_plan_options(DeploymentPlan plan, const PlanOptions& options);

std::string generate_network_id();

// Returns the removed routers of `plan` whose names `topology` has again.
std::vector<std::string> list_returning_routers(const DeploymentPlan& plan, const Topology& topology);
// Undoes the removal of `router`, so that it keeps its generation and its saved requests.
void reinstate_router(DeploymentPlan& plan, const std::string& router);

// Returns `plan` with exactly the routers of `topology`; those that it adds get a new generation. A replica
// is replaced if its router is removed. Up to `max_replacement_count` for each router, those included, it is
// also replaced if that spreads the copies better. `previous` shows which hosts have got another address.
// `silent_routers` become replicas only if no other router is left. With `is_network_silent`, a log that has
// a moved copy gets no optional replacement: its owner may be unable to catch up, and the next run may have
// to count this change too.
tl::expected<DeploymentPlan, std::string> update_plan(DeploymentPlan plan, const Topology& topology,
                                                      std::size_t max_replacement_count = 1,
                                                      const DeploymentPlan& previous = {},
                                                      const std::set<std::string>& silent_routers = {},
                                                      bool is_network_silent = false);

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
// Also finds a removed router, if only one address of it may be in force.
std::optional<Endpoint> find_link_endpoint(const DeploymentPlan& plan, const std::string& router);
ApiLocation get_api_location(const DeploymentPlan& plan, const std::string& router);
std::string format_api_url(const ApiLocation& api);

// Returns the configuration of each router, in the order of `topology.routers`, without any file paths.
// What the plan does not set comes from `defaults`. Fails if a router would refuse its settings.
tl::expected<std::vector<RouterConfig>, std::string> make_router_configs(const Topology& topology,
                                                                         const DeploymentPlan& plan,
                                                                         const RouterSettings& defaults);

}  // namespace pomona
