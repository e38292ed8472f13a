#include "client/api_url.h"

#include <fmt/core.h>

#include <regex>

#include "formats/config/endpoint.h"

namespace pomona {

Decoded<ApiUrl> parse_api_url(const std::string& url) {
  // A URL escapes the percent sign of a zone as %25 (RFC 6874), which users often omit.
  static const std::regex pattern(
      R"(http(s?)://(?:\[([0-9A-F.]{0,4}:[0-9A-F:.]{1,44})(?:(%)(?:25)?([0-9A-Z._-]{1,15}))?\]|([0-9A-Z._-]{1,253})))"
      R"((?::([0-9]{1,5}))?/?)",
      std::regex::icase);
  std::smatch match;
  if (!std::regex_match(url, match, pattern) || (match[6].matched && std::stoi(match[6]) > UINT16_MAX)) {
    return tl::unexpected(
        fmt::format("the API URL \"{:.200}\" is not http://HOST:PORT or https://HOST:PORT", url));
  }
  const auto host = parse_host(match.format("$2$3$4$5"));
  if (!host) {
    return tl::unexpected(fmt::format("the API URL {}: {}", url, host.error()));
  }
  ApiUrl parsed{.uses_tls = match.length(1) > 0, .host = *host};
  const int default_port = parsed.uses_tls ? 443 : 80;
  parsed.port = static_cast<std::uint16_t>(match[6].matched ? std::stoi(match[6]) : default_port);
  parsed.authority = match[2].matched ? match.format("[$2]") : *host;
  parsed.authority += match[6].matched ? match.format(":$6") : "";
  if (!parsed.uses_tls && !is_loopback({.host = parsed.host})) {
    return tl::unexpected(fmt::format("the API URL {} is not a loopback address, so it must use https", url));
  }
  return parsed;
}

}  // namespace pomona
