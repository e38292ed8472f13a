#include "testbed/exploration/flooding_procedures.h"

#include <fmt/core.h>

#include <algorithm>

#include "verify/access/fan_out.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

void cut_links(CheckedSimulator& network, const std::vector<std::string>& links) {
  for (const std::string& link : links) {
    network.apply_action(CutAction{{CutTargetKind::kLink, link}, CutMode::kSignal});
  }
  network.run_for(1s);
}

void repair_links(CheckedSimulator& network, const std::vector<std::string>& links) {
  for (const std::string& link : links) {
    network.apply_action(RepairAction{{CutTargetKind::kLink, link}});
  }
}

void set_conditions(CheckedSimulator& network, const std::vector<std::string>& links,
                    const LinkConditions& conditions) {
  for (const std::string& link : links) {
    network.set_link_conditions(link, conditions);
  }
}

// The checks excuse the loss of an adjacency that is older than its link's rate, so the links connect again.
void reconnect_links(CheckedSimulator& network, const std::vector<std::string>& links,
                     const LinkConditions& conditions) {
  cut_links(network, links);
  set_conditions(network, links, conditions);
  repair_links(network, links);
  network.run_for(verify::kConvergenceDeadline);
}

void submit_small_tunnels(CheckedSimulator& network, const TopologyLink& link, std::size_t tunnel_count) {
  for (std::size_t index = 0; index < tunnel_count; ++index) {
    network.submit_command(link.a, PutTunnel{.name = fmt::format("{}-{}", link.name, index),
                                             .spec = {.tail_end = link.b, .bandwidth_mbps = 1}});
  }
}

DatabaseView fetch_database(CheckedSimulator& network, const std::string& router) {
  return query_routers(network.get_simulator(), &RouterAccess::fetch_database, {&router, 1}).front().value();
}

void reconfigure_router(CheckedSimulator& network, const RouterSettings& settings) {
  network.submit_command(settings.name, Reconfigure{settings});
  network.wait_for_replies();
}

// Raises the load of every link twice a second, from `load_mbps` on.
void run_load_feed(CheckedSimulator& network, const std::vector<std::string>& excluded_links, Mbps load_mbps,
                   Duration duration) {
  for (auto step_count = duration / 500ms; step_count > 0; --step_count, ++load_mbps) {
    for (const TopologyLink& link : network.get_topology().links) {
      if (std::ranges::count(excluded_links, link.name) == 0) {
        network.apply_action(SetLoadAction{link.name, link.a, load_mbps});
        network.apply_action(SetLoadAction{link.name, link.b, load_mbps});
      }
    }
    network.run_for(500ms);
  }
}

}  // namespace

void check_link_full_of_evidence(CheckedSimulator& network, Random& random) {
  const TopologyLink link = random.draw_element(network.get_topology().links);
  std::vector<std::string> other_links;
  for (const LinkSettings& other : network.get_simulator().get_settings(link.a).links) {
    if (other.name != link.name) {
      other_links.push_back(other.name);
    }
  }
  cut_links(network, other_links);
  submit_small_tunnels(network, link, std::min<Mbps>(link.reservable_mbps, 1500));
  network.wait_for_replies();
  reconnect_links(network, {link.name},
                  {.queueing_delay = random.draw_duration(0ms, 80ms),
                   .rate_kbps = random.draw_element(std::array{64, 128})});
  network.run_for(random.draw_duration(20s, 40s));

  const Drain drain{DrainKind::kRouter, link.b};
  network.submit_command(link.b, SetDrain{drain, true});
  network.run_for(verify::kConvergenceDeadline);
  const auto statuses =
      query_routers(network.get_simulator(), &RouterAccess::fetch_status, std::array{link.a, link.b});
  if (statuses.front()->topology_digest != statuses.back()->topology_digest) {
    network.add_violation(
        verify::kOneMap,
        fmt::format("the drain of {} has not crossed {}, which evidence fills", link.b, link.name));
  }

  network.submit_command(link.b, SetDrain{drain, false});
  set_conditions(network, {link.name}, {});
  repair_links(network, other_links);
  network.check_convergence();
  network.check_release_of_all_tunnels();
}

void check_shared_bottleneck(CheckedSimulator& network, Random& random) {
  constexpr std::size_t kMaxTunnelCount = 2000;
  std::vector<std::string> links;
  std::ranges::transform(network.get_topology().links, std::back_inserter(links), &TopologyLink::name);
  reconnect_links(network, links,
                  {.rate_kbps = 64 * std::ssize(links), .bottleneck = std::make_shared<Bottleneck>()});
  network.run_for(random.draw_duration(0s, 30s));
  for (const TopologyLink& link : network.get_topology().links) {
    submit_small_tunnels(network, link, std::min<std::size_t>(kMaxTunnelCount / links.size(), 150));
  }
  network.run_for(verify::kConvergenceDeadline);

  set_conditions(network, links, {});
  network.check_convergence();
  network.check_release_of_all_tunnels();
}

void check_removal_of_down_links(CheckedSimulator& network, Random& random) {
  constexpr Mbps kOldLoadMbps = 100;
  constexpr Mbps kNewLoadMbps = 200;
  const Simulator& simulator = network.get_simulator();
  const auto count_links = [&](const TopologyRouter& router) {
    return simulator.get_settings(router.name).links.size();
  };
  const RouterSettings settings =
      simulator.get_settings(std::ranges::max(network.get_topology().routers, {}, count_links).name);
  RouterSettings reduced_settings = settings;
  std::vector<std::string> down_links;
  for (std::size_t count = random.draw_index(settings.links.size()); count > 0; --count) {
    down_links.push_back(reduced_settings.links.back().name);
    reduced_settings.links.pop_back();
  }
  cut_links(network, down_links);
  run_load_feed(network, down_links, kOldLoadMbps, 3s);
  reconfigure_router(network, reduced_settings);
  run_load_feed(network, down_links, kOldLoadMbps, 1s);

  // One pacing interval, and as long for the round.
  run_load_feed(network, down_links, kNewLoadMbps, 2 * settings.timers.bandwidth_pacing_interval);
  for (const TopologyRouter& router : network.get_topology().routers) {
    const std::vector<DatabaseLinkView> views = fetch_database(network, router.name).links;
    if (const auto stale = std::ranges::min_element(views, {}, &DatabaseLinkView::load_mbps);
        stale != views.end() && stale->load_mbps < kNewLoadMbps) {
      network.add_violation(verify::kOneMap, fmt::format("{} lacks the new load of {} from {}", router.name,
                                                         stale->name, stale->from));
    }
  }

  reconfigure_router(network, settings);
  repair_links(network, down_links);
  run_load_feed(network, {}, 0, 500ms);
  network.check_convergence();
}

void check_growing_overload(CheckedSimulator& network, Random& random) {
  constexpr int kCycleCount = 16;
  constexpr Duration kRunTime = 50ms;  // Several slices of the slowest machine.
  const TopologyLink link = random.draw_element(network.get_topology().links);
  const verify::NetworkGraph& graph = network.get_mirror().get_graph();
  const verify::DirectionIndex direction =
      graph.find_direction(graph.find_router(link.a).value(), link.name).value();
  const UnixTime up_since = network.get_mirror().get_direction(direction).adjacency_up_since;
  for (int cycle = 0; cycle < kCycleCount; ++cycle) {
    for (const std::string& router : {link.a, link.b}) {
      network.apply_action(ResumeRouterAction{router});
      network.run_for(kRunTime);
      network.apply_action(PauseRouterAction{router});
      network.run_for(200ms + (cycle * 50ms));
    }
  }
  network.apply_action(ResumeRouterAction{link.a});
  network.apply_action(ResumeRouterAction{link.b});
  network.check_convergence();
  if (network.get_mirror().get_direction(direction).adjacency_up_since != up_since) {
    network.add_violation(verify::kLiveness,
                          fmt::format("{} lost its adjacency while both ends slowed down", link.name));
  }
}

void check_record_of_earlier_boot(CheckedSimulator& network, Random& random) {
  const TopologyLink link = random.draw_element(network.get_topology().links);
  const std::string& router = link.a;
  const std::string& witness = link.b;
  std::vector<std::string> shared_links;
  std::vector<std::string> router_links;
  std::vector<std::string> witness_links;
  for (const TopologyLink& other : network.get_topology().links) {
    const bool has_router = other.a == router || other.b == router;
    const bool has_witness = other.a == witness || other.b == witness;
    if (has_router || has_witness) {
      (has_router && has_witness ? shared_links
       : has_router              ? router_links
                                 : witness_links)
          .push_back(other.name);
    }
  }
  const auto restart_router = [&](Duration clock_jump, DiskChoice disk) {
    network.apply_action(KillRouterAction{router});
    network.jump_wall_clock(router, clock_jump);
    network.apply_action(StartRouterAction{router, disk});
    network.run_for(3s);
  };
  cut_links(network, router_links);
  cut_links(network, witness_links);
  restart_router(1h, DiskChoice::kKept);
  cut_links(network, shared_links);
  restart_router(-1h, DiskChoice::kEmpty);
  repair_links(network, router_links);
  network.run_for(3s);
  for (const TopologyLink& other : network.get_topology().links) {
    if (std::ranges::count(router_links, other.name) > 0) {
      submit_small_tunnels(network, other, 1);
    }
  }
  network.wait_for_replies();
  network.run_for(random.draw_duration(2s, 3s));

  repair_links(network, witness_links);
  network.run_for(3s);
  repair_links(network, shared_links);
  network.check_convergence();
  network.check_release_of_all_tunnels();
}

}  // namespace pomona
