// A TCP address as users write it: HOST:PORT, or [IPV6]:PORT.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace pomona {

struct Endpoint {
  std::string host;  // As parse_host returns it.
  std::uint16_t port = 0;

  bool operator==(const Endpoint&) const = default;
};

// Parses a DNS name, or an IP address without brackets, to a text that every library reads alike. An IPv4
// address is four decimal numbers, and loses its leading zeros. An IPv6 address gets the spelling of
// RFC 5952, and a link-local one ends with its zone, as "%eth0".
tl::expected<std::string, std::string> parse_host(std::string_view text);
// Returns `host` as a certificate or a Host header names it. A zone has a meaning only on the local machine.
std::string remove_zone(std::string_view host);

tl::expected<Endpoint, std::string> parse_endpoint(std::string_view text);
std::string format_endpoint(const Endpoint& endpoint);

// Returns whether the host is a loopback address or "localhost".
bool is_loopback(const Endpoint& endpoint);

}  // namespace pomona
