#include "core/ledger/link_ledger.h"

#include <algorithm>

#include "core/model/congestion_threshold.h"
#include "core/model/invariant.h"
#include "core/model/prefetch.h"

namespace pomona {

LinkLedger::LinkLedger(Context& context, const LinkSettings& settings)
    : context_(&context), id_(make_link_id(settings.name)), name_(settings.name) {
  configure(settings);
}

void LinkLedger::configure(const LinkSettings& settings) {
  POMONA_CHECK(can_shrink_to(settings.reservable_mbps), "link {} has {} Mbit/s committed, above its limit {}",
               name_, get_committed_mbps(), settings.reservable_mbps);
  if (settings.reservable_mbps < reservable_mbps_) {
    peak_reserved_mbps_ = reserved_mbps_;
  }
  capacity_mbps_ = settings.capacity_mbps;
  reservable_mbps_ = settings.reservable_mbps;
  admission_limit_mbps_ = settings.reservable_mbps;
}

void LinkLedger::set_admission_limit(Mbps limit_mbps) {
  admission_limit_mbps_ = std::min(limit_mbps, reservable_mbps_);
}

void LinkLedger::set_load(Mbps load_mbps, Mbps admission_load_mbps) {
  load_mbps_ = load_mbps;
  admission_load_mbps_ = std::max(load_mbps, admission_load_mbps);
}

tl::expected<Admission, ReasonCode> LinkLedger::reserve(const ReserveRequest& request) {
  POMONA_CHECK(
      request.bandwidth_mbps > 0 && request.bandwidth_mbps <= kMaxMbps && request.priority <= kLowestPriority,
      "bandwidth_mbps {} or priority {} is out of range", request.bandwidth_mbps, request.priority);
  const auto found = entries_.find(request.lsp.tunnel);
  const bool is_new = found == entries_.end();
  if (!is_new && !accepts_lsp(found->second, request)) {
    return tl::unexpected(ReasonCode::kInsufficientBandwidth);
  }

  const Mbps growth_mbps = request.bandwidth_mbps - (is_new ? 0 : found->second.share_mbps);
  if (growth_mbps > 0) {
    const Mbps total_mbps = get_committed_mbps() + growth_mbps;
    if (total_mbps > admission_limit_mbps_) {
      if (request.mode != ReserveMode::kPreempt) {
        return tl::unexpected(ReasonCode::kInsufficientBandwidth);
      }
      return claim_victims(request, total_mbps - admission_limit_mbps_);
    }
    if (request.mode == ReserveMode::kUncongestedOnly &&
        admission_load_mbps_ + total_mbps > compute_congestion_threshold(capacity_mbps_, reservable_mbps_)) {
      return tl::unexpected(ReasonCode::kCongested);
    }
  }

  Entry& entry = is_new ? add_entry(request) : found->second;
  entry.lsps.push_back(
      {request.lsp.lsp_id, static_cast<std::int32_t>(request.bandwidth_mbps), request.priority});
  if (request.mode == ReserveMode::kUncongestedOnly) {
    entry.last_move = MoveRecord{context_->now.monotonic, load_mbps_};
  }
  update_share(request.lsp.tunnel, entry);
  return Admission::kReserved;
}

std::optional<LspId> LinkLedger::release(const LspId& lsp) {
  const auto found = entries_.find(lsp.tunnel);
  if (found == entries_.end()) {
    return std::nullopt;
  }
  Entry& entry = found->second;
  if (find_claim(lsp) != nullptr) {
    cancel_claim(lsp.tunnel);
    report_change(lsp.tunnel, entry.share_mbps);
  }
  auto* const held = std::ranges::find(entry.lsps, lsp.lsp_id, &Lsp::lsp_id);
  if (held != entry.lsps.end()) {
    entry.lsps.erase(held);
    update_share(lsp.tunnel, entry);
  }
  if (!entry.lsps.empty() || entry.role == Role::kClaimant) {
    return std::nullopt;
  }
  const bool is_victim = entry.role == Role::kVictim;
  const TunnelId claimant = entry.claimant;
  entries_.erase(found);
  if (is_victim && --claims_.at(claimant).remaining_victim_count == 0) {
    return grant_claim(claimant);
  }
  return std::nullopt;
}

Mbps LinkLedger::get_free_mbps() const {
  return std::max<Mbps>(admission_limit_mbps_ - get_committed_mbps(), 0);
}

std::array<Mbps, kPriorityCount> LinkLedger::get_unreserved() const {
  std::array<Mbps, kPriorityCount> unreserved_mbps{};
  Mbps available_mbps = admission_limit_mbps_ - get_committed_mbps();
  for (std::size_t priority = kPriorityCount; priority-- > 0;) {
    unreserved_mbps[priority] = std::max<Mbps>(available_mbps, 0);
    available_mbps += candidate_mbps_[priority];
  }
  return unreserved_mbps;
}

Mbps LinkLedger::compute_missing_mbps(const ReserveRequest& request) const {
  const Priority priority = request.mode == ReserveMode::kPreempt ? request.priority : kLowestPriority;
  const auto own = entries_.find(request.lsp.tunnel);
  // An own share of a lower priority is part of the unreserved bandwidth.
  const bool adds_share =
      own != entries_.end() && (own->second.priority <= priority || own->second.role != Role::kNone);
  return request.bandwidth_mbps - get_unreserved()[priority] - (adds_share ? own->second.share_mbps : 0);
}

Mbps LinkLedger::get_claimed_mbps() const {
  Mbps claimed_mbps = get_committed_mbps();
  for (Priority priority = 0; priority < kPriorityCount; ++priority) {
    claimed_mbps -= candidate_mbps_[priority];
  }
  return claimed_mbps;
}

std::array<Mbps, kPriorityCount> LinkLedger::compute_claim_gains() const {
  std::array<Mbps, kPriorityCount> gains_mbps{};
  for (const auto& [claimant, claim] : claims_) {
    const Mbps held_mbps = claim.covered_mbps + claim.get_shortfall_mbps();
    for (Priority priority = 0; priority < kPriorityCount; ++priority) {
      const Mbps success_mbps = held_mbps - (claim.lsp.priority > priority ? 0 : claim.lsp.bandwidth_mbps);
      const Mbps failure_mbps = priority == kLowestPriority ? claim.get_shortfall_mbps() : held_mbps;
      gains_mbps[priority] += claim.is_final ? success_mbps : std::max(success_mbps, failure_mbps);
    }
  }
  return gains_mbps;
}

Mbps LinkLedger::get_excess_mbps() const {
  const Mbps threshold_mbps = compute_congestion_threshold(capacity_mbps_, reservable_mbps_);
  return std::max<Mbps>(load_mbps_ + reserved_mbps_ - threshold_mbps, 0);
}

Mbps LinkLedger::get_share_mbps(TunnelId tunnel) const {
  const auto found = entries_.find(tunnel);
  return found == entries_.end() ? 0 : found->second.share_mbps;
}

std::vector<TunnelShare> LinkLedger::get_shares() const {
  std::vector<TunnelShare> shares;
  shares.reserve(entries_.size());
  for (const auto& [tunnel, entry] : entries_) {
    if (entry.share_mbps > 0) {
      shares.push_back({tunnel, entry.share_mbps, entry.priority});
    }
  }
  std::ranges::sort(shares, {}, &TunnelShare::tunnel);
  return shares;
}

std::vector<LspId> LinkLedger::get_lsps(TunnelId tunnel) const {
  std::vector<LspId> lsps;
  if (const auto found = entries_.find(tunnel); found != entries_.end()) {
    for (const Lsp& lsp : found->second.lsps) {
      lsps.push_back({tunnel, lsp.lsp_id});
    }
  }
  return lsps;
}

bool LinkLedger::has_reservation(const LspId& lsp) const {
  const auto entry = entries_.find(lsp.tunnel);
  return entry != entries_.end() && std::ranges::count(entry->second.lsps, lsp.lsp_id, &Lsp::lsp_id) > 0;
}

void LinkLedger::prefetch_entry(TunnelId tunnel) const {
  prefetch_key(entries_, tunnel);
}

const TunnelName& LinkLedger::get_tunnel_name(TunnelId tunnel) const {
  return entries_.at(tunnel).name;
}

LinkHistory LinkLedger::export_history() const {
  LinkHistory history{peak_reserved_mbps_};
  for (const auto& [tunnel, entry] : entries_) {
    if (entry.last_move) {
      history.last_moves.emplace(tunnel, *entry.last_move);
    }
  }
  return history;
}

void LinkLedger::import_history(const LinkHistory& history) {
  peak_reserved_mbps_ = std::max(peak_reserved_mbps_, history.peak_reserved_mbps);
  for (const auto& [tunnel, move] : history.last_moves) {
    if (const auto entry = entries_.find(tunnel); entry != entries_.end()) {
      entry->second.last_move = move;
    }
  }
}

std::optional<MoveRecord> LinkLedger::get_last_move(TunnelId tunnel) const {
  const auto found = entries_.find(tunnel);
  return found == entries_.end() ? std::nullopt : found->second.last_move;
}

bool LinkLedger::is_in_other_claim(TunnelId tunnel, TunnelId claimant) const {
  const auto found = entries_.find(tunnel);
  return found != entries_.end() && found->second.role != Role::kNone && found->second.claimant != claimant;
}

std::size_t LinkLedger::count_victims(const LspId& claimant) const {
  const Claim* claim = find_claim(claimant);
  return claim == nullptr ? 0 : claim->victims.size();
}

std::vector<TunnelId> LinkLedger::get_victim_ids(const LspId& claimant, std::size_t first_index,
                                                 std::size_t max_count) const {
  std::vector<TunnelId> victims;
  const Claim* claim = find_claim(claimant);
  const std::size_t end_index = std::min(count_victims(claimant), first_index + max_count);
  for (std::size_t index = first_index; claim != nullptr && index < end_index; ++index) {
    if (is_victim_of(claim->victims[index], claimant.tunnel)) {
      victims.push_back(claim->victims[index]);
    }
  }
  return victims;
}

std::vector<Victim> LinkLedger::get_victims(const LspId& claimant, std::size_t first_index,
                                            std::size_t max_count) const {
  std::vector<Victim> victims;
  for (const TunnelId victim : get_victim_ids(claimant, first_index, max_count)) {
    victims.push_back({get_tunnel_name(victim), get_lsps(victim)});
  }
  return victims;
}

LinkView LinkLedger::get_view() const {
  return {.name = name_,
          .capacity_mbps = capacity_mbps_,
          .reservable_mbps = reservable_mbps_,
          .reserved_mbps = reserved_mbps_,
          .peak_reserved_mbps = peak_reserved_mbps_,
          .load_mbps = load_mbps_,
          .is_congested = get_excess_mbps() > 0};
}

std::vector<ReservationView> LinkLedger::list_reservations() const {
  std::vector<ReservationView> reservations;
  for (const auto& [tunnel, entry] : entries_) {
    if (entry.share_mbps > 0) {
      reservations.push_back({entry.name, entry.share_mbps, entry.priority});
    }
  }
  std::ranges::sort(reservations, {}, &ReservationView::tunnel);
  return reservations;
}

std::vector<ReservationView> LinkLedger::list_claims() const {
  std::vector<ReservationView> claims;
  claims.reserve(claims_.size());
  for (const auto& [tunnel, claim] : claims_) {
    claims.push_back({get_tunnel_name(tunnel), claim.lsp.bandwidth_mbps, claim.lsp.priority});
  }
  std::ranges::sort(claims, {}, &ReservationView::tunnel);
  return claims;
}

std::size_t LinkLedger::count_reservations() const {
  return std::ranges::count_if(entries_, [](const auto& entry) { return entry.second.share_mbps > 0; });
}

bool LinkLedger::accepts_lsp(const Entry& entry, const ReserveRequest& request) {
  return entry.role == Role::kNone && entry.name.name == request.name &&
         entry.name.head_end == request.head_end &&
         std::ranges::count(entry.lsps, request.lsp.lsp_id, &Lsp::lsp_id) == 0;
}

LinkLedger::Entry& LinkLedger::add_entry(const ReserveRequest& request) {
  Entry& entry = entries_[request.lsp.tunnel];
  entry.name.head_end = request.head_end;
  entry.name.name = request.name;
  return entry;
}

tl::expected<Admission, ReasonCode> LinkLedger::claim_victims(const ReserveRequest& request,
                                                              Mbps missing_mbps) {
  // A claim takes over the whole missing amount, so it must not start while the link is above its admission
  // limit: its victims would also pay for the capacity change.
  if (!can_shrink_to(admission_limit_mbps_) || compute_missing_mbps(request) > 0) {
    return tl::unexpected(ReasonCode::kInsufficientBandwidth);
  }
  VictimSelection selection = select_victims(request, missing_mbps);
  if (selection.total_mbps < missing_mbps) {
    return tl::unexpected(ReasonCode::kInsufficientBandwidth);
  }
  add_claim(request, {.victims = std::move(selection.victims)});
  report_change(request.lsp.tunnel, get_share_mbps(request.lsp.tunnel));
  return Admission::kClaimed;
}

VictimSelection LinkLedger::select_victims(const ReserveRequest& request, Mbps missing_mbps) {
  const auto find_share = [this](TunnelId tunnel) -> std::optional<TunnelShare> {
    const auto found = entries_.find(tunnel);
    if (found == entries_.end() || found->second.share_mbps == 0) {
      return std::nullopt;
    }
    return TunnelShare{tunnel, found->second.share_mbps, found->second.priority};
  };
  if (!candidates_) {
    candidates_.emplace();
    for (const auto& [tunnel, entry] : entries_) {
      if (entry.share_mbps > 0 && entry.role == Role::kNone) {
        candidates_->add({tunnel, entry.share_mbps, entry.priority});
      }
    }
  }
  const std::optional<TunnelShare> own_share = find_share(request.lsp.tunnel);
  if (own_share) {
    candidates_->remove(*own_share);
  }
  VictimSelection selection = candidates_->select_for_request(request, missing_mbps, find_share);
  if (own_share) {
    candidates_->add(*own_share);
  }
  return selection;
}

void LinkLedger::add_claim(const ReserveRequest& request, Claim claim) {
  const TunnelId claimant = request.lsp.tunnel;
  claim.lsp = {request.lsp.lsp_id, static_cast<std::int32_t>(request.bandwidth_mbps), request.priority};
  claim.remaining_victim_count = claim.victims.size();
  count_claim(claim, true);
  const Claim& added_claim = claims_[claimant] = std::move(claim);
  set_role(claimant, add_entry(request), Role::kClaimant, claimant);
  for (const TunnelId victim : added_claim.victims) {
    set_role(victim, entries_.at(victim), Role::kVictim, claimant);
  }
}

ClaimState LinkLedger::revise_claim(const ReserveRequest& request) {
  const Claim* claim = find_claim(request.lsp);
  if (claim == nullptr) {
    return ClaimState::kNone;
  }
  const TunnelId claimant = request.lsp.tunnel;
  const Mbps old_shortfall_mbps = shortfall_mbps_;
  const Mbps missing_mbps =
      request.bandwidth_mbps - get_share_mbps(claimant) - claim->get_shortfall_mbps() - get_free_mbps();
  if (missing_mbps <= 0) {
    grant_claim(claimant);
    return ClaimState::kNone;
  }
  std::vector<TunnelId> victims = get_victim_ids(request.lsp);
  cancel_claim(claimant);
  Mbps awaited_mbps = 0;
  // The present victims stay if other ones would be too many.
  if (VictimSelection selection = select_victims(request, missing_mbps);
      selection.total_mbps >= missing_mbps) {
    if (surplus_mbps_ > 0) {
      const VictimSelection later = select_victims(request, missing_mbps - surplus_mbps_);
      if (later.total_mbps >= missing_mbps - surplus_mbps_ && later.added_counts < selection.added_counts) {
        awaited_mbps = std::max<Mbps>(missing_mbps - later.total_mbps, 0);
      }
    }
    victims = std::move(selection.victims);
  }
  add_claim(request,
            {.victims = std::move(victims), .awaited_mbps = awaited_mbps, .is_final = awaited_mbps == 0});
  if (shortfall_mbps_ != old_shortfall_mbps) {
    report_change(claimant, get_share_mbps(claimant));
  }
  return awaited_mbps == 0 ? ClaimState::kFinal : ClaimState::kDeferred;
}

void LinkLedger::count_claim(const Claim& claim, bool is_added) {
  const Mbps sign = is_added ? 1 : -1;
  shortfall_mbps_ += sign * claim.get_shortfall_mbps();
  surplus_mbps_ += sign * claim.get_surplus_mbps();
}

const LinkLedger::Claim* LinkLedger::find_claim(const LspId& lsp) const {
  const auto claim = claims_.find(lsp.tunnel);
  return claim != claims_.end() && claim->second.lsp.lsp_id == lsp.lsp_id ? &claim->second : nullptr;
}

bool LinkLedger::is_victim_of(TunnelId tunnel, TunnelId claimant) const {
  const auto found = entries_.find(tunnel);
  return found != entries_.end() && found->second.role == Role::kVictim && found->second.claimant == claimant;
}

void LinkLedger::cancel_claim(TunnelId claimant) {
  const Claim& claim = claims_.at(claimant);
  for (const TunnelId victim : claim.victims) {
    if (is_victim_of(victim, claimant)) {
      set_role(victim, entries_.at(victim), Role::kNone);
    }
  }
  set_role(claimant, entries_.at(claimant), Role::kNone);
  count_claim(claim, false);
  claims_.erase(claimant);
}

LspId LinkLedger::grant_claim(TunnelId claimant) {
  const Lsp lsp = claims_.at(claimant).lsp;
  cancel_claim(claimant);
  Entry& entry = entries_.at(claimant);
  entry.lsps.push_back(lsp);
  update_share(claimant, entry);
  return {claimant, lsp.lsp_id};
}

void LinkLedger::set_role(TunnelId tunnel, Entry& entry, Role role, TunnelId claimant) {
  count_share(tunnel, entry, false);
  entry.role = role;
  entry.claimant = claimant;
  count_share(tunnel, entry, true);
}

// The only function that changes `reserved_mbps_`.
void LinkLedger::update_share(TunnelId tunnel, Entry& entry) {
  const Mbps old_share_mbps = entry.share_mbps;
  count_share(tunnel, entry, false);
  entry.share_mbps = 0;
  entry.priority = kLowestPriority;
  for (const Lsp& lsp : entry.lsps) {
    entry.share_mbps = std::max(entry.share_mbps, lsp.bandwidth_mbps);
    entry.priority = std::min(entry.priority, static_cast<std::uint8_t>(lsp.priority));
  }
  count_share(tunnel, entry, true);
  if (entry.share_mbps == old_share_mbps) {
    return;
  }
  reserved_mbps_ += entry.share_mbps - old_share_mbps;
  POMONA_CHECK(reserved_mbps_ <= reservable_mbps_, "link {} is overbooked: {} of {} Mbit/s reserved", name_,
               reserved_mbps_, reservable_mbps_);
  peak_reserved_mbps_ = std::max(peak_reserved_mbps_, reserved_mbps_);
  report_change(tunnel, entry.share_mbps);
}

void LinkLedger::report_change(TunnelId tunnel, Mbps share_mbps) const {
  context_->output.events.emplace_back(LedgerEvent{id_, tunnel, share_mbps, reserved_mbps_, reservable_mbps_,
                                                   get_committed_mbps() - reserved_mbps_});
}

void LinkLedger::count_share(TunnelId tunnel, const Entry& entry, bool is_added) {
  const TunnelShare share{tunnel, entry.share_mbps, entry.priority};
  if (share.bandwidth_mbps == 0) {
    return;
  }
  if (entry.role != Role::kNone) {
    Claim& claim = claims_.at(entry.claimant);
    count_claim(claim, false);
    claim.covered_mbps += is_added ? share.bandwidth_mbps : -share.bandwidth_mbps;
    count_claim(claim, true);
    return;
  }
  candidate_mbps_[share.priority] += is_added ? share.bandwidth_mbps : -share.bandwidth_mbps;
  if (candidates_) {
    is_added ? candidates_->add(share) : candidates_->remove(share);
  }
}

}  // namespace pomona
