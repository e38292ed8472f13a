// tunnels.csv.
#include "formats/workload/tunnel_requests.h"
#include "fuzz_input.h"

namespace pomona {

void run_input(std::string_view input) {
  const auto parse = [](std::string_view text) {
    return parse_tunnel_table(text).map([](const TunnelRequestTable& table) {
      std::vector<TunnelRequest> requests(table.rows.size());
      std::ranges::transform(table.rows, requests.begin(), &TunnelRow::request);
      return requests;
    });
  };
  check_round_trip(input, parse, [](const auto& requests) { return format_tunnel_requests(requests); });
}

}  // namespace pomona
