#include "formats/config/endpoint.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace pomona {
namespace {

bool is_valid_host(std::string_view host) {
  if (host.starts_with('[') && host.ends_with(']')) {
    in6_addr address{};
    return inet_pton(AF_INET6, std::string(host.substr(1, host.size() - 2)).c_str(), &address) == 1;
  }
  return !host.empty() && std::ranges::all_of(host, [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
  });
}

}  // namespace

tl::expected<Endpoint, std::string> parse_endpoint(std::string_view text) {
  const std::size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  if (separator == std::string_view::npos || !is_valid_host(host)) {
    return tl::unexpected(fmt::format("expected HOST:PORT or [IPV6]:PORT, found \"{}\"", text));
  }
  const std::string_view digits = text.substr(separator + 1);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (error != std::errc() || end != digits.end() || port == 0) {
    return tl::unexpected(fmt::format("expected a port from 1 to 65535, found \"{}\"", digits));
  }
  if (host.starts_with('[')) {
    host = host.substr(1, host.size() - 2);
  }
  return Endpoint{.host = std::string(host), .port = port};
}

std::string format_endpoint(const Endpoint& endpoint) {
  const bool is_ipv6 = endpoint.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", endpoint.host, endpoint.port)
                 : fmt::format("{}:{}", endpoint.host, endpoint.port);
}

bool is_loopback(const Endpoint& endpoint) {
  if (in_addr address{}; inet_pton(AF_INET, endpoint.host.c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  if (in6_addr address{}; inet_pton(AF_INET6, endpoint.host.c_str(), &address) == 1) {
    return IN6_IS_ADDR_LOOPBACK(&address);
  }
  return endpoint.host == "localhost";
}

}  // namespace pomona
