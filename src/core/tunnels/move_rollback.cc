#include "core/tunnels/move_rollback.h"

#include "core/paths/diverse_pair.h"
#include "core/paths/path_check.h"
#include "core/tunnels/tunnel_query.h"

namespace pomona {
namespace {

constexpr Duration kRollbackRetryInterval = std::chrono::seconds(1);
// A reload is pending for at most 14 s, and the bandwidth record of its end follows.
constexpr Duration kCapacityRollbackLifetime = std::chrono::seconds(17);

}  // namespace

void MoveRollback::handle_move_reserved(const Setup& move) {
  if (move.kind != SetupKind::kCapacityMove && move.kind != SetupKind::kCapacityRollback) {
    return;
  }
  const Tunnel& tunnel = *move.tunnel;
  Rollback rollback;
  if (const auto entry = reviews_.rollbacks.find(tunnel.id);
      entry != reviews_.rollbacks.end() && entry->second.reservable_mbps && is_valid(tunnel, entry->second)) {
    rollback = entry->second;
  } else if (move.kind == SetupKind::kCapacityMove) {
    rollback.routes = {tunnel.active->route};
    if (const Lsp* standby = tunnel.find_standby()) {
      rollback.routes.push_back(standby->route);
    }
    rollback.reservable_mbps = sum_reservable_mbps(rollback.routes);
  } else {
    return;
  }
  rollback.change_time = get_now();
  rollback.time = get_now() + kRollbackRetryInterval;
  if (move.kind == SetupKind::kCapacityMove) {
    rollback.expiry = get_now() + kCapacityRollbackLifetime;
    handle_capacity_request();
  } else {
    success_time_ = get_now();
  }
  reviews_.set_rollback(tunnel.id, std::move(rollback));
}

void MoveRollback::handle_capacity_request() {
  next_probe_time_ = get_now() + kRollbackRetryInterval;
  success_time_ = TimePoint::min();
}

bool MoveRollback::may_start_attempt(const Rollback& rollback) {
  if (!rollback.reservable_mbps || get_now() < success_time_ + 2 * kRollbackRetryInterval) {
    return true;
  }
  if (get_now() < next_probe_time_ || setups_.has_queued_setups()) {
    return false;
  }
  next_probe_time_ = get_now() + kRollbackRetryInterval;
  return true;
}

void MoveRollback::run_due_work() {
  for (WorkShare share(context_.budget, 2); get_next_deadline() <= get_now() && share.take_step();) {
    const TunnelId id = reviews_.rollback_times.extract(reviews_.rollback_times.begin()).value().second;
    Rollback rollback = std::move(reviews_.rollbacks.extract(id).mapped());
    if (Tunnel* tunnel = table_.find(id); tunnel != nullptr && is_valid(*tunnel, rollback) &&
                                          start_move(*tunnel, rollback) && get_now() < rollback.expiry) {
      rollback.time = get_now() + kRollbackRetryInterval;
      reviews_.set_rollback(id, std::move(rollback));
    }
  }
}

Mbps MoveRollback::sum_reservable_mbps(std::span<const Route> routes) const {
  Mbps sum_mbps = 0;
  for (const Route& route : routes) {
    for (const EdgeIndex edge : ted_.resolve_route(table_.get_own_id(), route)) {
      sum_mbps += ted_.get_graph().get_details(edge).reservable_mbps;
    }
  }
  return sum_mbps;
}

bool MoveRollback::is_valid(const Tunnel& tunnel, const Rollback& rollback) const {
  return tunnel.active && tunnel.earlier_paths.change_time == rollback.change_time &&
         (!rollback.reservable_mbps || rollback.reservable_mbps == sum_reservable_mbps(rollback.routes));
}

bool MoveRollback::start_move(Tunnel& tunnel, const Rollback& rollback) {
  const std::array<const Lsp*, 2> lsps{&*tunnel.active, tunnel.find_standby()};
  // A write of a partner may be the repeat of the request that has moved the tunnel.
  const bool is_busy = !tunnel.is_up() || !tunnel.is_idle() || tunnel.change ||
                       !tunnel.move_requests.empty() ||
                       std::ranges::any_of(table_.find_partners(tunnel.id),
                                           [](const Tunnel* partner) { return partner->change != nullptr; });
  TunnelQuery query(*this, tunnel, *tunnel.saved);
  query.add_diversity();
  query.level = AdmissionLevel::kUncongested;
  // The paths after the move, by the index in `lsps`. Both move together if both old routes have room.
  std::array<EdgeList, 2> paths;
  std::vector<Route> routes;
  bool has_left_route = false;
  bool moves_active = false;
  for (std::size_t index = 0; index < lsps.size() && lsps[index] != nullptr; ++index) {
    paths[index] = lsps[index]->edges;
    if (index >= rollback.routes.size() || lsps[index]->route == rollback.routes[index]) {
      continue;
    }
    has_left_route = true;
    if (EdgeList edges = ted_.resolve_route(table_.get_own_id(), rollback.routes[index]);
        !check_path(ted_.get_bandwidth(), query, edges)) {
      paths[index] = std::move(edges);
      routes.push_back(rollback.routes[index]);
      moves_active |= index == 0;
    }
  }
  if (!is_busy && !routes.empty() &&
      assess_diversity(ted_.get_graph(), paths.front(), paths.back()) == Diversity::kNode &&
      may_start_attempt(rollback)) {
    setups_.add_setup(
        tunnel, {.kind = rollback.reservable_mbps ? SetupKind::kCapacityRollback : SetupKind::kPartnerMove,
                 .suggested_route = routes.front(),
                 .suggested_standby_route = routes.size() > 1 ? routes.back() : Route(),
                 .moves_standby = !moves_active});
  }
  return has_left_route;
}

}  // namespace pomona
