#pragma once

#include <functional>

#include "core/model/settings.h"

namespace pomona::verify {

inline const RouterSettings& get_default_settings(const std::string& /*router*/) {
  static const RouterSettings settings;
  return settings;
}

// The defaults suit a history with exact timestamps, such as a simulator's.
struct CheckerOptions {
  Timers timers;
  // Returns a router's current settings.
  std::function<const RouterSettings&(const std::string& router)> get_settings = get_default_settings;
  // The most by which the timestamps of two sources misstate the order or the distance of their entries.
  Duration timestamp_tolerance{};
  // How long a router may take to run again after its resumption.
  Duration resume_delay = std::chrono::milliseconds(150);
  // Allowed beyond Timers::request_timeout for the transport of a call and its reply.
  Duration transport_time = std::chrono::seconds(2);
  // After a fault ends, the process listens, a failed transaction is retried and a session is reconnected
  // within this time.
  Duration recovery_time = std::chrono::seconds(2);
  bool has_exact_event_order = true;  // Also between different routers.
  bool keeps_call_order = true;       // A router handles calls in the order in which they were sent.
  // Link settings may differ from the graph's. Limits then come from the events, and constraints are left to
  // the audit.
  bool allows_reconfiguration = false;
  // If not empty, another client writes the tunnels whose names start with this. The history lacks its calls,
  // so it cannot explain which of them are saved. Every other check covers them.
  std::string other_client_prefix;

  [[nodiscard]] bool is_other_clients(std::string_view tunnel) const {
    return !other_client_prefix.empty() && tunnel.starts_with(other_client_prefix);
  }
};

}  // namespace pomona::verify
