// The request target of an HTTP call: a path and a query, percent-encoded as in RFC 3986.
#pragma once

#include <map>
#include <vector>

#include "formats/api/json.h"

namespace pomona {

// The header field that names the router for which a request is meant.
inline constexpr const char* kRouterNameField = "Pomona-Router";
// If it is "true", the tunnels of the request are rows of a backup. Release 0.3.0 would refuse a new field of
// the body.
inline constexpr const char* kFromBackupField = "Pomona-From-Backup";

struct RequestTarget {
  std::vector<std::string> segments;
  std::map<std::string, std::string, std::less<>> parameters;
};

// Makes any text one path segment or one parameter value.
std::string encode_percent(std::string_view text);

Decoded<RequestTarget> parse_target(std::string_view target);

}  // namespace pomona
