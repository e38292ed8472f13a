// The directory that holds a network's key, its API tokens and its hosts' certificates.
#pragma once

#include "formats/api/inventory.h"
#include "formats/deployment/deployment_plan.h"

namespace pomona {

// Creates whichever secrets `plan` needs and `directory` lacks. It renews a certificate that it has made
// itself, once that has expired or names another address, and fails for an operator's. Certificates that were
// trusted stay trusted, except its own for a host that `plan` lacks.
tl::expected<void, std::string> create_missing_secrets(const std::filesystem::path& directory,
                                                       const DeploymentPlan& plan);

// Ends a rotation: stops trusting the generated certificates that no host has any more.
tl::expected<void, std::string> prune_trusted_certificates(const std::filesystem::path& directory,
                                                           const DeploymentPlan& plan);

// Copies what the routers of `host` need from `directory` to `target_directory`, with tokens as hashes.
tl::expected<void, std::string> copy_host_secrets(const std::filesystem::path& directory,
                                                  const std::filesystem::path& target_directory,
                                                  const DeploymentPlan& plan, const std::string& host);

// Points `config` at its secret files in `directory`.
void set_secret_paths(RouterConfig& config, const std::filesystem::path& directory,
                      const DeploymentPlan& plan);

// Returns an inventory without process IDs and data directories, for a file beside `directory`.
tl::expected<Inventory, std::string> make_inventory(const Topology& topology, const DeploymentPlan& plan,
                                                    const std::filesystem::path& directory);

}  // namespace pomona
