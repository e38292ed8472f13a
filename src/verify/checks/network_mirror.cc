#include "verify/checks/network_mirror.h"

namespace pomona::verify {

NetworkMirror::NetworkMirror(const NetworkGraph& graph)
    : graph_(graph),
      faults_(graph.get_topology()),
      routers_(graph.get_router_count()),
      links_(graph.get_link_count()),
      directions_(graph.get_direction_count()),
      head_end_tunnels_(graph.get_router_count()),
      drain_ends_(graph.get_link_count()) {}

void NetworkMirror::apply_actions(UnixTime time, std::span<const WorkloadAction> actions) {
  for (const WorkloadAction& action : actions) {
    faults_.apply_action(action);
    if (const auto* load = std::get_if<SetLoadAction>(&action)) {
      const DirectionIndex direction =
          graph_.find_direction(graph_.find_router(load->from).value(), load->link).value();
      set_totals(direction, directions_[direction].reserved_mbps, load->load_mbps);
    } else if (const auto* drain = std::get_if<DrainAction>(&action)) {
      apply_drain(time, *drain);
    } else {
      update_fault_starts(time, action);
      update_process_states(time);
      for (LinkIndex index = 0; index < links_.size(); ++index) {
        if (MirroredLink& link = links_[index]; link.is_live != faults_.is_link_live(index)) {
          link.is_live = !link.is_live;
          link.live_changed = time;
          link.last_failure = link.is_live ? link.last_failure : time;
        }
      }
    }
  }
}

void NetworkMirror::apply_gap(RouterIndex router) {
  routers_[router].links_exact_after = kEndOfTime;
  routers_[router].tunnels_exact_after = kEndOfTime;
}

void NetworkMirror::apply_snapshot(UnixTime time, const LinksSnapshot& snapshot) {
  routers_[snapshot.router].links_exact_after = snapshot.answered;
  for (const LinkView& link : snapshot.links) {
    const auto direction = graph_.find_direction(snapshot.router, link.name);
    if (!direction) {
      continue;
    }
    MirroredDirection& state = directions_[*direction];
    state.reservations.clear();
    for (const ReservationView& reservation : link.reservations) {
      const TunnelId id =
          make_tunnel_id(make_router_id(reservation.tunnel.head_end), reservation.tunnel.name);
      state.reservations[id] = reservation.bandwidth_mbps;
    }
    set_committed(time, *direction, link.reserved_mbps, 0);
    state.adjacency_up_since = link.is_up ? time : kEndOfTime;
  }
}

void NetworkMirror::apply_snapshot(const TunnelsSnapshot& snapshot) {
  routers_[snapshot.router].tunnels_exact_after = snapshot.answered;
  remove_tunnels(snapshot.router);
  for (const TunnelView& view : snapshot.tunnels) {
    set_tunnel(graph_.get_tunnel_id(snapshot.router, view.name),
               {.name = view.name,
                .head_end = snapshot.router,
                .bandwidth_mbps = view.spec.bandwidth_mbps,
                .priority = view.spec.priority,
                .cause = ChangeCause::kStart,
                .changed = view.path_changed,
                .path = graph_.resolve_path(snapshot.router, view.path).value_or(Path()),
                .standby_path = graph_.resolve_path(snapshot.router, view.standby_path).value_or(Path())});
  }
}

void NetworkMirror::apply_ledger_event(UnixTime time, DirectionIndex direction, const LedgerEvent& event) {
  MirroredDirection& state = directions_[direction];
  set_committed(time, direction,
                state.reserved_mbps + event.bandwidth_mbps - get_reservation(direction, event.tunnel),
                event.claimed_mbps);
  if (event.bandwidth_mbps == 0) {
    state.reservations.erase(event.tunnel);
  } else {
    state.reservations[event.tunnel] = event.bandwidth_mbps;
  }
}

void NetworkMirror::set_adjacency(UnixTime time, DirectionIndex direction, bool is_up) {
  directions_[direction].adjacency_up_since = is_up ? time : kEndOfTime;
  if (!is_up) {
    links_[get_link_index(direction)].last_failure = time;
  }
}

void NetworkMirror::set_tunnel(TunnelId id, MirroredTunnel tunnel) {
  head_end_tunnels_[tunnel.head_end].insert(id);
  for (const Path* path : {&tunnel.path, &tunnel.standby_path}) {
    for (const DirectionIndex direction : *path) {
      if (std::vector<DirectionIndex>& used = used_directions_[id];
          std::ranges::count(used, direction) == 0) {
        used.push_back(direction);
      }
    }
  }
  tunnels_[id] = std::move(tunnel);
}

void NetworkMirror::remove_tunnel(TunnelId id) {
  used_directions_.erase(id);
  if (const auto node = tunnels_.extract(id)) {
    head_end_tunnels_[node.mapped().head_end].erase(id);
  }
}

const MirroredTunnel* NetworkMirror::find_tunnel(TunnelId id) const {
  const auto match = tunnels_.find(id);
  return match == tunnels_.end() ? nullptr : &match->second;
}

bool NetworkMirror::may_have_used(TunnelId id, DirectionIndex direction) const {
  const auto used = used_directions_.find(id);
  return used == used_directions_.end() || std::ranges::count(used->second, direction) > 0;
}

bool NetworkMirror::is_outage(TunnelId id, const TunnelEvent& event) const {
  const MirroredTunnel* tunnel = find_tunnel(id);
  const bool is_restored =
      event.cause == ChangeCause::kRestoration || event.cause == ChangeCause::kLinkFailure;
  return (event.state == TunnelState::kDown || is_restored) && tunnel != nullptr && !tunnel->path.empty();
}

bool NetworkMirror::is_running(std::string_view router) const {
  const auto index = graph_.find_router(router);
  return index && routers_[*index].state == ProcessState::kRunning;
}

Mbps NetworkMirror::get_reservation(DirectionIndex direction, TunnelId tunnel) const {
  const auto& reservations = directions_[direction].reservations;
  const auto match = reservations.find(tunnel);
  return match == reservations.end() ? 0 : match->second;
}

LinkUsage NetworkMirror::get_usage() const {
  LinkUsage usage;
  for (const MirroredLink& link : links_) {
    usage.is_live.push_back(link.is_live);
  }
  for (const MirroredDirection& direction : directions_) {
    usage.reserved_mbps.push_back(direction.reserved_mbps);
    usage.load_mbps.push_back(direction.load_mbps);
  }
  return usage;
}

bool NetworkMirror::was_drained(LinkIndex link, UnixTime since) const {
  return std::ranges::any_of(drain_ends_[link], [&](const auto& drain) { return drain.second >= since; });
}

UnixTime NetworkMirror::get_usable_since(DirectionIndex direction) const {
  const MirroredLink& link = links_[get_link_index(direction)];
  return std::max({link.is_live ? link.live_changed : kEndOfTime, directions_[direction].adjacency_up_since,
                   directions_[get_reverse_direction(direction)].adjacency_up_since,
                   routers_[graph_.get_direction(direction).from].links_exact_after});
}

bool NetworkMirror::has_had_capacity(DirectionIndex direction, UnixTime start, Mbps bandwidth_mbps) const {
  const MirroredDirection& state = directions_[direction];
  if (get_usable_since(direction) > start || was_drained(get_link_index(direction), start)) {
    return false;
  }
  const auto peak = std::ranges::lower_bound(state.recent_peaks, std::pair(start, Mbps{0}));
  const Mbps peak_mbps =
      std::max(state.reserved_mbps + state.claimed_mbps, peak == state.recent_peaks.end() ? 0 : peak->second);
  return peak_mbps + bandwidth_mbps <= graph_.get_direction(direction).reservable_mbps;
}

// `faults_` includes `action`, and `routers_` does not yet.
void NetworkMirror::update_fault_starts(UnixTime time, const WorkloadAction& action) {
  const auto* resume = std::get_if<ResumeRouterAction>(&action);
  const MirroredRouter* router =
      resume == nullptr ? nullptr : &routers_[graph_.find_router(resume->router).value()];
  for (const std::size_t link : find_fault_links(action, faults_.get_index())) {
    std::vector<UnixTime>& starts = links_[link].fault_starts;
    if (faults_.is_link_live(link)) {
      starts.clear();
    } else if (starts.empty() || std::holds_alternative<CutAction>(action) ||
               std::holds_alternative<KillRouterAction>(action) ||
               std::holds_alternative<PauseRouterAction>(action)) {
      starts.push_back(time);
    } else if (router != nullptr && router->state == ProcessState::kPaused && starts.size() > 1 &&
               has_kept_adjacency(static_cast<LinkIndex>(link), router->state_changed)) {
      if (const auto pause = std::ranges::find(starts, router->state_changed); pause != starts.end()) {
        starts.erase(pause);
      }
    }
  }
}

bool NetworkMirror::has_kept_adjacency(LinkIndex link, UnixTime since) const {
  const DirectionIndex direction = 2 * link;
  return std::max(directions_[direction].adjacency_up_since,
                  directions_[get_reverse_direction(direction)].adjacency_up_since) <= since;
}

void NetworkMirror::update_process_states(UnixTime time) {
  for (RouterIndex index = 0; index < routers_.size(); ++index) {
    if (MirroredRouter& router = routers_[index]; router.state != faults_.get_process_state(index)) {
      router.state = faults_.get_process_state(index);
      router.state_changed = time;
      if (router.state == ProcessState::kDead) {
        clear_router(time, index);
      }
    }
  }
}

void NetworkMirror::clear_router(UnixTime time, RouterIndex router) {
  routers_[router].links_exact_after = time;
  routers_[router].tunnels_exact_after = time;
  remove_tunnels(router);
  for (const DirectionIndex direction : graph_.get_outgoing(router)) {
    directions_[direction].reservations.clear();
    directions_[direction].adjacency_up_since = kEndOfTime;
    set_committed(time, direction, 0, 0);
  }
}

void NetworkMirror::remove_tunnels(RouterIndex head_end) {
  for (const TunnelId id : std::exchange(head_end_tunnels_[head_end], {})) {
    tunnels_.erase(id);
  }
}

void NetworkMirror::set_committed(UnixTime time, DirectionIndex direction, Mbps reserved_mbps,
                                  Mbps claimed_mbps) {
  MirroredDirection& state = directions_[direction];
  if (const Mbps previous_mbps = state.reserved_mbps + state.claimed_mbps;
      reserved_mbps + claimed_mbps < previous_mbps) {
    auto& peaks = state.recent_peaks;
    while (!peaks.empty() && peaks.back().second <= previous_mbps) {
      peaks.pop_back();
    }
    peaks.erase(peaks.begin(), std::ranges::lower_bound(peaks, std::pair(time - kPeakRetention, Mbps{0})));
    peaks.emplace_back(time, previous_mbps);
  }
  state.claimed_mbps = claimed_mbps;
  set_totals(direction, reserved_mbps, state.load_mbps);
}

void NetworkMirror::set_totals(DirectionIndex direction, Mbps reserved_mbps, Mbps load_mbps) {
  MirroredDirection& state = directions_[direction];
  total_excess_mbps_ += graph_.compute_excess(direction, reserved_mbps + load_mbps) -
                        graph_.compute_excess(direction, state.reserved_mbps + state.load_mbps);
  total_load_mbps_ += load_mbps - state.load_mbps;
  state.reserved_mbps = reserved_mbps;
  state.load_mbps = load_mbps;
}

void NetworkMirror::apply_drain(UnixTime time, const DrainAction& action) {
  // An undrain that a dead or paused router misses leaves its drain in force.
  const TopologyIndex& index = faults_.get_index();
  const bool has_ended = !action.is_drained &&
                         std::ranges::all_of(find_drain_routers(action.drain, graph_.get_topology(), index),
                                             [&](const std::string& name) { return is_running(name); });
  for (const std::size_t link : find_drain_links(action.drain, index)) {
    drain_ends_[link][action.drain] = has_ended ? time : kEndOfTime;
  }
}

}  // namespace pomona::verify
