#include "cli/network/prediction_output.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace pomona {

ProgressHandler make_progress_printer() {
  return [last_time = std::chrono::steady_clock::now()](std::size_t finished_count,
                                                        std::size_t total_count) mutable {
    if (const auto now = std::chrono::steady_clock::now(); now - last_time >= std::chrono::seconds(1)) {
      last_time = now;
      print_error_line(fmt::format("{} of {} failures predicted", finished_count, total_count));
    }
  };
}

Json summarize_tunnel(const TunnelView& tunnel) {
  return {{"head_end", tunnel.head_end},
          {"name", tunnel.name},
          {"tail_end", tunnel.spec.tail_end},
          {"customer", tunnel.spec.customer},
          {"bandwidth_mbps", tunnel.spec.bandwidth_mbps},
          {"priority", tunnel.spec.priority}};
}

void print_tunnel_summaries(const Json& tunnels, const std::string& title,
                            const std::vector<Column>& extra_columns) {
  constexpr std::size_t kMaxPrintedTunnelCount = 20;
  std::vector<Column> columns{
      {"HEAD-END", "/head_end"},        {title, "/name"},
      {"TAIL-END", "/tail_end"},        {"CUSTOMER", "/customer", /*is_optional=*/true},
      {"BANDWIDTH", "/bandwidth_mbps"}, {"PRIORITY", "/priority"}};
  columns.insert(columns.end(), extra_columns.begin(), extra_columns.end());
  Json::array_t rows = tunnels;
  rows.resize(std::min(rows.size(), kMaxPrintedTunnelCount));
  print_table_unless_empty(rows, columns);
  if (rows.size() < tunnels.size()) {
    print_line(fmt::format("and {} more, which --json lists", tunnels.size() - rows.size()));
  }
}

}  // namespace pomona
