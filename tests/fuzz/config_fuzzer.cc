// A router's TOML file.
#include "formats/config/router_config.h"
#include "fuzz_input.h"

namespace pomona {

void run_input(std::string_view input) {
  const auto parse = [](std::string_view text) { return parse_router_config(text, "/etc/pomona/a.toml"); };
  check_round_trip(input, parse, format_router_config);
}

}  // namespace pomona
