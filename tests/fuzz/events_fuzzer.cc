// One line of events.jsonl.
#include "formats/workload/workload_events.h"
#include "fuzz_input.h"

namespace pomona {

void run_input(std::string_view input) {
  check_round_trip(input, parse_workload_event, format_workload_event);
}

}  // namespace pomona
