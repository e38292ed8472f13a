// The request log's entries for tunnels.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/model/requests.h"

namespace pomona {

// An entry's key is this prefix and the tunnel's name. Its index is the tunnel's revision.
inline constexpr std::string_view kTunnelKeyPrefix = "tunnel/";

std::string make_tunnel_key(std::string_view name);
// Keeps the fields of `previous_value`, the tunnel's present entry or empty, that this release does not know.
std::string encode_saved_tunnel(const TunnelSpec& spec, const std::string& previous_value = "");
std::optional<TunnelSpec> decode_saved_tunnel(const std::string& bytes);

}  // namespace pomona
