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

// Returns the other own links that carry a victim of the Path of `hop`. They may have room once it has left.
std::vector<LinkId> list_vacated_links(const Ledger& ledger, const Hop& hop, const Claim& claim) {
  std::vector<LinkId> links;
  for (const LinkLedger& link : ledger.get_links()) {
    const auto has_share = [&](TunnelId victim) { return link.get_share_mbps(victim) > 0; };
    if (link.get_id() != hop.get_out_link() && (std::ranges::any_of(hop.path.victims, has_share) ||
                                                std::ranges::any_of(claim.downstream_victims, has_share))) {
      links.push_back(link.get_id());
    }
  }
  return links;
}

}  // namespace

// Adds the own victims to those that `path` carries downstream.
std::unique_ptr<Claim> Signaling::record_claim(PathMessage& path) const {
  std::vector<TunnelId>& victims = path.victims;
  auto claim = std::make_unique<Claim>(Claim{.upstream_victim_count = victims.size()});
  const absl::flat_hash_set<TunnelId> upstream_victims(victims.begin(), victims.end());
  for (const TunnelId victim :
       ledger_.get_link(path.explicit_route[path.hop_index]).get_victim_ids(path.lsp)) {
    if (victims.size() < kMaxVictimCount && !upstream_victims.contains(victim)) {
      victims.push_back(victim);
    }
  }
  return claim;
}

void Signaling::handle_message(VictimListMessage list, LinkId link) {
  Hop* hop = hops_.find_by_out_link(list.lsp, link);
  if (hop == nullptr) {
    return;
  }
  if (hop->get_claim_state() != ClaimState::kOpen) {
    list.is_complete &= hop->get_claim_state() == ClaimState::kNone;
    lifecycle_.send_upstream(*hop, std::move(list));
    return;
  }
  absl::btree_set<TunnelId>& downstream_victims = hop->find_claim()->downstream_victims;
  for (const TunnelName& victim : list.victims) {
    downstream_victims.insert(make_tunnel_id(make_router_id(victim.head_end), victim.name));
  }
  const bool is_complete = std::exchange(list.is_complete, false);
  if (!list.victims.empty()) {
    lifecycle_.send_upstream(*hop, std::move(list));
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
  Claim& claim = *hop.find_claim();
  const std::vector<TunnelId> downstream_victims = lifecycle_.list_lost_victims(
      hop.get_out_link(), hop.path,
      std::vector(claim.downstream_victims.begin(), claim.downstream_victims.end()));
  ReserveRequest request = make_reserve_request(hop.path, claim.upstream_victim_count);
  const std::vector<TunnelId> upstream_victims =
      lifecycle_.list_lost_victims(hop.get_out_link(), hop.path, request.upstream_victims);
  request.upstream_victims = upstream_victims;
  request.downstream_victims = downstream_victims;
  claim.state = ledger_.revise_claim(hop.get_out_link(), request);
  if (claim.state == ClaimState::kDeferred) {
    contention_.add_deferred_claim(hop.get_out_link(), hop.path.lsp);
  } else if (claim.state == ClaimState::kFinal) {
    notify_victims(hop, 0);
  } else if (hop.has_state<downstream::ResvHeld>()) {
    finish_claim(hop);
  } else {
    lifecycle_.send_upstream(hop, VictimListMessage{.lsp = hop.path.lsp, .is_complete = true});
  }
}

void Signaling::notify_victims(Hop& hop, std::size_t first_index) {
  const LinkLedger& link = ledger_.get_link(hop.get_out_link());
  Claim& claim = *hop.find_claim();
  std::vector<TunnelName> names;
  const auto send_list = [&](bool is_complete) {
    append_resv_victims(names, claim.first_victims);
    claim.listed_victim_count += static_cast<std::uint32_t>(names.size());
    lifecycle_.send_upstream(hop, VictimListMessage{hop.path.lsp, std::exchange(names, {}), is_complete});
  };
  const std::vector<LinkId> vacated_links = list_vacated_links(ledger_, hop, claim);
  for (Victim& victim : link.get_victims(hop.path.lsp, first_index, kMaxNotifiedVictimsPerStep)) {
    for (const LspId lsp : victim.lsps) {
      Hop& victim_hop = *hops_.find(lsp);
      std::vector<LinkSample> full_links = lifecycle_.list_full_links(victim_hop.path.bandwidth_mbps);
      std::erase_if(full_links, [&](const LinkSample& sample) {
        return std::ranges::count(vacated_links, sample.link) > 0;
      });
      send_notice(victim_hop,
                  {lsp, NoticeKind::kPreempted, hop.get_out_link(), hop.path.name, std::move(full_links)});
    }
    if (!claim.downstream_victims.contains(victim.lsps.front().tunnel)) {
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
    if (Hop* hop = hops_.find(claimant); hop != nullptr && hop->get_claim_state() == ClaimState::kFinal) {
      notify_victims(*hop, first_index);
    }
  }
}

void Signaling::finish_claim(Hop& hop) {
  Claim& claim = *hop.find_claim();
  claim.state = ClaimState::kNone;
  if (auto* held = hop.find_state<downstream::ResvHeld>()) {
    held->resv->victim_count += claim.listed_victim_count;
    append_resv_victims(claim.first_victims, held->resv->victims);
    confirm_hop(hop, std::move(*held->resv));
  }
}

}  // namespace pomona
