#include "prediction/cut_prediction.h"

#include <algorithm>

#include "core/paths/diverse_pair.h"
#include "core/placement/placement.h"
#include "prediction/model_query.h"
#include "prediction/setup_orders.h"

namespace pomona {
namespace {

FailureScenario resolve_failure(const Graph& graph, const std::set<std::string>& links) {
  FailureScenario failure;
  for (EdgeIndex edge = 0; edge < graph.get_edges().size(); ++edge) {
    if (links.contains(std::string(graph.get_link_name(edge)))) {
      failure.edges.push_back(edge);
    }
  }
  return failure;
}

bool is_head_end_routed(const ModelTunnel& tunnel) {
  return !tunnel.partners.empty() || !tunnel.view->spec.constraints.explicit_hops.empty();
}

class CutPredictor {
 public:
  CutPredictor(const NetworkModel& model, const std::set<std::string>& links)
      : initial_(model), result_{model}, failure_(resolve_failure(model.get_graph(), links)) {
    std::set<TunnelIndex> affected;
    for (const EdgeIndex edge : failure_.edges) {
      view_.set_avoided(edge, true);
      affected.insert(model.get_tunnels_on(edge).begin(), model.get_tunnels_on(edge).end());
    }
    result_.affected.assign(affected.begin(), affected.end());
  }

  CutPrediction run_prediction() && {
    apply_plan(result_.affected);
    return finish_prediction();
  }

  // Restores the tunnels of `order` one at a time, as happens without a current plan.
  CutPrediction run_unplanned(const SetupOrder& order, bool uses_repairs) && {
    if (!uses_repairs) {
      release_cut_paths(result_.affected);
    }
    for (const TunnelIndex index : order) {
      if (is_cut(index)) {
        apply_plan({&index, 1});
      }
      if (model_.get_tunnels()[index].edges.empty()) {
        restore_tunnel(index);
      }
    }
    return finish_prediction();
  }

  // Returns whether a tunnel that is up in `outcome` finds room only once others have released theirs. It may
  // preempt before that.
  bool depends_on_releases(const NetworkModel& outcome) && {
    return std::ranges::any_of(result_.affected, [&](TunnelIndex index) {
      return !outcome.get_tunnels()[index].edges.empty() &&
             !finder_.find_path(view_, ModelQuery(model_, index).get());
    });
  }

 private:
  CutPrediction finish_prediction() {
    while (restore_down_tunnels() || !std::exchange(postponed_, {}).empty()) {
    }
    std::ranges::copy_if(list_down_tunnels(), std::back_inserter(result_.down),
                         [this](TunnelIndex index) { return !initial_.get_tunnels()[index].edges.empty(); });
    result_.has_race = has_race();
    return std::move(result_);
  }

  std::vector<PlannedTunnel> compute_plan(std::span<const TunnelIndex> affected) {
    std::vector<PlannedTunnel> tunnels;
    for (const TunnelIndex index : affected) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      const TunnelSpec& spec = tunnel.view->spec;
      tunnels.push_back({.id = tunnel.id,
                         .bandwidth_mbps = spec.bandwidth_mbps,
                         .priority = spec.priority,
                         .is_head_end_routed = is_head_end_routed(tunnel),
                         .constraints = tunnel.constraints,
                         .current_edges = {tunnel.edges.begin(), tunnel.edges.end()}});
    }
    Placement placement(model_.get_graph(), finder_, failure_, std::move(tunnels));
    for (WorkBudget budget; !placement.run_step(budget); budget.begin_slice()) {
    }
    return placement.get_tunnels();
  }

  // The repairs come before any release. Each other tunnel then tries its planned route without preemption.
  void apply_plan(std::span<const TunnelIndex> affected) {
    std::map<TunnelId, TunnelIndex> indexes;
    for (const TunnelIndex index : affected) {
      indexes.emplace(model_.get_tunnels()[index].id, index);
    }
    for (const PlannedTunnel& entry : compute_plan(affected)) {
      const TunnelIndex index = indexes.at(entry.id);
      if (entry.bypass) {
        signal_path(index, entry.planned_edges, /*may_preempt=*/false);
      } else if (entry.is_unplaced()) {
        postponed_.insert(index);
      } else if (!entry.is_head_end_routed) {
        planned_routes_[index] = entry.planned_edges;
      }
    }
    release_cut_paths(affected);
  }

  [[nodiscard]] bool is_cut(TunnelIndex index) const {
    return find_lost_range(view_, {}, model_.get_tunnels()[index].edges).end > 0;
  }

  void release_cut_paths(std::span<const TunnelIndex> affected) {
    for (const TunnelIndex index : affected) {
      if (is_cut(index)) {
        model_.set_path(index, {});
      }
    }
  }

  bool signal_planned_route(TunnelIndex index) {
    const auto route = planned_routes_.extract(index);
    return route && signal_path(index, route.mapped(), /*may_preempt=*/false);
  }

  // Returns whether the ledgers admit it.
  bool signal_path(TunnelIndex index, std::span<const EdgeIndex> edges, bool may_preempt) {
    const auto victims = model_.find_victims(index, edges);
    if (!victims || (!victims->empty() && !may_preempt)) {
      return false;
    }
    for (const TunnelIndex victim : *victims) {
      model_.set_path(victim, {});
      result_.victims.insert(victim);
    }
    model_.set_path(index, edges);
    return true;
  }

  [[nodiscard]] std::vector<TunnelIndex> list_down_tunnels() const {
    std::vector<TunnelIndex> indexes;
    for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
      if (model_.get_tunnels()[index].edges.empty()) {
        indexes.push_back(index);
      }
    }
    model_.sort_for_setup(indexes);
    return indexes;
  }

  // Returns whether one came up. Repeating it ends, because a tunnel preempts only lower priorities.
  bool restore_down_tunnels() {
    bool has_progress = false;
    for (const TunnelIndex index : list_down_tunnels()) {
      has_progress |= !postponed_.contains(index) && restore_tunnel(index);
    }
    return has_progress;
  }

  bool restore_tunnel(TunnelIndex index) {
    const auto find_route = [&](AdmissionLevel level) {
      return search_path(index, level) || move_partner(index, level);
    };
    return signal_planned_route(index) || find_route(AdmissionLevel::kUnreservedOnly) ||
           (model_.get_tunnels()[index].view->spec.priority < kLowestPriority &&
            find_route(AdmissionLevel::kPreempt));
  }

  bool search_path(TunnelIndex index, AdmissionLevel level) {
    ModelQuery query(model_, index);
    query.get().level = level;
    std::optional<Path> path = finder_.find_path(view_, query.get());
    return path && signal_path(index, path->edges, level == AdmissionLevel::kPreempt);
  }

  bool move_partner(TunnelIndex index, AdmissionLevel level) {
    for (const TunnelIndex partner : model_.get_tunnels()[index].partners) {
      if (model_.get_tunnels()[partner].edges.empty()) {
        continue;
      }
      ModelQuery own_query(model_, index, partner);
      own_query.get().level = level;
      ModelQuery partner_query(model_, partner);
      if (auto pair = find_diverse_pair(finder_, view_, own_query.get(), partner_query.get());
          pair && signal_path(index, pair->first.edges, level == AdmissionLevel::kPreempt)) {
        model_.set_path(partner, pair->second.edges);
        return true;
      }
    }
    return false;
  }

  // One setup that preempts one victim is a sequence, and a tunnel that can never fit competes with none.
  bool has_race() {
    const auto can_compete = [this](TunnelIndex index) {
      return can_ever_fit_after_cut(ModelQuery(model_, index).get());
    };
    const bool is_short = !result_.victims.empty() || std::ranges::any_of(result_.down, can_compete);
    return is_short &&
           (std::ranges::count_if(result_.affected, can_compete) > 1 || result_.victims.size() > 1);
  }

  bool can_ever_fit_after_cut(PathQuery query) {
    query.level = AdmissionLevel::kEmptyNetwork;
    query.diverse_links = {};
    query.diverse_srlgs = {};
    return finder_.find_path(view_, query).has_value();
  }

  const NetworkModel& initial_;
  CutPrediction result_;
  NetworkModel& model_ = result_.outcome;
  FailureScenario failure_;
  std::map<TunnelIndex, EdgeList> planned_routes_;
  std::set<TunnelIndex> postponed_;  // The plan has no capacity for them, so they search after all others.
  BandwidthView view_{model_.get_graph()};
  PathFinder finder_{model_.get_graph(), RouterId{}};
};

// Returns whether the cut is that of one SRLG, whose plan coordinates the repairs.
bool has_plan(const Graph& graph, const FailureScenario& failure) {
  std::map<GroupId, std::vector<EdgeIndex>> edges_by_srlg;
  for (EdgeIndex edge = 0; edge < graph.get_edges().size(); ++edge) {
    for (const GroupId srlg : collect_risks(graph, {&edge, 1}).srlgs) {
      edges_by_srlg[srlg].push_back(edge);
    }
  }
  return std::ranges::any_of(edges_by_srlg, [&](const auto& entry) { return entry.second == failure.edges; });
}

bool depends_on_restoration_order(const NetworkModel& model, const std::set<std::string>& links,
                                  const CutPrediction& prediction) {
  const FailureScenario failure = resolve_failure(model.get_graph(), links);
  SetupOrder setups;
  for (TunnelIndex index = 0; index < model.get_tunnels().size(); ++index) {
    if (prediction.victims.contains(index) ||
        model.get_tunnels()[index].edges != prediction.outcome.get_tunnels()[index].edges) {
      setups.push_back(index);
    }
  }
  // The setups of partners that make room, and of down tunnels that return, are not part of any order.
  const bool has_indirect_setups = setups.size() > prediction.affected.size() + prediction.victims.size();
  if ((has_indirect_setups && (prediction.affected.size() > 1 || !prediction.down.empty())) ||
      (!prediction.victims.empty() && has_equal_cost_paths(model, prediction.affected, failure.edges))) {
    return true;
  }
  model.sort_for_setup(setups);
  if (setups.size() < 2) {
    return false;
  }
  const bool depends_on_releases = CutPredictor(model, links).depends_on_releases(prediction.outcome);
  if (!depends_on_releases && !has_contention(prediction.outcome, setups, failure.edges)) {
    return false;
  }
  if (setups.size() > kMaxPermutedSetupCount) {
    SetupOrder unplanned = setups;
    std::erase_if(unplanned,
                  [&](TunnelIndex index) { return !is_head_end_routed(model.get_tunnels()[index]); });
    if (depends_on_releases || !has_plan(model.get_graph(), failure) ||
        has_contention(prediction.outcome, unplanned, failure.edges)) {
      return true;
    }
  }
  return std::ranges::any_of(list_setup_orders(setups), [&](const SetupOrder& order) {
    return std::ranges::any_of(std::array{true, false}, [&](bool uses_repairs) {
      if (uses_repairs && order.size() > kMaxPermutedSetupCount) {
        return false;
      }
      const CutPrediction other = CutPredictor(model, links).run_unplanned(order, uses_repairs);
      return other.down != prediction.down || other.victims != prediction.victims;
    });
  });
}

}  // namespace

CutPrediction predict_cut(const NetworkModel& model, const std::set<std::string>& links) {
  CutPrediction prediction = CutPredictor(model, links).run_prediction();
  prediction.has_race = prediction.has_race || depends_on_restoration_order(model, links, prediction);
  return prediction;
}

}  // namespace pomona
