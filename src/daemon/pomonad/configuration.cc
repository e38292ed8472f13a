#include "daemon/pomonad/configuration.h"

#include <fmt/core.h>

#include "core/model/link_state_timing.h"
#include "daemon/transport/sockets.h"
#include "daemon/transport/tls_channel.h"
#include "formats/config/secrets.h"
#include "formats/config/settings_digest.h"
#include "formats/config/tls_group.h"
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
         .emulated_state = config.is_emulation_enabled ? host.emulated_state : EmulationState::kUp,
         .emulated_loss_probability = host.emulated_loss_percent.value_or(0) / 100});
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
          .token_names = secrets.admin_token_names,
          .read_only_tokens = secrets.read_only_tokens,
          .max_event_bytes = config.limits.max_event_bytes,
          .router_name = config.settings.name};
}

std::optional<std::string> find_restart_only_change(const RouterConfig& current, const RouterConfig& next) {
  for (const auto& [key, is_changed] :
       {std::pair("name", current.settings.name != next.settings.name),
        std::pair("generation", current.settings.generation != next.settings.generation),
        std::pair("data_directory", current.data_directory != next.data_directory),
        std::pair("listen", current.listen != next.listen),
        std::pair("api.listen", current.api.listen != next.api.listen)}) {
    if (is_changed) {
      return fmt::format("{} changed, which needs a restart that stops the process", key);
    }
  }
  return std::nullopt;
}

// Builds the configuration without checking its certificate. `file` is that of `config`.
tl::expected<Configuration, std::string> make_configuration(RouterConfig config, Secrets secrets,
                                                            const std::string& api_address,
                                                            const std::filesystem::path& file) {
  auto tls = TlsContext::create(config.tls_group, secrets.network_keys);
  if (!tls) {
    return tl::unexpected(fmt::format("{}: {}", file.string(), tls.error()));
  }
  HttpSettings http = make_http_settings(config, api_address, secrets);
  TransportSettings transport = make_transport_settings(config, std::move(*tls));
  std::string digest = compute_settings_digest(config);
  std::string address_digest = compute_peer_address_digest(config);
  return Configuration{std::move(config),  std::move(transport), std::move(http),
                       std::move(secrets), std::move(digest),    std::move(address_digest)};
}

// Reads the files that `config` names. `file` is its own. Without `api_address`, it resolves api.listen.
tl::expected<Configuration, std::string> complete_configuration(
    const RouterConfig& config, const std::filesystem::path& file,
    const std::optional<std::string>& api_address = {}) {
  const auto secrets = read_secrets(config);
  if (!secrets) {
    return tl::unexpected(secrets.error());
  }
  const auto address = api_address ? *api_address : resolve_listen_address(config.api.listen);
  if (!address) {
    return tl::unexpected(fmt::format("{}: api.listen: {}", file.string(), address.error()));
  }
  auto configuration = make_configuration(config, *secrets, *address, file);
  if (!configuration) {
    return configuration;
  }
  if (const auto error = find_handshake_error(configuration->transport.tls)) {
    return tl::unexpected(*error);
  }
  if (const auto error = find_http_settings_error(configuration->http)) {
    return tl::unexpected(fmt::format("{}: api: {}", file.string(), *error));
  }
  if (!config.api.certificate_file.empty()) {
    const auto validity = parse_file(config.api.certificate_file, parse_certificate_validity);
    if (!validity) {
      return tl::unexpected(validity.error());
    }
    configuration->certificate = *validity;
  }
  return configuration;
}

// Returns nullopt unless the certificate matches its key, and is valid now.
std::optional<CertificateValidity> find_usable_certificate(const ApiConfig& api) {
  const auto validity = parse_file(api.certificate_file, parse_certificate_validity);
  if (!validity || find_leaf_validity_error(*validity) ||
      find_listener_settings_error(
          {.certificate_file = api.certificate_file, .private_key_file = api.private_key_file})) {
    return std::nullopt;
  }
  return *validity;
}

// Returns what a router runs after it has refused `file`: `current`, with those secrets of `file`, and its
// certificate, that can be used.
RouterConfig make_kept_config(RouterConfig current, const std::filesystem::path& file) {
  if (const auto next = read_router_config(file)) {
    for (const auto& [path, next_path] :
         {std::pair(&current.network_key_file, next->network_key_file),
          std::pair(&current.api.admin_token_file, next->api.admin_token_file),
          std::pair(&current.api.read_only_token_file, next->api.read_only_token_file)}) {
      if (next_path.empty() || read_secret_file(next_path)) {
        *path = next_path;
      }
    }
    if (!current.api.certificate_file.empty() && find_usable_certificate(next->api)) {
      current.api.certificate_file = next->api.certificate_file;
      current.api.private_key_file = next->api.private_key_file;
    }
  }
  // What the API has set since stays in force.
  for (auto& [name, link] : current.links) {
    link.load_mbps.reset();
    link.emulated_state.reset();
  }
  return current;
}

std::optional<std::string> find_certificate_message(const Configuration& configuration,
                                                    const auto& find_error) {
  const auto error = configuration.certificate ? find_error(*configuration.certificate) : std::nullopt;
  return error ? std::optional(
                     fmt::format("{}: {}", configuration.router.api.certificate_file.string(), *error))
               : std::nullopt;
}

}  // namespace

tl::expected<Configuration, std::string> load_configuration(const std::filesystem::path& file) {
  return read_router_config(file).and_then(
      [&](const RouterConfig& config) { return complete_configuration(config, file); });
}

tl::expected<Configuration, std::string> load_start_configuration(const std::filesystem::path& file) {
  auto configuration = load_configuration(file);
  const std::optional<RefusedReload> record = find_refused_reload(file);
  if (!record || (configuration && !record->refuses_settings(configuration->router.settings))) {
    return configuration;
  }
  RouterConfig kept = make_kept_config(record->accepted, file);
  // No reload can apply these, nor judge the rest of the file again while they differ.
  if (configuration) {
    kept.listen = configuration->router.listen;
    kept.api = kept.api.listen == configuration->router.api.listen ? kept.api : configuration->router.api;
  }
  // A record of release 0.2.1 has an empty list of replicas where the file had none.
  kept.settings.is_replica_list_missing |= kept.settings.replicas.empty() && configuration &&
                                           configuration->router.settings.is_replica_list_missing;
  return complete_configuration(kept, file).map([&](Configuration accepted) {
    accepted.file_error = configuration ? record->refusal.cause : configuration.error();
    accepted.refusal = record->refusal;
    if (configuration) {
      accepted.refusal->refused = configuration->router;
    }
    return accepted;
  });
}

tl::expected<Configuration, std::string> load_next_configuration(const Configuration& current,
                                                                 const std::filesystem::path& file) {
  const auto next = read_router_config(file);
  if (const auto error = next ? find_restart_only_change(current.router, *next) : next.error()) {
    return tl::unexpected(*error);
  }
  auto configuration = complete_configuration(*next, file, current.http.listener.address);
  if (const auto error = configuration ? find_certificate_error(*configuration) : std::nullopt;
      error && !find_certificate_error(current)) {
    return tl::unexpected(*error);
  }
  return configuration;
}

tl::expected<RestartConfiguration, std::string> load_restart_configuration(std::string_view running,
                                                                           const std::filesystem::path& file,
                                                                           const std::string& api_address) {
  const auto config = read_router_config(file);
  const auto current = parse_router_config(running, file);
  if (const auto error = !config    ? config.error()
                         : !current ? current.error()
                                    : find_restart_only_change(*current, *config)) {
    return tl::unexpected(*error);
  }
  auto next = complete_configuration(*config, file, api_address);
  if (!next) {
    return tl::unexpected(next.error());
  }
  RestartConfiguration result{.initial = *next, .changed_loads = make_load_command(*config)};
  std::erase_if(result.changed_loads.loads, [&](const LinkLoad& load) {
    const auto link = current->links.find(load.link);
    return link == current->links.end() || link->second.load_mbps == load.load_mbps;
  });
  if (config->settings != current->settings) {
    RouterConfig& initial = result.initial.router;
    initial.settings = current->settings;
    initial.links = current->links;
    initial.replica_addresses = current->replica_addresses;
    result.initial.transport = make_transport_settings(initial, next->transport.tls);
    result.initial.settings_digest = compute_settings_digest(initial);
    result.initial.peer_address_digest = compute_peer_address_digest(initial);
    result.next = std::move(*next);
  }
  return result;
}

tl::expected<RestartConfiguration, std::string> load_running_configuration(std::string_view running,
                                                                           const std::filesystem::path& file,
                                                                           const std::string& api_address) {
  return parse_router_config(running, file)
      .and_then([&](const RouterConfig& config) { return complete_configuration(config, file, api_address); })
      .map([&](Configuration configuration) {
        if (const std::optional<RefusedReload> record = find_refused_reload(file)) {
          configuration.file_error = record->refusal.cause;
          configuration.refusal = record->refusal;
        }
        return RestartConfiguration{std::move(configuration)};
      });
}

tl::expected<Configuration, std::string> reload_secrets(const Configuration& current,
                                                        const std::filesystem::path& file) {
  const RouterConfig config = make_kept_config(current.router, file);
  auto next = read_secrets(config, current.secrets).and_then([&](const Secrets& secrets) {
    return make_configuration(config, secrets, current.http.listener.address, file);
  });
  if (next) {
    const std::optional<CertificateValidity> validity = find_usable_certificate(config.api);
    next->http.keeps_certificate = !validity;
    next->certificate = validity ? validity : current.certificate;
  }
  return next;
}

void update_disconnected_peers(RouterConfig& current, const RouterConfig& refused,
                               const std::vector<LinkSummary>& links,
                               const std::vector<ReplicaView>& replicas) {
  bool has_disconnected_peer = false;
  for (const LinkSummary& summary : links) {
    const auto next = std::ranges::find(refused.settings.links, summary.link.name, &LinkSettings::name);
    if (!summary.link.is_up && next != refused.settings.links.end() &&
        next->neighbor == summary.link.neighbor) {
      current.links.at(next->name).address = refused.links.at(next->name).address;
      has_disconnected_peer = true;
    }
  }
  for (const ReplicaView& replica : replicas) {
    if (!replica.is_connected && refused.replica_addresses.contains(replica.name)) {
      current.replica_addresses.at(replica.name) = refused.replica_addresses.at(replica.name);
      has_disconnected_peer = true;
    }
  }
  // The other peers may still have the kept group. OpenSSL takes a list, but refuses a duplicate.
  if (const std::string groups = current.tls_group + ':' + refused.tls_group;
      has_disconnected_peer && !current.tls_group.ends_with(refused.tls_group) &&
      validate_tls_group(groups)) {
    current.tls_group = groups;
  }
}

std::optional<std::string> find_certificate_error(const Configuration& configuration) {
  return find_certificate_message(configuration, find_leaf_validity_error);
}

std::optional<std::string> find_chain_warning(const Configuration& configuration) {
  return find_certificate_message(configuration, find_validity_error);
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
