// The output of `config generate` below hosts/: for each host, what is installed there as /etc/pomona.
#pragma once

#include "formats/deployment/deployment_plan.h"

namespace pomona {

using GeneratedConfigs = std::map<std::string, RouterConfig>;  // By router.

// The file of a removed router is kept below removed/, so that its edits return with it.
std::filesystem::path get_generated_config_file(const std::filesystem::path& root, const DeploymentPlan& plan,
                                                const std::string& router);

// Returns the file that each router of `plan` had under `previous`, with whatever an operator has edited.
// Its certificate_file is empty unless it is edited.
tl::expected<GeneratedConfigs, std::string> read_generated_configs(const std::filesystem::path& root,
                                                                   const DeploymentPlan& previous,
                                                                   const DeploymentPlan& plan);

// Returns the renames that take the routers' files from `previous` to `plan`, for PendingFileChanges.
std::map<std::string, std::string> list_config_renames(const std::filesystem::path& root,
                                                       const DeploymentPlan& previous,
                                                       const DeploymentPlan& plan);

// Clears the edited certificate_file of each router that moves to a host where it has no such certificate.
// Returns a message for each.
std::vector<std::string> reset_moved_certificates(const std::filesystem::path& root,
                                                  const DeploymentPlan& previous, const DeploymentPlan& plan,
                                                  GeneratedConfigs& configs);

// Applies the pending settings of `plan` to the files of its removed routers.
tl::expected<void, std::string> update_removed_configs(const std::filesystem::path& root,
                                                       const DeploymentPlan& plan);

// Makes those of the pending renames of `plan` whose source still exists.
tl::expected<void, std::string> apply_pending_renames(const std::filesystem::path& root,
                                                      const DeploymentPlan& plan);

// Returns the complete configuration of each router. One that is in `existing` keeps every value that neither
// the topology, the plan's placement nor `new_settings` determines.
tl::expected<GeneratedConfigs, std::string> make_generated_configs(const Topology& topology,
                                                                   const DeploymentPlan& plan,
                                                                   const GeneratedConfigs& existing,
                                                                   const ConfigOverrides& new_settings);

// Writes `configs` and the secrets that each host needs.
tl::expected<void, std::string> write_host_directories(const std::filesystem::path& root,
                                                       const DeploymentPlan& plan,
                                                       const GeneratedConfigs& configs);

}  // namespace pomona
