#include "cli/network/generated_file_audit.h"

#include <fmt/core.h>

#include "cli/common/router_query.h"
#include "formats/config/certificate_validity.h"
#include "formats/config/secrets.h"
#include "formats/config/settings_digest.h"
#include "formats/deployment/host_directories.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

std::optional<std::string> find_outdated_link(const RouterConfig& config,
                                              const std::vector<LinkView>& links) {
  const auto get_attributes = [](const auto& link) {
    return std::tuple(link.neighbor, link.capacity_mbps, link.reservable_mbps, link.metric, link.delay,
                      link.timers, std::set(link.srlgs.begin(), link.srlgs.end()),
                      std::set(link.admin_groups.begin(), link.admin_groups.end()));
  };
  for (const LinkSettings& expected : config.settings.links) {
    const auto link = std::ranges::find(links, expected.name, &LinkView::name);
    if (link == links.end() || get_attributes(*link) != get_attributes(expected)) {
      return expected.name;
    }
  }
  const auto removed =
      std::ranges::find_if(links, [&](const LinkView& link) { return !config.links.contains(link.name); });
  return removed == links.end() ? std::nullopt : std::optional(removed->name);
}

// Other replicas are a violation of their own.
bool has_outdated_address(const RouterConfig& config, const StatusView& status) {
  return std::ranges::is_permutation(status.replicas, config.settings.replicas, {}, &ReplicaView::name) &&
         status.peer_address_digest && *status.peer_address_digest != compute_peer_address_digest(config);
}

// An absolute path names a file on the router's host, which cannot be compared.
std::optional<std::string> find_outdated_secret(const RouterConfig& config,
                                                const std::filesystem::path& directory,
                                                const StatusView& status) {
  RouterConfig resolved = config;
  bool has_only_generated_files = true;
  for (std::filesystem::path* file :
       {&resolved.network_key_file, &resolved.api.admin_token_file, &resolved.api.read_only_token_file}) {
    has_only_generated_files &= file->is_relative();
    *file = file->empty() ? *file : directory / *file;
  }
  const Counters counts = status.secret_counts.value_or(Counters());
  for (const auto& [name, file] : {std::pair("network_key", config.network_key_file),
                                   std::pair("admin_token", config.api.admin_token_file),
                                   std::pair("read_only_token", config.api.read_only_token_file)}) {
    if (file.is_relative() && !file.empty() && counts.contains(name)) {
      if (const auto values = read_secret_file(directory / file);
          values && values->size() != counts.at(name)) {
        return file.string();
      }
    }
  }
  if (const auto secrets = read_secrets(resolved); has_only_generated_files && secrets &&
                                                   status.secrets_digest &&
                                                   secrets->digest != *status.secrets_digest) {
    return "a key, a token or a token's name in secrets/";
  }
  if (const std::filesystem::path& file = config.api.certificate_file; file.is_relative() && !file.empty()) {
    if (const auto validity = parse_file(directory / file, parse_certificate_validity);
        validity && status.api_certificate_digest && validity->digest != status.api_certificate_digest) {
      return file.string();
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> list_outdated_routers(Application& application, const DeploymentPlan& plan,
                                               const std::map<std::string, StatusView>& statuses) {
  const std::filesystem::path root = application.find_deployment_directory().value_or("");
  std::vector<std::string> routers;
  for (const auto& [router, status] : statuses) {
    if (status.configuration_error.empty() && plan.routers.contains(router) &&
        exists(get_generated_config_file(root, plan, router))) {
      routers.push_back(router);
    }
  }
  std::vector<std::string> messages;
  RouterErrors unanswered;
  for (const auto& [router, links] :
       query_routers(application, routers, make_links_call(false), unanswered)) {
    const std::filesystem::path file = get_generated_config_file(root, plan, router);
    const auto add_message = [&, &name = router](const std::string& difference) {
      messages.push_back(
          fmt::format("{} does not run {}: {} differs; install the file, and reload the router", name,
                      file.string(), difference));
    };
    const auto config = read_router_config(file, RelativePaths::kKeep);
    if (!config) {
      messages.push_back(config.error());
    } else if (const auto link = find_outdated_link(*config, links)) {
      add_message("the link " + *link);
    } else if (const auto secret = find_outdated_secret(*config, file.parent_path(), statuses.at(router))) {
      add_message(*secret);
    } else if (const auto& digest = statuses.at(router).settings_digest;
               digest && *digest != compute_settings_digest(*config)) {
      add_message("network_id, tls_group, flooding, or a key of [timers], [limits] or [restoration]");
    } else if (const auto& level = statuses.at(router).log_level;
               level && *level != get_enum_name(config->log_level)) {
      add_message("log_level");
    } else if (has_outdated_address(*config, statuses.at(router))) {
      add_message("the address of a link or a replica");
    }
  }
  for (const auto& [router, error] : unanswered) {
    messages.push_back(fmt::format("the links of {} are unknown: {}", router, error.message));
  }
  return messages;
}

}  // namespace pomona
