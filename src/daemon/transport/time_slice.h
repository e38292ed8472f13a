#pragma once

#include <chrono>

namespace pomona {

// Asks for a kernel time slice for the calling thread and those that it starts. Linux 6.12 or later honors
// it.
void request_time_slice(std::chrono::nanoseconds length);

}  // namespace pomona
