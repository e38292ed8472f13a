#include "prediction/drain_prediction.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/paths/path_finder.h"
#include "prediction/model_query.h"
#include "prediction/setup_orders.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxNamedBlockerCount = 3;

// Returns the constraints one step at a time: each step adds one to the previous step's, and names it.
std::vector<std::pair<Constraints, Reason>> list_constraint_steps(const Constraints& all) {
  std::vector<std::pair<Constraints, Reason>> steps{{{}, {ReasonCode::kDrained, "exists"}}};
  const auto add_step = [&](auto field, ReasonCode code, std::string requirement) {
    if (Constraints constraints = steps.back().first; constraints.*field != all.*field) {
      constraints.*field = all.*field;
      steps.emplace_back(std::move(constraints), Reason{code, std::move(requirement)});
    }
  };
  add_step(&Constraints::include_admin_groups, ReasonCode::kAdminGroup, "meets include_admin_groups");
  add_step(&Constraints::exclude_admin_groups, ReasonCode::kAdminGroup, "meets exclude_admin_groups");
  add_step(&Constraints::exclude_srlgs, ReasonCode::kExcludedSrlg, "meets exclude_srlgs");
  add_step(&Constraints::explicit_hops, ReasonCode::kExplicitHop, "visits explicit_hops");
  add_step(&Constraints::max_hops, ReasonCode::kMaxHops,
           fmt::format("meets max_hops {}", all.max_hops.value_or(0)));
  add_step(&Constraints::max_delay, ReasonCode::kMaxDelay,
           fmt::format("meets max_delay_us {}", all.max_delay.value_or(Duration()).count()));
  return steps;
}

std::string describe_blockers(std::span<const TunnelName> tunnels) {
  std::vector<std::string> names;
  for (const TunnelName& tunnel : tunnels.first(std::min(tunnels.size(), kMaxNamedBlockerCount))) {
    names.push_back(fmt::format("{}/{}", tunnel.head_end, tunnel.name));
  }
  return fmt::format(
      "; blocked by lower priorities: {}{}", fmt::join(names, ", "),
      names.size() < tunnels.size() ? fmt::format(" and {} more", tunnels.size() - names.size()) : "");
}

class DrainPredictor {
 public:
  explicit DrainPredictor(const NetworkModel& model) : initial_(model), model_(model) {}

  DrainPrediction run_prediction(const std::set<std::string>& links) {
    std::vector<TunnelIndex> indexes;
    for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
      if (!list_drained_edges(model_.get_tunnels()[index].edges).empty()) {
        indexes.push_back(index);
      }
    }
    // Head-ends do not coordinate their moves, so each takes its turn within a priority.
    model_.sort_for_setup(indexes);
    std::ranges::stable_sort(indexes, {}, [this](TunnelIndex index) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      return std::pair(tunnel.view->spec.priority, graph_.get_node(tunnel.head_end).id);
    });
    DrainPrediction prediction;
    const std::set<TunnelIndex> staying = move_tunnels(indexes, links);
    for (const TunnelIndex index : staying) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      const DrainObstacle& obstacle = prediction.staying_tunnels[tunnel.get_name()] = find_obstacle(index);
      prediction.has_race |= obstacle.reason.code == ReasonCode::kInsufficientBandwidth &&
                             moved_priorities_.contains(tunnel.view->spec.priority);
    }
    const auto changes_outcome = [&](SetupOrder order) {
      std::ranges::stable_sort(
          order, {}, [this](TunnelIndex index) { return model_.get_tunnels()[index].view->spec.priority; });
      return DrainPredictor(initial_).move_tunnels(order, links) != staying;
    };
    prediction.has_race =
        prediction.has_race || std::ranges::any_of(list_setup_orders(indexes), changes_outcome);
    if (!prediction.has_race && has_equal_cost_paths(initial_, indexes)) {
      prediction.has_race = has_contention(model_, indexes) ||
                            (indexes.size() <= kMaxPermutedSetupCount && may_fill_new_link(indexes));
    } else if (!prediction.has_race && indexes.size() > kMaxPermutedSetupCount) {
      prediction.has_race = has_contention(model_, indexes);
    }
    std::erase_if(indexes, [this](TunnelIndex index) {
      return model_.get_tunnels()[index].edges == initial_.get_tunnels()[index].edges;
    });
    prediction.has_race = prediction.has_race || frees_path_for_down_tunnel(indexes);
    return prediction;
  }

 private:
  // Returns whether one of `moves` has taken a link that could not hold them all.
  [[nodiscard]] bool may_fill_new_link(const SetupOrder& moves) const {
    Mbps total_mbps = 0;
    for (const TunnelIndex index : moves) {
      total_mbps += model_.get_tunnels()[index].view->spec.bandwidth_mbps;
    }
    return std::ranges::any_of(moves, [&](TunnelIndex index) {
      return std::ranges::any_of(model_.get_tunnels()[index].edges, [&](EdgeIndex edge) {
        return std::ranges::count(initial_.get_tunnels()[index].edges, edge) == 0 &&
               initial_.get_graph().get_edge(edge).free_mbps < total_mbps;
      });
    });
  }

  // Such a tunnel competes with the later moves, and may even return on the drained element.
  [[nodiscard]] bool frees_path_for_down_tunnel(const SetupOrder& moves) const {
    NetworkModel released = initial_;
    for (const TunnelIndex index : moves) {
      released.set_path(index, {});
    }
    const BandwidthView view(released.get_graph());
    PathFinder finder(released.get_graph(), RouterId{});
    for (TunnelIndex index = 0; index < released.get_tunnels().size(); ++index) {
      if (initial_.get_tunnels()[index].edges.empty()) {
        ModelQuery query(released, index);
        query.get().level = AdmissionLevel::kPreempt;
        if (finder.find_path(view, query.get())) {
          return true;
        }
      }
    }
    return false;
  }

  // Returns the tunnels that stay on one of `links`.
  std::set<TunnelIndex> move_tunnels(const SetupOrder& order, const std::set<std::string>& links) {
    // A move frees bandwidth and risks that an earlier tunnel may have needed.
    while (std::ranges::count_if(order, [this](TunnelIndex index) { return move_tunnel(index); }) > 0) {
    }
    std::set<TunnelIndex> staying;
    std::ranges::copy_if(order, std::inserter(staying, staying.end()), [&](TunnelIndex index) {
      return std::ranges::any_of(list_drained_edges(model_.get_tunnels()[index].edges), [&](EdgeIndex edge) {
        return links.contains(std::string(graph_.get_link_name(edge)));
      });
    });
    return staying;
  }

  // Lists an edge once if it is drained, and once if it enters a drained transit router.
  [[nodiscard]] EdgeList list_drained_edges(std::span<const EdgeIndex> edges) const {
    EdgeList drained;
    for (const EdgeIndex index : edges) {
      const Edge& edge = graph_.get_edge(index);
      const bool enters_drain = index != edges.back() && graph_.get_node(edge.to).is_drained;
      drained.insert(drained.end(), (edge.is_drained ? 1U : 0U) + (enters_drain ? 1U : 0U), index);
    }
    return drained;
  }

  // Returns whether the tunnel found a path with fewer drained elements.
  bool move_tunnel(TunnelIndex index) {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    const std::size_t drained_count = list_drained_edges(tunnel.edges).size();
    std::optional<Path> path =
        drained_count == 0 ? std::nullopt : finder_.find_path(view_, ModelQuery(model_, index).get());
    if (!path || list_drained_edges(path->edges).size() >= drained_count) {
      return false;
    }
    model_.set_path(index, path->edges);
    moved_priorities_.insert(tunnel.view->spec.priority);
    return true;
  }

  // Names the first requirement that no path meets together with the earlier ones. Bandwidth is the last, so
  // it is the reason only if freeing some would help.
  DrainObstacle find_obstacle(TunnelIndex index) {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    const TunnelSpec& spec = tunnel.view->spec;
    const auto make_obstacle = [&](ReasonCode code, std::string_view requirement) {
      return DrainObstacle{{code, fmt::format("no undrained path to {} {}", spec.tail_end, requirement)}};
    };
    for (const auto& [constraints, reason] : list_constraint_steps(spec.constraints)) {
      const ResolvedConstraints resolved = resolve_constraints(constraints);
      if (!finder_.find_path(view_, {.source = tunnel.head_end,
                                     .destination = tunnel.tail_end,
                                     .level = AdmissionLevel::kIgnoreBandwidth,
                                     .constraints = &resolved})) {
        return make_obstacle(reason.code, reason.message);
      }
    }
    ModelQuery query(model_, index);
    query.get().allows_drained = false;
    query.get().level = AdmissionLevel::kIgnoreBandwidth;
    if (!tunnel.partners.empty() && !finder_.find_path(view_, query.get())) {
      return make_obstacle(ReasonCode::kDiversity,
                           "is diverse from " + model_.get_tunnels()[tunnel.partners.front()].view->name);
    }
    DrainObstacle obstacle = make_obstacle(ReasonCode::kInsufficientBandwidth,
                                           fmt::format("has {} Mbit/s free", spec.bandwidth_mbps));
    query.get().level = AdmissionLevel::kPreempt;
    if (const std::optional<Path> path = finder_.find_path(view_, query.get())) {
      for (const TunnelIndex victim :
           model_.find_victims(index, path->edges).value_or(std::vector<TunnelIndex>())) {
        obstacle.blocking_tunnels.push_back(model_.get_tunnels()[victim].get_name());
      }
    }
    if (!obstacle.blocking_tunnels.empty()) {
      obstacle.reason.message += describe_blockers(obstacle.blocking_tunnels);
    }
    return obstacle;
  }

  const NetworkModel& initial_;
  NetworkModel model_;
  const Graph& graph_ = model_.get_graph();
  BandwidthView view_{graph_};
  PathFinder finder_{graph_, RouterId{}};
  std::set<Priority> moved_priorities_;  // Moves of different priorities do not race.
};

}  // namespace

DrainPrediction predict_drain(const NetworkModel& model, const std::set<std::string>& links) {
  return DrainPredictor(model).run_prediction(links);
}

}  // namespace pomona
