#include "prediction/planned_network.h"

#include <algorithm>
#include <cmath>

#include "prediction/head_end_model.h"

namespace pomona {
namespace {

struct PlannedRequest {
  std::vector<std::string> previous_path;
  std::vector<std::string> previous_standby_path;
  bool is_added = false;
  bool is_changed = false;
};

// Releases every path, applies `changes`, and returns an entry for each tunnel that remains.
std::vector<PlannedRequest> apply_changes(PlannedNetwork& network, const PlannedChanges& changes) {
  ReportedNetwork& state = network.state;
  std::set<std::string> routers;
  for (auto& [router, links] : state.links) {
    routers.insert(router);
    for (LinkView& link : links) {
      routers.insert(link.neighbor);
      link.reserved_mbps = 0;
      link.is_up &= !changes.down_links.contains(link.name);
    }
  }
  std::map<TunnelName, std::pair<TunnelView, PlannedRequest>> tunnels;
  for (TunnelView& view : std::exchange(state.tunnels, {})) {
    const double grown_mbps =
        static_cast<double>(view.spec.bandwidth_mbps) * (1 + (changes.growth_percent / 100));
    view.spec.bandwidth_mbps = std::clamp<Mbps>(std::llround(grown_mbps), 1, kMaxMbps);
    PlannedRequest request{std::exchange(view.path, {}), std::exchange(view.standby_path, {}), false,
                           changes.growth_percent != 0};
    TunnelName name{view.head_end, view.name};
    tunnels.emplace(std::move(name), std::pair(std::move(view), std::move(request)));
  }
  for (const TunnelRequest& added : changes.added_tunnels) {
    const auto [entry, is_new] = tunnels.try_emplace({added.head_end, added.name});
    auto& [view, request] = entry->second;
    view = {.name = added.name, .head_end = added.head_end, .spec = added.spec};
    request.is_added = is_new;
    request.is_changed = true;
  }
  std::vector<PlannedRequest> requests;
  for (auto& [name, entry] : tunnels) {
    auto& [view, request] = entry;
    view.is_up = false;
    if (routers.contains(view.head_end) && routers.contains(view.spec.tail_end)) {
      state.tunnels.push_back(std::move(view));
      requests.push_back(std::move(request));
    } else {
      network.refused_tunnels.push_back(std::move(view));
    }
  }
  return requests;
}

void keep_previous_paths(HeadEndModel& head_ends, TunnelIndex index, const PlannedRequest& request) {
  const NetworkModel& model = head_ends.get_model();
  const ModelTunnel& tunnel = model.get_tunnels()[index];
  const RouterId head_end = make_router_id(tunnel.view->head_end);
  const std::vector<EdgeIndex> edges = model.resolve_path(head_end, request.previous_path);
  const std::vector<EdgeIndex> standby_edges = model.resolve_path(head_end, request.previous_standby_path);
  const bool keeps_standby =
      tunnel.is_protected() && head_ends.signal_suggestion({index}, standby_edges, /*allows_drained=*/true);
  if (head_ends.signal_suggestion({index}, edges, /*allows_drained=*/true) && keeps_standby &&
      assess_diversity(model.get_graph(), edges, standby_edges) == Diversity::kNode) {
    head_ends.signal_paths({index}, edges, standby_edges);
  }
}

}  // namespace

bool replace_links(ReportedNetwork& state, const Topology& topology) {
  const auto previous_links = std::exchange(state.links, {});
  for (const TopologyRouter& router : topology.routers) {
    state.links.try_emplace(router.name);
  }
  const auto get_settings = [](const LinkView& link) {
    return std::tie(link.capacity_mbps, link.reservable_mbps, link.metric, link.delay, link.srlgs,
                    link.admin_groups);
  };
  bool has_trigger = false;
  for (const TopologyLink& link : topology.links) {
    for (const std::string& router : {link.a, link.b}) {
      LinkView& view = state.links[router].emplace_back(make_link_view(make_link_settings(link, router)));
      const LinkView* previous = find_link_view(previous_links, router, link.name);
      if (previous != nullptr && previous->neighbor == view.neighbor) {
        keep_link_state(view, *previous);
        has_trigger |= get_settings(view) != get_settings(*previous);
      } else {
        view.is_up = has_trigger = true;
      }
    }
  }
  return has_trigger;
}

PlannedNetwork place_tunnels(ReportedNetwork state, const PlannedChanges& changes) {
  PlannedNetwork network{std::move(state)};
  const std::vector<PlannedRequest> requests = apply_changes(network, changes);
  const NetworkModel initial(network.state);
  HeadEndModel head_ends(initial);
  const NetworkModel& model = head_ends.get_model();
  const auto get_request = [&](TunnelIndex index) -> const PlannedRequest& {
    return requests[static_cast<std::size_t>(model.get_tunnels()[index].view - network.state.tunnels.data())];
  };
  const std::vector<TunnelIndex> indexes = head_ends.list_down_tunnels();
  for (const TunnelIndex index : indexes) {
    const TunnelView& view = *model.get_tunnels()[index].view;
    if (get_request(index).is_added) {
      head_ends.replace_request(index, view, /*is_saved=*/false);
    } else {
      keep_previous_paths(head_ends, index, get_request(index));
    }
  }
  while (head_ends.restore_down_tunnels()) {
  }
  for (const TunnelIndex index : changes.reoptimizes ? std::span(indexes) : std::span<const TunnelIndex>()) {
    if (!model.get_tunnels()[index].edges.empty()) {
      head_ends.move_tunnel(index, SetupKind::kReoptimization);
    }
  }
  for (const TunnelIndex index : indexes) {
    if (model.get_tunnels()[index].lacks_standby()) {
      head_ends.build_standby(index);
    }
  }
  for (const TunnelIndex index : indexes) {
    if (get_request(index).is_added) {
      const ModelTunnel request = model.resolve_request(index, *model.get_tunnels()[index].view);
      const ModelSetup setup{index, SetupKind::kRequest, &request};
      std::ignore = head_ends.set_up_path(setup, AdmissionLevel::kUnreservedOnly) ||
                    head_ends.set_up_path(setup, AdmissionLevel::kPreempt);
    }
  }
  while (head_ends.restore_down_tunnels()) {
  }

  std::vector<TunnelView> tunnels;
  for (TunnelIndex index = 0; index < model.get_tunnels().size(); ++index) {
    const ModelTunnel& tunnel = model.get_tunnels()[index];
    const bool is_refused = tunnel.edges.empty() && get_request(index).is_changed;
    TunnelView& view = (is_refused ? network.refused_tunnels : tunnels).emplace_back(*tunnel.view);
    view.path = model.list_link_names(tunnel.edges);
    view.standby_path = model.list_link_names(tunnel.standby_edges);
    view.is_up = !tunnel.edges.empty();
  }
  network.state.tunnels = std::move(tunnels);
  return network;
}

}  // namespace pomona
