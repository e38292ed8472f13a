// The rows of tunnels.csv (docs/workloads.md).
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "core/model/identifiers.h"
#include "core/model/requests.h"

namespace pomona {

struct TunnelRequest {
  std::string name;
  std::string head_end;
  TunnelSpec spec;

  bool operator==(const TunnelRequest&) const = default;
};

// A request with the row of the spreadsheet that it came from, counted from 1.
struct TunnelRow {
  std::size_t row_number = 0;
  TunnelRequest request;
};

// Column names as docs/workloads.md spells them first, such as "max_delay_us".
using TunnelColumnSet = std::set<std::string_view>;

// A row above the header.
struct SkippedTunnelRow {
  std::size_t row_number = 0;
  std::string excerpt;
  TunnelName tunnel;  // Its cells in the columns head_end and name.
  bool has_tunnel_cells = false;
};

struct TunnelRequestTable {
  std::vector<TunnelRow> rows;
  std::vector<SkippedTunnelRow> skipped_rows;
  TunnelColumnSet columns;  // Those that the header has. The other fields of a row have their defaults.
  std::vector<std::string> ignored_columns;         // Show them to the user, since one may be a misspelling.
  std::map<std::string, std::string> router_names;  // By the labels in the table that are not valid names.
};

// The checks of a table end at this many invalid rows.
inline constexpr std::size_t kMaxInvalidRowCount = 1000;

// Returns the name that a topology import gives to a router with this label.
using RouterNamer = std::string (*)(const std::string& label);

// Parses ROUTER, a strict hop, or ROUTER:loose.
ExplicitHop parse_explicit_hop(const std::string& text);
std::string format_explicit_hop(const ExplicitHop& hop);

// Parses a table of tunnels, and validates each row by itself. A name may occur once for each head-end.
// The error lists the invalid rows. Without `decimal_mark`, a number such as "2,500" is invalid. So is a row
// above the header that has the cells of a tunnel, except with `make_router_name`: any title may then be a
// label, so the caller must compare it with the routers.
tl::expected<TunnelRequestTable, std::string> parse_tunnel_table(
    std::string_view text, std::optional<char> decimal_mark = std::nullopt,
    RouterNamer make_router_name = nullptr);

// `path` may be gzip-compressed. An error names the file and the row.
tl::expected<TunnelRequestTable, std::string> read_tunnel_table(
    const std::filesystem::path& path, std::optional<char> decimal_mark = std::nullopt,
    RouterNamer make_router_name = nullptr);

TunnelColumnSet list_all_tunnel_columns();

// Returns `request` with the values of `saved` in the fields that are not among `columns`.
TunnelRequest keep_absent_fields(TunnelRequest request, const TunnelColumnSet& columns,
                                 const TunnelSpec& saved);

struct ExtraColumn {
  std::string name;
  std::vector<std::string> cells;  // One for each request.
};

// Returns the text of tunnels.csv. An optional column appears only if a request uses it.
std::string format_tunnel_requests(std::span<const TunnelRequest> requests);

std::string format_tunnel_columns(std::span<const TunnelRequest> requests,
                                  const TunnelColumnSet& column_names,
                                  std::span<const ExtraColumn> extra_columns = {});

// Returns the error for a row above the header that is a tunnel.
std::string format_misplaced_row_error(const SkippedTunnelRow& row);

// Returns the first of `errors`, one a line, and the number of the others.
std::string join_row_errors(std::span<const std::string> errors);

}  // namespace pomona
