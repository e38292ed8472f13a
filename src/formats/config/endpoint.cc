#include "formats/config/endpoint.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace pomona {
namespace {

constexpr std::size_t kMaxHostBytes = 254;  // The longest DNS name, with its final dot.

bool has_only_name_characters(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
  });
}

// No top-level domain is a number, and getaddrinfo would read such a name as an address (inet_aton(3)).
bool ends_with_number(std::string_view name) {
  name.remove_suffix(name.ends_with('.') ? 1 : 0);
  const std::string_view label = name.substr(name.rfind('.') + 1);
  return label.starts_with("0x") || label.starts_with("0X")
             ? std::ranges::all_of(label.substr(2), absl::ascii_isxdigit)
             : !label.empty() && std::ranges::all_of(label, absl::ascii_isdigit);
}

tl::expected<std::string, std::string> parse_ipv4_address(std::string_view text) {
  std::vector<std::string> numbers = absl::StrSplit(std::string(text), '.');
  for (std::string& number : numbers) {
    while (number.size() > 1 && number.front() == '0') {
      number.erase(0, 1);
    }
  }
  std::string decimal_text = absl::StrJoin(numbers, ".");
  if (in_addr address{}; inet_pton(AF_INET, decimal_text.c_str(), &address) != 1) {
    return tl::unexpected(
        fmt::format("expected an IPv4 address of four decimal numbers from 0 to 255, found \"{}\"", text));
  }
  return decimal_text;
}

tl::expected<std::string, std::string> parse_ipv6_address(std::string_view text) {
  const std::string address_text = remove_zone(text);
  const bool has_zone = address_text.size() < text.size();
  in6_addr address{};
  if (address_text.find('\0') != std::string::npos ||
      inet_pton(AF_INET6, address_text.c_str(), &address) != 1) {
    return tl::unexpected(
        fmt::format("expected an IP address or a DNS name, without a port, found \"{}\"", text));
  }
  if (!IN6_IS_ADDR_LINKLOCAL(&address) && has_zone) {
    return tl::unexpected(fmt::format("only a link-local address takes a zone, found \"{}\"", text));
  }
  if (IN6_IS_ADDR_LINKLOCAL(&address) &&
      !(has_zone && has_only_name_characters(text.substr(address_text.size() + 1)))) {
    return tl::unexpected(
        fmt::format("a link-local address needs the name of a local interface, as in {}%eth0, found \"{}\"",
                    address_text, text));
  }
  std::array<char, INET6_ADDRSTRLEN> canonical_text{};
  inet_ntop(AF_INET6, &address, canonical_text.data(), canonical_text.size());
  return std::string(canonical_text.data()).append(text.substr(address_text.size()));
}

}  // namespace

tl::expected<std::string, std::string> parse_host(std::string_view text) {
  if (text.size() > kMaxHostBytes) {
    return tl::unexpected(
        fmt::format("expected a host of at most {} bytes, found {}", kMaxHostBytes, text.size()));
  }
  if (!has_only_name_characters(text)) {
    return parse_ipv6_address(text);
  }
  return ends_with_number(text) ? parse_ipv4_address(text) : std::string(text);
}

std::string remove_zone(std::string_view host) {
  return std::string(host.substr(0, host.find('%')));
}

tl::expected<Endpoint, std::string> parse_endpoint(std::string_view text) {
  const std::size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  host = has_brackets ? host.substr(1, host.size() - 2) : host;
  if (separator == std::string_view::npos ||
      (has_brackets ? host.find(':') == std::string_view::npos : !has_only_name_characters(host))) {
    return tl::unexpected(fmt::format("expected HOST:PORT or [IPV6]:PORT, found \"{}\"", text));
  }
  const std::string_view digits = text.substr(separator + 1);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (error != std::errc() || end != digits.end() || port == 0) {
    return tl::unexpected(fmt::format("expected a port from 1 to 65535, found \"{}\"", digits));
  }
  return parse_host(host).map([&](std::string parsed) { return Endpoint{std::move(parsed), port}; });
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
