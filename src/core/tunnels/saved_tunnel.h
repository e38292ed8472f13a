// The request log's entries for tunnels.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/model/requests.h"

namespace pomona {

// An entry's key is this prefix and the tunnel's name. Its index is the tunnel's revision, unless it reverts
// a write.
inline constexpr std::string_view kTunnelKeyPrefix = "tunnel/";

std::string make_tunnel_key(std::string_view name);
// Keeps the fields of `previous_value`, the tunnel's present entry or empty, that this release does not know.
std::string encode_saved_tunnel(const TunnelSpec& spec, const std::string& previous_value = "",
                                std::uint64_t kept_revision = 0);
// Returns the revision of the tunnel whose entry has `bytes` and `index`.
std::uint64_t decode_revision(const std::string& bytes, std::uint64_t index);
std::optional<TunnelSpec> decode_saved_tunnel(const std::string& bytes);

}  // namespace pomona
