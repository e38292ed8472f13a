// The requests and results of admission control.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "core/model/identifiers.h"
#include "core/model/units.h"

namespace pomona {

enum class ReserveMode : std::uint8_t {
  kUncongestedOnly,  // An optional move: the link stays uncongested, or the tunnel's share does not grow.
  kUnreservedOnly,
  kPreempt,  // If free bandwidth does not suffice, claim tunnels of a strictly lower priority.
};

struct ReserveRequest {
  LspId lsp;
  std::string_view head_end;
  std::string_view name;
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  ReserveMode mode = ReserveMode::kUnreservedOnly;
  // The LSP's victims on earlier links. They lose their paths anyway, so a claim takes them first.
  std::span<const TunnelId> upstream_victims;
  // Its victims on later links. They are already being preempted, so they precede `upstream_victims`.
  std::span<const TunnelId> downstream_victims;
};

// Bounds the work of one claim. A request that needs more victims on one link is refused there.
inline constexpr std::size_t kMaxVictimCount = 40'000;

enum class Admission : std::uint8_t {
  kReserved,
  kClaimed,  // The LSP holds no reservation until its victims have been released.
};

enum class ClaimState : std::uint8_t {
  kNone,
  kOpen,      // Its victims are provisional.
  kDeferred,  // It needs fewer victims once those of the link's final claims have left.
  kFinal,     // Its victims are being preempted.
};

struct Victim {
  TunnelName name;
  std::vector<LspId> lsps;
};

// A claim that has become a reservation.
struct GrantedClaim {
  LinkId link{};
  LspId lsp;

  bool operator==(const GrantedClaim&) const = default;
};

// What one tunnel counts on a link: the largest bandwidth and the best priority of its LSPs.
struct TunnelShare {
  TunnelId tunnel{};
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
};

// When an optional move last put an LSP of a tunnel on a link, and the link's load at that time.
struct MoveRecord {
  TimePoint time;
  Mbps load_mbps = 0;
};

}  // namespace pomona
