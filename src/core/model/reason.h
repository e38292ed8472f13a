// Why a tunnel is down, or a request has no path.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/model/enum_names.h"
#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

enum class ReasonCode : std::uint8_t {
  kUnreachable,            // The database has no live path to the tail-end.
  kExceedsCapacity,        // No path could hold the bandwidth even when empty.
  kInsufficientBandwidth,  // Reservations leave too little bandwidth.
  kAdminGroup,
  kExcludedSrlg,
  kMaxDelay,
  kMaxHops,
  kExplicitHop,
  kDiversity,
  kDrained,
  kCongested,
  kLinkDown,
  kPreempted,
  kSetupTimeout,
  kInvalidSavedTunnel,  // The saved request fails this release's validation.
  kStarting,            // The head-end has not signaled the saved tunnel since its start.
  kUnconfirmed,         // The head-end's evidence for the path is too old. The reservation stays.
  kHeldDown,            // By RestoreOptions::hold_down.
};

constexpr auto get_enum_names(ReasonCode /*tag*/) {
  return std::to_array<std::string_view>(
      {"unreachable", "exceeds_capacity", "insufficient_bandwidth", "admin_group", "excluded_srlg",
       "max_delay", "max_hops", "explicit_hop", "diversity", "drained", "congested", "link_down", "preempted",
       "setup_timeout", "invalid_saved_tunnel", "starting", "unconfirmed", "held_down"});
}

// A link direction that a path would need, and the constraint that pruned it.
struct BlockingLink {
  std::string link;
  std::string from;
  ReasonCode constraint = ReasonCode::kInsufficientBandwidth;
  Mbps requested_mbps = 0;
  Mbps available_mbps = 0;

  bool operator==(const BlockingLink&) const = default;
};

struct Reason {
  ReasonCode code = ReasonCode::kUnreachable;
  std::string message;
  std::vector<BlockingLink> blocking_links;
  std::optional<TunnelName> preemptor;  // For kPreempted.

  bool operator==(const Reason&) const = default;
};

}  // namespace pomona
