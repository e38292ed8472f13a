// Where each router of a network runs, and which routers replicate it. The plan is saved and only ever
// extended, because a router must find its data directory and its replicas where it left them.
#pragma once

#include "formats/config/router_config.h"
#include "formats/deployment/hosts.h"

namespace pomona {

struct RouterPlacement {
  std::string host;
  std::uint32_t port_index = 0;  // The API is at base_port + 2 * port_index, and links use the next port.
  std::vector<std::string> replicas;

  bool operator==(const RouterPlacement&) const = default;
};

struct DeploymentPlan {
  std::uint32_t base_port = 10'000;
  std::vector<Host> hosts{{.name = "localhost", .address = "127.0.0.1"}};
  std::map<std::string, RouterPlacement> routers;

  bool operator==(const DeploymentPlan&) const = default;
};

// What the user chooses. A value that is not set stays as the plan has it.
struct PlanOptions {
  std::optional<std::uint32_t> base_port;
  std::optional<std::vector<Host>> hosts;
};

DeploymentPlan apply_plan_options(DeploymentPlan plan, const PlanOptions& options);

// Returns `plan` with exactly the routers of `topology`. It keeps every placement that is still possible.
tl::expected<DeploymentPlan, std::string> update_plan(DeploymentPlan plan, const Topology& topology);

// Returns the default plan if `path` does not exist.
tl::expected<DeploymentPlan, std::string> read_plan(const std::filesystem::path& path);
tl::expected<void, std::string> write_plan(const std::filesystem::path& path, const DeploymentPlan& plan);

// Returns whether the APIs use TLS, which they do unless all routers share one loopback address.
bool uses_api_tls(const DeploymentPlan& plan);
Endpoint get_api_endpoint(const DeploymentPlan& plan, const std::string& router);
Endpoint get_link_endpoint(const DeploymentPlan& plan, const std::string& router);

// Returns the configuration of each router, in the order of `topology.routers`, without any file paths.
// Timers, policies and limits come from `defaults`. Fails if a router would refuse its settings.
tl::expected<std::vector<RouterConfig>, std::string> make_router_configs(const Topology& topology,
                                                                         const DeploymentPlan& plan,
                                                                         const RouterSettings& defaults);

}  // namespace pomona
