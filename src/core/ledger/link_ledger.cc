#include "core/ledger/link_ledger.h"

#include <algorithm>

#include "core/ledger/victim_selection.h"
#include "core/model/congestion_threshold.h"
#include "core/model/invariant.h"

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
  if (entry.role == Role::kClaimant) {
    const auto claim = std::ranges::find(claims_, lsp.tunnel, &Claim::tunnel);
    if (claim->lsp.lsp_id == lsp.lsp_id) {
      cancel_claim(claim);
      report_change(lsp.tunnel, entry.share_mbps);
    }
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
  entries_.erase(found);
  return is_victim ? remove_victim(lsp.tunnel) : std::nullopt;
}

Mbps LinkLedger::get_committed_mbps() const {
  Mbps committed_mbps = reserved_mbps_;
  for (const Claim& claim : claims_) {
    Mbps shortfall_mbps = claim.lsp.bandwidth_mbps - get_share_mbps(claim.tunnel);
    for (const TunnelId victim : claim.victims) {
      shortfall_mbps -= get_share_mbps(victim);
    }
    committed_mbps += std::max<Mbps>(shortfall_mbps, 0);
  }
  return committed_mbps;
}

Mbps LinkLedger::get_free_mbps() const {
  return std::max<Mbps>(admission_limit_mbps_ - get_committed_mbps(), 0);
}

std::array<Mbps, kPriorityCount> LinkLedger::get_unreserved() const {
  std::array<Mbps, kPriorityCount> unreserved_mbps{};
  Mbps available_mbps = admission_limit_mbps_ - get_committed_mbps();
  for (std::size_t priority = kPriorityCount; priority-- > 0;) {
    unreserved_mbps[priority] = std::max<Mbps>(available_mbps, 0);
    available_mbps += preemptible_mbps_[priority];
  }
  return unreserved_mbps;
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

const TunnelName& LinkLedger::get_tunnel_name(TunnelId tunnel) const {
  return entries_.at(tunnel).name;
}

std::optional<MoveRecord> LinkLedger::get_last_move(TunnelId tunnel) const {
  const auto found = entries_.find(tunnel);
  return found == entries_.end() ? std::nullopt : found->second.last_move;
}

std::vector<Victim> LinkLedger::get_victims(const LspId& claimant) const {
  std::vector<Victim> victims;
  const auto claim = std::ranges::find(claims_, claimant.tunnel, &Claim::tunnel);
  if (claim != claims_.end() && claim->lsp.lsp_id == claimant.lsp_id) {
    for (const TunnelId victim : claim->victims) {
      victims.push_back({get_tunnel_name(victim), get_lsps(victim)});
    }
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
  const Mbps obtainable_mbps = get_unreserved()[request.priority] + get_share_mbps(request.lsp.tunnel);
  if (!can_shrink_to(admission_limit_mbps_) || obtainable_mbps < request.bandwidth_mbps) {
    return tl::unexpected(ReasonCode::kInsufficientBandwidth);
  }
  std::vector<TunnelShare> candidates;
  for (const auto& [tunnel, entry] : entries_) {
    if (entry.role == Role::kNone && entry.priority > request.priority && tunnel != request.lsp.tunnel) {
      candidates.push_back({tunnel, entry.share_mbps, entry.priority});
    }
  }
  std::vector<TunnelId> victims = select_victims(std::move(candidates), missing_mbps);
  if (victims.empty()) {
    return tl::unexpected(ReasonCode::kInsufficientBandwidth);
  }
  for (const TunnelId victim : victims) {
    set_role(entries_.at(victim), Role::kVictim);
  }
  set_role(add_entry(request), Role::kClaimant);
  claims_.push_back(
      {request.lsp.tunnel,
       {request.lsp.lsp_id, static_cast<std::int32_t>(request.bandwidth_mbps), request.priority},
       std::move(victims)});
  report_change(request.lsp.tunnel, get_share_mbps(request.lsp.tunnel));
  return Admission::kClaimed;
}

void LinkLedger::cancel_claim(ClaimIterator claim) {
  for (const TunnelId victim : claim->victims) {
    set_role(entries_.at(victim), Role::kNone);
  }
  set_role(entries_.at(claim->tunnel), Role::kNone);
  claims_.erase(claim);
}

std::optional<LspId> LinkLedger::remove_victim(TunnelId victim) {
  for (auto claim = claims_.begin(); claim != claims_.end(); ++claim) {
    if (std::erase(claim->victims, victim) > 0 && claim->victims.empty()) {
      const LspId granted{claim->tunnel, claim->lsp.lsp_id};
      Entry& entry = entries_.at(granted.tunnel);
      entry.lsps.push_back(claim->lsp);
      cancel_claim(claim);
      update_share(granted.tunnel, entry);
      return granted;
    }
  }
  return std::nullopt;
}

void LinkLedger::set_role(Entry& entry, Role role) {
  add_preemptible(entry, -1);
  entry.role = role;
  add_preemptible(entry, 1);
}

// The only function that changes `reserved_mbps_`.
void LinkLedger::update_share(TunnelId tunnel, Entry& entry) {
  const Mbps old_share_mbps = entry.share_mbps;
  add_preemptible(entry, -1);
  entry.share_mbps = 0;
  entry.priority = kLowestPriority;
  for (const Lsp& lsp : entry.lsps) {
    entry.share_mbps = std::max(entry.share_mbps, lsp.bandwidth_mbps);
    entry.priority = std::min(entry.priority, static_cast<std::uint8_t>(lsp.priority));
  }
  add_preemptible(entry, 1);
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

void LinkLedger::add_preemptible(const Entry& entry, Mbps sign) {
  if (entry.role == Role::kNone) {
    preemptible_mbps_[entry.priority] += sign * entry.share_mbps;
  }
}

}  // namespace pomona
