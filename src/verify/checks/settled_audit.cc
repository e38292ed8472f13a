#include "verify/checks/settled_audit.h"

#include <fmt/core.h>

#include "verify/access/fan_out.h"
#include "verify/checks/tunnel_set.h"

namespace pomona::verify {
namespace {

// Longer than every periodic timer of a router, so that an oscillation shows.
constexpr Duration kStabilityWindow = std::chrono::seconds(4);
constexpr std::size_t kMaxTraceCount = 5000;

std::vector<RoutedTunnel> list_up_tunnels(const NetworkGraph& graph, const NetworkSnapshot& snapshot) {
  std::vector<RoutedTunnel> tunnels;
  for (RouterIndex router = 0; router < snapshot.size(); ++router) {
    for (const TunnelView& view : snapshot[router].get_tunnels()) {
      if (auto path = graph.resolve_path(router, view.path); path && !path->empty()) {
        tunnels.push_back({view.name, router, graph.get_direction(path->back()).to, view.spec.bandwidth_mbps,
                           view.spec.priority, view.spec.constraints, std::move(*path),
                           graph.resolve_path(router, view.standby_path).value_or(Path())});
      }
    }
  }
  return tunnels;
}

// A tunnel may stay on a drained link only if it has no other path while its diverse partners keep theirs.
// Likewise, a protected tunnel may lack its standby, or keep it on a drained link, only if there is no other.
// Those with loose hops are left out, because the reference search does not decide their case.
void audit_unused_paths(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                        const Exemptions& exemptions, ViolationLog& log) {
  const ReportedLinks links(graph, snapshot);
  const auto is_drained = [&](DirectionIndex direction) {
    return links.is_up_at_both_ends(direction) &&
           (links.find_view(direction)->is_drained ||
            links.find_view(get_reverse_direction(direction))->is_drained);
  };
  const auto touches_drain = [&](DirectionIndex direction, RouterIndex tail_end) {
    const RouterIndex router = graph.get_direction(direction).to;
    const StatusView& next = *snapshot[router].status;
    return is_drained(direction) ||
           std::ranges::count(next.drains, Drain{DrainKind::kRouter, next.name}) > 0 ||
           (router != tail_end && !next.is_ready && exemptions.may_count_as_drained(next.name));
  };
  const std::vector<RoutedTunnel> tunnels = list_up_tunnels(graph, snapshot);
  const TunnelSet set(graph, tunnels);
  std::set<std::pair<RouterIndex, std::string>> unprotected_names;
  for (RouterIndex router = 0; router < snapshot.size(); ++router) {
    for (const TunnelView& view : snapshot[router].get_tunnels()) {
      if (view.standby_reason) {
        unprotected_names.emplace(router, view.name);
      }
    }
  }
  for (std::size_t index = 0; index < tunnels.size(); ++index) {
    const RoutedTunnel& tunnel = tunnels[index];
    if (has_loose_hops(tunnel.constraints)) {
      continue;
    }
    const auto is_usable = [&](DirectionIndex direction) {
      return (links.get_free_bandwidth(direction) >= tunnel.bandwidth_mbps ||
              std::ranges::count(tunnel.path, direction) +
                      std::ranges::count(tunnel.standby_path, direction) >
                  0) &&
             !touches_drain(direction, tunnel.tail_end);
    };
    const auto is_usable_by_standby = [&](DirectionIndex direction) {
      return is_usable(direction) && set.is_diverse_from_partners(index, direction);
    };
    if ((unprotected_names.contains({tunnel.head_end, tunnel.name}) ||
         std::ranges::any_of(tunnel.standby_path, is_drained)) &&
        find_standby_path(graph, tunnel.path, tunnel.constraints, is_usable_by_standby)) {
      log.add_violation(kLiveness, fmt::format("{} has no undrained standby path although one has room",
                                               graph.format_tunnel(tunnel.head_end, tunnel.name)));
    }
    if (std::ranges::any_of(tunnel.path, is_drained) && set.find_path(index, is_usable)) {
      log.add_violation(kLiveness, fmt::format("{} stays on a drained link although another path has room",
                                               graph.format_tunnel(tunnel.head_end, tunnel.name)));
    }
  }
}

// The audit of the databases accepts a link's measured delay, so an alarm must have announced that value.
void audit_measured_delays(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                           const Exemptions& exemptions, ViolationLog& log) {
  const ReportedLinks links(graph, snapshot);
  for (DirectionIndex direction = 0; direction < graph.get_direction_count(); ++direction) {
    const Duration max_delay = exemptions.get_greatest_delay_graph().get_direction(direction).delay;
    if (const LinkView* link = links.find_view(direction);
        links.is_up_at_both_ends(direction) && link->measured_delay > max_delay) {
      log.add_violation(
          kOneMap,
          fmt::format(
              "no fault explains the lasting link_delay_exceeded: link {} has a measured delay of {} us",
              graph.format_direction(direction), link->measured_delay.value_or(max_delay).count()));
    }
  }
}

// A large network traces an evenly spaced sample.
void audit_label_tables(const ObservedNetwork& network, const NetworkGraph& graph,
                        const NetworkSnapshot& snapshot, ViolationLog& log) {
  const std::vector<RoutedTunnel> tunnels = list_up_tunnels(graph, snapshot);
  // In a small network, the probes share few links, and must not time out in each other's queue.
  const std::size_t max_pending_count = std::min(kMaxConcurrentQueries, 4 * snapshot.size());
  std::size_t pending_count = 0;
  for (std::size_t index = 0; index < tunnels.size(); index += 1 + (tunnels.size() / kMaxTraceCount)) {
    const RoutedTunnel& tunnel = tunnels[index];
    ++pending_count;
    network.submit_command(
        graph.get_router_name(tunnel.head_end), TraceTunnel{tunnel.name}, [&](const Reply& reply) {
          --pending_count;
          std::vector<std::string> links;
          if (const auto* trace = reply ? std::get_if<TraceResult>(&*reply) : nullptr;
              trace != nullptr && trace->is_complete) {
            std::ranges::transform(trace->hops, std::back_inserter(links), &TraceHop::out_link);
            links.pop_back();
          }
          if (graph.resolve_path(tunnel.head_end, links) != tunnel.path) {
            log.add_violation(kUpMeansUp, fmt::format("the label tables do not follow the path of {}",
                                                      graph.format_tunnel(tunnel.head_end, tunnel.name)));
          }
        });
    run_until_done(network.access, [&] { return pending_count < max_pending_count; });
  }
  run_until_done(network.access, [&] { return pending_count == 0; });
}

void audit_status(const HistoryChecker& checker, RouterIndex router, const StatusView& status,
                  ViolationLog& log) {
  if (!status.is_ready) {
    const NetworkMirror& mirror = checker.get_mirror();
    if (!checker.get_exemptions().may_lack_quorum(status.name) &&
        !is_cut_off_from_witnesses(mirror.get_graph(), status, [&](DirectionIndex direction) {
          return mirror.get_link(get_link_index(direction)).is_live;
        })) {
      log.add_violation(kLiveness, fmt::format("{} is not ready although it has its quorum: {}", status.name,
                                               status.not_ready_reason));
    }
    return;
  }
  if (status.has_pending_work || status.has_unadvertised_changes) {
    log.add_violation(kLiveness, fmt::format("{} has pending work or unadvertised changes in a quiet network",
                                             status.name));
  }
  for (const ReplicaView& replica : status.replicas) {
    if (checker.get_mirror().is_running(replica.name) && !replica.is_caught_up &&
        !checker.get_exemptions().may_use_old_replicas(status.name)) {
      log.add_violation(kLiveness,
                        fmt::format("replica {} of {} has not caught up", replica.name, status.name));
    }
  }
  checker.get_drains().check_status(router, status, log);
}

}  // namespace

NetworkSnapshot audit_settled_network(const ObservedNetwork& network, const AuditOptions& options,
                                      ViolationLog& log) {
  const NetworkGraph& graph = network.catch_up_after({}).get_mirror().get_graph();
  const UnixTime start = network.access.get_time();
  NetworkSnapshot snapshot = collect_snapshot(network.access, graph, options.is_router_expected);
  audit_label_tables(network, graph, snapshot, log);

  HistoryChecker& checker = network.catch_up_after(kStabilityWindow);
  if (checker.get_findings().last_state_change > start) {
    log.add_violation(kOneMap, "reservations or adjacencies still change after the convergence deadline");
  } else {
    audit_mirror(checker.get_mirror(), snapshot, log);
  }
  audit_statuses(network.access, checker, log);
  audit_snapshot(graph, snapshot, options, log);
  audit_measured_delays(graph, snapshot, checker.get_exemptions(), log);
  audit_unused_paths(graph, snapshot, checker.get_exemptions(), log);
  return snapshot;
}

void audit_statuses(RouterAccess& access, HistoryChecker& checker, ViolationLog& log) {
  const NetworkGraph& graph = checker.get_mirror().get_graph();
  std::vector<RouterIndex> routers;
  for (RouterIndex router = 0; router < graph.get_router_count(); ++router) {
    if (checker.get_mirror().get_router(router).state == ProcessState::kRunning) {
      routers.push_back(router);
    }
  }
  const auto statuses =
      query_routers<StatusView>(access, &RouterAccess::fetch_status, graph.get_router_names(routers));
  for (std::size_t index = 0; index < routers.size(); ++index) {
    if (statuses[index]) {
      audit_status(checker, routers[index], *statuses[index], log);
      checker.record_quiet_status(routers[index], *statuses[index]);
    } else {
      log.add_violation(kLiveness, graph.get_router_name(routers[index]) + " does not answer");
    }
  }
}

}  // namespace pomona::verify
