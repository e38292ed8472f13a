#include "core/model/ipv4_prefix.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>

namespace pomona {

tl::expected<Ipv4Prefix, std::string> parse_ipv4_prefix(std::string_view text) {
  const std::size_t slash_index = text.find('/');
  Ipv4Prefix prefix{.length = 32};
  if (slash_index != std::string_view::npos) {
    prefix.length = UINT32_MAX;
    std::from_chars(text.data() + slash_index + 1, text.data() + text.size(), prefix.length);
  }
  in_addr address{};
  if (prefix.length > 32 ||
      inet_pton(AF_INET, std::string(text.substr(0, slash_index)).c_str(), &address) != 1) {
    return tl::unexpected(fmt::format("\"{:.80}\" is not an IPv4 prefix, such as 192.0.2.0/24", text));
  }
  prefix.address = ntohl(address.s_addr) & prefix.get_mask();
  if (const std::string expected = format_ipv4_prefix(prefix); text != expected) {
    return tl::unexpected(
        fmt::format("\"{:.80}\" is not a network address with its length; expected {}", text, expected));
  }
  return prefix;
}

std::string format_ipv4_prefix(Ipv4Prefix prefix) {
  const auto get_byte = [&](unsigned shift) { return static_cast<std::uint8_t>(prefix.address >> shift); };
  return fmt::format("{}.{}.{}.{}/{}", get_byte(24), get_byte(16), get_byte(8), get_byte(0), prefix.length);
}

}  // namespace pomona
