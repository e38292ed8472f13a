// One LSP at one router. A hop has a state toward the head-end and a state toward the tail-end, and each
// state holds only its own fields. docs/architecture.md has the transitions.
#pragma once

#include <absl/container/btree_set.h>

#include <concepts>

#include "core/signaling/messages.h"

namespace pomona {

// What a hop keeps from its claim of victims until it passes the Resv on.
struct Claim {
  ClaimState state = ClaimState::kOpen;   // kNone once the claim has become a reservation.
  std::size_t upstream_victim_count = 0;  // The rest of path.victims are this hop's own.
  absl::btree_set<TunnelId> downstream_victims;
  std::vector<TunnelName> first_victims;  // Those that fit a Resv.
  std::uint32_t listed_victim_count = 0;
};

// What a merge point keeps until its repair is over, in order to try another bypass.
struct Merge {
  Route old_route;
  std::uint32_t old_hop_index = 0;
  std::uint32_t lost_index = 0;  // In `old_route`, of the link that has failed.
  LinkId lost_link = kNoLink;    // The failure that the latest attempt answers.
  std::uint32_t attempt_count = 0;
  TimePoint deadline;  // No RepairErr for the latest attempt arrives later.
};

// A RepairResv that waits for its link. Its other fields are encoded from the hop when it leaves.
struct QueuedRepair {
  LinkId lost_link = kNoLink;
  std::uint32_t branch_index = 0;  // Below the hop's own index if the incoming link belongs to the bypass.
  bool is_planned = false;
};

namespace upstream {

struct HeadEnd {
  bool is_repair_planned = false;  // Of the latest RepairResv, whose report may wait for newer evidence.
};

struct Bound {
  LinkId link = kNoLink;
  std::optional<QueuedRepair> queued_repair;
};

// Bound to a bypass that a router upstream may still refuse.
struct Merging : Bound {
  std::unique_ptr<Merge> merge;
};

// Needs a bypass.
struct Detached {
  LinkId lost_link = kNoLink;
  std::unique_ptr<Merge> merge;  // Null unless the hop was Merging.
};

}  // namespace upstream

namespace downstream {

// The bases of several states.
struct OnLink {
  LinkId link = kNoLink;
};
struct Unconfirmed : OnLink {
  std::unique_ptr<Claim> claim;  // Null if the link admitted the Path without victims.
};

struct TailEnd {};
// Holds nothing on its link, and waits for other setups there to end. See ContentionTable.
struct Waiting : OnLink {};
// Downstream routers know nothing yet, so a teardown sends nothing.
struct PathQueued : Unconfirmed {};
struct PathSent : Unconfirmed {};
// The Resv waits for the victims of the claim to leave, and then for the forwarder.
struct ResvHeld : Unconfirmed {
  std::unique_ptr<ResvMessage> resv;
};

struct Bound : OnLink {
  Label label = 0;
  bool is_repaired = false;  // A RepairResv has replaced the route downstream.
};

// Its link has failed, and it waits for a repair.
struct Broken {
  TimePoint since;
};

}  // namespace downstream

using Upstream = std::variant<upstream::HeadEnd, upstream::Bound, upstream::Merging, upstream::Detached>;
using Downstream =
    std::variant<downstream::TailEnd, downstream::Waiting, downstream::PathQueued, downstream::PathSent,
                 downstream::ResvHeld, downstream::Bound, downstream::Broken>;

// An LSP visits a router at most once, because a route is simple and a detour or a bypass avoids its routers.
// Only HopTable changes a hop's states and their links.
class Hop {
 public:
  // Returns nullptr unless one of the hop's two states is `State`, or derives from it.
  template <typename State>
  [[nodiscard]] const State* find_state() const {
    const auto match = []<typename Actual>(const Actual& state) -> const State* {
      if constexpr (std::derived_from<Actual, State>) {
        return &state;
      }
      return nullptr;
    };
    const State* state = std::visit(match, upstream_);
    return state != nullptr ? state : std::visit(match, downstream_);
  }
  template <typename State>
  [[nodiscard]] State* find_state() {
    return const_cast<State*>(std::as_const(*this).find_state<State>());
  }
  template <typename... States>
  [[nodiscard]] bool has_state() const {
    return ((find_state<States>() != nullptr) || ...);
  }

  // The Resv has passed this hop.
  [[nodiscard]] bool is_established() const {
    return has_state<downstream::TailEnd, downstream::Bound, downstream::Broken>();
  }
  // These return a link that has an adjacency, or else kNoLink.
  [[nodiscard]] LinkId get_in_link() const { return get_link<upstream::Bound>(); }
  [[nodiscard]] LinkId get_out_link() const { return get_link<downstream::OnLink>(); }
  // Returns 0 while no Resv has brought a label for get_out_link().
  [[nodiscard]] Label get_out_label() const;
  [[nodiscard]] Claim* find_claim() const;
  [[nodiscard]] ClaimState get_claim_state() const {
    return find_claim() != nullptr ? find_claim()->state : ClaimState::kNone;
  }
  [[nodiscard]] Merge* find_merge() const;

  // The links before this router, and from it on.
  [[nodiscard]] std::span<const LinkId> get_upstream_route() const {
    return std::span(path.explicit_route).first(path.hop_index);
  }
  [[nodiscard]] std::span<const LinkId> get_downstream_route() const {
    return std::span(path.explicit_route).subspan(path.hop_index);
  }

  Label in_label = 0;
  PathMessage path;
  std::unique_ptr<NoticeMessage> open_notice;  // Sent upstream, and not answered yet.

 private:
  friend class HopTable;

  template <typename State>
  [[nodiscard]] LinkId get_link() const {
    const State* state = find_state<State>();
    return state != nullptr ? state->link : kNoLink;
  }

  Upstream upstream_;
  Downstream downstream_;
};

}  // namespace pomona
