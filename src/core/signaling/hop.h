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

// A RepairResv that waits for its link. Its other fields are encoded from the hop when it leaves.
struct QueuedRepair {
  bool is_planned = false;
  bool extends_bypass = false;  // The router at the other end has not admitted the LSP on that link yet.
  TimePoint due_time = TimePoint::min();  // Until then, it may wait for a frame.
};

enum class DetachCause : std::uint8_t {
  kLinkFailure,
  kSplice,         // It has asked for a search, or does not match the route downstream.
  kBypassBlocked,  // The next link of the bypass is full or down.
  kPrefixLost,     // The LSP has ended upstream, or another repair has superseded this one.
};

namespace upstream {

struct HeadEnd {
  bool is_repair_planned = false;  // Of the latest RepairResv, whose report may wait for newer evidence.
  std::unique_ptr<ResvMessage> unconfirmed_resv;  // It arrived with expired evidence, and waits for newer.
  TimePoint stalled_evidence;  // The expired evidence, which has not advanced since `stall_start`.
  TimePoint stall_start;
};

struct Bound {
  LinkId link = kNoLink;
  std::optional<QueuedRepair> queued_repair;
};

// The merge point, or a router of the bypass, until the RouteUpdate of the branch point.
struct Merging : Bound {
  std::unique_ptr<RepairContext> context;
};

// Needs a bypass.
struct Detached {
  DetachCause cause = DetachCause::kLinkFailure;
  LinkId lost_link = kNoLink;              // For kLinkFailure.
  std::unique_ptr<RepairContext> context;  // Null if the link of a Bound hop has failed.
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

struct TailEnd {
  bool awaits_sibling = false;  // It has sent no Resv yet. See wire::Path::sibling_lsp_id.
};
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
  bool needs_route_update = false;  // This is the branch point of a repair, and has not sent it yet.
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
