#include "formats/deployment/host_directories.h"

#include <fmt/core.h>

#include "formats/deployment/secrets_directory.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

// A relative path, so the host's directory works wherever it is installed.
constexpr const char* kHostSecretsDirectory = "secrets";

RouterConfig merge_planned_values(RouterConfig existing, RouterConfig planned) {
  existing.settings.network_id = planned.settings.network_id;
  existing.settings.generation = planned.settings.generation;
  existing.settings.replicas = planned.settings.replicas;
  existing.replica_addresses = planned.replica_addresses;
  existing.listen = planned.listen;
  existing.api.listen = planned.api.listen;
  if (existing.api.certificate_file.empty() ||
      existing.api.certificate_file.parent_path() == kHostSecretsDirectory) {
    existing.api.certificate_file = planned.api.certificate_file;
    existing.api.private_key_file = planned.api.private_key_file;
  }
  return replace_links(std::move(existing), std::move(planned));
}

}  // namespace

std::filesystem::path get_generated_config_file(const std::filesystem::path& root, const DeploymentPlan& plan,
                                                const std::string& router) {
  return root / "hosts" / plan.routers.at(router).host / (router + ".toml");
}

tl::expected<GeneratedConfigs, std::string> read_generated_configs(const std::filesystem::path& root,
                                                                   const DeploymentPlan& plan) {
  GeneratedConfigs configs;
  for (const auto& [router, placement] : plan.routers) {
    const std::filesystem::path file = get_generated_config_file(root, plan, router);
    if (std::error_code error; exists(file, error)) {
      auto config = read_router_config(file, RelativePaths::kKeep);
      if (!config) {
        return tl::unexpected(config.error() + "; correct the file, or delete it to discard its edits");
      }
      configs.emplace(router, std::move(*config));
    }
  }
  return configs;
}

tl::expected<GeneratedConfigs, std::string> make_generated_configs(const Topology& topology,
                                                                   const DeploymentPlan& plan,
                                                                   const GeneratedConfigs& existing,
                                                                   const ConfigOverrides& new_settings) {
  auto planned = make_router_configs(topology, plan, {});
  if (!planned) {
    return tl::unexpected(planned.error());
  }
  GeneratedConfigs configs;
  for (RouterConfig& config : *planned) {
    const std::string router = config.settings.name;
    config.data_directory = std::filesystem::path(plan.data_root) / router;
    set_secret_paths(config, kHostSecretsDirectory, plan);
    if (existing.contains(router)) {
      config = merge_planned_values(existing.at(router), std::move(config));
    }
    const auto result = apply_overrides(config, new_settings);
    if (const auto error = result ? find_config_error(config) : result.error()) {
      return tl::unexpected(fmt::format("router {}: {}", router, *error));
    }
    configs.emplace(router, std::move(config));
  }
  return configs;
}

tl::expected<void, std::string> write_host_directories(const std::filesystem::path& root,
                                                       const DeploymentPlan& previous,
                                                       const DeploymentPlan& plan,
                                                       const GeneratedConfigs& configs) {
  tl::expected<void, std::string> result;
  std::set<std::string> written_hosts;
  for (const auto& entry : configs) {
    const std::filesystem::path file = get_generated_config_file(root, plan, entry.first);
    if (const std::string& host = plan.routers.at(entry.first).host;
        result && written_hosts.insert(host).second) {
      result = copy_host_secrets(root / "secrets", file.parent_path() / kHostSecretsDirectory, plan, host);
    }
    result = result.and_then([&] { return write_router_config(entry.second, file); });
  }
  for (const auto& [router, placement] : previous.routers) {
    if (result && (!plan.routers.contains(router) || plan.routers.at(router).host != placement.host)) {
      std::error_code ignored;
      remove(get_generated_config_file(root, previous, router), ignored);
    }
  }
  return result;
}

}  // namespace pomona
