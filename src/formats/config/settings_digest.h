// Lets a command tell whether a router runs a configuration file.
#pragma once

#include "formats/config/router_config.h"

namespace pomona {

// Covers network_id, tls_group, flooding, and the tables [timers], [limits] and [restoration].
std::string compute_settings_digest(const RouterConfig& config);

}  // namespace pomona
