// Lets a command tell whether a router runs a configuration file.
#pragma once

#include "formats/config/router_config.h"

namespace pomona {

// Returns 16 hexadecimal digits.
std::string compute_text_digest(std::string_view text);

// Covers network_id, tls_group, flooding, and the tables [timers], [limits] and [restoration].
std::string compute_settings_digest(const RouterConfig& config);

// Covers the address of each link and of each replica.
std::string compute_peer_address_digest(const RouterConfig& config);

}  // namespace pomona
