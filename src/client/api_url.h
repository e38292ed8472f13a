// The address of a router's API: http://HOST:PORT or https://HOST:PORT.
#pragma once

#include <cstdint>

#include "formats/api/json.h"

namespace pomona {

struct ApiUrl {
  bool uses_tls = false;
  std::string host;  // As parse_host returns it, so an IPv6 address has no brackets, and may have a zone.
  std::uint16_t port = 0;
  std::string authority;  // The value of the Host header.
};

// Refuses plain HTTP to any host but loopback, because it would expose the token.
Decoded<ApiUrl> parse_api_url(const std::string& url);

}  // namespace pomona
