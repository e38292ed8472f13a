// How an argument names a tunnel.
#pragma once

#include "cli/common/application.h"

namespace pomona {

void add_tunnel_argument(CLI::App& command, std::string& reference);

// Splits HEAD_END/NAME. The head-end of a plain NAME is empty.
TunnelName split_tunnel_reference(const std::string& reference);

enum class TunnelUse : std::uint8_t { kRead, kChange };

// Asks every router for a plain NAME. A router that does not answer may have a tunnel of the same name, so a
// change then needs HEAD_END/NAME.
TunnelName resolve_tunnel(Application& application, const std::string& reference, TunnelUse use);

}  // namespace pomona
