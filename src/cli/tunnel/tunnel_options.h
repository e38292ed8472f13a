// The command-line options that set a tunnel's fields.
#pragma once

#include "cli/common/application.h"

namespace pomona {

// Each option that is given sets its field of `patch`. The value "none" removes a bound or empties a list.
void add_tunnel_field_options(CLI::App& command, TunnelPatch& patch);

// Returns an option that parses a bandwidth with its unit into `patch`.
CLI::Option* add_bandwidth_option(CLI::App& command, const std::string& name, TunnelPatch& patch);

// Returns the request for the opposite direction of a tunnel that starts at `head_end`.
TunnelSpec reverse_tunnel_spec(const std::string& head_end, const TunnelSpec& spec);

}  // namespace pomona
