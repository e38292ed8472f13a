// topology.json.
#include "formats/workload/topology.h"
#include "fuzz_input.h"

namespace pomona {

void run_input(std::string_view input) {
  check_round_trip(input, parse_topology, format_topology);
}

}  // namespace pomona
