#include "core/tunnels/tunnel.h"

#include <algorithm>

namespace pomona {

std::shared_ptr<const Demand> make_demand(RouterId head_end, TunnelSpec spec) {
  auto demand = std::make_shared<Demand>();
  demand->tail_end = make_router_id(spec.tail_end);
  if (spec.constraints != Constraints{}) {
    demand->constraints = std::make_shared<ResolvedConstraints>(resolve_constraints(spec.constraints));
  }
  if (!spec.constraints.diverse_from.empty()) {
    demand->diverse_from = make_tunnel_id(head_end, spec.constraints.diverse_from);
  }
  demand->spec = std::move(spec);
  return demand;
}

SetupGoal make_request_goal(const Tunnel* tunnel, std::shared_ptr<const Demand> demand,
                            const std::optional<RestoreOptions>& restore) {
  SetupGoal goal{restore ? SetupKind::kBackupRequest : SetupKind::kRequest, std::move(demand)};
  goal.requires_free_path = restore && restore->requires_free_path.value_or(false);
  goal.moves_standby = goal.requires_free_path && restore->standby_path && tunnel != nullptr &&
                       tunnel->find_standby() != nullptr;
  if (goal.moves_standby && restore->standby_path->size() <= kMaxHopCount) {
    std::ranges::transform(*restore->standby_path, std::back_inserter(goal.suggested_standby_route),
                           make_link_id);
  }
  if (restore && !restore->path.empty()) {
    std::ranges::transform(restore->path, std::back_inserter(goal.suggested_route), make_link_id);
  } else if (tunnel != nullptr && tunnel->active &&
             goal.demand->spec.bandwidth_mbps <= tunnel->saved->spec.bandwidth_mbps) {
    goal.route_source = RouteSource::kActiveLsp;
  }
  return goal;
}

void ReleasedBandwidth::add_lsp(const Lsp& lsp, TimePoint now, const Timers& timers) {
  credits_.reserve(lsp.edges.size());
  for (const EdgeIndex edge : lsp.edges) {
    add_credit({edge, lsp.demand->spec.bandwidth_mbps, lsp.demand->spec.priority}, now, timers);
  }
}

void ReleasedBandwidth::add_credit(const Credit& credit, TimePoint now, const Timers& timers) {
  if (std::exchange(expiry_, now + get_max_ted_lag(timers)) <= now) {
    credits_.clear();
  }
  const auto known = std::ranges::find(credits_, credit.edge, &Credit::edge);
  Credit& merged = known == credits_.end() ? credits_.emplace_back(credit) : *known;
  merged.bandwidth_mbps = std::max(merged.bandwidth_mbps, credit.bandwidth_mbps);
  merged.priority = std::min(merged.priority, credit.priority);
}

const Lsp* Tunnel::find_lsp(LspRole role) const {
  if (role == LspRole::kActive) {
    return active ? &*active : nullptr;
  }
  if (role == LspRole::kUncommitted) {
    return uncommitted.get();
  }
  if (role == LspRole::kReroute || role == LspRole::kChange) {
    const Setup* setup = find_setup(role);
    return setup != nullptr && setup->lsp ? &*setup->lsp : nullptr;
  }
  if (role == LspRole::kStandby || !standby) {
    return find_standby();
  }
  const std::optional<Lsp>& lsp =
      role == LspRole::kChangeStandby ? standby->change_lsp : standby->reroute_lsp;
  return lsp ? &*lsp : nullptr;
}

Standby& Tunnel::get_or_add_standby() {
  if (!standby) {
    standby = std::make_unique<Standby>();
  }
  return *standby;
}

void Tunnel::record_path_change(TimePoint now) {
  if (active && (earlier_paths.routes.empty() || earlier_paths.change_time + kPathSettlingTime <= now)) {
    earlier_paths.routes = {active->route};
    if (const Lsp* lsp = find_standby()) {
      earlier_paths.routes.push_back(lsp->route);
    }
  }
  earlier_paths.change_time = now;
}

bool Tunnel::holds_route(const Route& route) const {
  const Lsp* lsp = find_standby();
  return (active && active->route == route) || (lsp != nullptr && lsp->route == route);
}

std::optional<Reason> Tunnel::make_standby_reason() const {
  if (!is_protected() || !is_up() || find_ready_standby() != nullptr) {
    return std::nullopt;
  }
  const auto* missing = std::get_if<standby_state::Missing>(&standby->state);
  return missing != nullptr ? missing->reason : make_unconfirmed_reason();
}

const Lsp* Tunnel::find_lsp_on(LinkId link) const {
  for (const Lsp* lsp : {find_lsp(LspRole::kActive), find_lsp(LspRole::kStandby)}) {
    if (lsp != nullptr && std::ranges::count(lsp->route, link) > 0) {
      return lsp;
    }
  }
  return nullptr;
}

std::optional<LspRole> Tunnel::find_role(LspId lsp) const {
  std::optional<LspRole> match;
  for_each_lsp([&](const Lsp& own, LspRole role) {
    if (own.id == lsp) {
      match = role;
    }
  });
  return match;
}

}  // namespace pomona
