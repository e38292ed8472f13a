#pragma once

#include "core/model/settings.h"

namespace pomona::verify {

// The defaults suit a history with exact timestamps, such as a simulator's.
struct CheckerOptions {
  Timers timers;
  // The most by which the timestamps of two sources misstate the order or the distance of their entries.
  Duration timestamp_tolerance{};
  // How long a router may take to run again after its resumption.
  Duration resume_delay = std::chrono::milliseconds(150);
  // Link settings may differ from the graph's. Limits then come from the events, and constraints are left to
  // the audit.
  bool allows_reconfiguration = false;
  // If not empty, another client writes the tunnels whose names start with this. The history lacks its calls,
  // so it cannot explain which of them are saved. Every other check covers them.
  std::string other_client_prefix;
};

}  // namespace pomona::verify
