// Numbers as people type them on a command line or in a spreadsheet.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "core/model/units.h"

namespace pomona {

// What a column's header or an option says about the numbers in that column.
struct NumberFormat {
  std::optional<char> decimal_mark;
  std::string_view default_unit;  // Applies to a number without a unit.
};

// Ends the error for a number that only a `decimal_mark` can make unambiguous.
inline constexpr std::string_view kAmbiguousNumberError =
    "is ambiguous: its separator may mark decimals or thousands; write it without one";

// Parses a whole number such as "2500" or "2500.0". A number such as "2,500" or "2.500" is refused, because
// its separator may mark decimals or thousands.
tl::expected<std::int64_t, std::string> parse_whole_number(std::string_view text);

// Removes the spaces and apostrophes that separate thousands, and turns other no-break spaces into spaces.
std::string join_digit_groups(std::string_view text);

// Parses a finite number with a decimal point or comma. If `decimal_mark` says which, the other may separate
// thousands. Otherwise a number such as "2,500" is refused, as above.
tl::expected<double, std::string> parse_decimal_number(std::string_view text,
                                                       std::optional<char> decimal_mark);

// Parses a bandwidth from 0 to kMaxMbps, such as "500", "500M", "2.5G" or "10 Gbit/s". Without a unit the
// number is in Mbit/s. The result must be a whole number of Mbit/s.
tl::expected<Mbps, std::string> parse_bandwidth(std::string_view text);

// Like parse_bandwidth. `format.default_unit` is "M", "G" or "T"; empty means "M".
tl::expected<Mbps, std::string> parse_formatted_bandwidth(std::string_view text, const NumberFormat& format);

// Parses a whole number of microseconds, such as "800us" or "12.5 ms". If `format.default_unit` is empty, a
// number without a unit is refused, since it could mean milliseconds or microseconds.
tl::expected<Duration, std::string> parse_delay(std::string_view text, const NumberFormat& format);

// Returns the shortest exact form, such as "500M" or "2.5G".
std::string format_bandwidth(Mbps bandwidth_mbps);

}  // namespace pomona
