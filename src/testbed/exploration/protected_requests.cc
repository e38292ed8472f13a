#include "testbed/exploration/protected_requests.h"

#include <fmt/core.h>

#include "formats/placement/router_settings.h"
#include "testbed/exploration/random_network.h"
#include "verify/checks/path_search.h"

namespace pomona {
namespace {

using verify::DirectionIndex;
using verify::RouterIndex;

class ProtectedRequests {
 public:
  ProtectedRequests(CheckedSimulator& network, Random& random) : network_(network), random_(random) {}

  void run_trials() {
    network_.check_startup();
    fill_links();
    tail_end_ = random_.draw_index(graph_.get_router_count());
    const RouterIndex head_end = draw_head_end();
    for (const Mbps bandwidth_mbps : {kSmallCapacityMbps / 10, kSmallCapacityMbps * 6 / 10}) {
      network_.check_convergence();
      check_request(head_end, bandwidth_mbps);
    }
    network_.submit_command(graph_.get_router_name(head_end), DeleteTunnel{kSubject});
    network_.check_convergence();
    check_race({head_end, draw_head_end()});
    network_.check_convergence();
  }

 private:
  static constexpr const char* kSubject = "subject";
  static constexpr Priority kSubjectPriority = 3;

  RouterIndex draw_head_end() {
    return (tail_end_ + 1 + random_.draw_index(graph_.get_router_count() - 1)) % graph_.get_router_count();
  }

  // A direction gets at most one tunnel, which has no other path. So each link that needs a preemption has
  // one victim.
  void fill_links() {
    const double fill_probability = random_.draw_element(std::array{0.2, 0.5, 0.8});
    for (DirectionIndex index = 0; index < graph_.get_direction_count(); ++index) {
      const verify::Direction& direction = graph_.get_direction(index);
      const std::string& owner = graph_.get_router_name(direction.from);
      if (random_.draw_chance(fill_probability)) {
        network_.submit_command(
            owner,
            PutTunnel{fmt::format("filler{}", index),
                      {.tail_end = graph_.get_router_name(direction.to),
                       .bandwidth_mbps = random_.draw_integer(kSmallCapacityMbps / 2, kSmallCapacityMbps),
                       .priority = random_.draw_chance(0.2) ? 0 : kLowestPriority,
                       .constraints = {.max_hops = 1}}});
      } else if (random_.draw_chance(0.2)) {
        network_.apply_action(SetLoadAction{graph_.get_link(index).name, owner, kSmallCapacityMbps});
      }
    }
  }

  [[nodiscard]] PutTunnel make_request(Mbps bandwidth_mbps, Priority priority) const {
    return {kSubject,
            {.tail_end = graph_.get_router_name(tail_end_),
             .bandwidth_mbps = bandwidth_mbps,
             .priority = priority,
             .protection = Protection::kStandby}};
  }

  // Returns the fewest victims of any pair, or nothing if there is no pair.
  [[nodiscard]] std::optional<std::size_t> count_fewest_victims(RouterIndex head_end,
                                                                const TunnelSpec& spec) const {
    const auto lacks_room = [&](DirectionIndex direction, Priority priority) {
      Mbps free_mbps = graph_.get_direction(direction).reservable_mbps;
      for (const auto& [id, bandwidth_mbps] : mirror_.get_direction(direction).reservations) {
        const verify::MirroredTunnel& tunnel = *mirror_.find_tunnel(id);
        free_mbps -= tunnel.name != kSubject && tunnel.priority <= priority ? bandwidth_mbps : 0;
      }
      return free_mbps < spec.bandwidth_mbps;
    };
    const auto count_victims = [&](const verify::Path& path) {
      return static_cast<std::size_t>(std::ranges::count_if(
          path, [&](DirectionIndex direction) { return lacks_room(direction, kLowestPriority); }));
    };
    const std::vector<verify::Path> paths = verify::list_simple_paths(
        graph_, head_end, tail_end_,
        [&](DirectionIndex direction) { return !lacks_room(direction, spec.priority); });
    std::optional<std::size_t> fewest;
    for (const verify::Path& first : paths) {
      for (const verify::Path& second : paths) {
        if (verify::are_diverse(graph_, first, second, Diversity::kNode)) {
          fewest = std::min(fewest.value_or(SIZE_MAX), count_victims(first) + count_victims(second));
        }
      }
    }
    return fewest;
  }

  void check_request(RouterIndex head_end, Mbps bandwidth_mbps) {
    const PutTunnel request = make_request(bandwidth_mbps, kSubjectPriority);
    const std::optional<std::size_t> expected_count = count_fewest_victims(head_end, request.spec);
    std::optional<Reply> reply;
    network_.submit_command(graph_.get_router_name(head_end), request,
                            [&](const Reply& answer) { reply = answer; });
    network_.wait_for_replies();
    const auto add_violation = [&](const std::string& problem) {
      network_.add_violation(verify::kLiveness,
                             fmt::format("the request for {} with {} Mbit/s {}",
                                         graph_.format_tunnel(head_end, kSubject), bandwidth_mbps, problem));
    };
    if (!reply->has_value()) {
      if (expected_count || reply->error().code != ErrorCode::kRefused) {
        add_violation(
            fmt::format("has {} pair, and got: {}", expected_count ? "a" : "no", reply->error().message));
      }
      return;
    }
    const auto& result = std::get<TunnelResult>(**reply);
    if (result.victims.size() != expected_count) {
      add_violation(fmt::format("had {} victims, although {} suffice", result.victims.size(),
                                expected_count.value_or(0)));
    }
    const auto is_loaded = [&](const std::vector<std::string>& links) {
      return std::ranges::any_of(graph_.resolve_path(head_end, links).value(), [&](DirectionIndex direction) {
        return mirror_.get_direction(direction).load_mbps > 0;
      });
    };
    if (result.is_created && is_loaded(result.tunnel.path) && !is_loaded(result.tunnel.standby_path)) {
      add_violation("has its traffic on a congested path, beside an uncongested standby path");
    }
  }

  // No link holds both requests.
  void check_race(const std::set<RouterIndex>& head_ends) {
    const PutTunnel request = make_request(kSmallCapacityMbps * 6 / 10, kLowestPriority);
    const bool has_pair = std::ranges::any_of(head_ends, [&](RouterIndex head_end) {
      return count_fewest_victims(head_end, request.spec).has_value();
    });
    bool has_winner = false;
    for (const RouterIndex head_end : head_ends) {
      network_.submit_command(graph_.get_router_name(head_end), request,
                              [&](const Reply& reply) { has_winner |= reply.has_value(); });
    }
    network_.wait_for_replies();
    if (has_pair && !has_winner) {
      network_.add_violation(verify::kLiveness,
                             "protected requests refused each other, although one has a pair");
    }
  }

  CheckedSimulator& network_;
  Random& random_;
  const verify::NetworkMirror& mirror_ = network_.get_mirror();
  const verify::NetworkGraph& graph_ = mirror_.get_graph();
  RouterIndex tail_end_ = 0;
};

}  // namespace

std::vector<Violation> explore_protected_requests(std::uint64_t seed, const TraceOptions& trace) {
  Random random(~seed);
  const Topology topology = generate_small_mesh(random);
  CheckedSimulator network(topology, make_router_settings(topology, {.network_id = "small"}), {.seed = seed},
                           trace);
  ProtectedRequests(network, random).run_trials();
  return network.get_violations();
}

}  // namespace pomona
