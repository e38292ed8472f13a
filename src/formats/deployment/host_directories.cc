#include "formats/deployment/host_directories.h"

#include <fmt/core.h>

#include "formats/deployment/certificate.h"
#include "formats/deployment/numbered_backup.h"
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
  existing.settings.is_replica_list_missing = false;
  existing.replica_addresses = planned.replica_addresses;
  existing.listen = planned.listen;
  existing.api.listen = planned.api.listen;
  if (existing.api.certificate_file.empty()) {
    existing.api.certificate_file = planned.api.certificate_file;
  }
  if (existing.api.private_key_file.empty()) {
    existing.api.private_key_file = planned.api.private_key_file;
  }
  return replace_links(std::move(existing), std::move(planned));
}

// Returns whether `router` of `plan` is one that `previous` has or has removed, and not a new one of its
// name.
bool is_known_router(const DeploymentPlan& previous, const DeploymentPlan& plan, const std::string& router) {
  return previous.routers.contains(router) ||
         (previous.removed_routers.contains(router) &&
          previous.removed_routers.at(router).generation == plan.routers.at(router).generation);
}

}  // namespace

std::filesystem::path get_generated_config_file(const std::filesystem::path& root, const DeploymentPlan& plan,
                                                const std::string& router) {
  return (plan.routers.contains(router) ? root / "hosts" / plan.routers.at(router).host : root / "removed") /
         (router + ".toml");
}

tl::expected<GeneratedConfigs, std::string> read_generated_configs(const std::filesystem::path& root,
                                                                   const DeploymentPlan& previous,
                                                                   const DeploymentPlan& plan) {
  GeneratedConfigs configs;
  for (const auto& [router, placement] : plan.routers) {
    const std::filesystem::path file = get_generated_config_file(root, previous, router);
    if (std::error_code error; is_known_router(previous, plan, router) && exists(file, error)) {
      auto config = read_router_config(file, RelativePaths::kKeep);
      if (!config) {
        return tl::unexpected(config.error() + "; correct the file, or delete it to discard its edits");
      }
      if (is_host_certificate_file(config->api.certificate_file.lexically_relative(kHostSecretsDirectory),
                                   root / "secrets", previous)) {
        if (config->api.private_key_file == config->api.certificate_file.replace_extension(".key") ||
            !uses_api_tls(plan)) {
          config->api.private_key_file.clear();
        }
        config->api.certificate_file.clear();
      }
      configs.emplace(router, std::move(*config));
    }
  }
  return configs;
}

std::map<std::string, std::string> list_config_renames(const std::filesystem::path& root,
                                                       const DeploymentPlan& previous,
                                                       const DeploymentPlan& plan) {
  std::map<std::string, std::string> renames;
  for (const DeploymentPlan* source : {&previous, &plan}) {
    for (const auto& [router, placement] : source->routers) {
      const std::string before = get_generated_config_file({}, previous, router);
      const std::string after = get_generated_config_file({}, plan, router);
      if (before != after && is_known_router(previous, plan, router)) {
        renames.emplace(before, after);
      }
    }
  }
  // An edited file may refer to others beside it.
  for (const auto& [name, previous_name] : list_renamed_hosts(previous.hosts, plan.hosts)) {
    const std::filesystem::path directory = root / "hosts" / previous_name;
    std::error_code ignored;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, ignored)) {
      if (!entry.is_directory()) {
        renames.emplace(entry.path().lexically_relative(root),
                        "hosts" / (name / entry.path().lexically_relative(directory)));
      }
    }
  }
  return renames;
}

std::vector<std::string> reset_moved_certificates(const std::filesystem::path& root,
                                                  const DeploymentPlan& previous, const DeploymentPlan& plan,
                                                  GeneratedConfigs& configs) {
  std::vector<std::string> messages;
  for (auto& [router, config] : configs) {
    const std::string address = get_api_endpoint(plan, router).host;
    std::filesystem::path& file = config.api.certificate_file;
    std::filesystem::path& key_file = config.api.private_key_file;
    if (!previous.routers.contains(router) || get_api_endpoint(previous, router).host == address) {
      continue;
    }
    if (file.empty() && !key_file.empty()) {
      messages.push_back(fmt::format("{} moves, and gets the key of its host's certificate instead of {}",
                                     router, key_file.string()));
      key_file.clear();
    }
    if (file.empty() || file.is_absolute()) {
      continue;
    }
    const auto pem = read_file(get_generated_config_file(root, plan, router).parent_path() / file);
    if (const auto error =
            pem ? find_certificate_error(*pem, {plan.routers.at(router).host, address}) : pem.error()) {
      messages.push_back(fmt::format("{} moves, and gets its host's certificate instead of {}: {}", router,
                                     file.string(), *error));
      file.clear();
      key_file.clear();
    }
  }
  return messages;
}

tl::expected<void, std::string> update_removed_configs(const std::filesystem::path& root,
                                                       const DeploymentPlan& plan) {
  tl::expected<void, std::string> result;
  for (const auto& [router, placement] : plan.removed_routers) {
    const std::filesystem::path file = get_generated_config_file(root, plan, router);
    // An invalid file is reported if its router returns.
    if (auto config = read_router_config(file, RelativePaths::kKeep);
        result && config && !plan.pending_changes.settings.empty()) {
      result = apply_overrides(*config, plan.pending_changes.settings).and_then([&] {
        return write_router_config(*config, file);
      });
    }
  }
  return result;
}

tl::expected<void, std::string> apply_pending_renames(const std::filesystem::path& root,
                                                      const DeploymentPlan& plan) {
  for (const auto& [source_name, target_name] : plan.pending_changes.renames) {
    const std::filesystem::path source = root / source_name;
    const std::filesystem::path target = root / target_name;
    std::error_code error;
    if (exists(source, error)) {
      if (auto result = create_directory_tree(target.parent_path()).and_then([&] {
            return move_to_numbered_backup(target);
          });
          !result) {
        return result;
      }
      rename(source, target, error);
    }
    if (error) {
      return tl::unexpected(fmt::format("{}: {}", source.string(), error.message()));
    }
  }
  return {};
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
    if (result) {
      // The installed file belongs to root and has no secret. The service's user must read it, whatever the
      // umask.
      permissions(file, std::filesystem::perms::group_read | std::filesystem::perms::others_read,
                  std::filesystem::perm_options::add);
    }
  }
  return result;
}

}  // namespace pomona
