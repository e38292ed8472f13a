#include "testbed/exploration/reconfigurer.h"

#include <algorithm>

#include "testbed/exploration/random_network.h"

namespace pomona {
namespace {

// Edits the original settings of a link. Returns false if the link is to be removed.
using LinkEdit = std::function<bool(LinkSettings&)>;

LinkEdit draw_link_edit(Random& random) {
  const std::uint32_t percent = random.draw_integer(5U, 100U);
  switch (random.draw_index(5)) {
    case 0:
      return [](LinkSettings& /*link*/) { return false; };
    case 1:
      return [percent](LinkSettings& link) {
        link.metric = percent;
        return true;
      };
    case 2:
      return [percent](LinkSettings& link) {
        link.capacity_mbps = link.capacity_mbps * percent / 100;
        link.reservable_mbps = link.reservable_mbps * percent / 100;
        return true;
      };
    case 3:
      return [srlgs = draw_subset(random, kRandomSrlgs, 0.3),
              admin_groups = draw_subset(random, kRandomAdminGroups, 0.4)](LinkSettings& link) {
        link.srlgs = srlgs;
        link.admin_groups = admin_groups;
        return true;
      };
    default:
      return [](LinkSettings& /*link*/) { return true; };
  }
}

}  // namespace

Reconfigurer::Reconfigurer(CheckedSimulator& network, LossBudget& loss_budget, Random& random)
    : network_(network), loss_budget_(loss_budget), random_(random) {
  for (const TopologyRouter& router : network.get_topology().routers) {
    original_links_[router.name] = network.get_simulator().get_settings(router.name).links;
  }
}

void Reconfigurer::change_link() {
  const TopologyLink target = random_.draw_element(network_.get_topology().links);
  const LinkEdit edit = draw_link_edit(random_);
  has_changed_links_ = true;
  for (const std::string& router : {target.a, target.b}) {
    if (random_.draw_chance(0.15)) {
      continue;
    }
    RouterSettings settings = network_.get_simulator().get_settings(router);
    std::erase_if(settings.links, [&](const LinkSettings& link) { return link.name == target.name; });
    LinkSettings link = *std::ranges::find(original_links_.at(router), target.name, &LinkSettings::name);
    if (edit(link)) {
      settings.links.push_back(std::move(link));
    }
    submit_settings(std::move(settings));
  }
}

void Reconfigurer::shrink_link_before_loose_hop() {
  const std::vector<TopologyRouter>& routers = network_.get_topology().routers;
  const std::string head_end = random_.draw_element(routers).name;
  const std::string tail_end = random_.draw_element(routers).name;
  const std::string loose_hop = random_.draw_element(routers).name;
  constexpr Mbps kBandwidthMbps = 10;
  const TunnelSpec spec{.tail_end = tail_end,
                        .bandwidth_mbps = kBandwidthMbps,
                        .constraints = {.explicit_hops = {{loose_hop, false}}}};
  std::vector<std::string> path;
  network_.submit_command(head_end, PutTunnel{.name = "loose", .spec = spec}, [&](const Reply& reply) {
    path = reply ? std::get<TunnelResult>(*reply).tunnel.path : path;
  });
  network_.wait_for_replies();
  const std::vector<TopologyLink>& links = network_.get_topology().links;
  for (const std::string& name : path) {
    const TopologyLink& link = *std::ranges::find(links, name, &TopologyLink::name);
    if (link.a != loose_hop && link.b != loose_hop) {
      continue;
    }
    // Once the larger tunnel has left too, the link has capacity for the first one again.
    const std::string& owner = link.a == loose_hop ? link.b : link.a;
    network_.submit_command(
        owner,
        PutTunnel{.name = "bulk",
                  .spec = {.tail_end = loose_hop, .bandwidth_mbps = 10 * kBandwidthMbps, .priority = 0}});
    network_.wait_for_replies();
    RouterSettings settings = network_.get_simulator().get_settings(owner);
    if (const auto own = std::ranges::find(settings.links, name, &LinkSettings::name);
        own != settings.links.end()) {
      own->reservable_mbps = std::min(own->reservable_mbps, 2 * kBandwidthMbps);
      has_changed_links_ = true;
      submit_settings(std::move(settings));
    }
    return;
  }
}

void Reconfigurer::change_policies() {
  RouterSettings settings =
      network_.get_simulator().get_settings(random_.draw_element(network_.get_topology().routers).name);
  const RouterSettings drawn = generate_router_defaults(random_);
  settings.flooding = drawn.flooding;
  settings.restoration = drawn.restoration;
  submit_settings(std::move(settings));
}

void Reconfigurer::replace_replica() {
  const std::vector<TopologyRouter>& routers = network_.get_topology().routers;
  RouterSettings settings = network_.get_simulator().get_settings(random_.draw_element(routers).name);
  const std::string new_replica = random_.draw_element(routers).name;
  if (new_replica == settings.name || std::ranges::count(settings.replicas, new_replica) > 0) {
    return;
  }
  std::string& replica = settings.replicas[random_.draw_index(settings.replicas.size())];
  if (loss_budget_.try_replace_replica(settings.name, replica, new_replica)) {
    replica = new_replica;
    submit_settings(std::move(settings));
  }
}

void Reconfigurer::toggle_drain() {
  if (!used_drains_.empty() && random_.draw_chance(0.4)) {
    submit_drain(random_.draw_element(used_drains_), false);
    return;
  }
  const TopologyLink link = random_.draw_element(network_.get_topology().links);
  std::vector<Drain> candidates{{DrainKind::kLink, link.name}, {DrainKind::kRouter, link.a}};
  for (const std::string& srlg : link.srlgs) {
    candidates.push_back({DrainKind::kSrlg, srlg});
  }
  const Drain drain = random_.draw_element(candidates);
  used_drains_.insert(drain);
  submit_drain(drain, true);
}

// A router refuses a reconfiguration during another, which may outlast its client's call.
void Reconfigurer::wait_for_reconfigurations() {
  constexpr Duration kMaxReloadDuration = std::chrono::seconds(14);
  const Simulator& simulator = network_.get_simulator();
  const UnixTime deadline = simulator.get_time() + kMaxReloadDuration;
  for (const TopologyRouter& router : network_.get_topology().routers) {
    while (simulator.is_reconfiguring(router.name) && simulator.get_time() <= deadline) {
      network_.run_for(std::chrono::milliseconds(100));
    }
    if (simulator.is_reconfiguring(router.name)) {
      network_.add_violation(verify::kLiveness, router.name + " has not answered a reload in time");
    }
  }
}

void Reconfigurer::restore_links() {
  wait_for_reconfigurations();
  has_changed_links_ = false;
  for (const auto& [router, links] : original_links_) {
    RouterSettings settings = network_.get_simulator().get_settings(router);
    if (settings.links != links) {
      settings.links = links;
      submit_settings(std::move(settings));
    }
  }
}

void Reconfigurer::clear_drains() {
  for (const Drain& drain : std::exchange(used_drains_, {})) {
    submit_drain(drain, false);
  }
}

void Reconfigurer::submit_settings(RouterSettings settings) {
  const std::string router = settings.name;
  network_.submit_command(router, Reconfigure{std::move(settings)});
}

void Reconfigurer::submit_drain(const Drain& drain, bool is_drained) {
  const TopologyIndex& index = network_.get_simulator().get_faults().get_index();
  for (const std::string& router : find_drain_routers(drain, network_.get_topology(), index)) {
    network_.submit_command(router, SetDrain{drain, is_drained});
  }
}

}  // namespace pomona
