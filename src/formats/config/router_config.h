// The configuration of one pomonad process, and its TOML file. docs/configuration.md describes every key.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "core/model/emulation_state.h"
#include "core/model/settings.h"
#include "formats/config/endpoint.h"

namespace pomona {

// The host's part of a link's configuration. Each start and each reload applies the optional values that are
// present. An absent one keeps what the API has set.
struct LinkConfig {
  Endpoint address;  // The neighbor's `listen` address.
  std::optional<Mbps> load_mbps;
  Duration emulated_delay{};
  std::optional<EmulationState> emulated_state;
  std::optional<double> emulated_loss_percent;

  bool operator==(const LinkConfig&) const = default;
};

struct ApiConfig {
  Endpoint listen{.host = "127.0.0.1", .port = 7471};
  std::filesystem::path admin_token_file;
  std::filesystem::path read_only_token_file;  // Optional.
  // With both files the API is served over TLS, which any address but loopback requires.
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;

  bool operator==(const ApiConfig&) const = default;
};

struct HostLimits {
  std::size_t max_body_bytes = std::size_t{4} << 20U;
  std::size_t max_api_connections = 256;
  std::size_t max_unauthenticated_connections = 256;  // Link and replica connections in their handshake.
  std::size_t max_event_bytes = std::size_t{2} << 20U;
  std::size_t max_outage_bytes = std::size_t{256} << 20U;
  std::size_t max_outage_age_days = 400;

  bool operator==(const HostLimits&) const = default;
};

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning, kError };

constexpr auto get_enum_names(LogLevel /*tag*/) {
  return std::to_array<std::string_view>({"debug", "info", "warning", "error"});
}

struct RouterConfig {
  RouterSettings settings;
  std::map<std::string, LinkConfig> links;            // One entry for each of settings.links, by name.
  std::map<std::string, Endpoint> replica_addresses;  // One entry for each of settings.replicas, by name.
  std::filesystem::path data_directory;
  Endpoint listen{.host = "127.0.0.1", .port = 7470};  // For links and replica sessions.
  std::filesystem::path network_key_file;
  std::string tls_group = "X25519";
  ApiConfig api;
  HostLimits limits;
  LogLevel log_level = LogLevel::kInfo;
  bool is_emulation_enabled = false;

  bool operator==(const RouterConfig&) const = default;
};

// Returns a message that names the first invalid value, or nullopt.
std::optional<std::string> find_config_error(const RouterConfig& config);

// Values for log_level, tls_group, and the keys of [timers] and [limits], such as "timers.hold_time_ms".
using ConfigOverrides = std::map<std::string, std::string>;

tl::expected<void, std::string> apply_overrides(RouterConfig& config, const ConfigOverrides& overrides);

// Returns `config` with the links of `source`. A link of both keeps its load and its emulated state.
RouterConfig replace_links(RouterConfig config, RouterConfig source);

enum class RelativePaths : std::uint8_t {
  kResolve,  // They start at the file's directory.
  kKeep,     // For a file that is written again.
};

// Reads and validates `file`. It opens no other file. An error names the file, the line and the key.
tl::expected<RouterConfig, std::string> read_router_config(const std::filesystem::path& file,
                                                           RelativePaths paths = RelativePaths::kResolve);
tl::expected<RouterConfig, std::string> parse_router_config(std::string_view text,
                                                            const std::filesystem::path& file,
                                                            RelativePaths paths = RelativePaths::kResolve);

std::string format_router_config(const RouterConfig& config);
// Replaces `file` atomically, so a concurrent start or reload reads a complete version.
tl::expected<void, std::string> write_router_config(const RouterConfig& config,
                                                    const std::filesystem::path& file);

}  // namespace pomona
