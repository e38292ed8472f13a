#include "core/tunnels/path_recovery.h"

#include <ranges>

#include "core/paths/edge_filter.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

// The first pass leaves the restorations time for their own attempts on their last paths.
constexpr Duration kRecoveryPassInterval = std::chrono::milliseconds(150);
constexpr WorkUnits kRecoveryVisitUnits = 8;

bool is_earlier_route(const Tunnel& tunnel, const Route& route) {
  return std::ranges::count(tunnel.earlier_paths.routes, route) > 0;
}

// The active LSP that an operator has chosen stays.
bool is_displaced(const Tunnel& tunnel, const Lsp* lsp) {
  const bool is_pinned =
      tunnel.standby && tunnel.standby->is_pinned && lsp == tunnel.find_lsp(LspRole::kActive);
  return lsp != nullptr && !is_pinned && !tunnel.earlier_paths.routes.empty() &&
         !is_earlier_route(tunnel, lsp->route);
}

}  // namespace

void PathRecovery::start_recovery() {
  end_time_ = get_now() + kTopologySettlingTime;
  if (!reviews_.lost.empty()) {
    next_pass_time_ = std::min(next_pass_time_, get_now() + kRecoveryPassInterval);
  }
}

TimePoint PathRecovery::get_next_deadline() const {
  const TimePoint time = !unvisited_.empty() || claims_.has_claimed_edges() ? get_now() : next_pass_time_;
  return std::max(std::min(time, claims_.get_next_deadline()),
                  context_.overload.get_start_time(WorkClass::kMove));
}

void PathRecovery::run_due_work() {
  if (get_now() < get_next_deadline()) {
    return;
  }
  if (unvisited_.empty()) {
    start_pass();
  }
  for (WorkShare share(context_.budget, kRecoveryVisitUnits); !unvisited_.empty() && share.take_step();
       unvisited_.pop_back()) {
    const TunnelId id = unvisited_.back();
    Tunnel* tunnel = table_.find(id);
    if (displaced_.contains(id) && (tunnel == nullptr || !visit_displaced_tunnel(*tunnel))) {
      displaced_.erase(id);
    }
    if ((tunnel != nullptr && reviews_.lost.contains(id) && visit_lost_tunnel(*tunnel)) ||
        displaced_.contains(id)) {
      next_pass_time_ = std::min(next_pass_time_, get_now() + kRecoveryPassInterval);
    }
  }
  if (unvisited_.empty()) {
    claims_.run_due_work();
  }
}

// New claims cause a visit of only the tunnels that they concern.
void PathRecovery::start_pass() {
  if (claims_.has_claimed_edges()) {
    const std::vector<EdgeIndex> edges = claims_.take_claimed_edges();
    const std::vector<TunnelId> ids = table_.list_tunnels_on(edges);
    context_.budget.charge(ids.size());
    send_offers(edges, ids);
    std::ranges::copy_if(ids, std::back_inserter(unvisited_), [this](TunnelId id) {
      return !table_.find(id)->earlier_paths.routes.empty() && displaced_.insert(id).second;
    });
  }
  if (next_pass_time_ <= get_now()) {
    next_pass_time_ = kNever;
    unvisited_.assign(displaced_.begin(), displaced_.end());
    if (get_now() < end_time_) {
      std::ranges::copy_if(reviews_.lost | std::views::keys, std::back_inserter(unvisited_),
                           [this](TunnelId id) { return !displaced_.contains(id); });
    }
  }
}

void PathRecovery::send_offers(std::span<const EdgeIndex> edges, std::span<const TunnelId> ids) {
  absl::flat_hash_map<EdgeIndex, LinkOffer> offers;
  std::ranges::for_each(edges, [&](EdgeIndex edge) { offers.try_emplace(edge); });
  for (const TunnelId id : ids) {
    const Tunnel& tunnel = *table_.find(id);
    for (const LspRole role : {LspRole::kActive, LspRole::kStandby}) {
      if (const Lsp* lsp = tunnel.find_lsp(role); is_displaced(tunnel, lsp)) {
        const EdgeList kept_edges = list_earlier_edges(tunnel);
        for (const EdgeIndex edge : lsp->edges) {
          if (const auto offer = offers.find(edge);
              offer != offers.end() && std::ranges::count(kept_edges, edge) == 0) {
            const Mbps bandwidth_mbps = lsp->demand->spec.bandwidth_mbps;
            offer->second.offered_mbps += bandwidth_mbps;
            offer->second.assured_mbps += can_vacate(tunnel, role, edge) ? bandwidth_mbps : 0;
          }
        }
      }
    }
  }
  std::ranges::for_each(edges, [&](EdgeIndex edge) { claims_.send_offer(edge, offers[edge]); });
}

EdgeList PathRecovery::list_earlier_edges(const Tunnel& tunnel) const {
  EdgeList edges;
  for (const Route& route : tunnel.earlier_paths.routes) {
    std::ranges::copy(ted_.resolve_route(table_.get_own_id(), route), std::back_inserter(edges));
  }
  return edges;
}

// Only a claim that needs a release needs assured offers.
bool PathRecovery::can_vacate(const Tunnel& tunnel, LspRole role, EdgeIndex edge) const {
  const LinkClaim* claim = claims_.find_claim(edge);
  if (claim == nullptr || claim->release_priority == kStandbyClaimPriority || !tunnel.is_up()) {
    return false;
  }
  context_.budget.charge(kRecoveryVisitUnits);
  if (can_release(tunnel, role, claim->release_priority)) {
    return true;
  }
  const std::vector<Target> targets = list_targets(tunnel);
  return std::ranges::any_of(targets, [&](const Target& target) {
    return !target.is_degraded && (role == LspRole::kStandby || keeps_standby(tunnel, target, targets)) &&
           std::ranges::count(target.edges, edge) == 0 && is_assured(tunnel, target);
  });
}

bool PathRecovery::can_release(const Tunnel& tunnel, LspRole role, Priority priority) const {
  return tunnel.saved->spec.priority >= priority &&
         (role == LspRole::kStandby || (lifecycle_.can_switch(tunnel) && !is_standby_degraded(tunnel)));
}

bool PathRecovery::is_assured(const Tunnel& tunnel, const Target& target) const {
  return std::ranges::all_of(target.full_edges, [&](EdgeIndex edge) {
    const LinkClaim* claim = claims_.find_claim(edge);
    return claim != nullptr && ted_.get_bandwidth().get_free_mbps(edge) + claim->assured_mbps >=
                                   tunnel.saved->spec.bandwidth_mbps;
  });
}

std::vector<PathRecovery::Target> PathRecovery::list_targets(const Tunnel& tunnel) const {
  std::vector<Route> routes = tunnel.earlier_paths.routes;
  if (const auto* down = tunnel.state.find<tunnel_state::Down>();
      down != nullptr && !is_earlier_route(tunnel, down->last_path.route)) {
    routes.push_back(down->last_path.route);
  }
  std::erase_if(routes, [&](const Route& route) { return tunnel.holds_route(route); });
  std::vector<Target> targets;
  TunnelQuery query(*this, tunnel, *tunnel.saved);
  query.add_diversity();
  for (Route& route : routes) {
    EdgeList edges = ted_.resolve_route(table_.get_own_id(), route);
    query.level = AdmissionLevel::kIgnoreBandwidth;
    if (edges.size() != route.size() || check_path(ted_.get_bandwidth(), query, edges)) {
      continue;
    }
    query.level = AdmissionLevel::kUnreservedOnly;
    const EdgeFilter filter(ted_.get_bandwidth(), query);
    Target& target = targets.emplace_back(Target{std::move(route), std::move(edges)});
    for (const EdgeIndex edge : target.edges) {
      const EdgeVerdict verdict = filter.assess_edge(edge);
      if (verdict.rejection) {
        target.full_edges.push_back(edge);
      }
      const bool is_new = std::ranges::count(query.credits, edge, &Credit::edge) == 0;
      // The query admits the drained links of the standby path too.
      const bool is_new_drain =
          verdict.is_drained && tunnel.active && std::ranges::count(tunnel.active->edges, edge) == 0;
      target.is_degraded |=
          verdict.is_congested || is_new_drain || (is_new && ted_.get_graph().get_edge(edge).is_unstable);
    }
  }
  return targets;
}

bool PathRecovery::is_diverse_from_active(const Tunnel& tunnel, const Target& target) const {
  return assess_diversity(ted_.get_graph(), tunnel.active->edges, target.edges) == Diversity::kNode;
}

bool PathRecovery::keeps_standby(const Tunnel& tunnel, const Target& target,
                                 std::span<const Target> targets) const {
  const auto is_diverse = [&](const EdgeList& edges) {
    return assess_diversity(ted_.get_graph(), target.edges, edges) == Diversity::kNode;
  };
  const Lsp* standby = tunnel.find_standby();
  return standby == nullptr || is_diverse(standby->edges) ||
         std::ranges::any_of(targets, [&](const Target& other) {
           return other.full_edges.empty() && !other.is_degraded && is_diverse(other.edges);
         });
}

bool PathRecovery::can_move_active(const Tunnel& tunnel, const Target& target,
                                   std::span<const Target> targets, const LinkClaim& claim) const {
  return keeps_standby(tunnel, target, targets) ||
         (claim.is_release_useful && can_release(tunnel, LspRole::kStandby, claim.release_priority));
}

bool PathRecovery::visit_lost_tunnel(Tunnel& tunnel) {
  TimePoint& complete_since = reviews_.lost.at(tunnel.id);
  if (tunnel.earlier_paths.routes.empty() || (tunnel.active && !tunnel.lacks_standby()) ||
      complete_since < get_now() - kPathSettlingTime) {
    reviews_.lost.erase(tunnel.id);
    return false;
  }
  const std::vector<Target> targets = list_targets(tunnel);
  complete_since = targets.empty() ? kNever : std::min(complete_since, get_now());
  if (targets.empty() || end_time_ <= get_now()) {
    return false;
  }
  if (!tunnel.active) {
    recover_down_tunnel(tunnel, targets);
    return true;
  }
  if (tunnel.is_up() && tunnel.is_idle() && tunnel.make_standby_reason()->code != ReasonCode::kHeldDown) {
    const auto target = std::ranges::find_if(
        targets, [&](const Target& candidate) { return is_diverse_from_active(tunnel, candidate); });
    if (target != targets.end()) {
      move_or_claim(tunnel, *target, /*moves_standby=*/true, {get_now() + kLinkClaimLifetime});
    }
  }
  return true;
}

void PathRecovery::recover_down_tunnel(Tunnel& tunnel, std::span<const Target> targets) {
  Setup* setup = tunnel.reroute.get();
  if (setup == nullptr || !setup->is_in<setup_state::Blocked>()) {
    return;
  }
  // A tunnel that was down before the start waits for those that were up, until just before it would search.
  if (tunnel.state.find<tunnel_state::Down>()->last_path.route.empty() && setup->claiming_since != kNever &&
      get_now() < setup->started + kTopologySettlingTime &&
      get_now() + 2 * kRecoveryPassInterval < setup->timer) {
    return;
  }
  const auto target = std::ranges::find_if(targets, &EdgeList::empty, &Target::full_edges);
  if (target != targets.end()) {
    setup->suggested_route = target->route;
    setup->has_tried_suggestion = false;
    setups_.wake_setup(*setup);
  } else {
    const Priority priority = tunnel.saved->spec.priority;
    // A standby path gives way only once the hold-down is over, and a search has found no other path.
    claim_full_edges(tunnel, targets.front(),
                     {.expiry = get_now() + kLinkClaimLifetime,
                      .priority = priority,
                      .release_priority = priority,
                      .is_release_useful = true},
                     /*needs_release=*/setup->claiming_since == kNever);
  }
}

LinkClaim* PathRecovery::find_claim(const Lsp& lsp, std::span<const EdgeIndex> kept_edges) const {
  LinkClaim* best_claim = nullptr;
  for (const EdgeIndex edge : lsp.edges) {
    if (LinkClaim* claim = claims_.find_claim(edge);
        claim != nullptr && get_now() < claim->covered_until && std::ranges::count(kept_edges, edge) == 0 &&
        (best_claim == nullptr || std::tie(claim->release_mbps, claim->expiry) >
                                      std::tie(best_claim->release_mbps, best_claim->expiry))) {
      best_claim = claim;
    }
  }
  return best_claim;
}

bool PathRecovery::visit_displaced_tunnel(Tunnel& tunnel) {
  const Lsp* standby = tunnel.find_standby();
  if (!tunnel.is_up() || (find_claim(*tunnel.active, {}) == nullptr &&
                          (standby == nullptr || find_claim(*standby, {}) == nullptr))) {
    return false;
  }
  if (!tunnel.is_idle()) {
    return true;
  }
  const bool is_active_displaced = is_displaced(tunnel, tunnel.find_lsp(LspRole::kActive));
  const bool is_standby_displaced = is_displaced(tunnel, standby);
  bool is_waiting = false;
  const std::vector<Target> targets =
      is_active_displaced || is_standby_displaced ? list_targets(tunnel) : std::vector<Target>();
  for (const Target& target : targets) {
    const LinkClaim* claim = is_active_displaced ? find_claim(*tunnel.active, target.edges) : nullptr;
    bool moves_standby = false;
    if (claim == nullptr && is_standby_displaced) {
      // If the active LSP is in the way of the standby, it moves first.
      moves_standby = is_diverse_from_active(tunnel, target);
      claim = moves_standby || is_active_displaced ? find_claim(*standby, target.edges) : nullptr;
    }
    if (claim == nullptr || target.is_degraded ||
        (!moves_standby && !can_move_active(tunnel, target, targets, *claim))) {
      continue;
    }
    is_waiting = true;
    LinkClaim next_claim = *claim;
    ++next_claim.depth;
    move_or_claim(tunnel, target, moves_standby, next_claim);
    if (tunnel.reroute) {
      schedule_reoptimization(tunnel, claim->expiry);
      return true;
    }
  }
  return leave_claimed_link(tunnel, LspRole::kActive) || leave_claimed_link(tunnel, LspRole::kStandby) ||
         is_waiting;
}

// The claim may be in vain, so the tunnel looks for a shorter path once it has ended.
void PathRecovery::schedule_reoptimization(Tunnel& tunnel, TimePoint time) {
  tunnel.reoptimization_time = time;
  tunnel.reoptimization_gain_percent = kMinGainPercent;
  reviews_.deferred.emplace(time, tunnel.id);
}

// Tunnels may hold each other's earlier paths. So an LSP that cannot return takes any path without claimed
// links, and without one a protected tunnel gives it up.
bool PathRecovery::leave_claimed_link(Tunnel& tunnel, LspRole role) {
  const Lsp* lsp = tunnel.find_lsp(role);
  LinkClaim* claim = is_displaced(tunnel, lsp) ? find_claim(*lsp, list_earlier_edges(tunnel)) : nullptr;
  if (claim == nullptr || claim->release_mbps == 0) {
    return false;
  }
  const bool is_standby = role == LspRole::kStandby;
  TunnelQuery query(*this, tunnel, *tunnel.saved);
  query.add_diversity();
  query.exclude_edges(claims_.list_claimed_edges());
  query.level = AdmissionLevel::kUncongested;
  const Lsp* other = tunnel.find_lsp(is_standby ? LspRole::kActive : LspRole::kStandby);
  if (const std::optional<Path> path = find_disjoint_path(ted_.get_finder(), ted_.get_bandwidth(), query,
                                                          other != nullptr ? other->edges : EdgeList())) {
    start_move(tunnel, ted_.make_route(path->edges), is_standby);
    schedule_reoptimization(tunnel, claim->expiry);
  } else if (claim->is_release_useful && can_release(tunnel, role, claim->release_priority)) {
    if (!is_standby) {
      lifecycle_.switch_to_standby(tunnel, "to leave the bandwidth of a tunnel that is down");
    }
    lifecycle_.handle_standby_lost(
        tunnel, {ReasonCode::kInsufficientBandwidth, "it held the bandwidth of a tunnel that is down"});
  } else {
    return false;
  }
  claim->release_mbps -= std::min(claim->release_mbps, tunnel.saved->spec.bandwidth_mbps);
  return true;
}

bool PathRecovery::is_standby_degraded(const Tunnel& tunnel) const {
  const EdgeList& edges = tunnel.find_lsp(LspRole::kStandby)->edges;
  TunnelQuery query(*this, tunnel, *tunnel.saved);
  query.level = AdmissionLevel::kUnreservedOnly;
  query.leaves_congested_links = true;
  const EdgeFilter filter(ted_.get_bandwidth(), query);
  return ted_.count_drained(edges) > 0 || std::ranges::any_of(edges, [&](EdgeIndex edge) {
           return ted_.get_graph().get_edge(edge).is_unstable || filter.assess_edge(edge).is_congested;
         });
}

void PathRecovery::start_move(Tunnel& tunnel, Route route, bool moves_standby) {
  tunnel.earlier_paths.change_time = get_now();  // The move belongs to the series that it undoes.
  setups_.add_setup(tunnel, {.kind = SetupKind::kRecoveryMove,
                             .suggested_route = std::move(route),
                             .moves_standby = moves_standby});
}

void PathRecovery::move_or_claim(Tunnel& tunnel, const Target& target, bool moves_standby,
                                 const LinkClaim& claim) {
  if (target.full_edges.empty()) {
    start_move(tunnel, target.route, moves_standby);
  } else {
    claim_full_edges(tunnel, target, claim, /*needs_release=*/claim.release_mbps > 0);
  }
}

// The records may be stale, so an owner first confirms that its link is full. The claim of a link that has
// got room stays in force until the whole path has.
void PathRecovery::claim_full_edges(const Tunnel& tunnel, const Target& target, LinkClaim claim,
                                    bool needs_release) {
  const TunnelSpec& spec = tunnel.saved->spec;
  LedgerQueries& queries = ted_.get_ledger_queries();
  claim.is_release_useful &= needs_release && is_assured(tunnel, target);
  for (const EdgeIndex edge : target.edges) {
    Mbps missing_mbps = 0;
    if (std::ranges::count(target.full_edges, edge) > 0) {
      queries.request_report(edge, get_now() - kRecoveryPassInterval);
      const LedgerReport* report = queries.find_report(edge, get_now() - kMaxEvidenceAge);
      missing_mbps =
          report != nullptr ? std::max<Mbps>(spec.bandwidth_mbps - report->unreserved_mbps.back(), 0) : 0;
    }
    if (missing_mbps > 0 || claims_.has_sent_claim(edge)) {
      claim.release_mbps = needs_release ? missing_mbps : 0;
      claim.missing_mbps = missing_mbps;
      claim.covered_until = TimePoint::min();
      claim.assured_mbps = 0;
      claims_.send_claim(edge, claim);
    }
  }
}

}  // namespace pomona
