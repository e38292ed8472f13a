#pragma once

#include <cstdint>
#include <string>
#include <tl/expected.hpp>

namespace pomona {

struct Ipv4Prefix {
  std::uint32_t address = 0;  // In host byte order.
  std::uint32_t length = 0;

  [[nodiscard]] std::uint32_t get_mask() const { return length == 0 ? 0 : UINT32_MAX << (32 - length); }
  auto operator<=>(const Ipv4Prefix&) const = default;
};

// Accepts only the text that format_ipv4_prefix returns, so equal prefixes have equal texts.
tl::expected<Ipv4Prefix, std::string> parse_ipv4_prefix(std::string_view text);
std::string format_ipv4_prefix(Ipv4Prefix prefix);

}  // namespace pomona
