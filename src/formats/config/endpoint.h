// A TCP address as users write it: HOST:PORT, or [IPV6]:PORT.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace pomona {

struct Endpoint {
  std::string host;  // An IP address without brackets, or a host name.
  std::uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

tl::expected<Endpoint, std::string> parse_endpoint(std::string_view text);
std::string format_endpoint(const Endpoint& endpoint);

// Returns whether the host is a loopback address or "localhost".
bool is_loopback(const Endpoint& endpoint);

}  // namespace pomona
