// Preemption: a Path only claims its victims, and each hop decides on them once all later hops have.
//
// A VictimList passes that decision upstream without waiting for the victims, so the hops of a path wait for
// theirs at the same time. A hop that gets no complete list decides when the Resv arrives.
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "core/signaling/signaling.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxNotifiedVictimsPerStep = 2048;

std::size_t measure_name_bytes(std::span<const TunnelName> names) {
  constexpr std::size_t kEncodingOverheadBytes = 6;
  std::size_t byte_count = 0;
  for (const TunnelName& name : names) {
    byte_count += name.head_end.size() + name.name.size() + kEncodingOverheadBytes;
  }
  return byte_count;
}

void append_resv_victims(std::span<const TunnelName> names, std::vector<TunnelName>& resv_victims) {
  for (const TunnelName& name : names) {
    if (measure_name_bytes(resv_victims) >= kMaxVictimBytes) {
      return;
    }
    resv_victims.push_back(name);
  }
}

}  // namespace

void Signaling::record_claim(Hop& hop) {
  std::vector<TunnelId>& victims = hop.path.victims;
  hop.claim_state = ClaimState::kOpen;
  hop.preemption = std::make_unique<PreemptionState>();
  hop.preemption->upstream_victim_count = victims.size();
  const absl::flat_hash_set<TunnelId> upstream_victims(victims.begin(), victims.end());
  for (const TunnelId victim : ledger_.get_link(hop.out_link).get_victim_ids(hop.path.lsp)) {
    if (victims.size() < kMaxVictimCount && !upstream_victims.contains(victim)) {
      victims.push_back(victim);
    }
  }
}

void Signaling::handle_message(VictimListMessage list, LinkId link) {
  Hop* hop = find_hop_by_out_link(list.lsp, link);
  if (hop == nullptr) {
    return;
  }
  if (hop->claim_state != ClaimState::kOpen) {
    list.is_complete &= hop->claim_state == ClaimState::kNone;
    send_upstream(hop->in_link, std::move(list));
    return;
  }
  absl::btree_set<TunnelId>& downstream_victims = hop->preemption->downstream_victims;
  for (const TunnelName& victim : list.victims) {
    downstream_victims.insert(make_tunnel_id(make_router_id(victim.head_end), victim.name));
  }
  const bool is_complete = std::exchange(list.is_complete, false);
  if (!list.victims.empty()) {
    send_upstream(hop->in_link, std::move(list));
  }
  // The bandwidth of a victim that another claim holds here is available only once that victim has left.
  const auto is_held_by_other_claim = [&](TunnelId victim) {
    return ledger_.get_link(link).is_in_other_claim(victim, hop->path.lsp.tunnel);
  };
  if (is_complete && std::ranges::none_of(downstream_victims, is_held_by_other_claim)) {
    decide_claim(*hop);
  }
}

// Every link has admitted the LSP, so only now do the victims learn of the claim.
void Signaling::decide_claim(Hop& hop) {
  const PreemptionState& preemption = *hop.preemption;
  const std::vector<TunnelId> downstream_victims(preemption.downstream_victims.begin(),
                                                 preemption.downstream_victims.end());
  ReserveRequest request = make_reserve_request(hop.path, preemption.upstream_victim_count);
  request.downstream_victims = downstream_victims;
  hop.claim_state = ledger_.revise_claim(hop.out_link, request);
  if (hop.claim_state == ClaimState::kDeferred) {
    deferred_claims_[hop.out_link].push_back(hop.path.lsp);
  } else if (hop.claim_state == ClaimState::kFinal) {
    notify_victims(hop, 0);
  } else if (hop.phase == HopPhase::kResvHeld) {
    finish_claim(hop);
  } else {
    send_upstream(hop.in_link, VictimListMessage{.lsp = hop.path.lsp, .is_complete = true});
  }
}

void Signaling::review_deferred_claims() {
  for (const LspId lsp : std::exchange(due_claims_, {})) {
    if (Hop* hop = hops_.find(lsp); hop != nullptr && hop->claim_state == ClaimState::kDeferred) {
      decide_claim(*hop);
    }
  }
}

void Signaling::notify_victims(Hop& hop, std::size_t first_index) {
  const LinkLedger& link = ledger_.get_link(hop.out_link);
  PreemptionState& preemption = *hop.preemption;
  std::vector<TunnelName> names;
  const auto send_list = [&](bool is_complete) {
    append_resv_victims(names, preemption.first_victims);
    preemption.listed_victim_count += static_cast<std::uint32_t>(names.size());
    send_upstream(hop.in_link, VictimListMessage{hop.path.lsp, std::exchange(names, {}), is_complete});
  };
  for (Victim& victim : link.get_victims(hop.path.lsp, first_index, kMaxNotifiedVictimsPerStep)) {
    for (const LspId lsp : victim.lsps) {
      send_notice(*hops_.find(lsp), {lsp, NoticeKind::kPreempted, hop.out_link, hop.path.name});
    }
    if (!preemption.downstream_victims.contains(victim.lsps.front().tunnel)) {
      if (measure_name_bytes(names) >= kMaxVictimBytes) {
        send_list(false);
      }
      names.push_back(std::move(victim.name));
    }
  }
  const bool is_complete = first_index + kMaxNotifiedVictimsPerStep >= link.count_victims(hop.path.lsp);
  send_list(is_complete);
  if (!is_complete) {
    unnotified_victims_.emplace_back(hop.path.lsp, first_index + kMaxNotifiedVictimsPerStep);
  }
}

void Signaling::notify_further_victims(WorkBudget& budget) {
  for (WorkShare share(budget, kMaxNotifiedVictimsPerStep); has_unnotified_victims() && share.take_step();) {
    const auto [claimant, first_index] = unnotified_victims_.front();
    unnotified_victims_.pop_front();
    if (Hop* hop = hops_.find(claimant); hop != nullptr && hop->claim_state == ClaimState::kFinal) {
      notify_victims(*hop, first_index);
    }
  }
}

void Signaling::finish_claim(Hop& hop) {
  hop.claim_state = ClaimState::kNone;
  if (hop.phase != HopPhase::kResvHeld) {
    return;
  }
  const std::unique_ptr<PreemptionState> preemption = std::move(hop.preemption);
  ResvMessage& resv = *preemption->held_resv;
  resv.victim_count += preemption->listed_victim_count;
  append_resv_victims(preemption->first_victims, resv.victims);
  confirm_hop(hop, std::move(resv));
}

}  // namespace pomona
