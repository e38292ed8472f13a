// A hosts file, and the placement of routers that follows from it.
#include "formats/deployment/deployment_plan.h"
#include "fuzz_input.h"
#include "tests/support/diamond_topology.h"

namespace pomona {

void run_input(std::string_view input) {
  const Topology topology = make_diamond_topology();
  const auto configs =
      parse_hosts(input)
          .and_then([&](const HostTable& table) { return update_plan({.hosts = table.hosts}, topology); })
          .and_then([&](const DeploymentPlan& plan) { return make_router_configs(topology, plan, {}); });
  POMONA_CHECK(configs ? configs->size() == topology.routers.size() : !configs.error().empty(),
               "expected a configuration for each router, or a message");
}

}  // namespace pomona
