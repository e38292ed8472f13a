// The topology importers. The input's first line names the format. A form feed separates a REPETITA graph
// from its demands.
#include <absl/strings/str_split.h>

#include "formats/topology_import/topology_import.h"
#include "fuzz_input.h"

namespace pomona {

void run_input(std::string_view input) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(input), absl::MaxSplits('\n', 1));
  const std::pair<std::string, std::string> files = absl::StrSplit(parts.second, absl::MaxSplits('\f', 1));
  const std::optional<ImportFormat> format = parse_enum<ImportFormat>(parts.first);
  if (!format) {
    return;
  }
  auto network = import_topology(files.first, {.format = *format, .capacity_unit = "M", .delay_unit = "ms"});
  if (!network) {
    return;
  }
  const auto topology = parse_topology(format_topology(network->topology));
  POMONA_CHECK(topology.has_value(), "the imported topology is invalid: {}", topology.error());
  if (import_demands(files.second, *network)) {
    const auto tunnels = parse_tunnel_table(format_tunnel_requests(network->tunnels));
    POMONA_CHECK(tunnels.has_value(), "the imported tunnels are invalid: {}", tunnels.error());
  }
}

}  // namespace pomona
