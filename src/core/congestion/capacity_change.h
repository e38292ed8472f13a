// Makes the reservations fit new link settings before they apply, so that promise P1 holds throughout.
//
// Each link that shrinks admits growth only up to its new limit, and asks tunnels to leave. If some cannot,
// the old limits return; the head-ends then return the tunnels that have moved (MoveRollback).
// Removing a link ends its other direction too, so the tunnels that arrive on it must also leave.
#pragma once

#include <functional>
#include <limits>
#include <span>

#include "core/congestion/link_move_request.h"
#include "core/congestion/move_round.h"
#include "core/ledger/ledger.h"

namespace pomona {

using CapacityChangeResult = tl::expected<void, CommandError>;

// The tunnels that arrive on a link. The neighbor's ledger holds them, so only hop state shows them here.
struct IncomingTunnels {
  std::function<std::vector<TunnelName>(LinkId)> list_names;
  std::function<void(std::span<const LinkId>)>
      request_moves;  // Off all links that are being removed, or none any more.
};

class CapacityChange {
 public:
  // A link that is missing from `new_links`, or leads to another neighbor there, must become empty.
  CapacityChange(Context& context, Ledger& ledger, std::span<const LinkSettings> old_links,
                 std::span<const LinkSettings> new_links, IncomingTunnels incoming);

  void handle_decline(LinkId link, TunnelId tunnel);
  // Returns the result once there is one. After a success the lowered limits stay until Ledger::configure.
  std::optional<CapacityChangeResult> run_timers(std::vector<LinkMoveRequest>& requests);
  [[nodiscard]] TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  struct ShrinkingLink {
    LinkId link{};
    Mbps limit_mbps = 0;
    bool is_removed = false;
    MoveRound round;
  };

  // What has yet to leave the links.
  struct Remainder {
    Mbps excess_mbps = 0;
    std::size_t incoming_count = 0;  // 0 while there is an excess.

    auto operator<=>(const Remainder&) const = default;
  };

  [[nodiscard]] Remainder measure_remainder() const;
  [[nodiscard]] bool has_excess(const ShrinkingLink& shrinking) const;
  [[nodiscard]] std::vector<TunnelName> list_incoming_tunnels(const ShrinkingLink& shrinking) const;
  void request_incoming_moves() const;
  // Returns the first timeout of the open requests, or kNever if there are none.
  TimePoint advance_rounds(std::vector<LinkMoveRequest>& requests);
  CapacityChangeResult cancel_change(ErrorCode code);

  Context& context_;
  Ledger& ledger_;
  IncomingTunnels incoming_;
  std::vector<ShrinkingLink> links_;
  TimePoint start_time_;
  // When `min_remainder_` last fell, or `declined_tunnels_` grew.
  TimePoint progress_time_ = TimePoint::min();
  absl::flat_hash_set<TunnelId> declined_tunnels_;
  Remainder min_remainder_{std::numeric_limits<Mbps>::max()};
  TimePoint next_deadline_;
  std::optional<TimePoint> retry_time_;
  std::size_t retries_left_ = 0;
};

}  // namespace pomona
