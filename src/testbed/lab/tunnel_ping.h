// Sends real packets through a tunnel of a lab with switches, from the head-end's host to the tail-end's.
#pragma once

#include "testbed/lab/lab.h"

namespace pomona {

struct PingOptions {
  std::size_t count = 10;
  Duration interval = std::chrono::milliseconds(100);
};

struct PingResult {
  std::size_t sent_count = 0;
  std::size_t received_count = 0;      // Distinct packets, at the tail-end's host.
  std::size_t misdelivered_count = 0;  // At any other host.
  // The longest time without an arrival: between two, or over the lost packets at the start or at the end.
  Duration longest_gap{};
};

// Stops sending on an interrupt.
PingResult ping_tunnel(const Lab& lab, const TunnelName& tunnel, const std::string& tail_end,
                       const PingOptions& options);

}  // namespace pomona
