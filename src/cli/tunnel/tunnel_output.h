#pragma once

#include "formats/api/json.h"

namespace pomona {

// `tunnel` is the JSON form of a TunnelView or a TunnelResult.
void print_tunnel(const Json& tunnel);

}  // namespace pomona
