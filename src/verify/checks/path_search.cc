#include "verify/checks/path_search.h"

#include <fmt/core.h>

#include <queue>

#include "core/model/evidence_limits.h"

namespace pomona::verify {
namespace {

template <typename Value>
using MinimumQueue = std::priority_queue<std::pair<std::int64_t, Value>,
                                         std::vector<std::pair<std::int64_t, Value>>, std::greater<>>;

bool intersects(const std::vector<std::string>& left, const std::vector<std::string>& right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

// Returns the name of the constraint that excludes `direction`, or an empty string.
std::string_view find_excluding_constraint(const NetworkGraph& graph, DirectionIndex direction,
                                           const Constraints& constraints) {
  const std::vector<std::string>& admin_groups = graph.get_direction(direction).admin_groups;
  if (!constraints.include_admin_groups.empty() &&
      !intersects(constraints.include_admin_groups, admin_groups)) {
    return "include_admin_groups";
  }
  if (intersects(constraints.exclude_admin_groups, admin_groups)) {
    return "exclude_admin_groups";
  }
  return intersects(constraints.exclude_srlgs, graph.get_link(direction).srlgs) ? "exclude_srlgs" : "";
}

struct Waypoint {
  RouterIndex router = 0;
  bool is_strict = false;
};

// Label-setting search (Martins, 1984) over (stage, router), where the stage counts the waypoints visited. It
// keeps each label that no cheaper one beats in delay and hops. Without bounds that is Dijkstra's algorithm.
class LabelSearch {
 public:
  LabelSearch(const NetworkGraph& graph, const Constraints& constraints, std::vector<Waypoint> waypoints)
      : graph_(graph),
        constraints_(constraints),
        waypoints_(std::move(waypoints)),
        states_(graph.get_router_count() * (waypoints_.size() + 1)) {}

  std::optional<Path> find_path(RouterIndex head_end, DirectionFilter is_usable) {
    add_label({.router = head_end});
    while (!queue_.empty()) {
      const std::size_t index = queue_.top().second;
      queue_.pop();
      if (labels_[index].stage == waypoints_.size()) {
        return build_path(index);
      }
      if (is_dominated(labels_[index])) {
        continue;
      }
      labels_[index].next_settled = std::exchange(get_state(labels_[index]).first_settled, index);
      for (const DirectionIndex direction : graph_.get_outgoing(labels_[index].router)) {
        if (is_usable(direction) && find_excluding_constraint(graph_, direction, constraints_).empty()) {
          extend_label(index, direction);
        }
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr std::size_t kNoLabel = std::numeric_limits<std::size_t>::max();

  // `delay` and `hop_count` stay 0 unless they are bounded.
  struct Label {
    RouterIndex router = 0;
    std::size_t stage = 0;
    std::int64_t metric = 0;
    Duration delay{};
    std::uint32_t hop_count = 0;
    DirectionIndex direction = 0;
    std::size_t parent = kNoLabel;
    std::size_t next_settled = kNoLabel;
  };

  struct State {
    std::size_t first_settled = kNoLabel;
    std::int64_t least_metric = kUnreachable;
  };

  State& get_state(const Label& label) {
    return states_[(label.stage * graph_.get_router_count()) + label.router];
  }

  bool is_dominated(const Label& label) {
    for (std::size_t index = get_state(label).first_settled; index != kNoLabel;
         index = labels_[index].next_settled) {
      if (labels_[index].delay <= label.delay && labels_[index].hop_count <= label.hop_count) {
        return true;
      }
    }
    return false;
  }

  void extend_label(std::size_t parent, DirectionIndex direction) {
    const Direction& attributes = graph_.get_direction(direction);
    const Label& previous = labels_[parent];
    const bool is_waypoint = attributes.to == waypoints_[previous.stage].router;
    const Label label{.router = attributes.to,
                      .stage = previous.stage + (is_waypoint ? 1 : 0),
                      .metric = previous.metric + attributes.metric,
                      .delay = constraints_.max_delay ? previous.delay + attributes.delay : Duration{},
                      .hop_count = constraints_.max_hops ? previous.hop_count + 1 : 0,
                      .direction = direction,
                      .parent = parent};
    if (label.delay > constraints_.max_delay.value_or(Duration{}) ||
        label.hop_count > constraints_.max_hops.value_or(0) ||
        (waypoints_[previous.stage].is_strict && !is_waypoint) ||
        (waypoints_.size() > 1 && forces_loop(label))) {
      return;
    }
    add_label(label);
  }

  // Returns whether the label's router is already on its path, or is a waypoint of a later stage.
  [[nodiscard]] bool forces_loop(const Label& label) const {
    for (std::size_t index = label.parent; index != kNoLabel; index = labels_[index].parent) {
      if (labels_[index].router == label.router) {
        return true;
      }
    }
    return std::ranges::count(std::span(waypoints_).subspan(label.stage), label.router, &Waypoint::router) >
           0;
  }

  void add_label(const Label& label) {
    State& state = get_state(label);
    const bool is_bounded = constraints_.max_delay || constraints_.max_hops;
    if (is_bounded ? is_dominated(label) : label.metric >= state.least_metric) {
      return;
    }
    state.least_metric = label.metric;
    queue_.emplace(label.metric, labels_.size());
    labels_.push_back(label);
  }

  [[nodiscard]] Path build_path(std::size_t index) const {
    Path path;
    for (; labels_[index].parent != kNoLabel; index = labels_[index].parent) {
      path.push_back(labels_[index].direction);
    }
    std::ranges::reverse(path);
    return path;
  }

  const NetworkGraph& graph_;
  const Constraints& constraints_;
  std::vector<Waypoint> waypoints_;
  std::vector<State> states_;
  std::vector<Label> labels_;
  MinimumQueue<std::size_t> queue_;
};

bool visits_explicit_hops(const NetworkGraph& graph, const Path& path, std::span<const ExplicitHop> hops) {
  for (const DirectionIndex direction : path) {
    if (hops.empty()) {
      break;
    }
    if (graph.get_router_name(graph.get_direction(direction).to) == hops.front().router) {
      hops = hops.subspan(1);
    } else if (hops.front().strict) {
      return false;
    }
  }
  return hops.empty();
}

}  // namespace

std::vector<std::int64_t> compute_distances(const NetworkGraph& graph, std::span<const RouterIndex> sources,
                                            Weight weight, DirectionFilter is_usable) {
  std::vector<std::int64_t> distances(graph.get_router_count(), kUnreachable);
  MinimumQueue<RouterIndex> queue;
  for (const RouterIndex source : sources) {
    distances[source] = 0;
    queue.emplace(0, source);
  }
  while (!queue.empty()) {
    const auto [distance, router] = queue.top();
    queue.pop();
    if (distance > distances[router]) {
      continue;
    }
    for (const DirectionIndex direction : graph.get_outgoing(router)) {
      const Direction& attributes = graph.get_direction(direction);
      const std::int64_t length = weight == Weight::kMetric ? attributes.metric : attributes.delay.count();
      if (distance + length < distances[attributes.to] && is_usable(direction)) {
        distances[attributes.to] = distance + length;
        queue.emplace(distance + length, attributes.to);
      }
    }
  }
  return distances;
}

std::vector<std::vector<RouterIndex>> find_partitions(const NetworkGraph& graph, DirectionFilter is_usable) {
  std::vector<std::vector<RouterIndex>> partitions;
  std::vector<bool> is_assigned(graph.get_router_count());
  for (RouterIndex root = 0; root < graph.get_router_count(); ++root) {
    if (is_assigned[root]) {
      continue;
    }
    std::vector<RouterIndex>& members = partitions.emplace_back(1, root);
    is_assigned[root] = true;
    for (std::size_t index = 0; index < members.size(); ++index) {
      for (const DirectionIndex direction : graph.get_outgoing(members[index])) {
        if (const RouterIndex neighbor = graph.get_direction(direction).to;
            !is_assigned[neighbor] && is_usable(direction)) {
          is_assigned[neighbor] = true;
          members.push_back(neighbor);
        }
      }
    }
    std::ranges::sort(members);
  }
  return partitions;
}

std::optional<Path> find_path(const NetworkGraph& graph, RouterIndex head_end, RouterIndex tail_end,
                              const Constraints& constraints, DirectionFilter is_usable) {
  std::vector<Waypoint> waypoints;
  for (const ExplicitHop& hop : constraints.explicit_hops) {
    const auto router = graph.find_router(hop.router);
    if (!router) {
      return std::nullopt;
    }
    waypoints.push_back({*router, hop.strict});
  }
  if (waypoints.empty() || waypoints.back().router != tail_end) {
    waypoints.push_back({tail_end, false});
  }
  std::optional<Path> path =
      LabelSearch(graph, constraints, std::move(waypoints)).find_path(head_end, is_usable);
  Duration delay{};
  for (const DirectionIndex direction : path.value_or(Path())) {
    delay += graph.get_direction(direction).delay;
  }
  // Routers refuse a path that is too long, and need not find a shorter one of a higher metric.
  return path && path->size() <= kMaxHopCount && delay <= get_max_path_delay(path->size()) ? path
                                                                                           : std::nullopt;
}

bool has_loose_hops(const Constraints& constraints) {
  return !std::ranges::all_of(constraints.explicit_hops, &ExplicitHop::strict);
}

std::optional<std::string> find_path_error(const NetworkGraph& graph, const Path& path,
                                           const TunnelSpec& spec) {
  if (path.empty() || graph.get_router_name(graph.get_direction(path.back()).to) != spec.tail_end) {
    return fmt::format("the path does not end at {}", spec.tail_end);
  }
  const Constraints& constraints = spec.constraints;
  std::vector<RouterIndex> routers{graph.get_direction(path.front()).from};
  Duration delay{};
  for (const DirectionIndex direction : path) {
    const Direction& attributes = graph.get_direction(direction);
    if (std::ranges::count(routers, attributes.to) > 0) {
      return fmt::format("the path visits {} twice", graph.get_router_name(attributes.to));
    }
    if (const auto name = find_excluding_constraint(graph, direction, constraints); !name.empty()) {
      return fmt::format("link {} violates {}", graph.get_link(direction).name, name);
    }
    routers.push_back(attributes.to);
    delay += attributes.delay;
  }
  if (constraints.max_delay && delay > *constraints.max_delay) {
    return fmt::format("the path's delay of {} us exceeds max_delay_us {}", delay.count(),
                       constraints.max_delay->count());
  }
  if (constraints.max_hops && path.size() > *constraints.max_hops) {
    return fmt::format("the path's {} hops exceed max_hops {}", path.size(), *constraints.max_hops);
  }
  if (!visits_explicit_hops(graph, path, constraints.explicit_hops)) {
    return "the path does not follow the explicit hops";
  }
  return std::nullopt;
}

bool shares_risk(const NetworkGraph& graph, DirectionIndex direction, const Path& path) {
  return std::ranges::any_of(path, [&](DirectionIndex other) {
    return get_link_index(other) == get_link_index(direction) ||
           intersects(graph.get_link(other).srlgs, graph.get_link(direction).srlgs);
  });
}

bool is_transit_router(const NetworkGraph& graph, RouterIndex router, const Path& path) {
  return std::ranges::any_of(path, [&](DirectionIndex direction) {
    return direction != path.back() && graph.get_direction(direction).to == router;
  });
}

bool are_diverse(const NetworkGraph& graph, const Path& first, const Path& second, Diversity diversity) {
  return std::ranges::none_of(first, [&](DirectionIndex direction) {
    return shares_risk(graph, direction, second) ||
           (diversity == Diversity::kNode && direction != first.back() &&
            is_transit_router(graph, graph.get_direction(direction).to, second));
  });
}

std::optional<Path> find_standby_path(const NetworkGraph& graph, const Path& other,
                                      const Constraints& constraints, DirectionFilter is_usable) {
  return find_path(graph, graph.get_direction(other.front()).from, graph.get_direction(other.back()).to,
                   constraints, [&](DirectionIndex direction) {
                     return is_usable(direction) && !shares_risk(graph, direction, other) &&
                            !is_transit_router(graph, graph.get_direction(direction).to, other);
                   });
}

std::vector<Path> list_simple_paths(const NetworkGraph& graph, RouterIndex head_end, RouterIndex tail_end,
                                    DirectionFilter is_usable) {
  std::vector<Path> paths;
  std::vector<Path> prefixes(1);
  for (std::size_t step = 0; step < kMaxPathListSteps && !prefixes.empty(); ++step) {
    const Path prefix = std::move(prefixes.back());
    prefixes.pop_back();
    const auto get_start = [&](DirectionIndex direction) { return graph.get_direction(direction).from; };
    for (const DirectionIndex direction :
         graph.get_outgoing(prefix.empty() ? head_end : graph.get_direction(prefix.back()).to)) {
      const RouterIndex next = graph.get_direction(direction).to;
      if (is_usable(direction) && std::ranges::count(prefix, next, get_start) == 0) {
        (next == tail_end ? paths : prefixes).emplace_back(prefix).push_back(direction);
      }
    }
  }
  return paths;
}

bool has_protected_pair(const NetworkGraph& graph, RouterIndex head_end, RouterIndex tail_end,
                        const Constraints& constraints, DirectionFilter is_usable) {
  const auto has_standby = [&](const std::optional<Path>& path) {
    return path && find_standby_path(graph, *path, constraints, is_usable);
  };
  const std::optional<Path> best_path = find_path(graph, head_end, tail_end, constraints, is_usable);
  const auto has_pair_without = [&](DirectionIndex excluded) {
    return has_standby(find_path(graph, head_end, tail_end, constraints, [&](DirectionIndex direction) {
      return direction != excluded && is_usable(direction);
    }));
  };
  const auto starts_pair = [&](const Path& path) {
    return !find_path_error(graph, path,
                            {.tail_end = graph.get_router_name(tail_end), .constraints = constraints}) &&
           has_standby(path);
  };
  return best_path &&
         (has_standby(best_path) || std::ranges::any_of(*best_path, has_pair_without) ||
          std::ranges::any_of(list_simple_paths(graph, head_end, tail_end, is_usable), starts_pair));
}

}  // namespace pomona::verify
