// A router's file, its secrets and its certificate, read and checked together. `--check`, a start and a
// reload all use this, so they accept the same files.
#pragma once

#include "daemon/http/server.h"
#include "daemon/transport/transport.h"
#include "formats/config/certificate_validity.h"
#include "formats/config/refused_reload.h"
#include "formats/config/secrets.h"

namespace pomona {

struct Configuration {
  RouterConfig router;
  TransportSettings transport;
  HttpSettings http;
  Secrets secrets;
  std::string settings_digest;
  std::string peer_address_digest;
  std::optional<CertificateValidity> certificate;  // Of the API.
  std::string file_error;                          // Why this is not the content of the file. Empty if it is.
  std::optional<FileRefusal> refusal;              // The stored one, if there is a file_error.
};

tl::expected<Configuration, std::string> load_configuration(const std::filesystem::path& file);

// Like load_configuration. But after a refused reload, it returns the configuration that the router kept,
// while `file` is invalid or still has the refused settings.
tl::expected<Configuration, std::string> load_start_configuration(const std::filesystem::path& file);

// Like load_configuration, for a reload of `current`. It resolves no host name, and refuses a change that
// only a restart applies.
tl::expected<Configuration, std::string> load_next_configuration(const Configuration& current,
                                                                 const std::filesystem::path& file);

// The configurations of a program that takes over. It starts with the router's settings unchanged, and then
// applies the file's as a reload.
struct RestartConfiguration {
  Configuration initial;
  std::optional<Configuration> next;  // Set if the file changes the router's settings.
  SetLoads changed_loads;             // The other loads of the file must not replace those of the API.
};

// `running` is the TOML of a handover, whose listeners and data directory `file` must keep. These
// resolve no host name: `api_address` is that of the API's listener.
tl::expected<RestartConfiguration, std::string> load_restart_configuration(std::string_view running,
                                                                           const std::filesystem::path& file,
                                                                           const std::string& api_address);
// Returns the configuration of `running` itself, with the refusal that its router has recorded.
tl::expected<RestartConfiguration, std::string> load_running_configuration(std::string_view running,
                                                                           const std::filesystem::path& file,
                                                                           const std::string& api_address);

// Returns `current` with the keys, tokens and certificate that `file` names, or else those of `current`, read
// anew. A revoked secret must not stay valid because the rest of the file, or another secret, is refused.
tl::expected<Configuration, std::string> reload_secrets(const Configuration& current,
                                                        const std::filesystem::path& file);

// Takes the address of each disconnected peer from the `refused` file, and then adds its tls_group. The lack
// of that connection may be why the router refuses the file.
void update_disconnected_peers(RouterConfig& current, const RouterConfig& refused,
                               const std::vector<LinkSummary>& links,
                               const std::vector<ReplicaView>& replicas);

// Returns a message if clients refuse the API's certificate now, or nullopt. The router runs nevertheless.
std::optional<std::string> find_certificate_error(const Configuration& configuration);
// The same for every certificate of the chain. Clients may not need the one that it names.
std::optional<std::string> find_chain_warning(const Configuration& configuration);

// The loads that the file declares.
SetLoads make_load_command(const RouterConfig& config);

}  // namespace pomona
