#include "formats/config/router_config.h"

#include <absl/strings/numbers.h>

#include "formats/config/file_schema.h"
#include "formats/config/table_binders.h"
#include "formats/config/toml_document.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxConfigBytes = std::size_t{4} << 20U;

RouterConfig convert_to_config(RootTable root) {
  RouterConfig config = std::move(root.config);
  for (LinkTable& link : root.links) {
    link.settings.reservable_mbps = link.reservable_mbps.value_or(link.settings.capacity_mbps);
    config.links.emplace(link.settings.name, std::move(link.config));
    config.settings.links.push_back(std::move(link.settings));
  }
  config.settings.is_replica_list_missing = !root.replicas;
  for (ReplicaTable& replica : root.replicas.value_or(std::vector<ReplicaTable>())) {
    config.replica_addresses.emplace(replica.name, std::move(replica.address));
    config.settings.replicas.push_back(std::move(replica.name));
  }
  return config;
}

RootTable convert_to_tables(const RouterConfig& config) {
  RootTable root{.config = config};
  for (const LinkSettings& link : config.settings.links) {
    root.links.push_back({link, config.links.at(link.name), link.reservable_mbps});
  }
  std::vector<ReplicaTable> replicas;
  replicas.reserve(config.settings.replicas.size());
  for (const std::string& replica : config.settings.replicas) {
    replicas.push_back({replica, config.replica_addresses.at(replica)});
  }
  if (!replicas.empty() || !config.settings.is_replica_list_missing) {
    root.replicas = std::move(replicas);
  }
  return root;
}

void resolve_relative_paths(RouterConfig& config, const std::filesystem::path& base_directory) {
  for (std::filesystem::path* path :
       {&config.data_directory, &config.network_key_file, &config.api.admin_token_file,
        &config.api.read_only_token_file, &config.api.certificate_file, &config.api.private_key_file}) {
    if (!path->empty()) {
      *path = base_directory / *path;
    }
  }
}

std::optional<std::string> find_link_config_error(const LinkConfig& link, const RouterConfig& config) {
  if (link.load_mbps.value_or(0) > kMaxMbps) {
    return fmt::format("load_mbps is {}, and the maximum is {}", *link.load_mbps, kMaxMbps);
  }
  const bool is_cut = link.emulated_state.value_or(EmulationState::kUp) != EmulationState::kUp;
  if (!config.is_emulation_enabled && (is_cut || link.emulated_delay > Duration::zero())) {
    return "emulated_delay_us and emulated_state need emulation = true";
  }
  if (link.emulated_loss_percent > 0 && !config.is_emulation_enabled) {
    return "emulated_loss_percent needs emulation = true";
  }
  if (link.emulated_loss_percent > 100) {
    return fmt::format("emulated_loss_percent is {}, and the maximum is 100", *link.emulated_loss_percent);
  }
  if (3 * link.emulated_delay >= get_lease_timers(config.settings.timers).hold_time) {
    return fmt::format("emulated_delay_us is {}, but a handshake takes three delays and ends after {} ms",
                       link.emulated_delay.count(),
                       get_lease_timers(config.settings.timers).hold_time / std::chrono::milliseconds(1));
  }
  return std::nullopt;
}

std::optional<std::string> find_host_error(const RouterConfig& config) {
  const ApiConfig& api = config.api;
  if (api.certificate_file.empty() != api.private_key_file.empty()) {
    return "api.certificate_file and api.private_key_file must be set together";
  }
  if (!is_loopback(api.listen) && api.certificate_file.empty()) {
    return fmt::format(
        "api.listen: {} is not a loopback address, so it needs api.certificate_file and "
        "api.private_key_file",
        format_endpoint(api.listen));
  }
  const HostLimits& limits = config.limits;
  for (const auto& [key, value] :
       {std::pair("max_body_bytes", limits.max_body_bytes),
        std::pair("max_api_connections", limits.max_api_connections),
        std::pair("max_unauthenticated_connections", limits.max_unauthenticated_connections),
        std::pair("max_event_bytes", limits.max_event_bytes)}) {
    if (value == 0) {
      return fmt::format("limits.{}: expected at least 1, found 0", key);
    }
  }
  constexpr std::size_t kMebibyte = std::size_t{1} << 20U;
  for (const auto& [key, value, minimum, maximum] :
       std::to_array<std::tuple<const char*, std::size_t, std::size_t, std::size_t>>(
           {{"max_outage_bytes", limits.max_outage_bytes, kMebibyte, kMebibyte * kMebibyte},
            {"max_outage_age_days", limits.max_outage_age_days, 1, 36'500},
            {"max_change_bytes", config.settings.max_change_bytes, 4096, 16 * kMebibyte}})) {
    if (value < minimum || value > maximum) {
      return fmt::format("limits.{}: expected {} to {}, found {}", key, minimum, maximum, value);
    }
  }
  for (const auto& [name, link] : config.links) {
    if (const auto error = find_link_config_error(link, config)) {
      return fmt::format("link {}: {}", name, *error);
    }
  }
  return std::nullopt;
}

tl::expected<RootTable, std::string> parse_tables(std::string_view text) {
  const auto table = parse_toml(text);
  if (!table) {
    return tl::unexpected(table.error());
  }
  RootTable root;
  TableReader reader(*table, "");
  bind_fields(reader, root);
  if (auto error = reader.find_error()) {
    return tl::unexpected(std::move(*error));
  }
  return root;
}

}  // namespace

std::optional<std::string> find_config_error(const RouterConfig& config) {
  const auto error = find_settings_error(config.settings);
  return error ? error : find_host_error(config);
}

tl::expected<void, std::string> apply_overrides(RouterConfig& config, const ConfigOverrides& overrides) {
  for (const auto& [key, value] : overrides) {
    toml::table root;
    const std::size_t dot = key.find('.');
    toml::table& table = dot == std::string::npos
                             ? root
                             : *root.insert(key.substr(0, dot), toml::table()).first->second.as_table();
    const std::string name = dot == std::string::npos ? key : key.substr(dot + 1);
    if (std::int64_t number = 0; absl::SimpleAtoi(value, &number)) {
      table.insert(name, number);
    } else {
      table.insert(name, value);
    }
    OverrideTable fields{config};
    TableReader reader(root, "");
    bind_fields(reader, fields);
    if (const auto error = reader.find_error()) {
      return tl::unexpected(error->substr(error->find(' ') + 1));  // Without the line number.
    }
  }
  return {};
}

RouterConfig replace_links(RouterConfig config, RouterConfig source) {
  for (auto& [name, link] : source.links) {
    if (const auto existing = config.links.find(name); existing != config.links.end()) {
      link.load_mbps = existing->second.load_mbps;
      link.emulated_state = existing->second.emulated_state;
    }
  }
  config.settings.links = std::move(source.settings.links);
  config.links = std::move(source.links);
  return config;
}

tl::expected<RouterConfig, std::string> read_router_config(const std::filesystem::path& file,
                                                           RelativePaths paths) {
  return read_file(file).and_then(
      [&](const std::string& text) { return parse_router_config(text, file, paths); });
}

tl::expected<RouterConfig, std::string> parse_router_config(std::string_view text,
                                                            const std::filesystem::path& file,
                                                            RelativePaths paths) {
  if (text.size() > kMaxConfigBytes) {
    return tl::unexpected(fmt::format("{}: the file has {} bytes, and the limit is {}", file.string(),
                                      text.size(), kMaxConfigBytes));
  }
  auto root = parse_tables(text);
  if (!root) {
    return tl::unexpected(fmt::format("{}:{}", file.string(), root.error()));
  }
  RouterConfig config = convert_to_config(std::move(*root));
  if (paths == RelativePaths::kResolve) {
    resolve_relative_paths(config, file.parent_path());
  }
  if (const auto error = find_config_error(config)) {
    return tl::unexpected(fmt::format("{}: {}", file.string(), *error));
  }
  return config;
}

std::string format_router_config(const RouterConfig& config) {
  RootTable root = convert_to_tables(config);
  std::ostringstream text;
  text << toml::toml_formatter(TableWriter::write_table(root), toml::format_flags::allow_unicode_strings)
       << '\n';
  return text.str();
}

tl::expected<void, std::string> write_router_config(const RouterConfig& config,
                                                    const std::filesystem::path& file) {
  return write_file(file, format_router_config(config));
}

}  // namespace pomona
