#include "verify/checks/history_checker.h"

#include <fmt/core.h>

#include "core/model/overloaded.h"

namespace pomona::verify {

HistoryChecker::HistoryChecker(const NetworkGraph& graph, const CheckerOptions& options, ViolationLog& log)
    : graph_(graph),
      options_(options),
      log_(log),
      mirror_(graph),
      paths_(mirror_, options_, log),
      requests_(mirror_, options_, log) {}

void HistoryChecker::process_item(UnixTime time, const HistoryItem& item) {
  advance_time(time);
  std::visit(Overloaded{
                 [&](const RouterEvent& event) { handle_router_event(time, event); },
                 [&](const InjectedActions& actions) { handle_actions(time, actions); },
                 [&](const ClientCall& call) {
                   last_input_ = time;
                   requests_.handle_call(time, call);
                 },
                 [&](const ClientReply& reply) {
                   last_input_ = time;
                   requests_.handle_reply(time, reply);
                 },
                 [&](const EventGap& gap) { mirror_.apply_gap(gap.router); },
                 [&](const LinksSnapshot& snapshot) { mirror_.apply_snapshot(time, snapshot); },
                 [&](const TunnelsSnapshot& snapshot) { handle_snapshot(time, snapshot); },
                 [&](const DigestSweep& sweep) { check_digests(time, sweep); },
             },
             item);
}

void HistoryChecker::advance_time(UnixTime time) {
  paths_.run_deadlines(time);
  requests_.run_deadlines(time);
}

void HistoryChecker::finish_history(UnixTime time) {
  advance_time(time + Duration(1));
  requests_.finish_history(time);
}

std::vector<RoutedTunnel> HistoryChecker::collect_tunnels(
    absl::FunctionRef<bool(const MirroredTunnel&)> is_selected) const {
  const auto get_constraints = [&](TunnelId id, const MirroredTunnel& tunnel) {
    const auto specs = requests_.get_possible_specs(tunnel.head_end, id);
    return specs.empty() ? Constraints() : specs.back()->constraints;
  };
  std::set<TunnelId> ids;
  for (const auto& [id, tunnel] : mirror_.get_tunnels()) {
    if (!tunnel.path.empty() && is_selected(tunnel)) {
      ids.insert(id);
    }
  }
  for (const auto& [referrer, referenced] : requests_.get_diverse_pairs()) {
    if (ids.contains(referrer) || ids.contains(referenced)) {
      ids.insert({referrer, referenced});
    }
  }
  std::vector<RoutedTunnel> tunnels;
  for (const TunnelId id : ids) {
    if (const MirroredTunnel* tunnel = mirror_.find_tunnel(id); tunnel != nullptr && !tunnel->path.empty()) {
      tunnels.push_back({tunnel->name, tunnel->head_end, graph_.get_direction(tunnel->path.back()).to,
                         tunnel->bandwidth_mbps, tunnel->priority, get_constraints(id, *tunnel),
                         tunnel->path});
    }
  }
  return tunnels;
}

void HistoryChecker::handle_router_event(UnixTime time, const RouterEvent& entry) {
  ++findings_.event_count;
  if (mirror_.get_router(entry.router).state == ProcessState::kDead) {
    return;  // The event happened between the entry of the kill and the delivery of the signal.
  }
  std::visit(Overloaded{
                 [&](const TunnelEvent& event) { handle_tunnel_event(time, entry.router, event); },
                 [&](const LedgerEvent& event) { handle_ledger_event(time, entry.router, event); },
                 [&](const AdjacencyEvent& event) { handle_adjacency_event(time, entry.router, event); },
                 [&](const AlarmEvent& event) { ++findings_.alarm_counts[event.code]; },
                 [](const CongestionEvent& /*derived from the ledgers instead*/) {},
             },
             entry.event);
}

void HistoryChecker::handle_tunnel_event(UnixTime time, RouterIndex router, const TunnelEvent& event) {
  const TunnelId id = graph_.get_tunnel_id(router, event.name);
  if (event.state == TunnelState::kDeleted) {
    paths_.reset_tunnel(id);
    mirror_.remove_tunnel(id);
    return;
  }
  findings_.outage_count += mirror_.is_outage(id, event) ? 1 : 0;
  MirroredTunnel tunnel{event.name, router, event.bandwidth_mbps, event.priority, event.cause, time};
  if (event.state == TunnelState::kUp) {
    tunnel.path = graph_.resolve_path(router, event.path).value_or(Path());
    if (tunnel.path.empty()) {
      log_.add_violation(kUpMeansUp,
                         fmt::format("{} is reported up on links that form no path from its head-end",
                                     graph_.format_tunnel(router, event.name)),
                         time);
    } else {
      check_constraints(time, id, tunnel);
    }
  }
  if (const MirroredTunnel* previous = mirror_.find_tunnel(id);
      previous == nullptr || previous->path != tunnel.path) {
    paths_.reset_tunnel(id);
  }
  mirror_.set_tunnel(id, std::move(tunnel));
  paths_.check_tunnel(time, id);
}

void HistoryChecker::check_constraints(UnixTime time, TunnelId id, const MirroredTunnel& tunnel) {
  if (options_.allows_reconfiguration) {
    return;
  }
  std::optional<std::string> error;
  for (const TunnelSpec* spec : requests_.get_possible_specs(tunnel.head_end, id)) {
    error = find_path_error(graph_, tunnel.path, *spec);
    if (!error) {
      return;
    }
  }
  if (error) {
    log_.add_violation(kConstraints,
                       fmt::format("{}: {}", graph_.format_tunnel(tunnel.head_end, tunnel.name), *error),
                       time);
  }
}

void HistoryChecker::handle_ledger_event(UnixTime time, RouterIndex router, const LedgerEvent& event) {
  findings_.last_state_change = time;
  const auto direction = graph_.find_direction(router, event.link);
  if (!direction) {
    log_.add_violation(kNoOverbooking,
                       fmt::format("{} reserves on the link with ID {}, which it does not own",
                                   graph_.get_router_name(router), format_hex(to_integer(event.link))),
                       time);
    return;
  }
  const Mbps previous_mbps = mirror_.get_reservation(*direction, event.tunnel);
  mirror_.apply_ledger_event(time, *direction, event);
  const bool is_exact = mirror_.get_router(router).links_exact_after < time;
  const Mbps sum_mbps = is_exact ? mirror_.get_direction(*direction).reserved_mbps : event.reserved_mbps;
  const Mbps limit_mbps = options_.allows_reconfiguration ? event.reservable_mbps
                                                          : graph_.get_direction(*direction).reservable_mbps;
  if (sum_mbps > limit_mbps || sum_mbps != event.reserved_mbps) {
    log_.add_violation(
        kNoOverbooking,
        fmt::format("{}: reservations sum to {} Mbit/s, reserved_mbps is {}, reservable_mbps is {}",
                    graph_.format_direction(*direction), sum_mbps, event.reserved_mbps, limit_mbps),
        time);
  }
  if (const MirroredTunnel* tunnel = mirror_.find_tunnel(event.tunnel);
      event.bandwidth_mbps != previous_mbps && tunnel != nullptr &&
      std::ranges::count(tunnel->path, *direction) > 0) {
    paths_.check_tunnel(time, event.tunnel);
  }
}

void HistoryChecker::handle_adjacency_event(UnixTime time, RouterIndex router, const AdjacencyEvent& event) {
  findings_.last_state_change = time;
  const auto direction = graph_.find_direction(router, event.link);
  if (!direction) {
    return;
  }
  // A connection that dropped anything stays silent after the repair, so each end may still time out.
  const Duration aftermath = 2 * (options_.timers.hold_time + options_.timers.keepalive_interval);
  const MirroredLink& link = mirror_.get_link(get_link_index(*direction));
  const bool was_up =
      mirror_.get_direction(*direction).adjacency_up_since != kEndOfTime &&
      mirror_.get_direction(get_reverse_direction(*direction)).adjacency_up_since != kEndOfTime;
  if (!event.is_up && was_up && link.is_live && time > link.live_changed + aftermath) {
    findings_.unexpected_adjacency_losses.push_back(
        {time, fmt::format("{}: {}", graph_.format_direction(*direction), event.message)});
    last_topology_input_ = last_input_ = time;
  }
  mirror_.set_adjacency(time, *direction, event.is_up);
}

void HistoryChecker::handle_actions(UnixTime time, const InjectedActions& entry) {
  findings_.last_state_change = last_input_ = time;
  mirror_.apply_actions(time, entry.actions);
  if (std::ranges::any_of(entry.actions, changes_topology)) {
    last_topology_input_ = time;
    paths_.check_after_faults(time);
  }
}

void HistoryChecker::handle_snapshot(UnixTime time, const TunnelsSnapshot& snapshot) {
  if (mirror_.get_router(snapshot.router).state == ProcessState::kDead) {
    return;
  }
  requests_.handle_snapshot(time, snapshot);
  mirror_.apply_snapshot(snapshot);
  for (const TunnelView& view : snapshot.tunnels) {
    const TunnelId id = graph_.get_tunnel_id(snapshot.router, view.name);
    paths_.reset_tunnel(id);
    paths_.check_tunnel(time, id);
  }
}

// Under churn some bandwidth record is always in flight, but topology records must still agree.
void HistoryChecker::check_digests(UnixTime time, const DigestSweep& sweep) {
  if (last_topology_input_ + kConvergenceDeadline > sweep.started) {
    return;
  }
  const bool is_quiet = last_input_ + kConvergenceDeadline <= sweep.started;
  const auto is_live = [&](DirectionIndex direction) {
    return mirror_.get_link(get_link_index(direction)).is_live;
  };
  for (const auto& partition : find_partitions(graph_, is_live)) {
    std::set<std::uint64_t> digests;
    for (const RouterIndex router : partition) {
      if (const auto& answer = sweep.digests[router]) {
        digests.insert(is_quiet ? answer->database : answer->topology);
      }
    }
    if (digests.size() > 1) {
      const UnixTime last_change = is_quiet ? last_input_ : last_topology_input_;
      log_.add_violation(kOneMap,
                         fmt::format("the partition of {} has {} {} digests, {} ms after the last change",
                                     graph_.get_router_name(partition.front()), digests.size(),
                                     is_quiet ? "database" : "topology",
                                     (sweep.started - last_change) / std::chrono::milliseconds(1)),
                         time);
    }
  }
}

}  // namespace pomona::verify
