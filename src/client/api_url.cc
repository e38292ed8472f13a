#include "client/api_url.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <fmt/core.h>

#include <boost/asio/ip/address.hpp>
#include <regex>

namespace pomona {

Decoded<ApiUrl> parse_api_url(const std::string& url) {
  static const std::regex pattern(
      R"(http(s?)://((?:\[([0-9A-F:.]{2,45})\]|([0-9A-Z._-]{1,253}))(?::([0-9]{1,5}))?)/?)",
      std::regex::icase);
  std::smatch match;
  if (!std::regex_match(url, match, pattern) || (match[5].matched && std::stoi(match[5]) > UINT16_MAX)) {
    return tl::unexpected(
        fmt::format("the API URL \"{:.200}\" is not http://HOST:PORT or https://HOST:PORT", url));
  }
  ApiUrl parsed{
      .uses_tls = match.length(1) > 0, .host = match[match[3].matched ? 3 : 4], .authority = match[2]};
  const int default_port = parsed.uses_tls ? 443 : 80;
  parsed.port = static_cast<std::uint16_t>(match[5].matched ? std::stoi(match[5]) : default_port);
  boost::system::error_code ignored;
  if (!parsed.uses_tls && parsed.host != "localhost" &&
      !boost::asio::ip::make_address(parsed.host, ignored).is_loopback()) {
    return tl::unexpected(fmt::format("the API URL {} is not a loopback address, so it must use https", url));
  }
  return parsed;
}

}  // namespace pomona
