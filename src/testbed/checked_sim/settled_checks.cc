// The checks of CheckedSimulator that need a quiet network.
#include <fmt/core.h>

#include "testbed/checked_sim/checked_simulator.h"
#include "verify/access/fan_out.h"
#include "verify/checks/audit.h"
#include "verify/checks/tunnel_set.h"

namespace pomona {
namespace {

// Longer than every periodic timer of a router, so that an oscillation shows.
constexpr Duration kStabilityWindow = std::chrono::seconds(4);
// For the adjacencies, the first records and both rounds of catch-up.
constexpr Duration kStartupTime = std::chrono::seconds(2);

std::vector<verify::RoutedTunnel> list_up_tunnels(const verify::NetworkGraph& graph,
                                                  const verify::NetworkSnapshot& snapshot) {
  std::vector<verify::RoutedTunnel> tunnels;
  for (verify::RouterIndex router = 0; router < snapshot.size(); ++router) {
    for (const TunnelView& view : snapshot[router].tunnels.value_or(std::vector<TunnelView>())) {
      if (auto path = graph.resolve_path(router, view.path); path && !path->empty()) {
        tunnels.push_back({view.name, router, graph.get_direction(path->back()).to, view.spec.bandwidth_mbps,
                           view.spec.priority, view.spec.constraints, std::move(*path)});
      }
    }
  }
  return tunnels;
}

}  // namespace

void CheckedSimulator::check_convergence() {
  wait_for_replies();
  trace_.write_note("waiting for convergence");
  run_for(verify::kConvergenceDeadline);
  exemptions_.record_convergence();
  const UnixTime deadline = simulator_.get_time();
  audit_network();

  run_for(kStabilityWindow);
  if (const UnixTime last_change = checker_.get_findings().last_state_change; last_change > deadline) {
    add_violation(verify::kOneMap, "reservations or adjacencies still change after the convergence deadline");
  }
  check_statuses();
}

void CheckedSimulator::check_startup() {
  run_for(kStartupTime);
  check_statuses();
}

void CheckedSimulator::check_release_of_all_tunnels() {
  for (const TopologyRouter& router : get_topology().routers) {
    const auto tunnels = query_routers(simulator_, &RouterAccess::fetch_tunnels, {&router.name, 1}).front();
    for (const TunnelView& tunnel : tunnels.value_or(std::vector<TunnelView>())) {
      submit_command(router.name, DeleteTunnel{.name = tunnel.name});
    }
  }
  check_convergence();
  for (verify::DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
    if (const Mbps reserved_mbps = checker_.get_mirror().get_direction(direction).reserved_mbps;
        reserved_mbps != 0) {
      add_violation(verify::kNoLeaks, fmt::format("{} reserves {} Mbit/s after the deletion of every tunnel",
                                                  graph_.format_direction(direction), reserved_mbps));
    }
  }
}

std::vector<bool> CheckedSimulator::list_running_routers() const {
  std::vector<bool> is_running(graph_.get_router_count());
  for (std::size_t index = 0; index < is_running.size(); ++index) {
    is_running[index] = simulator_.is_running(get_topology().routers[index].name);
  }
  return is_running;
}

void CheckedSimulator::audit_network() {
  const verify::AuditOptions options{.is_router_expected = list_running_routers(),
                                     .is_link_expected = checker_.get_mirror().get_usage().is_live};
  verify::NetworkSnapshot snapshot = verify::collect_snapshot(simulator_, graph_, options.is_router_expected);
  verify::audit_mirror(checker_.get_mirror(), snapshot, log_);
  mark_uncommitted_tunnels(snapshot);
  verify::audit_snapshot(graph_, snapshot, options, log_);
  collect_violations();
  check_drained_links(snapshot);

  for (verify::RouterIndex router = 0; router < snapshot.size(); ++router) {
    submit_listing(graph_.get_router_name(router));
    for (const TunnelView& tunnel : snapshot[router].tunnels.value_or(std::vector<TunnelView>())) {
      if (tunnel.is_up) {
        check_trace(tunnel);
      }
    }
  }
  wait_for_replies();
}

// A write that waits for a lost quorum keeps its reservations, but is in no list until it commits.
void CheckedSimulator::mark_uncommitted_tunnels(verify::NetworkSnapshot& snapshot) {
  std::set<TunnelId> uncommitted_ids;
  for (auto& [tunnel, calls] : tunnel_calls_) {
    const verify::RouterIndex router = graph_.find_router(tunnel.head_end).value();
    verify::RouterSnapshot& head_end = snapshot[router];
    calls.has_unknown_outcome = calls.has_unknown_outcome && head_end.status && !head_end.status->is_ready;
    if (calls.has_unknown_outcome) {
      head_end.uncommitted_tunnels.insert(tunnel.name);
      uncommitted_ids.insert(graph_.get_tunnel_id(router, tunnel.name));
    }
  }
  for (const auto& [tunnel, calls] : tunnel_calls_) {
    const verify::RouterIndex router = graph_.find_router(tunnel.head_end).value();
    const auto has_uncommitted_partner = [&,
                                          id = graph_.get_tunnel_id(router, tunnel.name)](const auto& pair) {
      return (pair.first == id && uncommitted_ids.contains(pair.second)) ||
             (pair.second == id && uncommitted_ids.contains(pair.first));
    };
    if (std::ranges::any_of(checker_.get_requests().get_diverse_pairs(), has_uncommitted_partner)) {
      snapshot[router].partners_of_uncommitted_tunnels.insert(tunnel.name);
    }
  }
}

// A tunnel may stay on a drained link only if it has no other path while its diverse partners keep theirs.
// Those with loose hops are left out, because the reference search does not decide their case.
void CheckedSimulator::check_drained_links(const verify::NetworkSnapshot& snapshot) {
  const verify::ReportedLinks links(graph_, snapshot);
  const auto is_drained = [&](verify::DirectionIndex direction) {
    return links.is_up_at_both_ends(direction) &&
           (links.find_view(direction)->is_drained ||
            links.find_view(verify::get_reverse_direction(direction))->is_drained);
  };
  const auto touches_drain = [&](verify::DirectionIndex direction) {
    const std::vector<Drain>& drains = snapshot[graph_.get_direction(direction).to].status->drains;
    return is_drained(direction) || std::ranges::count(drains, DrainKind::kRouter, &Drain::kind) > 0;
  };
  const std::vector<verify::RoutedTunnel> tunnels = list_up_tunnels(graph_, snapshot);
  const verify::TunnelSet set(graph_, tunnels);
  for (std::size_t index = 0; index < tunnels.size(); ++index) {
    const verify::RoutedTunnel& tunnel = tunnels[index];
    if (std::ranges::none_of(tunnel.path, is_drained) || verify::has_loose_hops(tunnel.constraints) ||
        snapshot[tunnel.head_end].uncommitted_tunnels.contains(tunnel.name) ||
        snapshot[tunnel.head_end].partners_of_uncommitted_tunnels.contains(tunnel.name)) {
      continue;
    }
    const auto is_usable = [&](verify::DirectionIndex direction) {
      return (links.get_free_bandwidth(direction) >= tunnel.bandwidth_mbps ||
              std::ranges::count(tunnel.path, direction) > 0) &&
             !touches_drain(direction);
    };
    if (set.find_path(index, is_usable)) {
      add_violation(verify::kLiveness,
                    fmt::format("{} stays on a drained link although another path has room",
                                graph_.format_tunnel(tunnel.head_end, tunnel.name)));
    }
  }
}

void CheckedSimulator::check_statuses() {
  for (const TopologyRouter& router : get_topology().routers) {
    if (const auto status =
            query_routers(simulator_, &RouterAccess::fetch_status, {&router.name, 1}).front()) {
      check_status(*status);
      exemptions_.record_replicas(*status);
    }
  }
}

void CheckedSimulator::check_status(const StatusView& status) {
  if (!status.is_ready) {
    if (!exemptions_.may_lack_quorum(status.name)) {
      add_violation(verify::kLiveness, fmt::format("{} is not ready although it has its quorum: {}",
                                                   status.name, status.not_ready_reason));
    }
    return;
  }
  if (status.has_pending_work || status.has_unadvertised_changes) {
    add_violation(verify::kLiveness,
                  fmt::format("{} has pending work or unadvertised changes in a quiet network", status.name));
  }
  for (const ReplicaView& replica : status.replicas) {
    if (simulator_.is_running(replica.name) && !replica.is_caught_up) {
      add_violation(verify::kLiveness,
                    fmt::format("replica {} of {} has not caught up", replica.name, status.name));
    }
  }
  for (const auto& [drain, call] : drain_calls_[status.name]) {
    if (call.is_drained && *call.is_drained != (std::ranges::count(status.drains, drain) > 0)) {
      add_violation(verify::kSavedRequests, fmt::format("{} has lost the acknowledged {} of {}", status.name,
                                                        *call.is_drained ? "drain" : "undrain", drain.name));
    }
  }
}

void CheckedSimulator::check_trace(const TunnelView& tunnel) {
  submit_command(tunnel.head_end, TraceTunnel{tunnel.name}, [this, tunnel](const Reply& reply) {
    std::vector<std::string> links;
    if (const auto* trace = reply ? std::get_if<TraceResult>(&*reply) : nullptr;
        trace != nullptr && trace->is_complete) {
      std::ranges::transform(trace->hops, std::back_inserter(links), &TraceHop::out_link);
      links.pop_back();
    }
    if (links != tunnel.path) {
      add_violation(verify::kUpMeansUp, fmt::format("the label tables do not follow the path of {}/{}",
                                                    tunnel.head_end, tunnel.name));
    }
  });
}

}  // namespace pomona
