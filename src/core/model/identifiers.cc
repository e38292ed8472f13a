#include "core/model/identifiers.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

namespace pomona {
namespace {

constexpr std::size_t kMaxNameLength = 64;

bool is_alphanumeric(char character) {
  return (character >= '0' && character <= '9') || (character >= 'A' && character <= 'Z') ||
         (character >= 'a' && character <= 'z');
}

std::uint64_t hash_name(std::string_view name, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(name.data(), name.size(), seed);
}

}  // namespace

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && is_alphanumeric(name.front()) &&
         std::ranges::all_of(name, [](char character) {
           return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
         });
}

RouterId make_router_id(std::string_view name) {
  return RouterId{hash_name(name)};
}

LinkId make_link_id(std::string_view name) {
  return LinkId{hash_name(name)};
}

GroupId make_group_id(std::string_view name) {
  return GroupId{hash_name(name)};
}

TunnelId make_tunnel_id(RouterId head_end, std::string_view name) {
  return TunnelId{hash_name(name, to_integer(head_end))};
}

std::string format_hex(std::uint64_t value) {
  return fmt::format("{:016x}", value);
}

}  // namespace pomona
