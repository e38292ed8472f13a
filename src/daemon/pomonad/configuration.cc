#include "daemon/pomonad/configuration.h"

#include <fmt/core.h>

#include "core/model/link_state_timing.h"
#include "daemon/transport/sockets.h"
#include "formats/config/secrets.h"
#include "formats/files/files.h"

namespace pomona {
namespace {

TransportSettings make_transport_settings(const RouterConfig& config, TlsContext tls) {
  TransportSettings settings{
      .name = config.settings.name,
      .tls = std::move(tls),
      .replicas = config.replica_addresses,
      .hold_time = get_handshake_timeout(config.settings.timers),
      .max_unauthenticated_connections = config.limits.max_unauthenticated_connections};
  for (const LinkSettings& link : config.settings.links) {
    const LinkConfig& host = config.links.at(link.name);
    settings.links.push_back(
        {.name = link.name,
         .neighbor = link.neighbor,
         .address = host.address,
         .emulated_delay = host.emulated_delay,
         .emulated_state = config.is_emulation_enabled ? host.emulated_state : EmulationState::kUp});
  }
  return settings;
}

// "localhost" may resolve to ::1 first, where a client that tries only 127.0.0.1 finds no listener.
tl::expected<std::string, std::string> resolve_listen_address(const Endpoint& endpoint) {
  if (endpoint.host == "localhost") {
    return "127.0.0.1";
  }
  return resolve_addresses(endpoint).map([](const std::vector<SocketAddress>& addresses) {
    return convert_to_endpoint(addresses.front()).host;
  });
}

HttpSettings make_http_settings(const RouterConfig& config, const std::string& address,
                                const Secrets& secrets) {
  const ApiConfig& api = config.api;
  return {.listener = {.address = address,
                       .port = api.listen.port,
                       .certificate_file = api.certificate_file,
                       .private_key_file = api.private_key_file,
                       .max_connections = config.limits.max_api_connections,
                       .max_body_bytes = config.limits.max_body_bytes},
          .tokens = secrets.admin_tokens,
          .read_only_tokens = secrets.read_only_tokens,
          .max_event_bytes = config.limits.max_event_bytes};
}

// Reads the files that `config` names. `file` is its own.
tl::expected<Configuration, std::string> complete_configuration(RouterConfig config,
                                                                const std::filesystem::path& file) {
  const auto secrets = read_secrets(config);
  if (!secrets) {
    return tl::unexpected(secrets.error());
  }
  auto tls = TlsContext::create(config.tls_group, secrets->network_keys);
  if (!tls) {
    return tl::unexpected(fmt::format("{}: {}", file.string(), tls.error()));
  }
  const auto api_address = resolve_listen_address(config.api.listen);
  if (!api_address) {
    return tl::unexpected(fmt::format("{}: api.listen: {}", file.string(), api_address.error()));
  }
  HttpSettings http = make_http_settings(config, *api_address, *secrets);
  if (const auto error = find_http_settings_error(http)) {
    return tl::unexpected(fmt::format("{}: api: {}", file.string(), *error));
  }
  TransportSettings transport = make_transport_settings(config, std::move(*tls));
  Configuration configuration{std::move(config), std::move(transport), std::move(http)};
  if (const std::filesystem::path& certificate_file = configuration.router.api.certificate_file;
      !certificate_file.empty()) {
    const auto validity = parse_file(certificate_file, parse_certificate_validity);
    if (!validity) {
      return tl::unexpected(validity.error());
    }
    configuration.certificate = *validity;
  }
  return configuration;
}

}  // namespace

tl::expected<Configuration, std::string> load_configuration(const std::filesystem::path& file) {
  return read_router_config(file).and_then(
      [&](RouterConfig config) { return complete_configuration(std::move(config), file); });
}

tl::expected<Configuration, std::string> load_start_configuration(const std::filesystem::path& file) {
  auto configuration = load_configuration(file);
  std::optional<RefusedReload> record = find_refused_reload(file);
  if (!record ||
      (configuration && (!record->refused || record->refused->settings != configuration->router.settings))) {
    return configuration;
  }
  return reload_secrets(std::move(record->accepted), file).map([&](Configuration accepted) {
    accepted.file_error = configuration ? record->cause : configuration.error();
    return accepted;
  });
}

tl::expected<Configuration, std::string> reload_secrets(RouterConfig current,
                                                        const std::filesystem::path& file) {
  if (const auto next = read_router_config(file)) {
    current.network_key_file = next->network_key_file;
    current.api.admin_token_file = next->api.admin_token_file;
    current.api.read_only_token_file = next->api.read_only_token_file;
  }
  // What the API has set since stays in force.
  for (auto& [name, link] : current.links) {
    link.load_mbps.reset();
    link.emulated_state.reset();
  }
  return complete_configuration(std::move(current), file);
}

std::optional<std::string> find_certificate_error(const Configuration& configuration) {
  const auto error =
      configuration.certificate ? find_validity_error(*configuration.certificate) : std::nullopt;
  return error ? std::optional(
                     fmt::format("{}: {}", configuration.router.api.certificate_file.string(), *error))
               : std::nullopt;
}

std::optional<std::string> find_restart_only_change(const RouterConfig& current, const RouterConfig& next) {
  for (const auto& [key, is_changed] :
       {std::pair("name", current.settings.name != next.settings.name),
        std::pair("generation", current.settings.generation != next.settings.generation),
        std::pair("data_directory", current.data_directory != next.data_directory),
        std::pair("listen", current.listen != next.listen),
        std::pair("api.listen", current.api.listen != next.api.listen)}) {
    if (is_changed) {
      return fmt::format("{} changed, which needs a restart", key);
    }
  }
  return std::nullopt;
}

SetLoads make_load_command(const RouterConfig& config) {
  SetLoads command;
  for (const auto& [name, link] : config.links) {
    if (link.load_mbps) {
      command.loads.push_back({.link = name, .load_mbps = *link.load_mbps});
    }
  }
  return command;
}

}  // namespace pomona
