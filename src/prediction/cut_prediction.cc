#include "prediction/cut_prediction.h"

#include <algorithm>

#include "core/placement/placement.h"
#include "prediction/random_schedule.h"

namespace pomona {
namespace {

// Lower than for a drain or a change, because `plan --all-srlgs` predicts every cut.
constexpr std::uint64_t kMaxCutEffort = 3'000'000;

FailureScenario resolve_failure(const Graph& graph, const std::set<std::string>& links) {
  FailureScenario failure;
  for (EdgeIndex edge = 0; edge < graph.get_edges().size(); ++edge) {
    if (links.contains(std::string(graph.get_link_name(edge)))) {
      failure.edges.push_back(edge);
    }
  }
  return failure;
}

class CutPredictor {
 public:
  CutPredictor(const NetworkModel& model, const std::set<std::string>& links)
      : initial_(model), failure_(resolve_failure(model.get_graph(), links)) {
    std::set<TunnelIndex> affected;
    for (const EdgeIndex edge : failure_.edges) {
      affected.insert(model.get_tunnels_on(edge).begin(), model.get_tunnels_on(edge).end());
    }
    affected_.assign(affected.begin(), affected.end());
  }

  CutPrediction run_prediction() && {
    apply_plan();
    while (restore_down_tunnels() || !std::exchange(postponed_, {}).empty()) {
    }
    CutPrediction prediction{model_, affected_, head_ends_.get_victims(), list_lost_tunnels()};
    prediction.has_race = has_shortage(prediction) || depends_on_timing(prediction);
    return prediction;
  }

 private:
  [[nodiscard]] std::vector<TunnelIndex> list_lost_tunnels() const {
    std::vector<TunnelIndex> indexes = head_ends_.list_down_tunnels();
    std::erase_if(indexes, [this](TunnelIndex index) { return initial_.get_tunnels()[index].edges.empty(); });
    return indexes;
  }

  std::vector<PlannedTunnel> compute_plan() {
    std::vector<PlannedTunnel> tunnels;
    for (const TunnelIndex index : affected_) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      const TunnelSpec& spec = tunnel.view->spec;
      tunnels.push_back({.id = tunnel.id,
                         .bandwidth_mbps = spec.bandwidth_mbps,
                         .priority = spec.priority,
                         .is_head_end_routed = tunnel.is_head_end_routed(),
                         .constraints = tunnel.constraints,
                         .current_edges = {tunnel.edges.begin(), tunnel.edges.end()}});
    }
    Placement placement(model_.get_graph(), head_ends_.get_finder(), failure_, list_addresses(tunnels));
    for (WorkBudget budget; !placement.run_step(budget); budget.begin_slice()) {
    }
    return tunnels;
  }

  // The repairs come before any release. Each other tunnel then tries its planned route without preemption.
  void apply_plan() {
    std::map<TunnelId, TunnelIndex> indexes;
    for (const TunnelIndex index : affected_) {
      indexes.emplace(model_.get_tunnels()[index].id, index);
    }
    for (const PlannedTunnel& entry : compute_plan()) {
      const TunnelIndex index = indexes.at(entry.id);
      if (entry.choice.outcome == PlanOutcome::kBypass) {
        head_ends_.signal_path({index}, entry.make_planned_path());
      } else if (entry.choice.outcome == PlanOutcome::kNoCapacity) {
        postponed_.insert(index);
      } else if (entry.choice.outcome == PlanOutcome::kNewPath) {
        planned_routes_[index] = entry.make_planned_path();
      }
    }
    for (const TunnelIndex index : affected_) {
      if (is_cut(index)) {
        head_ends_.set_path(index, {});
      }
    }
  }

  [[nodiscard]] bool is_cut(TunnelIndex index) const {
    return find_lost_range(head_ends_.get_view(), {}, model_.get_tunnels()[index].edges).end > 0;
  }

  bool signal_planned_route(TunnelIndex index) {
    const auto route = planned_routes_.extract(index);
    return route && head_ends_.signal_path({index}, route.mapped());
  }

  // Returns whether one came up. Repeating it ends, because a tunnel preempts only lower priorities.
  bool restore_down_tunnels() {
    bool has_progress = false;
    for (const TunnelIndex index : head_ends_.list_down_tunnels()) {
      has_progress |=
          !postponed_.contains(index) && (signal_planned_route(index) || head_ends_.restore_tunnel(index));
    }
    return has_progress;
  }

  // One setup that preempts one victim is a sequence, and a tunnel that can never fit competes with none.
  bool has_shortage(const CutPrediction& prediction) {
    const auto can_compete = [this](TunnelIndex index) {
      return can_ever_fit_after_cut(ModelQuery(model_, index).get());
    };
    const bool is_short = !prediction.victims.empty() || std::ranges::any_of(prediction.down, can_compete);
    return is_short &&
           (std::ranges::count_if(prediction.affected, can_compete) > 1 || prediction.victims.size() > 1);
  }

  bool can_ever_fit_after_cut(PathQuery query) {
    query.level = AdmissionLevel::kEmptyNetwork;
    query.diverse_links = {};
    query.diverse_srlgs = {};
    return head_ends_.get_finder().find_path(head_ends_.get_view(), query).has_value();
  }

  // The random runs use no plan, because the routers may have none for this cut, or an outdated one.
  bool depends_on_timing(const CutPrediction& prediction) {
    while (!affected_.empty() && head_ends_.start_random_run(kMaxCutEffort)) {
      RandomSchedule schedule(head_ends_);
      for (const TunnelIndex index : affected_) {
        schedule.schedule_review(index);
      }
      const double repair_probability = 2 * head_ends_.draw_fraction();
      schedule.run_until_stable([&](TunnelIndex index) {
        // A tunnel that another one names as its partner may have an LSP from before that.
        const Constraints& constraints = model_.get_tunnels()[index].view->spec.constraints;
        const bool is_repairable = constraints.diverse_from.empty() && constraints.explicit_hops.empty();
        if (is_cut(index) && (!is_repairable || head_ends_.draw_fraction() > repair_probability ||
                              !head_ends_.repair_tunnel(index))) {
          head_ends_.set_path(index, {});
        }
        return true;
      });
      // A preemption takes several steps, between which any further setup may take its bandwidth.
      const bool has_concurrent_setup =
          !prediction.victims.empty() &&
          head_ends_.get_changed_tunnel_count() > affected_.size() + prediction.victims.size();
      if (head_ends_.get_victims() != prediction.victims || list_lost_tunnels() != prediction.down ||
          has_concurrent_setup) {
        return true;
      }
    }
    return head_ends_.has_too_few_runs();
  }

  const NetworkModel& initial_;
  FailureScenario failure_;
  HeadEndModel head_ends_{initial_, failure_.edges};
  const NetworkModel& model_ = head_ends_.get_model();
  std::vector<TunnelIndex> affected_;
  std::map<TunnelIndex, EdgeList> planned_routes_;
  std::set<TunnelIndex> postponed_;  // The plan has no capacity for them, so they search after all others.
};

}  // namespace

CutPrediction predict_cut(const NetworkModel& model, const std::set<std::string>& links) {
  return CutPredictor(model, links).run_prediction();
}

}  // namespace pomona
