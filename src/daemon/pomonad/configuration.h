// A router's file, its secrets and its certificate, read and checked together. `--check`, a start and a
// reload all use this, so they accept the same files.
#pragma once

#include "daemon/http/server.h"
#include "daemon/transport/transport.h"
#include "formats/config/router_config.h"

namespace pomona {

struct Configuration {
  RouterConfig router;
  TransportSettings transport;
  HttpSettings http;
};

tl::expected<Configuration, std::string> load_configuration(const std::filesystem::path& file);

// Returns a message that names a key which differs and which only a restart applies, or nullopt.
std::optional<std::string> find_restart_only_change(const RouterConfig& current, const RouterConfig& next);

// The loads that the file declares.
SetLoads make_load_command(const RouterConfig& config);

}  // namespace pomona
