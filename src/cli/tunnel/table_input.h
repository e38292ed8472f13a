// Reads a table of tunnels that a person wrote.
#pragma once

#include "formats/workload/tunnel_requests.h"

namespace pomona {

// The columns that `apply --refused` adds. A corrected file of refused rows can be read as it is.
inline constexpr std::string_view kRowColumn = "original_row";
inline constexpr std::string_view kRefusalColumn = "refusal";

// Ends the command if the table is invalid.
TunnelRequestTable read_input_table(const std::string& path, std::optional<char> decimal_mark);
// What the reader has ignored or renamed.
std::vector<std::string> list_table_warnings(const TunnelRequestTable& table);

}  // namespace pomona
