#include "verify/checks/history_checker.h"

#include <fmt/core.h>

#include "core/model/overloaded.h"

namespace pomona::verify {

HistoryChecker::HistoryChecker(const NetworkGraph& graph, const CheckerOptions& options, ViolationLog& log)
    : graph_(graph),
      options_(options),
      log_(log),
      mirror_(graph),
      exemptions_(mirror_, options_),
      paths_(mirror_, options_, log),
      standby_paths_(mirror_, options_, log, &MirroredTunnel::standby_path),
      requests_(mirror_, exemptions_, options_, log),
      causes_(mirror_, exemptions_, options_, log),
      drains_(options_) {}

void HistoryChecker::process_item(UnixTime time, const HistoryItem& item) {
  advance_time(time);
  std::visit(Overloaded{
                 [&](const RouterEvent& event) { handle_router_event(time, event); },
                 [&](const InjectedActions& actions) { handle_actions(time, actions); },
                 [&](const ClientCall& call) {
                   last_input_ = time;
                   requests_.handle_call(time, call);
                   causes_.handle_call(time, call);
                 },
                 [&](const ClientReply& reply) { handle_reply(time, reply); },
                 // A drain is in force from its first call until every router has acknowledged its end.
                 [&](const DrainCall& call) {
                   drains_.handle_call(call);
                   if (call.command.is_drained) {
                     apply_drain(time, call.command);
                   }
                 },
                 [&](const DrainReply& reply) {
                   if (drains_.handle_reply(reply)) {
                     apply_drain(time, reply.call.command);
                   }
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
  standby_paths_.run_deadlines(time);
  requests_.run_deadlines(time);
  causes_.run_deadlines(time);
  if (time > last_pair_move_time_) {
    check_moved_pairs();
  }
  exemptions_.set_time(time);
}

void HistoryChecker::record_handover(RouterIndex router, UnixTime start_time) {
  // The new process's first slice runs at `start_time`, and its events are checked.
  mirror_.suspend_tunnel_reports(router, start_time - Duration(1));
  exemptions_.record_handover(graph_.get_router_name(router));
}

void HistoryChecker::record_quiet_status(RouterIndex router, const StatusView& status) {
  exemptions_.record_replicas(status);
  if (status.is_ready) {
    causes_.forget_undecided_writes(router);
  }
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
                         tunnel->bandwidth_mbps, tunnel->priority, get_constraints(id, *tunnel), tunnel->path,
                         tunnel->standby_path});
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
                 [&](const AlarmEvent& event) {
                   ++findings_.alarm_counts[event.code];
                   causes_.handle_alarm(time, entry.router, event);
                   exemptions_.record_alarm(graph_.get_router_name(entry.router), event);
                 },
                 [](const CongestionEvent& /*derived from the ledgers instead*/) {},
                 [](const ForwardingEvent& /*checked with the simulated switches*/) {},
             },
             entry.event);
}

void HistoryChecker::handle_tunnel_event(UnixTime time, RouterIndex router, const TunnelEvent& event) {
  const TunnelId id = graph_.get_tunnel_id(router, event.name);
  if (event.cause == ChangeCause::kRequest && options_.is_other_clients(event.name)) {
    findings_.last_other_client_write = last_input_ = time;
  }
  if (event.cause == ChangeCause::kRequest) {
    exemptions_.record_commit(graph_.get_router_name(router), event.revision);
  }
  if (event.state == TunnelState::kDeleted) {
    standby_paths_.reset_tunnel(id);
    paths_.reset_tunnel(id);
    mirror_.remove_tunnel(id);
    return;
  }
  causes_.handle_tunnel_event(time, router, event);
  check_preemption(time, router, event);
  findings_.outage_count += mirror_.is_outage(id, event) ? 1 : 0;
  MirroredTunnel tunnel{event.name, router, event.bandwidth_mbps, event.priority, event.cause, time};
  tunnel.standby_path = graph_.resolve_path(router, event.standby_path).value_or(Path());
  if (event.state == TunnelState::kUp) {
    tunnel.path = graph_.resolve_path(router, event.path).value_or(Path());
    if (tunnel.path.empty()) {
      log_.add_violation(kUpMeansUp,
                         fmt::format("{} is reported up on links that form no path from its head-end",
                                     graph_.format_tunnel(router, event.name)),
                         time);
    } else {
      check_constraints(time, id, tunnel);
      if (!requests_.get_diverse_pairs().empty()) {
        moved_pair_members_.insert(id);
        last_pair_move_time_ = time;
      }
    }
  }
  if (!event.standby_path.empty()) {
    check_standby(time, id, tunnel);
  }
  const MirroredTunnel* previous = mirror_.find_tunnel(id);
  if (previous == nullptr || previous->path != tunnel.path) {
    paths_.reset_tunnel(id);
  }
  if (previous == nullptr || previous->standby_path != tunnel.standby_path) {
    standby_paths_.reset_tunnel(id);
  }
  mirror_.set_tunnel(id, std::move(tunnel));
  paths_.check_tunnel(time, id);
  standby_paths_.check_tunnel(time, id);
}

void HistoryChecker::check_standby(UnixTime time, TunnelId id, const MirroredTunnel& tunnel) {
  const Path& standby = tunnel.standby_path;
  if (tunnel.path.empty() || standby.empty() ||
      graph_.get_direction(standby.back()).to != graph_.get_direction(tunnel.path.back()).to ||
      !are_diverse(graph_, tunnel.path, standby, Diversity::kNode)) {
    log_.add_violation(
        kConstraints,
        fmt::format("the standby path of {} is not a diverse path between the ends of an active one",
                    graph_.format_tunnel(tunnel.head_end, tunnel.name)),
        time);
  } else {
    check_constraints(time, id, {.name = tunnel.name, .head_end = tunnel.head_end, .path = standby});
  }
}

// The order of reservations at different routers decides, so this needs exact timestamps.
void HistoryChecker::check_preemption(UnixTime time, RouterIndex router, const TunnelEvent& event) {
  if (event.cause != ChangeCause::kPreemption || !event.preemptor || exemptions_.has_restricted_links() ||
      !options_.has_exact_event_order) {
    return;
  }
  const auto head_end = graph_.find_router(event.preemptor->head_end);
  if (head_end && requests_.has_had_free_path(time, *head_end, event.preemptor->name)) {
    log_.add_violation(kLiveness,
                       fmt::format("{} preempted {} although a path had room throughout",
                                   graph_.format_tunnel(*head_end, event.preemptor->name),
                                   graph_.format_tunnel(router, event.name)),
                       time);
  }
}

void HistoryChecker::check_constraints(UnixTime time, TunnelId id, const MirroredTunnel& tunnel) {
  if (options_.allows_reconfiguration) {
    return;
  }
  std::optional<std::string> error;
  for (const TunnelSpec* spec : requests_.get_possible_specs(tunnel.head_end, id)) {
    error = find_path_error(exemptions_.get_least_delay_graph(), tunnel.path, *spec);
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
  causes_.handle_ledger_event(time, *direction, event);
  mirror_.apply_ledger_event(time, *direction, event);
  const bool is_exact = mirror_.get_router(router).links_exact_after < time;
  const Mbps sum_mbps = is_exact ? mirror_.get_direction(*direction).reserved_mbps : event.reserved_mbps;
  const Mbps limit_mbps = options_.allows_reconfiguration
                              ? event.reservable_mbps
                              : std::min(event.reservable_mbps, exemptions_.get_max_reservable(*direction));
  if (sum_mbps > limit_mbps || sum_mbps != event.reserved_mbps) {
    log_.add_violation(
        kNoOverbooking,
        fmt::format("{}: reservations sum to {} Mbit/s, reserved_mbps is {}, reservable_mbps is {}",
                    graph_.format_direction(*direction), sum_mbps, event.reserved_mbps, limit_mbps),
        time);
  }
  if (const MirroredTunnel* tunnel = mirror_.find_tunnel(event.tunnel);
      event.bandwidth_mbps != previous_mbps && tunnel != nullptr) {
    if (std::ranges::count(tunnel->path, *direction) > 0) {
      paths_.check_tunnel(time, event.tunnel);
    } else if (std::ranges::count(tunnel->standby_path, *direction) > 0) {
      standby_paths_.check_tunnel(time, event.tunnel);
    }
  }
}

void HistoryChecker::handle_adjacency_event(UnixTime time, RouterIndex router, const AdjacencyEvent& event) {
  findings_.last_state_change = time;
  const auto direction = graph_.find_direction(router, event.link);
  if (!direction) {
    return;
  }
  const std::size_t loss_count = causes_.get_adjacency_losses().size();
  causes_.handle_adjacency_event(time, *direction, event);
  if (causes_.get_adjacency_losses().size() > loss_count) {
    last_topology_input_ = last_input_ = time;
  }
  mirror_.set_adjacency(time, *direction, event.is_up);
}

void HistoryChecker::handle_actions(UnixTime time, const InjectedActions& entry) {
  findings_.last_state_change = last_input_ = time;
  std::vector<UnixTime> ended_pause_starts;
  for (const WorkloadAction& action : entry.actions) {
    exemptions_.record_action(action);
    if (const auto* resume = std::get_if<ResumeRouterAction>(&action)) {
      const MirroredRouter& router = mirror_.get_router(graph_.find_router(resume->router).value());
      if (router.state == ProcessState::kPaused) {
        ended_pause_starts.push_back(router.state_changed);
      }
    }
    if (const auto* kill = std::get_if<KillRouterAction>(&action)) {
      mirror_.set_may_be_alive(graph_.find_router(kill->router).value(), entry.is_external);
    }
  }
  mirror_.apply_actions(time, entry.actions);
  for (const UnixTime pause_start : ended_pause_starts) {
    paths_.handle_resumption(pause_start);
    standby_paths_.handle_resumption(pause_start);
  }
  if (std::ranges::any_of(entry.actions, changes_topology)) {
    last_topology_input_ = time;
    paths_.check_after_faults(time);
    standby_paths_.check_after_faults(time);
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
    for (PathChecker* checker : {&paths_, &standby_paths_}) {
      checker->reset_tunnel(id);
      checker->check_tunnel(time, id);
    }
    check_diversity(time, id, view.spec.constraints);
  }
}

void HistoryChecker::handle_reply(UnixTime time, const ClientReply& reply) {
  last_input_ = time;
  const std::vector<Finding>& refusals = requests_.get_needless_refusals();
  const std::size_t refusal_count = refusals.size();
  causes_.handle_reply(time, reply, requests_.get_diverse_pairs());
  requests_.handle_reply(time, reply);
  if (refusals.size() > refusal_count && !exemptions_.has_restricted_links()) {
    log_.add_violation(kSavedRequests, "a path had room throughout for " + refusals.back().message, time);
  }
}

void HistoryChecker::apply_drain(UnixTime time, const SetDrain& command) {
  handle_actions(time, {.actions = {DrainAction{command.drain, command.is_drained}}});
}

void HistoryChecker::check_diversity(UnixTime time, TunnelId id, const Constraints& constraints) {
  const std::string& partner_name = constraints.diverse_from;
  const MirroredTunnel& tunnel = *mirror_.find_tunnel(id);
  const MirroredTunnel* partner =
      partner_name.empty() ? nullptr
                           : mirror_.find_tunnel(graph_.get_tunnel_id(tunnel.head_end, partner_name));
  const auto is_diverse = [&](const Path& path) {
    return are_diverse(graph_, path, partner->path, constraints.diversity) &&
           are_diverse(graph_, path, partner->standby_path, constraints.diversity);
  };
  if (partner != nullptr && (!is_diverse(tunnel.path) || !is_diverse(tunnel.standby_path))) {
    log_.add_violation(
        kConstraints,
        fmt::format("{} shares {}a link or an SRLG with {}",
                    graph_.format_tunnel(tunnel.head_end, tunnel.name),
                    constraints.diversity == Diversity::kNode ? "a transit router, " : "", partner_name),
        time);
  }
}

// While a write leaves the partner open, only a listing can tell.
void HistoryChecker::check_moved_pairs() {
  if (moved_pair_members_.empty()) {
    return;
  }
  const std::set<TunnelId> moved = std::exchange(moved_pair_members_, {});
  for (const auto& [id, partner] : requests_.get_diverse_pairs()) {
    const MirroredTunnel* tunnel =
        moved.contains(id) || moved.contains(partner) ? mirror_.find_tunnel(id) : nullptr;
    if (tunnel == nullptr ||
        mirror_.get_router(tunnel->head_end).tunnels_exact_after >= last_pair_move_time_) {
      continue;
    }
    if (const auto specs = requests_.get_possible_specs(tunnel->head_end, id); specs.size() == 1) {
      check_diversity(last_pair_move_time_, id, specs.front()->constraints);
    }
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
      log_.add_timing_violation(
          kOneMap,
          fmt::format("the partition of {} has {} {} digests, {} ms after the last change",
                      graph_.get_router_name(partition.front()), digests.size(),
                      is_quiet ? "database" : "topology",
                      (sweep.started - last_change) / std::chrono::milliseconds(1)),
          time, std::nullopt);
    }
  }
}

}  // namespace pomona::verify
