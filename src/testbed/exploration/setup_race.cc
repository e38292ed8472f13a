#include "testbed/exploration/setup_race.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "verify/access/fan_out.h"

namespace pomona {
namespace {

constexpr const char* kRaceTunnel = "race";

Mbps fetch_free_mbps(CheckedSimulator& network, const TopologyLink& link) {
  const auto views =
      query_routers(network.get_simulator(), &RouterAccess::fetch_links, {&link.a, 1}).front().value();
  const LinkView& view = *std::ranges::find(views, link.name, &LinkView::name);
  return view.reservable_mbps - view.reserved_mbps;
}

// The tunnel starts with `first` and ends with `last`.
TunnelSpec make_race_spec(const TopologyLink& first, const TopologyLink& last, Mbps bandwidth_mbps) {
  return {.tail_end = last.b,
          .bandwidth_mbps = bandwidth_mbps,
          .constraints = {.explicit_hops = {{first.b, true}, {last.a, false}, {last.b, true}}}};
}

// The tunnel has the lowest priority, so its path needs no preemption.
bool has_free_path(CheckedSimulator& network, const std::string& head_end, const TunnelSpec& spec) {
  bool has_path = false;
  network.submit_command(head_end, PreviewTunnel{kRaceTunnel, spec},
                         [&](const Reply& reply) { has_path = reply.has_value(); });
  network.wait_for_replies();
  return has_path;
}

}  // namespace

void check_setup_race(CheckedSimulator& network, Random& random) {
  std::array<TopologyLink, 2> links;
  for (TopologyLink& link : links) {
    link = random.draw_element(network.get_topology().links);
    if (random.draw_chance(0.5)) {
      std::swap(link.a, link.b);
    }
  }
  const Mbps bandwidth_mbps =
      std::min(fetch_free_mbps(network, links[0]), fetch_free_mbps(network, links[1]));
  const std::array specs{make_race_spec(links[0], links[1], bandwidth_mbps),
                         make_race_spec(links[1], links[0], bandwidth_mbps)};
  if (std::set{links[0].a, links[0].b, links[1].a, links[1].b}.size() < 4 ||
      !has_free_path(network, links[0].a, specs[0]) || !has_free_path(network, links[1].a, specs[1])) {
    return;
  }

  bool has_winner = false;
  bool is_at_tunnel_limit = false;
  network.set_event_listener([&](const std::string& /*router*/, const Event& event) {
    const auto* tunnel = std::get_if<TunnelEvent>(&event);
    has_winner |= tunnel != nullptr && tunnel->name == kRaceTunnel &&
                  tunnel->setup.attempt_count == tunnel->setup.search_count;
  });
  for (std::size_t index = 0; index < links.size(); ++index) {
    network.submit_command(links[index].a, PutTunnel{.name = kRaceTunnel, .spec = specs[index]},
                           [&](const Reply& reply) {
                             is_at_tunnel_limit |= !reply && reply.error().code == ErrorCode::kLimitExceeded;
                           });
  }
  network.wait_for_replies();
  network.set_event_listener({});
  if (!has_winner && !is_at_tunnel_limit) {
    network.add_violation(
        verify::kLiveness,
        fmt::format("the setups of {0}/{2} and {1}/{2} refused each other, although either fits", links[0].a,
                    links[1].a, kRaceTunnel));
  }
  for (const TopologyLink& link : links) {
    network.submit_command(link.a, DeleteTunnel{.name = kRaceTunnel});
  }
  network.check_convergence();
}

}  // namespace pomona
