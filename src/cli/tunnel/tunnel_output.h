#pragma once

#include "core/model/commands.h"
#include "formats/api/json.h"

namespace pomona {

// `tunnel` is the JSON form of a TunnelView or a TunnelResult.
void print_tunnel(const Json& tunnel);

// Returns the result of a write, or ends the command with an error that says whether it may have taken
// effect.
CommandResult require_write_result(Reply reply);

}  // namespace pomona
