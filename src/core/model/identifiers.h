// Names and their fixed-size identifiers. An identifier is the 64-bit hash of a name, so every router derives
// the same value without coordination.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace pomona {

enum class RouterId : std::uint64_t {};
enum class LinkId : std::uint64_t {};
enum class GroupId : std::uint64_t {};  // An SRLG or an administrative group.
enum class TunnelId : std::uint64_t {};
enum class DrainId : std::uint64_t {};

// Chosen by the caller of Router::submit_command, and returned with the reply.
enum class RequestId : std::uint64_t {};

inline constexpr LinkId kNoLink{0};
inline constexpr std::string_view kNamePattern = "[A-Za-z0-9][A-Za-z0-9._-]{0,63}";

// Returns whether `name` matches kNamePattern.
bool is_valid_name(std::string_view name);

RouterId make_router_id(std::string_view name);
LinkId make_link_id(std::string_view name);
GroupId make_group_id(std::string_view name);
TunnelId make_tunnel_id(RouterId head_end, std::string_view name);

template <typename Id>
constexpr std::uint64_t to_integer(Id id) {
  return static_cast<std::uint64_t>(id);
}

// Returns 16 hexadecimal digits: the text form of identifiers, digests and boot IDs.
std::string format_hex(std::uint64_t value);

// The network-wide name of a tunnel, written HEAD_END/NAME.
struct TunnelName {
  std::string head_end;
  std::string name;

  auto operator<=>(const TunnelName&) const = default;
};

// One signaled path of a tunnel. A head-end counts `lsp_id` up from its random boot ID, so a message from an
// earlier boot or an earlier attempt matches no current state.
struct LspId {
  TunnelId tunnel{};
  std::uint64_t lsp_id = 0;

  auto operator<=>(const LspId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const LspId& id) {
    return Hash::combine(std::move(hash), id.tunnel, id.lsp_id);
  }
};

}  // namespace pomona
