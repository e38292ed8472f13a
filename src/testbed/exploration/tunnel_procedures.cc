#include "testbed/exploration/tunnel_procedures.h"

#include <fmt/core.h>

#include "verify/access/fan_out.h"
#include "verify/checks/path_search.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using verify::DirectionIndex;

class TunnelProcedures {
 public:
  TunnelProcedures(CheckedSimulator& network, Reconfigurer& reconfigurer, Random& random)
      : network_(network), reconfigurer_(reconfigurer), random_(random) {}

  void run_random_procedure() {
    for (DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
      set_load(direction, 0);
    }
    wait_for_records();
    while (head_end_ == tail_end_) {
      head_end_ = graph_.get_direction(draw_direction()).from;
      tail_end_ = graph_.get_direction(draw_direction()).to;
    }
    std::invoke(
        random_.draw_element(std::array{
            &TunnelProcedures::check_move_during_refused_resizes,
            &TunnelProcedures::check_restoration_after_release,
            &TunnelProcedures::check_requests_after_raised_capacity,
            &TunnelProcedures::check_concurrent_preemptions, &TunnelProcedures::check_change_after_plan,
            &TunnelProcedures::check_overlapping_repairs, &TunnelProcedures::check_expiry_of_move_request,
            &TunnelProcedures::check_direction_of_move_request}),
        this);
    network_.wait_for_replies();
    reconfigurer_.restore_links();
    network_.check_convergence();
  }

 private:
  static constexpr const char* kSubject = "subject";
  static constexpr Mbps kSmallMbps = 100;

  // The tunnel must leave a drained link, or an SRLG that it excludes, although it always has a pending
  // request.
  void check_move_during_refused_resizes() {
    const std::vector<std::string> srlgs = graph_.get_link(draw_direction()).srlgs;
    const bool is_drain = srlgs.empty() || random_.draw_chance(0.5);
    TunnelSpec spec = make_spec(kSmallMbps);
    spec.constraints.exclude_srlgs = is_drain ? std::vector<std::string>() : srlgs;
    if (!put_tunnel(kSubject, spec)) {
      return;
    }
    const DirectionIndex direction = random_.draw_element(get_path());
    const Mbps large_mbps = compute_large_bandwidth();
    add_filler_tunnels(large_mbps);
    for (int second = 0; second < 5; ++second) {
      submit_command(PatchTunnel{kSubject, {.bandwidth_mbps = large_mbps + kSmallMbps}});
      network_.run_for(50ms);
      if (second == 0 && is_drain) {
        drain_link(direction);
      } else if (second == 0) {
        reconfigure_links(graph_.get_direction(direction).from, [&](LinkSettings& link) {
          link.srlgs = link.name == graph_.get_link(direction).name ? srlgs : link.srlgs;
        });
      }
      network_.run_for(950ms);
    }
    if (std::ranges::count(get_path(), direction) > 0 && (!is_drain || find_detour({direction}))) {
      network_.add_violation(
          verify::kLiveness,
          fmt::format("{} stays on the {} link {} during its resizes", format_subject(),
                      is_drain ? "drained" : "excluded", graph_.format_direction(direction)));
    }
  }

  // A cut follows a release that is not advertised yet. The history checker judges the victims.
  void check_restoration_after_release() {
    if (!put_tunnel(kSubject, make_spec(kSmallMbps))) {
      return;
    }
    const Mbps large_mbps = compute_large_bandwidth();
    put_tunnel(kSubject, make_spec(large_mbps, 0));
    const std::vector<std::string> fillers = add_filler_tunnels(large_mbps);
    if (fillers.empty()) {
      return;
    }
    wait_for_records();
    const std::string filler = random_.draw_element(fillers);
    const DirectionIndex last_hop = get_path(filler).back();
    submit_command(DeleteTunnel{filler});
    wait_until(
        [&] { return mirror_.get_reservation(last_hop, graph_.get_tunnel_id(head_end_, filler)) == 0; });
    cut_link(random_.draw_element(get_path()));
  }

  // A refusal waits for the declared delays anyway, so only the second request needs the owners' reports.
  void check_requests_after_raised_capacity() {
    check_request_after_raised_capacity();
    // No path may exceed the permitted delay.
    set_queueing_delays(std::min<Duration>(50ms, Duration(400ms) / graph_.get_router_count()));
    wait_for_records();
    check_request_after_raised_capacity();
    set_queueing_delays(0ms);
  }

  void set_queueing_delays(Duration delay) {
    for (DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
      network_.set_link_conditions(graph_.get_link(direction).name, {.queueing_delay = delay});
    }
  }

  void check_request_after_raised_capacity() {
    if (!put_tunnel(kSubject, make_spec(1))) {
      return;
    }
    for (verify::RouterIndex router = 0; router < graph_.get_router_count(); ++router) {
      reconfigure_links(router, [](LinkSettings& link) { link.reservable_mbps = 1; });
    }
    network_.wait_for_replies();
    network_.run_for(random_.draw_log_duration(10ms, 5s));
    reconfigurer_.restore_links();
    network_.wait_for_replies();
    if (!put_tunnel(kSubject, make_spec(kSmallMbps))) {
      network_.add_violation(verify::kSavedRequests,
                             format_subject() + " was not admitted after the capacities were raised");
    }
  }

  // Equal tunnels fill one link, so the fewest victims follow from the sum of the requests.
  void check_concurrent_preemptions() {
    const verify::Direction& link = graph_.get_direction(draw_direction());
    head_end_ = link.from;
    tail_end_ = link.to;
    if (std::ranges::count(graph_.get_outgoing(head_end_), tail_end_,
                           [&](DirectionIndex other) { return graph_.get_direction(other).to; }) > 1) {
      return;
    }
    const auto submit_tunnels = [&](Mbps count, Mbps bandwidth_mbps, Priority priority) {
      TunnelSpec spec = make_spec(bandwidth_mbps, priority);
      spec.constraints.max_hops = 1;
      for (Mbps index = 0; index < count; ++index) {
        submit_command(PutTunnel{fmt::format("p{}-{}", priority, index), spec});
      }
      network_.wait_for_replies();
    };
    const Mbps low_count = random_.draw_element(std::array{4, 5, 10, 20});
    const Mbps low_mbps = link.reservable_mbps / low_count;
    const Mbps high_count = random_.draw_integer(2, 12);
    const auto high_mbps = random_.draw_integer<Mbps>(1, link.reservable_mbps / high_count);
    submit_tunnels(low_count, low_mbps, kLowestPriority);
    const auto events = record_events([&] { submit_tunnels(high_count, high_mbps, 0); });
    const auto victim_count = std::ranges::count(events, ChangeCause::kPreemption, &TunnelEvent::cause);
    if ((victim_count - 1) * low_mbps >= high_count * high_mbps) {
      network_.add_violation(verify::kLiveness,
                             fmt::format("{} requests of {} Mbit/s preempted {} tunnels of {} Mbit/s",
                                         high_count, high_mbps, victim_count, low_mbps));
    }
  }

  // A link of the shortest detour gets a drain or a load after the plan. The restoration must avoid it.
  void check_change_after_plan() {
    if (!put_tunnel(kSubject, make_spec(kSmallMbps))) {
      return;
    }
    const DirectionIndex cut_direction = random_.draw_element(get_path());
    verify::Path detour = find_detour({cut_direction}).value_or(verify::Path());
    std::erase_if(detour,
                  [&](DirectionIndex direction) { return std::ranges::count(get_path(), direction) > 0; });
    if (detour.empty()) {
      return;
    }
    const DirectionIndex avoided = random_.draw_element(detour);
    if (!find_detour({cut_direction, avoided})) {
      return;
    }
    wait_for_records();
    const bool is_drain = random_.draw_chance(0.5);
    const std::set<std::uint64_t> old_digests = fetch_digests();
    is_drain ? drain_link(avoided) : set_load(avoided, graph_.get_direction(avoided).capacity_mbps);
    network_.wait_for_replies();
    wait_until([&] {
      const std::set<std::uint64_t> digests = fetch_digests();
      return digests.size() == 1 && digests != old_digests;
    });
    network_.run_for(random_.draw_log_duration(10ms, 5s));
    for (const TunnelEvent& event : record_events([&] { cut_link(cut_direction); })) {
      if (std::ranges::count(graph_.resolve_path(head_end_, event.path).value(), avoided) > 0) {
        network_.add_violation(
            verify::kLiveness,
            fmt::format("{} was restored over the {} link {} although another path is empty",
                        format_subject(), is_drain ? "drained" : "congested",
                        graph_.format_direction(avoided)));
      }
    }
  }

  // Two adjacent links fail in quick succession, and queues make some bypasses slow. The history checker
  // finds a late repair that replaces a working path.
  void check_overlapping_repairs() {
    if (!put_tunnel(kSubject, make_spec(kSmallMbps)) || get_path().size() < 2) {
      return;
    }
    const verify::Path path = get_path();
    const std::size_t index = random_.draw_index(path.size() - 1);
    std::vector<std::string> slow_links;
    for (const DirectionIndex direction : graph_.get_outgoing(graph_.get_direction(path[index]).to)) {
      slow_links.push_back(graph_.get_link(direction).name);
      network_.set_link_conditions(slow_links.back(), {.queueing_delay = random_.draw_duration(0ms, 50ms)});
    }
    network_.run_for(3s);
    network_.apply_action(
        CutAction{{CutTargetKind::kLink, graph_.get_link(path[index]).name}, CutMode::kSignal});
    network_.run_for(random_.draw_log_duration(1ms, 100ms));
    cut_link(path[index + 1]);
    for (const std::string& link : slow_links) {
      network_.set_link_conditions(link, {});
    }
  }

  // A congestion ends while a write that waits for the disk keeps the tunnel from moving.
  void check_expiry_of_move_request() {
    if (!put_tunnel(kSubject, make_spec(kSmallMbps))) {
      return;
    }
    const DirectionIndex direction = random_.draw_element(get_path());
    network_.set_disk_health(graph_.get_router_name(head_end_), DiskHealth::kStalled);
    submit_command(PatchTunnel{kSubject, {.bandwidth_mbps = kSmallMbps - 1}});
    network_.run_for(100ms);
    set_load(direction, graph_.get_direction(direction).capacity_mbps);
    network_.run_for(500ms);
    set_load(direction, 0);
    network_.run_for(3s);
    network_.set_disk_health(graph_.get_router_name(head_end_), DiskHealth::kHealthy);
    const auto events = record_events([&] { network_.run_for(3s); });
    if (std::ranges::count(events, ChangeCause::kCongestion, &TunnelEvent::cause) > 0) {
      network_.add_violation(verify::kLiveness, format_subject() + " moved for a congestion that had ended");
    }
  }

  // One shrinking direction explains one move, even if the new path uses the other direction.
  void check_direction_of_move_request() {
    for (int count = 0; count < 8; ++count) {
      const auto events = record_events([&] {
        reconfigurer_.shrink_link_before_loose_hop();
        network_.run_for(Timers{}.request_timeout);
      });
      if (std::ranges::count_if(events, [](const TunnelEvent& event) {
            return event.name == "loose" && event.cause == ChangeCause::kCapacityChange;
          }) > 1) {
        network_.add_violation(verify::kLiveness, "one shrinking link moved a tunnel more than once");
      }
      reconfigurer_.restore_links();
      for (const TopologyRouter& router : network_.get_topology().routers) {
        for (const char* name : {"loose", "bulk"}) {
          network_.submit_command(router.name, DeleteTunnel{name});
        }
      }
      network_.run_for(2s);
    }
  }

  [[nodiscard]] DirectionIndex draw_direction() {
    return static_cast<DirectionIndex>(random_.draw_index(graph_.get_direction_count()));
  }

  [[nodiscard]] TunnelSpec make_spec(Mbps bandwidth_mbps, Priority priority = kLowestPriority) const {
    return {.tail_end = graph_.get_router_name(tail_end_),
            .bandwidth_mbps = bandwidth_mbps,
            .priority = priority};
  }

  [[nodiscard]] std::string format_subject() const { return graph_.format_tunnel(head_end_, kSubject); }

  [[nodiscard]] const verify::Path& get_path(const std::string& name = kSubject) const {
    return mirror_.find_tunnel(graph_.get_tunnel_id(head_end_, name))->path;
  }

  // The subject's path holds one such tunnel beside the subject, but not two.
  [[nodiscard]] Mbps compute_large_bandwidth() const {
    const auto get_limit = [&](DirectionIndex direction) {
      return graph_.get_direction(direction).reservable_mbps;
    };
    return get_limit(std::ranges::min(get_path(), {}, get_limit)) * 6 / 10;
  }

  // Returns a path with room for the subject that uses no link of `avoided`.
  [[nodiscard]] std::optional<verify::Path> find_detour(const verify::Path& avoided) const {
    const Mbps bandwidth_mbps =
        mirror_.find_tunnel(graph_.get_tunnel_id(head_end_, kSubject))->bandwidth_mbps;
    verify::LinkUsage usage = mirror_.get_usage();
    usage.add_reservation(get_path(), -bandwidth_mbps);
    return verify::find_path(graph_, head_end_, tail_end_, {}, [&](DirectionIndex direction) {
      return usage.has_capacity(graph_, direction, bandwidth_mbps) &&
             std::ranges::count(avoided, verify::get_link_index(direction), verify::get_link_index) == 0;
    });
  }

  void submit_command(Command command, ReplyHandler handler = {}) {
    network_.submit_command(graph_.get_router_name(head_end_), std::move(command), std::move(handler));
  }

  // Returns whether the request is acknowledged.
  bool put_tunnel(const std::string& name, const TunnelSpec& spec) {
    bool is_acknowledged = false;
    submit_command(PutTunnel{name, spec}, [&](const Reply& reply) { is_acknowledged = reply.has_value(); });
    network_.wait_for_replies();
    return is_acknowledged;
  }

  // Adds tunnels until one is refused, and returns their names.
  std::vector<std::string> add_filler_tunnels(Mbps bandwidth_mbps) {
    constexpr std::size_t kMaxFillerCount = 20;
    std::vector<std::string> names;
    while (names.size() < kMaxFillerCount) {
      std::string name = fmt::format("filler{}", names.size());
      if (!put_tunnel(name, make_spec(bandwidth_mbps))) {
        break;
      }
      names.push_back(std::move(name));
    }
    return names;
  }

  void set_load(DirectionIndex direction, Mbps load_mbps) {
    network_.apply_action(SetLoadAction{graph_.get_link(direction).name,
                                        graph_.get_router_name(graph_.get_direction(direction).from),
                                        load_mbps});
  }

  void drain_link(DirectionIndex direction) {
    reconfigurer_.submit_drain({DrainKind::kLink, graph_.get_link(direction).name}, true);
  }

  // Returns after the restoration.
  void cut_link(DirectionIndex direction) {
    network_.apply_action(
        CutAction{{CutTargetKind::kLink, graph_.get_link(direction).name}, CutMode::kSignal});
    network_.run_for(verify::kRerouteDeadline);
  }

  void reconfigure_links(verify::RouterIndex router, const std::function<void(LinkSettings&)>& edit) {
    RouterSettings settings = network_.get_simulator().get_settings(graph_.get_router_name(router));
    std::ranges::for_each(settings.links, edit);
    reconfigurer_.submit_settings(std::move(settings));
  }

  // Ends in a random phase of the pacing interval.
  void wait_for_records() { network_.run_for(verify::kConvergenceDeadline + random_.draw_duration(0s, 1s)); }

  void wait_until(const std::function<bool()>& is_done) {
    const UnixTime deadline = network_.get_simulator().get_time() + verify::kConvergenceDeadline;
    while (!is_done() && network_.get_simulator().get_time() < deadline) {
      network_.run_for(10ms);
    }
  }

  std::set<std::uint64_t> fetch_digests() {
    std::vector<std::string> routers;
    std::ranges::transform(network_.get_topology().routers, std::back_inserter(routers),
                           &TopologyRouter::name);
    std::set<std::uint64_t> digests;
    for (const auto& status : query_routers(network_.get_simulator(), &RouterAccess::fetch_status, routers)) {
      digests.insert(status.value().database_digest);
    }
    return digests;
  }

  std::vector<TunnelEvent> record_events(const std::function<void()>& run_steps) {
    std::vector<TunnelEvent> events;
    network_.set_event_listener([&](const std::string& /*router*/, const Event& event) {
      if (const auto* tunnel = std::get_if<TunnelEvent>(&event)) {
        events.push_back(*tunnel);
      }
    });
    run_steps();
    network_.set_event_listener({});
    return events;
  }

  CheckedSimulator& network_;
  Reconfigurer& reconfigurer_;
  Random& random_;
  const verify::NetworkMirror& mirror_ = network_.get_mirror();
  const verify::NetworkGraph& graph_ = mirror_.get_graph();
  verify::RouterIndex head_end_ = 0;
  verify::RouterIndex tail_end_ = 0;
};

}  // namespace

void run_tunnel_procedure(CheckedSimulator& network, Reconfigurer& reconfigurer, Random& random) {
  TunnelProcedures(network, reconfigurer, random).run_random_procedure();
}

}  // namespace pomona
