#include "prediction/network_model.h"

#include <algorithm>

#include "core/ledger/victim_selection.h"
#include "core/paths/path_query.h"

namespace pomona {
namespace {

AdvertisedLink advertise_link(const LinkView& link, const std::set<Drain>& drains) {
  const auto is_srlg_drained = [&](const std::string& srlg) {
    return drains.contains({DrainKind::kSrlg, srlg});
  };
  return {.settings = {.name = link.name,
                       .neighbor = link.neighbor,
                       .capacity_mbps = link.capacity_mbps,
                       .reservable_mbps = link.reservable_mbps,
                       .metric = link.metric,
                       .delay = link.delay,
                       .srlgs = link.srlgs,
                       .admin_groups = link.admin_groups},
          .adjacency_id = link.is_up ? 1U : 0U,
          .is_drained = link.is_drained || drains.contains({DrainKind::kLink, link.name}) ||
                        std::ranges::any_of(link.srlgs, is_srlg_drained),
          .measured_delay = link.measured_delay.value_or(Duration{})};
}

void remove_one_index(std::vector<TunnelIndex>& indexes, TunnelIndex index) {
  // A run mostly removes what it has added itself.
  indexes.erase(std::find(indexes.rbegin(), indexes.rend(), index).base() - 1);
}

}  // namespace

LinkView make_link_view(const LinkSettings& settings) {
  return {.name = settings.name,
          .neighbor = settings.neighbor,
          .capacity_mbps = settings.capacity_mbps,
          .reservable_mbps = settings.reservable_mbps,
          .srlgs = settings.srlgs,
          .admin_groups = settings.admin_groups,
          .metric = settings.metric,
          .delay = settings.delay};
}

const LinkView* find_link_view(const LinkViews& links, const std::string& router, const std::string& name) {
  const auto views = links.find(router);
  if (views == links.end()) {
    return nullptr;
  }
  const auto view = std::ranges::find(views->second, name, &LinkView::name);
  return view == views->second.end() ? nullptr : &*view;
}

void keep_link_state(LinkView& link, const LinkView& previous) {
  link.is_up = previous.is_up;
  link.load_mbps = previous.load_mbps;
  link.measured_delay = previous.measured_delay;
  link.is_drained = previous.is_drained && previous.srlgs == link.srlgs;
}

std::vector<TunnelView> make_unsaved_views(std::span<const TunnelName> names) {
  std::vector<TunnelView> views;
  views.reserve(names.size());
  for (const TunnelName& name : names) {
    views.push_back({.name = name.name, .head_end = name.head_end});
  }
  return views;
}

std::vector<EdgeIndex> ModelTunnel::list_held_edges() const {
  std::vector<EdgeIndex> held_edges = edges;
  held_edges.insert(held_edges.end(), standby_edges.begin(), standby_edges.end());
  return held_edges;
}

void ReportedNetwork::add_database(DatabaseView database) {
  database_links = std::move(database.links);
  std::map<std::string, std::vector<LinkView>> unread_links;
  for (const DatabaseLinkView& link : database_links) {
    if (!links.contains(link.from)) {
      unread_links[link.from].push_back({.name = link.name,
                                         .neighbor = link.to,
                                         .is_up = true,
                                         .capacity_mbps = link.capacity_mbps,
                                         .reservable_mbps = link.reservable_mbps,
                                         .reserved_mbps = link.reservable_mbps - link.unreserved_mbps.back(),
                                         .load_mbps = link.load_mbps,
                                         .is_drained = link.is_drained,
                                         .srlgs = link.srlgs,
                                         .admin_groups = link.admin_groups,
                                         .metric = link.metric,
                                         .delay = link.delay});
    }
  }
  links.merge(unread_links);
}

NetworkModel::NetworkModel(const ReportedNetwork& state, std::span<const TunnelView> unsaved_tunnels)
    : drains_(&state.drains) {
  for (const auto& [router, links] : state.links) {
    set_links(router, links);
  }
  edge_tunnels_.resize(graph_.get_edges().size());
  for (const TunnelView& view : state.tunnels) {
    add_tunnel(view, /*is_saved=*/true);
  }
  for (const TunnelView& view : unsaved_tunnels) {
    add_tunnel(view, /*is_saved=*/false);
  }
  for (TunnelIndex index = 0; index < tunnels_.size(); ++index) {
    if (const std::optional<TunnelIndex> partner = find_named_partner(*tunnels_[index].view)) {
      tunnels_[index].partners.push_back(*partner);
      tunnels_[*partner].partners.push_back(index);
    }
  }
  add_unlisted_reservations(state);
}

// A reservation whose priority the database does not show has priority 0.
void NetworkModel::add_unlisted_reservations(const ReportedNetwork& state) {
  const auto find_edge = [this](const std::string& router, const std::string& link) {
    return graph_.find_edge(graph_.find_node(make_router_id(router)), make_link_id(link));
  };
  absl::flat_hash_map<EdgeIndex, const DatabaseLinkView*> advertised_links;
  for (const DatabaseLinkView& link : state.database_links) {
    advertised_links.emplace(find_edge(link.from, link.name), &link);
  }
  for (const auto& [router, links] : state.links) {
    for (const LinkView& link : links) {
      const EdgeIndex edge = find_edge(router, link.name);
      const auto advertised = advertised_links.find(edge);
      for (Priority priority = 0; priority < kPriorityCount && get_reserved_mbps(edge) < link.reserved_mbps;
           ++priority) {
        Mbps unlisted_mbps = link.reserved_mbps - get_reserved_mbps(edge);
        if (advertised != advertised_links.end() && priority < kLowestPriority) {
          unlisted_mbps = std::clamp<Mbps>(graph_.get_details(edge).unreserved_mbps[priority] -
                                               advertised->second->unreserved_mbps[priority],
                                           0, unlisted_mbps);
        }
        add_reservation(edge, priority, unlisted_mbps);
      }
    }
  }
}

std::optional<TunnelIndex> NetworkModel::find_tunnel(const std::string& head_end,
                                                     std::string_view name) const {
  const auto index = indexes_.find(make_tunnel_id(make_router_id(head_end), name));
  return index == indexes_.end() ? std::nullopt : std::optional(index->second);
}

std::optional<TunnelIndex> NetworkModel::find_named_partner(const TunnelView& view) const {
  const std::string& name = view.spec.constraints.diverse_from;
  return name.empty() ? std::nullopt : find_tunnel(view.head_end, name);
}

ModelTunnel NetworkModel::resolve_request(TunnelIndex index, const TunnelView& view) const {
  ModelTunnel request = resolve_tunnel(view);
  request.partners = tunnels_[index].partners;
  if (const std::optional<TunnelIndex> partner = find_named_partner(*tunnels_[index].view)) {
    remove_one_index(request.partners, *partner);
  }
  if (const std::optional<TunnelIndex> partner = find_named_partner(view)) {
    request.partners.push_back(*partner);
  }
  return request;
}

void NetworkModel::replace_request(TunnelIndex index, const TunnelView& view, bool is_saved) {
  if (const std::optional<TunnelIndex> partner = find_named_partner(*tunnels_[index].view)) {
    remove_one_index(tunnels_[*partner].partners, index);
  }
  if (const std::optional<TunnelIndex> partner = find_named_partner(view)) {
    tunnels_[*partner].partners.push_back(index);
  }
  tunnels_[index] = resolve_request(index, view);
  tunnels_[index].is_saved = is_saved;
}

Mbps NetworkModel::get_reserved_mbps(EdgeIndex edge) const {
  return graph_.get_details(edge).reservable_mbps - graph_.get_edge(edge).free_mbps;
}

bool NetworkModel::is_congested(EdgeIndex edge) const {
  return graph_.get_edge(edge).free_mbps + graph_.get_edge(edge).congestion_offset_mbps < 0;
}

std::vector<EdgeIndex> NetworkModel::list_drained_edges(std::span<const EdgeIndex> edges) const {
  std::vector<EdgeIndex> drained;
  for (const EdgeIndex index : edges) {
    const Edge& edge = graph_.get_edge(index);
    const bool enters_drain = index != edges.back() && graph_.get_node(edge.to).is_drained;
    drained.insert(drained.end(), (edge.is_drained ? 1U : 0U) + (enters_drain ? 1U : 0U), index);
  }
  return drained;
}

void NetworkModel::set_path(TunnelIndex index, std::span<const EdgeIndex> edges,
                            std::span<const EdgeIndex> standby_edges) {
  ModelTunnel& tunnel = tunnels_[index];
  const TunnelSpec& spec = tunnel.view->spec;
  // Either argument may be one of the present paths.
  const EdgeList new_edges(edges.begin(), edges.end());
  const EdgeList new_standby_edges(standby_edges.begin(), standby_edges.end());
  for (const auto& [path, new_path] :
       {std::pair(&tunnel.edges, &new_edges), std::pair(&tunnel.standby_edges, &new_standby_edges)}) {
    // Most changes keep the prefix and the suffix.
    for (const EdgeIndex edge : *path) {
      if (std::ranges::count(*new_path, edge) == 0) {
        remove_one_index(edge_tunnels_[edge], index);
        add_reservation(edge, spec.priority, -spec.bandwidth_mbps);
      }
    }
    for (const EdgeIndex edge : *new_path) {
      if (std::ranges::count(*path, edge) == 0) {
        edge_tunnels_[edge].push_back(index);
        add_reservation(edge, spec.priority, spec.bandwidth_mbps);
      }
    }
    path->assign(new_path->begin(), new_path->end());
  }
}

Diversity NetworkModel::get_required_diversity(const ModelTunnel& request, TunnelIndex partner) const {
  const auto get_diversity = [](const TunnelView& view, const TunnelView& other) {
    return view.spec.constraints.diverse_from == other.name ? view.spec.constraints.diversity
                                                            : Diversity::kLink;
  };
  const TunnelView& partner_view = *tunnels_[partner].view;
  return std::max(get_diversity(*request.view, partner_view), get_diversity(partner_view, *request.view));
}

Mbps NetworkModel::get_missing_mbps(TunnelIndex index, Mbps bandwidth_mbps, EdgeIndex edge) const {
  const ModelTunnel& tunnel = tunnels_[index];
  const Mbps growth_mbps = bandwidth_mbps - (tunnel.holds(edge) ? tunnel.view->spec.bandwidth_mbps : 0);
  return growth_mbps > 0 ? growth_mbps - graph_.get_edge(edge).free_mbps : 0;
}

std::optional<std::vector<TunnelIndex>> NetworkModel::find_victims(TunnelIndex index, const TunnelSpec& spec,
                                                                   std::span<const EdgeIndex> edges) const {
  // Adds to `victims` what `edge` needs. Returns false if its lower priorities do not suffice.
  const auto add_victims = [&](EdgeIndex edge, const ReserveRequest& request,
                               std::vector<TunnelId>& victims) {
    const Mbps missing_mbps = get_missing_mbps(index, spec.bandwidth_mbps, edge);
    if (missing_mbps <= 0) {
      return true;
    }
    // It includes the lower priorities of the tunnels that the model does not list.
    Mbps preemptible_mbps =
        graph_.get_details(edge).unreserved_mbps[spec.priority] - graph_.get_edge(edge).free_mbps;
    VictimCandidates candidates;
    std::map<TunnelId, std::optional<TunnelShare>> shares;
    for (const TunnelIndex other : edge_tunnels_[edge]) {
      const TunnelSpec& other_spec = tunnels_[other].view->spec;
      if (other == index) {
        preemptible_mbps -= other_spec.priority > spec.priority ? other_spec.bandwidth_mbps : 0;
        continue;
      }
      const TunnelShare share{tunnels_[other].id, other_spec.bandwidth_mbps, other_spec.priority};
      candidates.add(share);
      shares[share.tunnel] = share;
    }
    const VictimSelection selection =
        candidates.select_for_request(request, missing_mbps, [&](TunnelId tunnel) { return shares[tunnel]; });
    std::ranges::copy_if(selection.victims, std::back_inserter(victims),
                         [&](TunnelId victim) { return std::ranges::count(victims, victim) == 0; });
    return preemptible_mbps >= missing_mbps;
  };

  // As in signaling, the Path claims victims downstream, and each hop chooses again on the way back.
  std::vector<TunnelId> claimed;
  std::vector<std::size_t> upstream_counts;
  for (const EdgeIndex edge : edges) {
    upstream_counts.push_back(claimed.size());
    if (!add_victims(edge, {.priority = spec.priority, .upstream_victims = claimed}, claimed)) {
      return std::nullopt;
    }
  }
  std::vector<TunnelId> preempted;
  for (std::size_t hop = edges.size(); hop-- > 0;) {
    add_victims(edges[hop],
                {.priority = spec.priority,
                 .upstream_victims = std::span(claimed).first(upstream_counts[hop]),
                 .downstream_victims = preempted},
                preempted);
  }
  std::vector<TunnelIndex> victims;
  std::ranges::transform(preempted, std::back_inserter(victims),
                         [this](TunnelId victim) { return indexes_.at(victim); });
  return victims;
}

void NetworkModel::sort_for_setup(std::vector<TunnelIndex>& indexes) const {
  std::ranges::sort(indexes, {}, [this](TunnelIndex index) {
    const ModelTunnel& tunnel = tunnels_[index];
    return std::tuple(tunnel.view->spec.priority, -tunnel.view->spec.bandwidth_mbps, tunnel.id);
  });
}

GraphChanges NetworkModel::set_links(const std::string& router, std::span<const LinkView> links) {
  std::vector<AdvertisedLink> advertised;
  std::vector<LinkBandwidth> bandwidths;
  const NodeIndex old_node = graph_.find_node(make_router_id(router));
  for (const LinkView& link : links) {
    advertised.push_back(advertise_link(link, *drains_));
    const EdgeIndex edge = graph_.find_edge(old_node, make_link_id(link.name));
    const EdgeDetails before = edge == kNoEdge ? EdgeDetails{} : graph_.get_details(edge);
    LinkBandwidth& bandwidth = bandwidths.emplace_back(LinkBandwidth{.load_mbps = link.load_mbps});
    for (Priority level = 0; level < kPriorityCount; ++level) {
      bandwidth.unreserved_mbps[level] =
          link.reservable_mbps - before.reservable_mbps + before.unreserved_mbps[level];
    }
  }
  const NodeIndex node =
      graph_.set_router(router, advertised, drains_->contains({DrainKind::kRouter, router}));
  for (std::size_t index = 0; index < links.size(); ++index) {
    graph_.set_bandwidth(graph_.get_node(node).out_edges[index], bandwidths[index]);
  }
  return graph_.take_changes();
}

std::vector<EdgeIndex> NetworkModel::resolve_path(RouterId head_end,
                                                  std::span<const std::string> links) const {
  std::vector<EdgeIndex> edges;
  NodeIndex node = graph_.find_node(head_end);
  for (const std::string& link : links) {
    edges.push_back(graph_.find_edge(node, make_link_id(link)));
    if (edges.back() == kNoEdge) {
      return {};
    }
    node = graph_.get_edge(edges.back()).to;
  }
  return edges;
}

std::vector<std::string> NetworkModel::list_link_names(std::span<const EdgeIndex> edges) const {
  std::vector<std::string> names;
  names.reserve(edges.size());
  for (const EdgeIndex edge : edges) {
    names.emplace_back(graph_.get_link_name(edge));
  }
  return names;
}

ModelTunnel NetworkModel::resolve_tunnel(const TunnelView& view) const {
  const RouterId head_end = make_router_id(view.head_end);
  ModelTunnel tunnel{.view = &view,
                     .id = make_tunnel_id(head_end, view.name),
                     .head_end = graph_.find_node(head_end),
                     .tail_end = graph_.find_node(make_router_id(view.spec.tail_end)),
                     .last_edges = resolve_path(head_end, view.last_path)};
  if (view.spec.constraints != Constraints{}) {
    tunnel.constraints = std::make_shared<ResolvedConstraints>(resolve_constraints(view.spec.constraints));
  }
  return tunnel;
}

// A tunnel through a router that did not answer is left out.
void NetworkModel::add_tunnel(const TunnelView& view, bool is_saved) {
  const std::vector<EdgeIndex> edges = resolve_path(make_router_id(view.head_end), view.path);
  ModelTunnel tunnel = resolve_tunnel(view);
  const auto index = static_cast<TunnelIndex>(tunnels_.size());
  if (edges.size() == view.path.size() && indexes_.emplace(tunnel.id, index).second) {
    tunnels_.emplace_back(std::move(tunnel)).is_saved = is_saved;
    set_path(index, edges, resolve_path(make_router_id(view.head_end), view.standby_path));
  }
}

void NetworkModel::add_reservation(EdgeIndex edge, Priority priority, Mbps delta_mbps) {
  set_bandwidth(edge, priority, delta_mbps, graph_.get_details(edge).load_mbps);
}

void NetworkModel::set_bandwidth(EdgeIndex edge, Priority priority, Mbps delta_mbps, Mbps load_mbps) {
  LinkBandwidth bandwidth{.load_mbps = load_mbps};
  for (Priority level = 0; level < kPriorityCount; ++level) {
    bandwidth.unreserved_mbps[level] =
        graph_.get_details(edge).unreserved_mbps[level] - (level >= priority ? delta_mbps : 0);
  }
  graph_.set_bandwidth(edge, bandwidth);
}

}  // namespace pomona
