// Times as people type them on a command line, and lengths of time as they read them.
#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "core/model/units.h"

namespace pomona {

// Parses "now", an age such as "90m" or "7d", a Unix time in seconds, milliseconds or microseconds, or an ISO
// 8601 time from "2027-01" to "2027-01-10T04:05:06.7+01:00". Without an offset, it is in UTC.
tl::expected<UnixTime, std::string> parse_time(std::string_view text, UnixTime now);

// Such as "2027-01-10T04:05:06.700Z".
std::string format_time(UnixTime time);
// Such as "23.4ms", "1.9s" or "72h3m10s".
std::string format_duration(Duration duration);

}  // namespace pomona
