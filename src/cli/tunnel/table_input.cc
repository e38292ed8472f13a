#include "cli/tunnel/table_input.h"

#include <fmt/core.h>

#include "cli/common/cli_error.h"
#include "formats/backup/backup.h"
#include "formats/topology_import/names.h"
#include "formats/units/quantities.h"

namespace pomona {

TunnelRequestTable read_input_table(const std::string& path, std::optional<char> decimal_mark) {
  if (is_backup_table(path)) {
    return require_value(read_tunnel_table(path));  // It keeps every character of a saved value.
  }
  return require_value(
      read_tunnel_table(path, decimal_mark, make_valid_name).map_error([](std::string error) {
        if (error.find(kAmbiguousNumberError) != std::string::npos) {
          error += "\nPass --decimal-mark point if 2,500 means 2500, or --decimal-mark comma if it means 2.5";
        }
        return error;
      }));
}

std::vector<std::string> list_table_warnings(const TunnelRequestTable& table) {
  std::vector<std::string> warnings;
  warnings.reserve(table.skipped_rows.size());
  for (const SkippedTunnelRow& row : table.skipped_rows) {
    warnings.push_back(
        fmt::format("row {} is above the header, and is ignored: {}", row.row_number, row.excerpt));
  }
  for (const std::string& column : table.ignored_columns) {
    if (column != kRowColumn && column != kRefusalColumn) {
      warnings.push_back(fmt::format("the unknown column \"{:.80}\" is ignored", column));
    }
  }
  for (const auto& [label, name] : table.router_names) {
    warnings.push_back(
        fmt::format("\"{:.80}\" is read as the router {}, as `topology import` names it", label, name));
  }
  return warnings;
}

}  // namespace pomona
