#include "prediction/drain_prediction.h"

#include <fmt/format.h>

#include <algorithm>

#include "prediction/random_schedule.h"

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
  explicit DrainPredictor(const NetworkModel& model) : head_ends_(model) {}

  DrainPrediction run_prediction(const std::set<std::string>& links) {
    std::vector<TunnelIndex> indexes = head_ends_.get_draining_tunnels();
    // Head-ends do not coordinate their moves, so each takes its turn within a priority.
    model_.sort_for_setup(indexes);
    std::ranges::stable_sort(indexes, {}, [this](TunnelIndex index) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      return std::pair(tunnel.view->spec.priority, graph_.get_node(tunnel.head_end).id);
    });
    DrainPrediction prediction;
    // A move frees bandwidth and risks that an earlier tunnel may have needed.
    while (std::ranges::count_if(indexes, [this](TunnelIndex index) { return move_tunnel(index); }) > 0) {
    }
    const std::set<TunnelIndex> staying = list_staying_tunnels(links);
    for (const TunnelIndex index : staying) {
      const ModelTunnel& tunnel = model_.get_tunnels()[index];
      const DrainObstacle& obstacle = prediction.staying_tunnels[tunnel.get_name()] = find_obstacle(index);
      prediction.has_race |= obstacle.reason.code == ReasonCode::kInsufficientBandwidth &&
                             moved_priorities_.contains(tunnel.view->spec.priority);
    }
    add_random_runs(links, staying, prediction);
    return prediction;
  }

 private:
  // A tunnel that is down competes for what the moves free, and may even return on the drained element.
  void add_random_runs(const std::set<std::string>& links, const std::set<TunnelIndex>& staying,
                       DrainPrediction& prediction) {
    const bool may_preempt = std::ranges::any_of(head_ends_.list_down_tunnels(), [this](TunnelIndex index) {
      return model_.get_tunnels()[index].view->spec.priority < kLowestPriority;
    });
    while ((may_preempt || !prediction.has_race) && head_ends_.start_random_run()) {
      RandomSchedule(head_ends_).run_until_stable([](TunnelIndex /*index*/) { return true; });
      for (const TunnelIndex victim : head_ends_.get_victims()) {
        prediction.victims.insert(model_.get_tunnels()[victim].get_name());
      }
      prediction.has_race |= list_staying_tunnels(links) != staying || !prediction.victims.empty();
    }
    prediction.has_race |= head_ends_.has_too_few_runs();
  }

  [[nodiscard]] std::set<TunnelIndex> list_staying_tunnels(const std::set<std::string>& links) const {
    std::set<TunnelIndex> staying;
    for (EdgeIndex edge = 0; edge < graph_.get_edges().size(); ++edge) {
      if (links.contains(std::string(graph_.get_link_name(edge)))) {
        std::ranges::copy_if(
            model_.get_tunnels_on(edge), std::inserter(staying, staying.end()), [&](TunnelIndex index) {
              const ModelTunnel& tunnel = model_.get_tunnels()[index];
              return std::ranges::count(model_.list_drained_edges(tunnel.edges), edge) > 0 ||
                     std::ranges::count(model_.list_drained_edges(tunnel.standby_edges), edge) > 0;
            });
      }
    }
    return staying;
  }

  // Returns whether the tunnel found a path with fewer drained elements.
  bool move_tunnel(TunnelIndex index) {
    if (!head_ends_.is_on_drain(index) || !head_ends_.move_tunnel(index, SetupKind::kDrainMove)) {
      return false;
    }
    moved_priorities_.insert(model_.get_tunnels()[index].view->spec.priority);
    return true;
  }

  // Names the first requirement that no path meets together with the earlier ones. Bandwidth is the last, so
  // it is the reason only if freeing some would help.
  DrainObstacle find_obstacle(TunnelIndex index) {
    const ModelTunnel& tunnel = model_.get_tunnels()[index];
    const TunnelSpec& spec = tunnel.view->spec;
    const bool is_standby = model_.list_drained_edges(tunnel.edges).empty();
    const auto make_obstacle = [&](ReasonCode code, std::string_view requirement) {
      return DrainObstacle{
          {code, fmt::format("{}no undrained path to {} {}",
                             is_standby ? "only the standby path stays: " : "", spec.tail_end, requirement)}};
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
    if (is_standby && !find_protected_pair(finder_, view_, query.get())) {
      return make_obstacle(ReasonCode::kDiversity, "can be the standby path");
    }
    DrainObstacle obstacle = make_obstacle(ReasonCode::kInsufficientBandwidth,
                                           fmt::format("has {} Mbit/s free", spec.bandwidth_mbps));
    query.get().level = AdmissionLevel::kPreempt;
    if (const std::optional<Path> path = is_standby
                                             ? find_disjoint_path(finder_, view_, query.get(), tunnel.edges)
                                             : finder_.find_path(view_, query.get())) {
      for (const TunnelIndex victim :
           model_.find_victims(index, spec, path->edges).value_or(std::vector<TunnelIndex>())) {
        obstacle.blocking_tunnels.push_back(model_.get_tunnels()[victim].get_name());
      }
    }
    if (!obstacle.blocking_tunnels.empty()) {
      obstacle.reason.message += describe_blockers(obstacle.blocking_tunnels);
    }
    return obstacle;
  }

  HeadEndModel head_ends_;
  const NetworkModel& model_ = head_ends_.get_model();
  const Graph& graph_ = model_.get_graph();
  const BandwidthView& view_ = head_ends_.get_view();
  PathFinder& finder_ = head_ends_.get_finder();
  std::set<Priority> moved_priorities_;  // Moves of different priorities do not race.
};

}  // namespace

DrainPrediction predict_drain(const NetworkModel& model, const std::set<std::string>& links) {
  return DrainPredictor(model).run_prediction(links);
}

}  // namespace pomona
