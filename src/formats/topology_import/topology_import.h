// Converts other tools' files to a topology (docs/import-export.md).
#pragma once

#include <map>

#include "formats/workload/workload.h"

namespace pomona {

enum class ImportFormat : std::uint8_t { kGraphml, kGml, kRepetita, kCsv };

constexpr auto get_enum_names(ImportFormat /*tag*/) {
  return std::to_array<std::string_view>({"graphml", "gml", "repetita", "csv"});
}

// The optional members answer what a file may leave open. Where one is needed and missing, the import fails.
struct ImportOptions {
  ImportFormat format = ImportFormat::kCsv;
  std::string capacity_unit;  // Such as "G", for a number whose column or attribute names no unit.
  std::string delay_unit;     // Likewise: "us", "ms" or "s".
  std::optional<char> decimal_mark;
  std::optional<bool> is_directed;             // An edge is one direction of a link.
  std::optional<bool> spaces_separate_groups;  // Or they are part of the label of an SRLG or admin group.
  std::map<std::string, std::string> column_titles;  // The file's own titles, by the documented names.
  bool has_reverse_columns = false;  // The columns that a table repeats are those from b to a.
  Mbps default_capacity_mbps = 10'000;
};

struct ImportedNetwork {
  Topology topology;
  std::vector<TunnelRequest> tunnels;
  // One sentence for each kind of value that was assumed, changed or left out, with its count and examples.
  std::vector<std::string> assumptions;
  std::map<std::string, std::string> router_names;  // By the ID in the file.
};

// Goes by the extension, before any ".gz".
std::optional<ImportFormat> find_import_format(const std::filesystem::path& path);

// Returns the cause and the remedy if `content` has a known format that is not imported, such as a workbook.
std::optional<std::string> find_import_format_error(std::string_view content);

// The result is a valid topology. An error names the line, row, node or edge.
tl::expected<ImportedNetwork, std::string> import_topology(std::string_view text, ImportOptions options);

// Adds the demands of a REPETITA file to `network`, as tunnels.
tl::expected<void, std::string> import_demands(std::string_view text, ImportedNetwork& network);

}  // namespace pomona
