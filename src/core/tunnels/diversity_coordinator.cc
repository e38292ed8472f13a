#include "core/tunnels/diversity_coordinator.h"

#include "core/tunnels/tunnel_query.h"

namespace pomona {
namespace {

// A request that has timed out leaves its partners out of the way for this long, so that its repeat is
// faster. Their return still ends within the 10 s of promise P4.
constexpr Duration kPartnerRollbackDelay = std::chrono::milliseconds(5500);

}  // namespace

const Risks& DiversityCoordinator::get_partner_risks(Tunnel& tunnel) {
  PartnerCache& cache = tunnel.partner_cache;
  const std::uint64_t version = ted_.get_graph().get_structure_version();
  if (std::exchange(cache.structure_version_, version) != version || !cache.risks_) {
    TunnelQuery query(*this, tunnel, *tunnel.saved);
    query.add_diversity();
    cache.risks_ = std::make_unique<Risks>(query.get_risks());
  }
  return *cache.risks_;
}

void DiversityCoordinator::handle_lsp_added(const Tunnel& tunnel) {
  for (Tunnel* partner : table_.find_partners(tunnel.id)) {
    partner->partner_cache.risks_.reset();
  }
}

void DiversityCoordinator::wake_partners(Tunnel& tunnel) {
  tunnel.partner_cache.has_waiting_partner_ = false;
  tunnel.partner_cache.risks_.reset();  // A new LSP may have other partners.
  for (Tunnel* partner : table_.find_partners(tunnel.id)) {
    queue_.count_improvement();
    reviews_.has_partner_change |= partner->lacks_standby();
    partner->partner_cache.risks_.reset();
    for (Setup* setup : {partner->reroute.get(), partner->change.get()}) {
      if (setup != nullptr &&
          (setup->is_in<setup_state::Blocked>() || setup->is_in<setup_state::AwaitingPartner>())) {
        queue_.wake_setup(*setup);
      }
    }
  }
}

void DiversityCoordinator::handle_setup_ended(const Setup& setup) {
  if (setup.kind == SetupKind::kPartnerMove) {
    reviews_.due.insert(setup.tunnel->id);  // A swap may end the move, during which reviews were dropped.
    for (const Tunnel* partner : table_.find_partners(setup.tunnel->id)) {
      for (Setup* displacing : {partner->reroute.get(), partner->change.get()}) {
        if (displacing != nullptr) {
          finish_displacement(*displacing, setup);
        }
      }
    }
  }
  for (const Displacement& displacement : setup.displacements) {
    if (setup.is_request() && !setup.lsp && is_in_effect(displacement) && !displacement.old_route.empty()) {
      const TunnelId id = displacement.move.partner;
      reviews_.set_rollback(id,
                            {.routes = {displacement.old_route},
                             .change_time = table_.find(id)->earlier_paths.change_time,
                             .time = get_now() + kPartnerRollbackDelay,
                             .expiry = get_now() + kPartnerRollbackDelay + settings_.timers.request_timeout});
    }
  }
  if (setup.kind == SetupKind::kPartnerMove || setup.tunnel->partner_cache.has_waiting_partner_) {
    wake_partners(*setup.tunnel);
  }
}

void DiversityCoordinator::watch_partners(const Setup& setup, bool (*is_busy)(const Tunnel*)) {
  for (Tunnel* partner : table_.find_partners(setup.tunnel->id)) {
    partner->partner_cache.has_waiting_partner_ |= is_busy(partner);
  }
}

// Only a request records these moves, since it may lose its LSP meanwhile and then be refused.
void DiversityCoordinator::start_partner_moves(Setup& setup) {
  for (const PartnerMove& move : setup.partner_moves) {
    setup.is_request() ? start_displacement(setup, move) : start_move(move);
  }
}

void DiversityCoordinator::start_swap(const Setup& setup) {
  for (const PartnerMove& move : setup.partner_moves) {
    start_move(move, setup.lsp->id);
  }
}

std::vector<Tunnel*> DiversityCoordinator::find_swap_partners(const Lsp& lsp) const {
  std::vector<Tunnel*> partners =
      lsp.is_swap ? table_.find_partners(lsp.id.tunnel, lsp.demand->diverse_from) : std::vector<Tunnel*>();
  std::erase_if(partners, [&](const Tunnel* partner) {
    return !partner->reroute || partner->reroute->swap_lsp != lsp.id;
  });
  return partners;
}

void DiversityCoordinator::displace_partners(Setup& setup, std::span<const PartnerMove> moves) {
  std::vector<const Tunnel*> partners(moves.size());
  std::ranges::transform(moves, partners.begin(),
                         [this](const PartnerMove& move) { return table_.find(move.partner); });
  for (const Credit& credit : make_joint_credits(partners, setup.demand->spec.priority)) {
    setup.tunnel->released.add_credit(credit, get_now(), settings_.timers);
  }
  if (setup.is_request()) {
    ++setup.round.partner_move_count;
  } else {
    setup.displacements.clear();  // Only a request moves its partners back.
  }
  std::ranges::for_each(moves, [&](const PartnerMove& move) { start_displacement(setup, move); });
}

bool DiversityCoordinator::move_partners_back(Setup& setup) {
  bool has_started = false;
  for (Displacement& displacement : setup.displacements) {
    if (setup.is_request() && is_in_effect(displacement) &&
        table_.find(displacement.move.partner)->can_move() && !displacement.old_route.empty()) {
      start_move({displacement.move.partner, std::exchange(displacement.old_route, {})});
      has_started = true;
    }
  }
  return has_started;
}

void DiversityCoordinator::start_move(const PartnerMove& move, std::optional<LspId> swap_lsp) {
  queue_.add_setup(*table_.find(move.partner),
                   {.kind = SetupKind::kPartnerMove, .suggested_route = move.route, .swap_lsp = swap_lsp});
}

// A partner that moves twice returns to its first route.
void DiversityCoordinator::start_displacement(Setup& setup, const PartnerMove& move) {
  const auto earlier = std::ranges::find_if(setup.displacements, [&](const Displacement& displacement) {
    return displacement.move.partner == move.partner && is_in_effect(displacement);
  });
  setup.displacements.push_back({move, earlier == setup.displacements.end()
                                           ? table_.find(move.partner)->active->route
                                           : earlier->old_route});
  setup.displacement_time = get_now();
  start_move(move);
}

void DiversityCoordinator::finish_displacement(Setup& setup, const Setup& move) {
  const auto displacement = std::ranges::find_if(setup.displacements, [&](const Displacement& candidate) {
    return candidate.move.partner == move.tunnel->id && candidate.release_time == kNever;
  });
  if (displacement == setup.displacements.end()) {
    return;
  }
  if (move.lsp) {
    displacement->release_time =
        get_now() + ted_.measure_path(move.tunnel->active->edges).delay + kMaxWakeupDelay;
  } else {
    setup.tunnel->released.clear();
    setup.displacements.erase(displacement);
  }
  if (setup.is_request() && move.lsp) {
    hold_down_.set_claim(setup, get_now());
  } else if (setup.is_request()) {
    setup.displacement_time = kNever;  // The request may try other routes.
  }
}

bool DiversityCoordinator::is_running(const PartnerMove& move) const {
  const Tunnel* partner = table_.find(move.partner);
  return partner != nullptr && partner->reroute && partner->reroute->kind == SetupKind::kPartnerMove &&
         !partner->reroute->is_in<setup_state::AwaitingSwap>();
}

bool DiversityCoordinator::is_in_effect(const Displacement& displacement) const {
  const Tunnel* partner =
      displacement.release_time == kNever ? nullptr : table_.find(displacement.move.partner);
  return partner != nullptr && partner->active && partner->active->route == displacement.move.route;
}

std::optional<TimePoint> DiversityCoordinator::get_release_time(const Setup& setup) const {
  std::optional<TimePoint> time;
  for (const Displacement& displacement : setup.displacements) {
    time = is_in_effect(displacement) ? std::max(time, std::optional(displacement.release_time)) : time;
  }
  return time;
}

}  // namespace pomona
