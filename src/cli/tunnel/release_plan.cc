#include "cli/tunnel/release_plan.h"

#include <ranges>

#include "cli/tunnel/path_rearranger.h"
#include "core/paths/path_check.h"
#include "prediction/preemption_guard.h"

namespace pomona {
namespace {

std::vector<TunnelView> make_row_views(std::span<const RestoreGoal> goals) {
  std::vector<TunnelView> views;
  for (const RestoreGoal& goal : goals) {
    views.push_back(
        {.name = goal.request->name, .head_end = goal.request->head_end, .spec = goal.request->spec});
  }
  return views;
}

class ReleasePlanner {
 public:
  ReleasePlanner(const ReportedNetwork& network, std::span<const RestoreGoal> goals)
      : row_views_(make_row_views(goals)),
        model_(network, row_views_),
        tunnels_(model_.get_tunnels().size()) {
    for (std::size_t position = 0; position < goals.size(); ++position) {
      const TunnelView& view = row_views_[position];
      const TunnelIndex index = model_.find_tunnel(view.head_end, view.name).value();
      // The model leaves out a tunnel through a router that did not answer.
      if (get_tunnel(index).is_saved || !goals[position].is_saved) {
        add_goal(index, goals[position], view);
      }
    }
    std::ranges::stable_sort(
        goal_indexes_, {}, [this](TunnelIndex index) { return tunnels_[index].request.view->spec.priority; });
  }

  ReleasePlan make_plan() {
    ReleasePlan plan = make_next_steps(rearrange_safely(/*allows_swaps=*/false));
    if (!plan.is_empty()) {
      return plan;
    }
    PathRearranger rearranger = rearrange_safely(/*allows_swaps=*/true);
    plan = make_next_steps(rearranger);
    return plan.is_empty() ? make_swaps(rearranger) : plan;
  }

 private:
  using Step = PathRearranger::Step;

  [[nodiscard]] const ModelTunnel& get_tunnel(TunnelIndex index) const { return model_.get_tunnels()[index]; }

  void add_goal(TunnelIndex index, const RestoreGoal& goal, const TunnelView& view) {
    GoalTunnel& tunnel = tunnels_[index] = {&goal, model_.resolve_request(index, view)};
    // Only a tunnel that is down, or a write, may enter a drained element.
    const bool needs_setup = get_tunnel(index).edges.empty() || get_tunnel(index).view->spec != view.spec;
    const auto resolve_path = [&](const std::vector<std::string>& path, bool allows_drained) {
      std::vector<EdgeIndex> edges = model_.resolve_path(make_router_id(view.head_end), path);
      if (edges.empty()) {
        return edges;
      }
      ModelQuery query(model_, index, tunnel.request, tunnel.request.partners);
      query.get().level = AdmissionLevel::kIgnoreBandwidth;
      query.get().allows_drained = allows_drained;
      query.get().allows_credited_drained = true;
      return check_path(view_, query.get(), edges) ? std::vector<EdgeIndex>() : edges;
    };
    tunnel.backup = {resolve_path(goal.routes.path, needs_setup),
                     resolve_path(goal.routes.standby_path, /*allows_drained=*/false),
                     view.spec.bandwidth_mbps, true};
    if (tunnel.is_up_in_backup()) {
      goal_indexes_.push_back(index);
    }
  }

  // Tunnels go before standby paths, and those before the returns that nothing depends on.
  [[nodiscard]] PathRearranger rearrange_paths(bool allows_swaps) const {
    PathRearranger rearranger(model_, tunnels_, allows_swaps);
    for (const TunnelIndex index : goal_indexes_) {
      if (const PathLayout& present = rearranger.get_layout(index);
          present.edges.empty() || !present.has_row_values) {
        const bool keeps_standby = !present.standby_edges.empty() && tunnels_[index].has_standby_in_backup();
        rearranger.return_tunnel(
            index, [&](const PathLayout& layout) { return layout.standby_edges.empty() != keeps_standby; });
      }
    }
    for (const TunnelIndex index : goal_indexes_) {
      if (const PathLayout& present = rearranger.get_layout(index); !present.edges.empty() &&
                                                                    present.standby_edges.empty() &&
                                                                    tunnels_[index].has_standby_in_backup()) {
        rearranger.return_tunnel(index,
                                 [](const PathLayout& layout) { return !layout.standby_edges.empty(); });
      }
    }
    for (const TunnelIndex index : goal_indexes_) {
      if (tunnels_[index].goal->must_return) {
        return_to_backup(rearranger, index);
      }
    }
    return rearranger;
  }

  void return_to_backup(PathRearranger& rearranger, TunnelIndex index) const {
    const PathLayout& backup = tunnels_[index].backup;
    const auto count_returned_paths = [&](const PathLayout& layout) {
      return std::pair(layout.edges == backup.edges,
                       !backup.standby_edges.empty() && layout.standby_edges == backup.standby_edges);
    };
    const auto present_count = count_returned_paths(rearranger.get_layout(index));
    rearranger.return_tunnel(
        index, [&](const PathLayout& layout) { return count_returned_paths(layout) > present_count; });
  }

  // Predicts which of the tunnels that are down after `steps` would preempt one whose goal `is_guarded`.
  [[nodiscard]] PreemptionGuard::Forecast predict_restorations(std::span<const Step> steps,
                                                               bool (GoalTunnel::*is_guarded)() const,
                                                               bool has_random_runs = true) const {
    std::map<TunnelIndex, const PathLayout*> layouts;
    for (const Step& step : steps) {
      layouts[step.index] = &step.layout;
    }
    std::vector<TunnelIndex> down_tunnels;
    for (TunnelIndex index = 0; index < tunnels_.size(); ++index) {
      const ModelTunnel& tunnel = get_tunnel(index);
      if (tunnel.is_saved && (layouts.contains(index) ? layouts[index]->edges : tunnel.edges).empty()) {
        down_tunnels.push_back(index);
      }
    }
    if (std::ranges::all_of(down_tunnels, [this](TunnelIndex index) {
          return get_tunnel(index).view->spec.priority == kLowestPriority;
        })) {
      return {};
    }
    NetworkModel planned = model_;
    for (const auto& [index, layout] : layouts) {
      planned.set_path(index, {});
    }
    for (const auto& [index, layout] : layouts) {
      if (layout->has_row_values) {
        planned.replace_request(index, *tunnels_[index].request.view, /*is_saved=*/true);
      }
      planned.set_path(index, layout->edges, layout->standby_edges);
    }
    return PreemptionGuard(std::move(planned),
                           [&](TunnelIndex index) { return (tunnels_[index].*is_guarded)(); })
        .predict_restorations(has_random_runs);
  }

  [[nodiscard]] std::set<TunnelIndex> list_preempting_tunnels(const PathRearranger& rearranger) const {
    // is_safe_to_stop_after judges each round with the random runs.
    const auto forecast =
        predict_restorations(rearranger.get_steps(), &GoalTunnel::is_up_in_backup, /*has_random_runs=*/false);
    const auto indexes = std::views::keys(forecast.possible);
    return {indexes.begin(), indexes.end()};
  }

  // The command may stop after any round, and then every hold ends. So `steps` must not let a further tunnel
  // preempt a working one.
  bool is_safe_to_stop_after(std::span<const Step> steps) {
    const PreemptionGuard::Forecast forecast = predict_restorations(steps, &GoalTunnel::is_working);
    if (forecast.possible.empty()) {
      return true;
    }
    if (!initial_forecast_) {
      initial_forecast_ = predict_restorations({}, &GoalTunnel::is_working);
    }
    return !forecast.find_new_victim(*initial_forecast_);
  }

  // Adds all of `steps` to `safe_steps`, or else the parts that bisection finds to be safe.
  void add_safe_steps(std::span<const Step> steps, std::vector<Step>& safe_steps) {
    safe_steps.insert(safe_steps.end(), steps.begin(), steps.end());
    if (steps.empty() || is_safe_to_stop_after(safe_steps)) {
      return;
    }
    safe_steps.resize(safe_steps.size() - steps.size());
    if (steps.size() > 1) {
      add_safe_steps(steps.first(steps.size() / 2), safe_steps);
      add_safe_steps(steps.subspan(steps.size() / 2), safe_steps);
    }
  }

  // In the backup, their partners and the tunnels that they cannot preempt kept `indexes` down.
  void return_obstacles(PathRearranger& rearranger, const std::set<TunnelIndex>& indexes) const {
    Priority lowest_priority = 0;
    std::set<TunnelIndex> partners;
    for (const TunnelIndex index : indexes) {
      lowest_priority = std::max(lowest_priority, get_tunnel(index).view->spec.priority);
      partners.insert(get_tunnel(index).partners.begin(), get_tunnel(index).partners.end());
    }
    for (const TunnelIndex index : goal_indexes_) {
      if (tunnels_[index].request.view->spec.priority <= lowest_priority || partners.contains(index)) {
        return_to_backup(rearranger, index);
      }
    }
  }

  // A plan must not give a down tunnel a path by preemption. If one does, the network has changed since the
  // backup, and the priorities decide.
  PathRearranger rearrange_safely(bool allows_swaps) {
    while (true) {
      PathRearranger rearranger = rearrange_paths(allows_swaps);
      std::set<TunnelIndex> preempting = list_preempting_tunnels(rearranger);
      if (!preempting.empty()) {
        return_obstacles(rearranger, preempting);
        preempting = list_preempting_tunnels(rearranger);
      }
      if (preempting.empty()) {
        return rearranger;
      }
      if (std::ranges::count_if(preempting, [this](TunnelIndex index) {
            return !get_tunnel(index).edges.empty() && std::exchange(tunnels_[index].may_release, false);
          }) == 0) {
        return {model_, tunnels_, allows_swaps};
      }
    }
  }

  [[nodiscard]] TunnelRoutes make_routes(const PathLayout& layout) const {
    return {model_.list_link_names(layout.edges), model_.list_link_names(layout.standby_edges)};
  }

  // A move is due if it has room beside all moves before it, without what those release. Releases wait for
  // the moves that are due, so that they last as briefly as possible.
  ReleasePlan make_next_steps(const PathRearranger& rearranger) {
    PathRearranger present(model_, tunnels_, /*allows_swaps=*/false);
    std::set<TunnelIndex> changed_tunnels;
    std::vector<Step> moves;
    std::vector<Step> releases;
    for (const Step& step : rearranger.get_steps()) {
      const bool is_first_step = changed_tunnels.insert(step.index).second;
      if (step.is_release) {
        // An earlier step may move the active path of a tunnel whose standby is released.
        Step& release = releases.emplace_back(step);
        release.layout.edges = step.layout.edges.empty() ? step.layout.edges : get_tunnel(step.index).edges;
      } else if (present.reserve_layout(step.index, step.layout) && is_first_step) {
        moves.push_back(step);
      }
    }
    std::vector<Step> steps;
    add_safe_steps(moves, steps);
    if (steps.empty()) {
      add_safe_steps(releases, steps);
    }
    ReleasePlan plan;
    for (const Step& step : steps) {
      const TunnelName name = get_tunnel(step.index).get_name();
      if (step.is_release) {
        (step.layout.edges.empty() ? plan.released_tunnels : plan.released_standbys).insert(name);
      } else {
        plan.moves.emplace(name, make_routes(step.layout));
      }
      plan.frees_bandwidth |= !step.old_layout.edges.empty() && moves.size() < rearranger.get_steps().size();
    }
    return plan;
  }

  ReleasePlan make_swaps(PathRearranger& rearranger) {
    const std::set<TunnelIndex> indexes = rearranger.keep_cycles();
    std::vector<Step> steps;
    steps.reserve(indexes.size());
    for (const TunnelIndex index : indexes) {
      steps.push_back({.index = index, .layout = rearranger.get_layout(index)});
    }
    const auto is_needed_release = [&](const Step& step) {
      return step.is_release && indexes.contains(step.index);
    };
    if (indexes.empty() || std::ranges::any_of(rearranger.get_steps(), is_needed_release) ||
        !std::ranges::all_of(indexes, [this](TunnelIndex index) { return tunnels_[index].goal->may_swap; }) ||
        has_waiting_move(indexes) || !is_safe_to_stop_after(steps)) {
      return {};
    }
    ReleasePlan plan;
    const Graph& graph = model_.get_graph();
    for (const TunnelIndex index : indexes) {
      const PathLayout& layout = rearranger.get_layout(index);
      plan.swaps.emplace(get_tunnel(index).get_name(), make_routes(layout));
      for (const EdgeIndex edge :
           layout.edges == get_tunnel(index).edges ? layout.standby_edges : layout.list_edges()) {
        plan.swapped_mbps[std::string(graph.get_router_name(graph.get_edge(edge).from))]
                         [std::string(graph.get_link_name(edge))] += layout.bandwidth_mbps;
      }
    }
    return plan;
  }

  // Whether a tunnel that waits to leave a drain or a congested link could take what `swapped` release. No
  // request postpones such a move.
  [[nodiscard]] bool has_waiting_move(const std::set<TunnelIndex>& swapped) const {
    HeadEndModel head_ends(model_);
    for (const TunnelIndex index : swapped) {
      head_ends.set_path(index, {});
    }
    for (TunnelIndex index = 0; index < tunnels_.size(); ++index) {
      if ((head_ends.is_on_drain(index) && head_ends.move_tunnel(index, SetupKind::kDrainMove)) ||
          head_ends.relieve_congestion(index)) {
        return true;
      }
    }
    return false;
  }

  std::vector<TunnelView> row_views_;
  NetworkModel model_;
  BandwidthView view_{model_.get_graph()};
  std::vector<GoalTunnel> tunnels_;        // By the model's index.
  std::vector<TunnelIndex> goal_indexes_;  // Of those that are up in the backup, by priority.
  std::optional<PreemptionGuard::Forecast> initial_forecast_;
};

}  // namespace

ReleasePlan plan_releases(const ReportedNetwork& network, std::span<const RestoreGoal> goals) {
  return ReleasePlanner(network, goals).make_plan();
}

}  // namespace pomona
