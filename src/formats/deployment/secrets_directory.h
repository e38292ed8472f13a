// The directory that holds a network's key, its API tokens and its hosts' certificates.
#pragma once

#include "formats/api/inventory.h"
#include "formats/deployment/deployment_plan.h"

namespace pomona {

// Creates whichever secrets `plan` needs and `directory` lacks. Existing ones are never replaced, except a
// certificate that has expired or names another address.
tl::expected<void, std::string> create_missing_secrets(const std::filesystem::path& directory,
                                                       const DeploymentPlan& plan);

// Points `config` at its secret files in `directory`. Returns their paths.
std::vector<std::filesystem::path> set_secret_paths(RouterConfig& config,
                                                    const std::filesystem::path& directory,
                                                    const DeploymentPlan& plan);

// Returns an inventory without process IDs and data directories, for a file beside `directory`.
tl::expected<Inventory, std::string> make_inventory(const Topology& topology, const DeploymentPlan& plan,
                                                    const std::filesystem::path& directory);

}  // namespace pomona
