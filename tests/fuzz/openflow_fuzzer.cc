// What a switch sends to the forwarder.
#include "forwarder/openflow.h"
#include "fuzz_input.h"

namespace pomona {

void run_input(std::string_view input) {
  for (std::size_t size = input.size(); openflow::take_message(input).value_or(std::nullopt);
       size = input.size()) {
    POMONA_CHECK(input.size() + openflow::kHeaderBytes <= size, "a message took {} bytes",
                 size - input.size());
  }
}

}  // namespace pomona
