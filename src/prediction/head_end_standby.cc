// The part of HeadEndModel for protected tunnels. It follows core/tunnels/path_selector_standby.cc.
#include <algorithm>

#include "core/paths/path_check.h"
#include "prediction/head_end_model.h"

namespace pomona {
namespace {

// Returns a pair with the tunnel's active path, or else with its standby path. A request, which enters no
// drain, keeps both if it can.
std::optional<ProtectedPair> complete_pair(PathFinder& finder, const BandwidthView& view,
                                           const PathQuery& query, const ModelTunnel& tunnel,
                                           bool keeps_active) {
  const auto is_valid = [&](std::span<const EdgeIndex> edges) {
    return !edges.empty() && !check_path(view, query, edges);
  };
  const std::vector<EdgeIndex>& kept_edges = keeps_active ? tunnel.edges : tunnel.standby_edges;
  if (!is_valid(kept_edges)) {
    return std::nullopt;
  }
  const bool may_keep_both = keeps_active && !query.allows_drained && is_valid(tunnel.standby_edges);
  const auto preemption_count = may_keep_both ? count_preempting_edges(view, query, tunnel.standby_edges) : 0;
  std::optional<Path> other = may_keep_both && preemption_count == 0
                                  ? std::nullopt
                                  : find_disjoint_path(finder, view, query, kept_edges);
  if (may_keep_both && (!other || preemption_count <= count_preempting_edges(view, query, other->edges))) {
    other = describe_path(view, query, tunnel.standby_edges);
  }
  if (!other) {
    return std::nullopt;
  }
  const Path kept = describe_path(view, query, kept_edges);
  return keeps_active ? ProtectedPair{kept, *other} : ProtectedPair{*other, kept};
}

}  // namespace

void HeadEndModel::release_lost_paths(TunnelIndex index, const std::function<bool(EdgeIndex)>& is_lost) {
  const ModelTunnel& tunnel = model_.get_tunnels()[index];
  const bool has_lost_active = std::ranges::any_of(tunnel.edges, is_lost);
  const bool has_lost_standby = std::ranges::any_of(tunnel.standby_edges, is_lost);
  if (has_lost_active && has_lost_standby) {
    set_path(index, {});
  } else if (has_lost_active || has_lost_standby) {
    set_path(index, has_lost_active ? tunnel.standby_edges : tunnel.edges);
  }
}

// Only a decrease of a tunnel that already lacks its standby needs none.
bool HeadEndModel::needs_pair(const ModelSetup& setup) const {
  if (setup.kind != SetupKind::kRequest || !get_request(setup).is_protected()) {
    return setup.keeps_standby;
  }
  const ModelTunnel& tunnel = model_.get_tunnels()[setup.index];
  TunnelSpec spec = get_request(setup).view->spec;
  return !tunnel.is_saved || !tunnel.standby_edges.empty() ||
         std::exchange(spec.bandwidth_mbps, tunnel.view->spec.bandwidth_mbps) >=
             tunnel.view->spec.bandwidth_mbps ||
         needs_new_lsp(std::move(spec), tunnel.view->spec);
}

bool HeadEndModel::set_up_pair(const ModelSetup& setup, AdmissionLevel level) {
  ModelQuery query(model_, setup.index, get_request(setup));
  const std::optional<ProtectedPair> pair =
      choose_pair(setup.index, complete_query(query, setup, level), /*keeps_active=*/true,
                  [](const ProtectedPair& /*pair*/) { return true; });
  return pair &&
         signal_paths(setup, pair->active.edges, pair->standby.edges, level == AdmissionLevel::kPreempt);
}

bool HeadEndModel::signal_suggested_pair(const ModelSetup& setup, std::span<const EdgeIndex> edges,
                                         std::span<const EdgeIndex> standby_edges) {
  if (edges.empty() || standby_edges.empty()) {
    return false;
  }
  ModelQuery model_query(model_, setup.index, get_request(setup));
  const PathQuery& query = complete_query(model_query, setup, AdmissionLevel::kUnreservedOnly);
  return !check_path(view_, query, edges) && !check_path(view_, query, standby_edges) &&
         assess_diversity(model_.get_graph(), edges, standby_edges) == Diversity::kNode &&
         signal_paths(setup, edges, standby_edges);
}

bool HeadEndModel::build_standby(TunnelIndex index, std::span<const EdgeIndex> suggestion) {
  const ModelSetup setup{index, SetupKind::kStandbyBuild};
  return signal_suggested_pair(setup, model_.get_tunnels()[index].edges, suggestion) ||
         set_up_pair(setup, AdmissionLevel::kUnreservedOnly);
}

std::optional<ProtectedPair> HeadEndModel::choose_pair(
    TunnelIndex index, PathQuery query, bool keeps_active,
    const std::function<bool(const ProtectedPair&)>& is_acceptable) {
  const ModelTunnel& tunnel = model_.get_tunnels()[index];
  const auto count_preemptions = [&](const ProtectedPair& pair) {
    return count_preempting_edges(view_, query, pair.active.edges) +
           count_preempting_edges(view_, query, pair.standby.edges);
  };
  const auto search_pair = [&] {
    std::optional<ProtectedPair> pair = complete_pair(finder_, view_, query, tunnel, keeps_active);
    if (pair && !is_acceptable(*pair)) {
      pair.reset();
    }
    if (pair && count_preemptions(*pair) == 0) {
      return pair;
    }
    const std::optional<ProtectedPair> other =
        query.level == AdmissionLevel::kUncongested
            ? find_pair_for_optional_move(finder_, view_, query, tunnel.standby_edges)
            : find_protected_pair(finder_, view_, query);
    return other && is_acceptable(*other) && (!pair || count_preemptions(*other) < count_preemptions(*pair))
               ? other
               : pair;
  };
  std::optional<ProtectedPair> pair = search_pair();
  if (!pair) {
    blocked_tunnels_.insert(index);
  }
  // Ties, stale databases and refused Paths lead to other pairs.
  Exclusions exclusions(query.excluded_edges.begin(), query.excluded_edges.end());
  for (std::uint32_t count = draw_exclusion_count(); pair && count > 0; --count) {
    exclude_random_edge((count % 2 == 0 ? pair->active : pair->standby).edges, exclusions, query);
    if (std::optional<ProtectedPair> other = tunnel.holds(exclusions.back()) ? std::nullopt : search_pair()) {
      pair = std::move(other);
    } else {
      exclusions.pop_back();
      query.excluded_edges = exclusions;
    }
  }
  return pair;
}

bool HeadEndModel::move_pair(TunnelIndex index, SetupKind kind, std::span<const EdgeIndex> edges_to_leave) {
  const ModelTunnel& tunnel = model_.get_tunnels()[index];
  const bool leaves_drains = get_setup_policy(kind).drain_use == DrainUse::kFewerDrains;
  Exclusions excluded_edges(edges_to_leave.begin(), edges_to_leave.end());
  ModelQuery model_query(model_, index);
  const PathQuery& query =
      complete_move_query(model_query, {index, kind}, tunnel.list_held_edges(), excluded_edges);
  const auto count_drains = [this](std::span<const EdgeIndex> edges,
                                   std::span<const EdgeIndex> standby_edges) {
    return std::pair(model_.list_drained_edges(edges).size(),
                     model_.list_drained_edges(standby_edges).size());
  };
  const auto drain_counts = count_drains(tunnel.edges, tunnel.standby_edges);
  const auto is_acceptable = [&](const ProtectedPair& pair) {
    const auto counts = count_drains(pair.active.edges, pair.standby.edges);
    return leaves_drains ? counts < drain_counts
                         : counts.first <= drain_counts.first &&
                               (kind != SetupKind::kReoptimization ||
                                pair.active.metric < describe_path(view_, query, tunnel.edges).metric);
  };
  const bool keeps_active = leaves_drains ? drain_counts.first == 0 : !check_path(view_, query, tunnel.edges);
  if (const std::optional<ProtectedPair> pair = choose_pair(index, query, keeps_active, is_acceptable)) {
    return signal_paths({index, kind}, pair->active.edges, pair->standby.edges);
  }
  if (kind == SetupKind::kConstraintMove && keeps_active) {
    set_path(index, tunnel.edges);
    return true;
  }
  return !keeps_active && (leaves_drains || kind == SetupKind::kConstraintMove) &&
         move_active_path(index, kind, edges_to_leave);
}

}  // namespace pomona
