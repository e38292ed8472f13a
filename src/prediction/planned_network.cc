#include "prediction/planned_network.h"

#include <algorithm>

#include "prediction/random_schedule.h"

namespace pomona {
namespace {

struct PlannedRequest {
  std::vector<std::string> previous_path;
  std::vector<std::string> previous_standby_path;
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
  std::vector<PlannedRequest> requests;
  for (TunnelView& view : std::exchange(state.tunnels, {})) {
    PlannedRequest request{std::exchange(view.path, {}), std::exchange(view.standby_path, {})};
    view.is_up = false;
    if (routers.contains(view.head_end) && routers.contains(view.spec.tail_end)) {
      state.tunnels.push_back(std::move(view));
      requests.push_back(std::move(request));
    } else {
      network.refused_tunnels[{view.head_end, view.name}] = view;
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

NetworkModel keep_all_previous_paths(const ReportedNetwork& state, std::span<const PlannedRequest> requests) {
  const NetworkModel empty(state);
  HeadEndModel head_ends(empty);
  for (const TunnelIndex index : head_ends.list_down_tunnels()) {
    keep_previous_paths(
        head_ends, index,
        requests[static_cast<std::size_t>(empty.get_tunnels()[index].view - state.tunnels.data())]);
  }
  return head_ends.get_model();
}

}  // namespace

bool OutcomeRecorder::record_run(HeadEndModel& head_ends) {
  const NetworkModel& model = head_ends.get_model();
  if (head_ends.get_victims().size() > 1) {  // They race in more ways than the runs can try.
    network_.has_exact_paths = network_.is_exact = false;
  }
  if (!nominal_) {
    nominal_ = model;
    nominal_changes_ = head_ends.get_changed_tunnels();
    return false;
  }
  for (const auto* indexes : {&std::as_const(nominal_changes_), &head_ends.get_changed_tunnels()}) {
    for (const TunnelIndex index : *indexes) {
      const ModelTunnel& tunnel = model.get_tunnels()[index];
      const ModelTunnel& nominal = nominal_->get_tunnels()[index];
      network_.has_exact_paths &=
          tunnel.edges == nominal.edges && tunnel.standby_edges == nominal.standby_edges;
      if (tunnel.is_saved && nominal.is_saved && tunnel.edges.empty() != nominal.edges.empty()) {
        network_.uncertain_tunnels.try_emplace(tunnel.get_name(), *tunnel.view);
        network_.is_exact = false;
      }
    }
  }
  return true;
}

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
  const NetworkModel initial = keep_all_previous_paths(network.state, requests);
  HeadEndModel head_ends(initial);
  const NetworkModel& model = head_ends.get_model();
  std::vector<TunnelIndex> indexes;
  for (TunnelIndex index = 0; index < model.get_tunnels().size(); ++index) {
    const ModelTunnel& tunnel = model.get_tunnels()[index];
    if (changes.reoptimizes || tunnel.edges.empty() || tunnel.lacks_standby()) {
      indexes.push_back(index);
    }
  }
  model.sort_for_setup(indexes);
  const auto reoptimize_tunnel = [&](TunnelIndex index) {
    if (changes.reoptimizes && !model.get_tunnels()[index].edges.empty()) {
      head_ends.move_tunnel(index, SetupKind::kReoptimization);
    }
    return true;
  };

  while (head_ends.restore_down_tunnels()) {
  }
  std::ranges::for_each(indexes, reoptimize_tunnel);
  for (const TunnelIndex index : indexes) {
    if (model.get_tunnels()[index].lacks_standby()) {
      head_ends.build_standby(index);
    }
  }
  while (head_ends.restore_down_tunnels()) {
  }
  std::vector<TunnelView> tunnels;
  for (const ModelTunnel& tunnel : model.get_tunnels()) {
    TunnelView& view = tunnels.emplace_back(*tunnel.view);
    view.path = model.list_link_names(tunnel.edges);
    view.standby_path = model.list_link_names(tunnel.standby_edges);
    view.is_up = !tunnel.edges.empty();
  }

  OutcomeRecorder outcomes(network);
  outcomes.record_run(head_ends);
  while (!indexes.empty() && head_ends.start_random_run()) {
    RandomSchedule schedule(head_ends);
    for (const TunnelIndex index : indexes) {
      schedule.schedule_review(index);
    }
    schedule.run_until_stable(reoptimize_tunnel);
    outcomes.record_run(head_ends);
  }
  if (head_ends.has_few_runs() && head_ends.is_sample_small() && head_ends.has_had_shortage()) {
    network.has_exact_paths = network.is_exact = false;
  }
  network.state.tunnels = std::move(tunnels);
  return network;
}

}  // namespace pomona
