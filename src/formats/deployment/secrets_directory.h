// The directory that holds a network's key, its API tokens and its hosts' certificates.
#pragma once

#include "formats/api/inventory.h"
#include "formats/deployment/deployment_plan.h"

namespace pomona {

// Creates whichever secrets `plan` needs and `directory` lacks. It renews a certificate that it has made
// itself, once that has expired or names another address, and fails for an operator's. Certificates that were
// trusted stay trusted, except its own for a host that `plan` lacks, once no router can still run there.
tl::expected<void, std::string> create_missing_secrets(const std::filesystem::path& directory,
                                                       const DeploymentPlan& plan);

// Fails if a secret that exists is invalid, so that nothing needs to change first.
tl::expected<void, std::string> check_secrets(const std::filesystem::path& directory,
                                              const DeploymentPlan& previous, const DeploymentPlan& plan);

// A certificate belongs to an address, whatever its host's name. This copies the certificate and the key of
// each renamed host to a temporary name, and returns the final name of each, by that name.
tl::expected<std::map<std::string, std::string>, std::string> stage_renamed_certificates(
    const std::filesystem::path& directory, const DeploymentPlan& previous, const DeploymentPlan& plan);

// Returns the PEM text of the trusted certificates, and of the generated ones for addresses that `plan`
// lacks.
tl::expected<std::string, std::string> read_known_certificates(const std::filesystem::path& directory,
                                                               const DeploymentPlan& plan);

// Ends a rotation: stops trusting the generated certificates that no host has any more.
tl::expected<void, std::string> prune_trusted_certificates(const std::filesystem::path& directory,
                                                           const DeploymentPlan& plan);

// Copies what the routers of `host` need from `directory` to `target_directory`, with tokens as hashes.
tl::expected<void, std::string> copy_host_secrets(const std::filesystem::path& directory,
                                                  const std::filesystem::path& target_directory,
                                                  const DeploymentPlan& plan, const std::string& host);

// Returns whether `file`, relative to `directory`, is the certificate of a present or a former host.
bool is_host_certificate_file(const std::filesystem::path& file, const std::filesystem::path& directory,
                              const DeploymentPlan& plan);

// Points `config` at its secret files in `directory`.
void set_secret_paths(RouterConfig& config, const std::filesystem::path& directory,
                      const DeploymentPlan& plan);

// Returns an inventory without process IDs and data directories, for a file beside `directory`.
tl::expected<Inventory, std::string> make_inventory(const Topology& topology, const DeploymentPlan& plan,
                                                    const std::filesystem::path& directory);

}  // namespace pomona
