// The state of every LSP that crosses this router. It is also the label table: a hop's incoming label
// is derived from its slot.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "core/signaling/messages.h"

namespace pomona {

// In place of the link of an established hop, from the end of its adjacency until the LSP is repaired.
inline constexpr LinkId kLostLink{1};

enum class HopPhase : std::uint8_t {
  kUnused,
  kPathWaiting,  // Holds nothing on its out_link, and waits for other setups there to end.
  kPathQueued,   // Downstream routers know nothing yet, so a teardown sends nothing.
  kPathSent,
  kResvHeld,  // The Resv waits for the victims of this hop's claim to leave.
  kEstablished,
};

// What a merge point keeps until its repair is over, in order to try another bypass.
struct MergeState {
  Route old_route;
  std::uint32_t old_hop_index = 0;
  std::uint32_t lost_index = 0;  // In `old_route`, of the link that has failed.
  std::uint32_t attempt_count = 0;
};

// What a hop keeps from its claim until it passes the Resv on.
struct PreemptionState {
  std::size_t upstream_victim_count = 0;  // The rest of path.victims are this hop's own.
  absl::btree_set<TunnelId> downstream_victims;
  std::vector<TunnelName> first_victims;  // Those that a Resv has room for.
  std::uint32_t listed_victim_count = 0;
  std::optional<ResvMessage> held_resv;
};

// An LSP visits a router at most once, because a route is simple and a detour or a bypass avoids its
// routers.
struct Hop {
  HopPhase phase = HopPhase::kUnused;
  ClaimState claim_state = ClaimState::kNone;
  bool is_repaired = false;  // A RepairResv has replaced its route downstream.
  // Of the RepairResv that this hop sends.
  bool has_queued_repair = false;
  std::uint8_t branch_index = 0;
  bool is_planned = false;
  std::uint32_t in_label = 0;
  std::uint32_t out_label = 0;
  LinkId in_link = kNoLink;    // kNoLink at the head-end.
  LinkId out_link = kNoLink;   // kNoLink at the tail-end.
  LinkId lost_link = kNoLink;  // The failure that its latest repair answers.
  PathMessage path;
  std::unique_ptr<PreemptionState> preemption;
  std::unique_ptr<MergeState> merge;
  std::unique_ptr<NoticeMessage> open_notice;  // Sent upstream, and not answered yet.

  // Whether it sends on a link, which has an adjacency.
  [[nodiscard]] bool has_next_hop() const { return out_link != kNoLink && out_link != kLostLink; }
};

class HopTable {
 public:
  // Labels below 16 are reserved (RFC 3032 section 2.1), and a label has 20 bits.
  static constexpr std::uint32_t kFirstLabel = 16;
  static constexpr std::size_t kMaxHopStates = (std::size_t{1} << 20U) - kFirstLabel;

  // Requires that path.LSP is absent and that the table is not full. References stay valid until erase.
  Hop& insert(PathMessage path, LinkId in_link, LinkId out_link);
  void erase(Hop& hop);

  [[nodiscard]] Hop* find(LspId lsp);
  [[nodiscard]] Hop* find_by_label(std::uint32_t in_label);
  [[nodiscard]] std::size_t size() const { return slot_indexes_.size(); }

  // Every slot, in label order. A free slot has phase kUnused and no links.
  [[nodiscard]] std::deque<Hop>& get_slots() { return slots_; }
  [[nodiscard]] const std::deque<Hop>& get_slots() const { return slots_; }

 private:
  std::deque<Hop> slots_;
  std::deque<std::uint32_t> free_slot_indexes_;  // First in, first out, so a label is reused late.
  absl::flat_hash_map<LspId, std::uint32_t> slot_indexes_;
};

}  // namespace pomona
