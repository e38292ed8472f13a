// Parses TOML text within the limits that toml++ lacks.
#pragma once

#include <toml++/toml.h>

#include <string>
#include <tl/expected.hpp>

namespace pomona {

// An error starts with the line number.
tl::expected<toml::table, std::string> parse_toml(std::string_view text);

}  // namespace pomona
