#include "testbed/exploration/fault_injector.h"

#include <ranges>
#include <utility>

#include "testbed/exploration/disk_faults.h"
#include "testbed/exploration/random_network.h"

#include "verify/access/fan_out.h"

namespace pomona {

using namespace std::chrono_literals;

// The manual's bounds for the preparation of a restart, and for the return of its adjacencies.
constexpr Duration kMaxRestartDuration = 8s + 2s;

FaultInjector::FaultInjector(CheckedSimulator& network, LossBudget& loss_budget, Random& random)
    : network_(network), loss_budget_(loss_budget), random_(random) {
  network.set_handover_listener(std::bind_front(&FaultInjector::disturb_handover, this));
}

void FaultInjector::cut_link() {
  const CutTarget target{CutTargetKind::kLink, random_.draw_element(network_.get_topology().links).name};
  const CutMode mode = draw_cut_mode();
  begin_cut(target, mode, draw_fault_duration());
}

void FaultInjector::cut_tunnel_link() {
  if (const verify::Path path = draw_tunnel_path(); !path.empty()) {
    const CutTarget target{CutTargetKind::kLink,
                           network_.get_mirror().get_graph().get_link(random_.draw_element(path)).name};
    const CutMode mode = draw_cut_mode();
    begin_cut(target, mode, draw_fault_duration());
  }
}

void FaultInjector::cut_srlg() {
  const TopologyLink link = random_.draw_element(network_.get_topology().links);
  if (!link.srlgs.empty()) {
    const CutTarget target{CutTargetKind::kSrlg, random_.draw_element(link.srlgs)};
    const CutMode mode = draw_cut_mode();
    begin_cut(target, mode, draw_fault_duration());
  }
}

void FaultInjector::cut_site() {
  const std::vector<TopologyLink>& links = network_.get_topology().links;
  std::set<std::string> site{draw_router()};
  for (std::size_t previous_size = 0; std::exchange(previous_size, site.size()) < site.size();) {
    for (const TopologyLink& link : links) {
      if (link.delay <= kRandomSiteDelay && (site.contains(link.a) || site.contains(link.b))) {
        site.insert({link.a, link.b});
      }
    }
  }
  cut_around(site);
}

void FaultInjector::race_repair() {
  const verify::NetworkGraph& graph = network_.get_mirror().get_graph();
  const verify::Path path = draw_tunnel_path();
  if (path.empty()) {
    return;
  }
  const TopologyLink first_link = graph.get_link(random_.draw_element(path));
  const bool cuts_srlg = !first_link.srlgs.empty() && random_.draw_chance(0.5);
  const CutTarget target = cuts_srlg ? CutTarget{CutTargetKind::kSrlg, random_.draw_element(first_link.srlgs)}
                                     : CutTarget{CutTargetKind::kLink, first_link.name};
  begin_cut(target, CutMode::kSignal, draw_fault_duration());
  for (int count = random_.draw_integer(1, 3); count > 0; --count) {
    // The path has the branch and merge points. Any other link may be on the bypass, or lead to the planner.
    const TopologyLink link = random_.draw_chance(0.5) ? graph.get_link(random_.draw_element(path))
                                                       : random_.draw_element(network_.get_topology().links);
    const std::string router = random_.draw_chance(0.5) ? link.a : link.b;
    const Duration duration = random_.draw_log_duration(1ms, 2s);
    const std::array<std::function<void()>, 4> faults{
        [=, this] { begin_cut({CutTargetKind::kLink, link.name}, CutMode::kSignal, duration); },
        [=, this] { begin_cut({CutTargetKind::kLink, link.name}, draw_cut_mode(), duration); },
        [=, this] { begin_pause(router, duration); }, [=, this] { begin_outage(router); }};
    const Duration delay = random_.draw_log_duration(200us, 150ms);
    schedule_end(delay, {.end = random_.draw_element(faults)});
  }
}

void FaultInjector::flap_link() {
  const CutTarget target{CutTargetKind::kLink, random_.draw_element(network_.get_topology().links).name};
  const Duration period = random_.draw_log_duration(2ms, 700ms);
  for (int count = random_.draw_integer(2, 8); count > 0; --count) {
    schedule_end(count * period,
                 {.end = [this, target, period] { begin_cut(target, CutMode::kSignal, period / 4); }});
  }
}

void FaultInjector::partition_links() {
  cut_around(draw_side());
}

void FaultInjector::cascade_silent_failures() {
  const verify::NetworkGraph& graph = network_.get_mirror().get_graph();
  const verify::Path path = draw_tunnel_path();
  Duration delay{};
  for (const verify::DirectionIndex direction : std::views::reverse(path)) {
    const CutTarget link{CutTargetKind::kLink, graph.get_link(direction).name};
    const std::string router = graph.get_router_name(graph.get_direction(direction).to);
    const Duration duration = random_.draw_duration(2s, 6s);
    schedule_end(delay, {.end = [=, this, is_pause = random_.draw_chance(0.5)] {
                   is_pause ? begin_pause(router, duration) : begin_cut(link, CutMode::kSilent, duration);
                 }});
    delay += random_.draw_duration(Timers{}.hold_time / 2, Timers{}.hold_time);
  }
}

void FaultInjector::queue_along_path() {
  const verify::NetworkGraph& graph = network_.get_mirror().get_graph();
  const verify::Path path = draw_tunnel_path();
  const LinkConditions conditions{.queueing_delay = random_.draw_chance(0.5)
                                                        ? random_.draw_log_duration(5ms, 200ms)
                                                        : random_.draw_duration(200ms, 500ms)};
  const Duration duration = random_.draw_duration(1s, 10s);
  for (const verify::DirectionIndex direction : path) {
    begin_impairment(graph.get_link(direction).name, conditions, duration);
  }
  // The notice of this failure passes every queue.
  if (!path.empty() && random_.draw_chance(0.5)) {
    const CutTarget link{CutTargetKind::kLink, graph.get_link(path.back()).name};
    schedule_end(duration / 4, {.end = [=, this] { begin_cut(link, CutMode::kSilent, duration); }});
  }
}

void FaultInjector::slow_link() {
  const std::string link = random_.draw_element(network_.get_topology().links).name;
  const std::int64_t rate_kbps = random_.draw_element(std::array{64, 256, 2000});
  begin_impairment(link, {.rate_kbps = rate_kbps}, random_.draw_duration(1s, 20s));
  // A new connection exchanges its databases over the slow link.
  if (random_.draw_chance(0.7)) {
    begin_cut({CutTargetKind::kLink, link}, CutMode::kSignal, 1ms);
  }
}

void FaultInjector::disturb_datagrams() {
  const LinkConditions conditions{.datagram_loss = random_.draw_element(std::array{0.0, 0.02, 0.3, 1.0}),
                                  .datagram_duplication = random_.draw_element(std::array{0.0, 0.5}),
                                  .datagram_jitter = random_.draw_log_duration(1us, 1s),
                                  .stream_jitter = random_.draw_log_duration(1us, 5ms)};
  const Duration duration = random_.draw_duration(1s, 20s);
  for (const TopologyLink& link : network_.get_topology().links) {
    if (random_.draw_chance(0.5)) {
      begin_impairment(link.name, conditions, duration);
    }
  }
}

void FaultInjector::set_load() {
  const TopologyLink link = random_.draw_element(network_.get_topology().links);
  const std::string& from = random_.draw_chance(0.5) ? link.a : link.b;
  const Mbps load_mbps =
      random_.draw_chance(0.3) ? 0 : random_.draw_integer<Mbps>(1, link.capacity_mbps * 11 / 10);
  if (random_.draw_chance(0.8)) {
    network_.apply_action(SetLoadAction{link.name, from, load_mbps});
    return;
  }
  // An expiry is a change too, so it must come early enough for the network to converge before the audit.
  network_.submit_command(from, SetLoads{{{link.name, load_mbps}}, random_.draw_log_duration(1ms, 2s)});
}

void FaultInjector::kill_router() {
  begin_outage(draw_router());
}

void FaultInjector::kill_many_routers() {
  const double probability = random_.draw_element(std::array{0.5, 1.0});
  for (const TopologyRouter& router : network_.get_topology().routers) {
    if (random_.draw_chance(probability)) {
      begin_outage(router.name);
    }
  }
}

void FaultInjector::lose_site() {
  for (const std::string& router : draw_side()) {
    begin_outage(router, /*disk_loss_probability=*/1);
  }
}

void FaultInjector::pause_router() {
  const std::string router = draw_router();
  begin_pause(router, draw_fault_duration());
}

void FaultInjector::restart_router() {
  has_restarts_ = disturbs_handovers_ = true;
  const verify::Path path = draw_tunnel_path();
  const TopologyLink link = path.empty()
                                ? random_.draw_element(network_.get_topology().links)
                                : network_.get_mirror().get_graph().get_link(random_.draw_element(path));
  const bool starts_with_a = random_.draw_chance(0.5);
  network_.submit_command(starts_with_a ? link.a : link.b, RestartRouter{});
  if (random_.draw_chance(0.3)) {
    network_.submit_command(starts_with_a ? link.b : link.a, RestartRouter{});
  }
  if (random_.draw_chance(0.2)) {
    schedule_end(random_.draw_log_duration(100us, 300ms), {.end = [this] { race_repair(); }});
  }
}

void FaultInjector::disturb_handover(const std::string& router, Duration start_delay) {
  if (!disturbs_handovers_ || !random_.draw_chance(0.25)) {
    return;
  }
  std::vector<TopologyLink> links = network_.get_topology().links;
  std::erase_if(links, [&](const TopologyLink& link) { return link.a != router && link.b != router; });
  const TopologyLink link = random_.draw_element(links);
  const Duration duration = draw_fault_duration();
  const std::array<std::function<void()>, 4> faults{
      [=, this] { begin_outage(router); }, [=, this] { begin_pause(router, duration); },
      [=, this] { begin_outage(link.a == router ? link.b : link.a); },
      [=, this] { begin_cut({CutTargetKind::kLink, link.name}, draw_cut_mode(), duration); }};
  const Duration delay = random_.draw_duration({}, 2 * start_delay);
  schedule_end(delay, {.end = random_.draw_element(faults)});
}

void FaultInjector::wait_for_restarts() {
  if (!std::exchange(has_restarts_, false)) {
    return;
  }
  std::vector<std::string> routers;
  for (const TopologyRouter& router : network_.get_topology().routers) {
    if (network_.get_mirror().is_running(router.name)) {
      routers.push_back(router.name);
    }
  }
  Simulator& simulator = network_.get_simulator();
  const auto is_restarting = [](const QueryResult<StatusView>& status) {
    return !status || status->is_restarting;
  };
  const UnixTime deadline = simulator.get_time() + kMaxRestartDuration;
  while (simulator.get_time() < deadline &&
         std::ranges::any_of(query_routers(simulator, &RouterAccess::fetch_status, routers), is_restarting)) {
    network_.run_for(100ms);
  }
}

void FaultInjector::snapshot_disk() {
  network_.apply_action(SnapshotDiskAction{draw_router()});
}

void FaultInjector::degrade_disk() {
  const std::string router = draw_router();
  network_.set_disk_health(router, random_.draw_chance(0.5) ? DiskHealth::kFailing : DiskHealth::kStalled);
  schedule_end(draw_fault_duration(),
               {.end = [this, router] { network_.set_disk_health(router, DiskHealth::kHealthy); }});
}

void FaultInjector::jump_clock() {
  const std::string router = draw_router();
  const Duration magnitude = random_.draw_log_duration(1ms, 1000h);
  const Duration amount = random_.draw_chance(0.5) ? magnitude : -magnitude;
  network_.jump_wall_clock(router, amount);
}

void FaultInjector::partition_management_network() {
  network_.partition_management_network(draw_side());
  schedule_end(draw_fault_duration(), {.end = [this] { network_.partition_management_network({}); }});
}

void FaultInjector::reset_sessions() {
  network_.reset_sessions(draw_router());
}

void FaultInjector::end_faults(bool keeps_outages) {
  disturbs_handovers_ = false;
  // Ending a fault may begin another, which this loop then reaches too.
  std::map<std::uint64_t, Fault> kept_faults;
  while (!faults_.empty()) {
    Fault fault = std::move(faults_.extract(faults_.begin()).mapped());
    if (fault.is_outage && keeps_outages) {
      // The new number cancels the scheduled end.
      kept_faults.emplace(++last_fault_number_, std::move(fault));
    } else {
      fault.end();
    }
  }
  faults_ = std::move(kept_faults);
}

std::string FaultInjector::draw_router() {
  return random_.draw_element(network_.get_topology().routers).name;
}

std::set<std::string> FaultInjector::draw_side() {
  std::set<std::string> side{draw_router()};
  const double probability = random_.draw_element(std::array{0.0, 0.4});
  for (const TopologyRouter& router : network_.get_topology().routers) {
    if (random_.draw_chance(probability)) {
      side.insert(router.name);
    }
  }
  return side;
}

Duration FaultInjector::draw_fault_duration() {
  // Durations near the hold time make the two ends of a link disagree about whether it failed.
  return random_.draw_chance(0.25) ? random_.draw_duration(500ms, 1200ms)
                                   : random_.draw_log_duration(1ms, 20s);
}

CutMode FaultInjector::draw_cut_mode() {
  return random_.draw_element(
      std::array{CutMode::kSignal, CutMode::kSignal, CutMode::kSilent, CutMode::kOneWay});
}

ProcessState FaultInjector::get_process_state(const std::string& router) const {
  const FaultState& faults = network_.get_simulator().get_faults();
  return faults.get_process_state(faults.get_index().find_router(router).value());
}

verify::Path FaultInjector::draw_tunnel_path() {
  std::vector<verify::Path> paths(1);
  for (const auto& [id, tunnel] : network_.get_mirror().get_tunnels()) {
    paths.insert(paths.end(), tunnel.path.size(), tunnel.path);
  }
  std::ranges::sort(paths);  // The mirror's order is not seeded.
  return random_.draw_element(paths);
}

void FaultInjector::cut_around(const std::set<std::string>& side) {
  const CutMode mode = draw_cut_mode();
  const Duration duration = draw_fault_duration();
  for (const TopologyLink& link : network_.get_topology().links) {
    if (side.contains(link.a) != side.contains(link.b)) {
      begin_cut({CutTargetKind::kLink, link.name}, mode, duration);
    }
  }
}

void FaultInjector::begin_impairment(const std::string& link, const LinkConditions& conditions,
                                     Duration duration) {
  network_.set_link_conditions(link, conditions);
  schedule_end(duration, {.end = [this, link] { network_.set_link_conditions(link, {}); }});
}

void FaultInjector::begin_pause(const std::string& router, Duration duration) {
  if (get_process_state(router) == ProcessState::kRunning) {
    network_.apply_action(PauseRouterAction{router});
    schedule_end(duration, {.end = [this, router] { network_.apply_action(ResumeRouterAction{router}); }});
  }
}

void FaultInjector::begin_cut(const CutTarget& target, CutMode mode, Duration duration) {
  network_.apply_action(CutAction{target, mode});
  schedule_end(duration,
               {.end = [this, target] { network_.apply_action(RepairAction{target}); }, .is_outage = true});
}

void FaultInjector::begin_outage(const std::string& router, double disk_loss_probability) {
  if (get_process_state(router) != ProcessState::kDead) {
    network_.apply_action(KillRouterAction{router});
    schedule_end(
        draw_fault_duration(),
        {.end = [this, router, disk_loss_probability] { start_router(router, disk_loss_probability); },
         .is_outage = true});
  }
}

void FaultInjector::start_router(const std::string& router, double disk_loss_probability) {
  Simulator& simulator = network_.get_simulator();
  DiskChoice disk = DiskChoice::kKept;
  if (random_.draw_chance(disk_loss_probability) && loss_budget_.try_lose_disk(router)) {
    if (disk_loss_probability < 1 && random_.draw_chance(0.3)) {
      restore_stale_page(simulator, router, random_);
    } else if (disk_loss_probability < 1 && simulator.get_disk(router).get_snapshot() &&
               random_.draw_chance(0.7)) {
      disk = DiskChoice::kSnapshot;
    } else {
      disk = DiskChoice::kEmpty;
    }
  } else if (random_.draw_chance(0.2)) {
    offer_foreign_directory(simulator, loss_budget_, router, random_);
  }
  network_.apply_action(StartRouterAction{router, disk});
}

void FaultInjector::schedule_end(Duration duration, Fault fault) {
  faults_.emplace(++last_fault_number_, std::move(fault));
  network_.get_simulator().schedule_handler(duration, [this, number = last_fault_number_] {
    if (auto node = faults_.extract(number)) {
      node.mapped().end();
    }
  });
}

}  // namespace pomona
