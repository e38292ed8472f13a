// The request target of an HTTP call: a path and a query, percent-encoded as in RFC 3986.
#pragma once

#include <map>
#include <vector>

#include "formats/api/json.h"

namespace pomona {

// The header field that names the router for which a request is meant.
inline constexpr const char* kRouterNameField = "Pomona-Router";

struct RequestTarget {
  std::vector<std::string> segments;
  std::map<std::string, std::string, std::less<>> parameters;
};

// Makes any text one path segment or one parameter value.
std::string encode_percent(std::string_view text);

Decoded<RequestTarget> parse_target(std::string_view target);

}  // namespace pomona
