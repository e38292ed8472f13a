// Orders the claims on links that return: the last paths of down tunnels, their searches, drain moves and
// new standby paths, and then reoptimizations.
//
// The links of a conduit, and routers that start together, return one by one. A search in between would take
// bandwidth from last paths that are about to return, also from those of other head-ends.
#pragma once

#include "core/tunnels/link_claims.h"

namespace pomona {

namespace wire {
class HandoverReoptimization;
}

// This long after a link went down or came up, others may still be coming up: link-up is damped by up to 3 s.
inline constexpr Duration kTopologySettlingTime = std::chrono::seconds(4);

class LinkUpHoldDown : HeadEndPart {
 public:
  LinkUpHoldDown(const HeadEndPart& part, LinkClaims& link_claims)
      : HeadEndPart(part), link_claims_(link_claims) {}

  // `edges` is empty if only a drain has ended.
  void handle_links_returned(std::span<const EdgeIndex> edges);
  void handle_links_lost() { has_seen_loss_ = true; }
  [[nodiscard]] bool are_links_returning() const {
    return get_now() < last_return_time_ + kTopologySettlingTime;
  }
  // Returns until when `setup` may try only its last path, if it is held. The first searches after a cut
  // never are.
  [[nodiscard]] std::optional<TimePoint> hold_search(Setup& setup);
  // Routers that have not started yet leave the bandwidth of their tunnels free. Returns until when a tunnel
  // of a head-end that has started must not take `path` for that reason.
  [[nodiscard]] std::optional<TimePoint> hold_path(const Setup& setup, std::span<const EdgeIndex> path);
  // Returns from when a standby that is due at `time` may search. The held restorations go first.
  [[nodiscard]] TimePoint get_standby_search_time(TimePoint time) const;
  // From `time` on, or never, other setups leave enough free bandwidth for `setup`.
  void set_claim(Setup& setup, TimePoint time);
  // Whether `setup` must wait, because `path` may take bandwidth that others have claimed.
  [[nodiscard]] bool must_yield(const Setup& setup, std::span<const EdgeIndex> path);

  // A link has returned during a reoptimization pass whose first trigger was at `since`.
  void hold_moves(TimePoint since);
  // When the held restorations of all head-ends search, and when moves of `kind` may follow.
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }
  [[nodiscard]] TimePoint get_move_time(SetupKind kind) const;

  // In move_handover.cc.
  void export_state(wire::HandoverReoptimization& encoded) const;
  void import_state(const wire::HandoverReoptimization& encoded);

 private:
  [[nodiscard]] bool has_unreachable_router() const;
  [[nodiscard]] bool crosses_unreachable_router(const Route& route) const;
  [[nodiscard]] bool is_on_held_path(EdgeIndex edge) const;
  [[nodiscard]] bool has_just_returned(EdgeIndex edge) const;

  LinkClaims& link_claims_;
  TimePoint last_return_time_ = TimePoint::min();
  absl::btree_map<LinkId, TimePoint> returned_links_;  // In the latest series of returns, and when.
  bool has_seen_loss_ = false;
  // These two are derived, since the held tunnels search again after a restart.
  absl::flat_hash_map<EdgeIndex, TimePoint>
      held_edges_;                                   // Of the paths that hold_path withholds, until when.
  TimePoint last_conflict_time_ = TimePoint::min();  // When a request last needed one of them.
  TimePoint end_time_;
  std::array<Mbps, kPriorityCount> claimed_mbps_{};  // By priority.
};

}  // namespace pomona
