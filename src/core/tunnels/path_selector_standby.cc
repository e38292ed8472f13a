// The selection of the two paths of a protected tunnel. A restoration selects only one, and the standby
// follows.
#include "core/paths/path_check.h"
#include "core/tunnels/path_selector.h"

namespace pomona {
namespace {

EdgeList get_edges_or_none(const Lsp* lsp) {
  return lsp != nullptr ? lsp->edges : EdgeList();
}

// Whether the request `setup` only lowers the bandwidth of a saved tunnel.
bool is_decrease(const Setup& setup) {
  TunnelSpec spec = setup.demand->spec;
  const Tunnel& tunnel = *setup.tunnel;
  return tunnel.saved &&
         std::exchange(spec.bandwidth_mbps, tunnel.saved->spec.bandwidth_mbps) <
             tunnel.saved->spec.bandwidth_mbps &&
         !needs_new_lsp(std::move(spec), tunnel.saved->spec);
}

}  // namespace

bool PathSelector::needs_pair(const Setup& setup) {
  if (!setup.demand->is_protected() || setup.get_policy().admission == PathAdmission::kSuggestion) {
    return false;
  }
  const bool has_standby = setup.tunnel->find_standby() != nullptr;
  if (setup.kind == SetupKind::kRequest) {
    return has_standby || !is_decrease(setup);
  }
  return setup.moves_standby || (has_standby && setup.is_move());
}

std::optional<SelectedPath> PathSelector::select_pair(const Setup& setup, AdmissionLevel level) const {
  TunnelQuery query(*this, setup);
  query.level = setup.is_optional() ? query.level : level;
  query.honors_avoided = ted_.has_avoided_edges();
  std::optional<EdgePair> pair = find_suggested_pair(setup, query);
  pair = pair ? std::move(pair) : search_pair(setup, query);
  if (!pair && std::exchange(query.honors_avoided, false) && !setup.is_optional()) {
    pair = search_pair(setup, query);
  }
  if (!pair) {
    return std::nullopt;
  }
  // A move signals only the paths that change. A request changes both LSPs.
  const Tunnel& tunnel = *setup.tunnel;
  const bool keeps_active =
      setup.is_move() && setup.kind != SetupKind::kReplacement && pair->active == tunnel.active->edges;
  if (setup.is_move() && pair->standby == get_edges_or_none(tunnel.find_standby())) {
    return keeps_active ? std::nullopt
                        : std::optional(make_selected(setup, std::move(pair->active), query.level));
  }
  SelectedPath path = make_selected(setup, keeps_active ? pair->standby : pair->active, query.level);
  path.is_standby = keeps_active;
  path.standby_edges = keeps_active ? EdgeList() : std::move(pair->standby);
  return path;
}

// The database can be stale, so the link owners judge the first attempt.
std::optional<PathSelector::EdgePair> PathSelector::find_suggested_pair(const Setup& setup,
                                                                        PathQuery query) const {
  if (setup.suggested_standby_route.empty()) {
    return std::nullopt;
  }
  query.level = setup.trace.attempt_count == 0 ? AdmissionLevel::kIgnoreBandwidth : query.level;
  EdgePair pair{ted_.resolve_route(table_.get_own_id(), setup.suggested_route),
                ted_.resolve_route(table_.get_own_id(), setup.suggested_standby_route)};
  const bool is_valid = !check_path(ted_.get_bandwidth(), query, pair.active) &&
                        !check_path(ted_.get_bandwidth(), query, pair.standby) &&
                        assess_diversity(ted_.get_graph(), pair.active, pair.standby) == Diversity::kNode;
  return is_valid ? std::optional(std::move(pair)) : std::nullopt;
}

// If changing one path suffices, both change only in a reoptimization, or to preempt on fewer links.
std::optional<PathSelector::EdgePair> PathSelector::search_pair(const Setup& setup,
                                                                const PathQuery& query) const {
  const Tunnel& tunnel = *setup.tunnel;
  const auto is_acceptable = [&](const EdgePair& pair) {
    return setup.is_request() || is_acceptable_move(tunnel, setup.kind, pair);
  };
  const bool keeps_active = setup.is_request() || setup.moves_standby;
  const EdgeList kept_edges =
      get_edges_or_none(tunnel.find_lsp(keeps_active ? LspRole::kActive : LspRole::kStandby));
  const BandwidthView& view = ted_.get_bandwidth();
  const auto count_preemptions = [&](const EdgePair& pair) {
    return count_preempting_edges(view, query, pair.active) +
           count_preempting_edges(view, query, pair.standby);
  };
  std::optional<EdgePair> best_pair;
  const auto offer_pair = [&](EdgePair pair) {
    if (is_acceptable(pair) && (!best_pair || count_preemptions(pair) < count_preemptions(*best_pair))) {
      best_pair = std::move(pair);
    }
  };
  if (setup.kind != SetupKind::kReoptimization && !check_path(view, query, kept_edges)) {
    if (const std::optional<EdgeList> edges = search_counterpart(setup, query, kept_edges)) {
      offer_pair(keeps_active ? EdgePair{kept_edges, *edges} : EdgePair{*edges, kept_edges});
    }
  }
  if (best_pair && (query.level != AdmissionLevel::kPreempt || count_preemptions(*best_pair) == 0)) {
    return best_pair;
  }
  if (std::optional<ProtectedPair> paths =
          setup.is_optional() ? find_pair_for_optional_move(ted_.get_finder(), view, query,
                                                            get_edges_or_none(tunnel.find_standby()))
                              : find_protected_pair(ted_.get_finder(), view, query)) {
    offer_pair({std::move(paths->active.edges), std::move(paths->standby.edges)});
  }
  return best_pair;
}

std::optional<EdgeList> PathSelector::search_counterpart(const Setup& setup, const PathQuery& query,
                                                         const EdgeList& kept_edges) const {
  const BandwidthView& view = ted_.get_bandwidth();
  EdgeList suggestion = setup.is_request() ? get_edges_or_none(setup.tunnel->find_standby())
                                           : ted_.resolve_route(table_.get_own_id(), setup.suggested_route);
  // The database can be stale, so the link owners judge the first attempt on a saved path.
  PathQuery suggestion_query = query;
  if (setup.kind == SetupKind::kStandbyBuild && setup.trace.attempt_count == 0) {
    suggestion_query.level = AdmissionLevel::kIgnoreBandwidth;
  }
  const bool admits_suggestion =
      !check_path(view, suggestion_query, suggestion) &&
      assess_diversity(view.get_graph(), kept_edges, suggestion) == Diversity::kNode;
  const auto preemption_count =
      admits_suggestion ? count_preempting_edges(view, suggestion_query, suggestion) : 0;
  if (admits_suggestion && preemption_count == 0) {
    return suggestion;
  }
  std::optional<Path> path = find_disjoint_path(ted_.get_finder(), view, query, kept_edges);
  if (admits_suggestion && (!path || preemption_count <= count_preempting_edges(view, query, path->edges))) {
    return suggestion;
  }
  const auto is_unstable = [&](EdgeIndex edge) { return view.get_graph().get_edge(edge).is_unstable; };
  if (path && std::ranges::any_of(path->edges, is_unstable)) {
    PathQuery stable_query = query;
    stable_query.level = AdmissionLevel::kUncongested;
    path = find_disjoint_path(ted_.get_finder(), view, stable_query, kept_edges).value_or(*path);
  }
  return path ? std::optional(std::move(path->edges)) : std::nullopt;
}

// Drain moves and reoptimizations compare the active paths first, and then the standby paths.
bool PathSelector::is_acceptable_move(const Tunnel& tunnel, SetupKind kind, const EdgePair& pair) const {
  const EdgePair present{tunnel.active->edges, get_edges_or_none(tunnel.find_standby())};
  const auto count_drains = [this](const EdgePair& paths) {
    return std::pair(ted_.count_drained(paths.active), ted_.count_drained(paths.standby));
  };
  if (get_setup_policy(kind).failure_action != FailureAction::kKeepPath) {
    return true;
  }
  if (kind == SetupKind::kDrainMove) {
    return count_drains(pair) < count_drains(present);
  }
  if (count_drains(pair).first > count_drains(present).first) {
    return false;
  }
  if (kind != SetupKind::kReoptimization) {
    return true;
  }
  const auto get_metric = [this](const EdgeList& edges) { return ted_.measure_path(edges).metric; };
  const auto is_shorter = [&](const EdgeList& edges, const EdgeList& present_edges) {
    return get_metric(edges) <= compute_shorter_metric(get_metric(present_edges), kMinGainPercent);
  };
  return is_shorter(pair.active, present.active) ||
         (pair.active == present.active && is_shorter(pair.standby, present.standby));
}

bool PathSelector::has_shorter_pair(const Tunnel& tunnel) const {
  TunnelQuery query(*this, tunnel, *tunnel.saved);
  query.add_diversity();
  query.excluded_edges = {};
  query.level = AdmissionLevel::kEmptyNetwork;
  const std::optional<ProtectedPair> pair =
      find_protected_pair(ted_.get_finder(), ted_.get_bandwidth(), query);
  return pair && std::pair(pair->active.metric, pair->standby.metric) <
                     std::pair(ted_.measure_path(tunnel.active->edges).metric,
                               ted_.measure_path(tunnel.find_standby()->edges).metric);
}

Reason PathSelector::explain_missing_standby(const Setup& setup) const {
  const TunnelQuery query(*this, setup);
  return explain_missing_pair(ted_.get_finder(), ted_.get_bandwidth(), query, get_srlg_name_);
}

bool PathSelector::can_pair_ever_fit(const Tunnel& tunnel) const {
  return pair_fits_empty_network(make_path_query(ted_, *tunnel.saved));
}

bool PathSelector::pair_fits_empty_network(PathQuery query) const {
  query.level = AdmissionLevel::kEmptyNetwork;
  query.allows_drained = true;
  return find_protected_pair(ted_.get_finder(), ted_.get_bandwidth(), query).has_value();
}

}  // namespace pomona
