// Bandwidth as operators write it: 500M, 2.5G, 1T, or a plain number of Mbit/s.
#pragma once

#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "core/model/units.h"

namespace pomona {

// Accepts any letter case, and "bps", "b/s" or "bit/s" after the unit. The result is a whole number of
// Mbit/s.
tl::expected<Mbps, std::string> parse_bandwidth(std::string_view text);

// Exact: parse_bandwidth returns `bandwidth_mbps` again.
std::string format_bandwidth(Mbps bandwidth_mbps);

}  // namespace pomona
