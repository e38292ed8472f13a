#include "core/paths/distance_bounds.h"

#include "core/paths/best_values.h"

namespace pomona {
namespace {

// Each link counts with the smaller metric of its directions, so the distances bound both directions.
std::vector<std::int64_t> compute_undirected_distances(const Graph& graph, NodeIndex source) {
  return compute_best_values(graph, source, 0, [&](std::int64_t distance, EdgeIndex index) {
    const Edge& edge = graph.get_edge(index);
    return edge.reverse == kNoEdge ? kNotReached
                                   : distance + std::min(edge.metric, graph.get_edge(edge.reverse).metric);
  });
}

NodeIndex find_farthest_node(const std::vector<std::int64_t>& distances) {
  const auto farthest = std::ranges::max_element(
      distances, {}, [](std::int64_t distance) { return distance == kNotReached ? -1 : distance; });
  return static_cast<NodeIndex>(farthest - distances.begin());
}

// Saturation keeps a lower bound valid.
template <typename Integer>
Integer saturate(std::int64_t value) {
  return static_cast<Integer>(std::min<std::int64_t>(value, std::numeric_limits<Integer>::max()));
}

}  // namespace

void DistanceBounds::prepare_home_distances() {
  if (is_current(home_table_)) {
    return;
  }
  const NodeIndex home = graph_.find_node(home_);
  if (home == kNoNode) {
    return;
  }
  const auto distances = compute_best_values(graph_, home, 0, [&](std::int64_t distance, EdgeIndex edge) {
    return distance + graph_.get_edge(edge).metric;
  });
  home_distances_.resize(distances.size());
  std::ranges::transform(distances, home_distances_.begin(), saturate<std::uint32_t>);
  home_table_ = {.structure_version = graph_.get_structure_version()};
}

void DistanceBounds::prepare_landmarks() {
  while (!graph_.get_nodes().empty() && (!is_current(landmark_table_) || landmark_count_ < kLandmarkCount)) {
    add_landmark(0);
  }
}

void DistanceBounds::select_source(NodeIndex source, bool has_waypoints) {
  const std::size_t node_count = graph_.get_nodes().size();
  source_ = source;
  needs_home_distances_ = graph_.get_node(source).id == home_;
  needs_landmarks_ = !needs_home_distances_ || has_waypoints;
  if (needs_home_distances_ && home_table_.unguided_expansion_count >= node_count) {
    prepare_home_distances();
  }
  // One landmark for each search spreads the work over many slices.
  if (needs_landmarks_ && (is_current(landmark_table_)
                               ? landmark_count_ < kLandmarkCount
                               : landmark_table_.unguided_expansion_count >= kLandmarkCount * node_count)) {
    add_landmark(source);
  }
  uses_home_distances_ = needs_home_distances_ && is_current(home_table_);
  uses_landmarks_ = needs_landmarks_ && is_current(landmark_table_);
}

void DistanceBounds::record_search(std::uint64_t expansion_count) {
  if (needs_home_distances_ && !uses_home_distances_) {
    home_table_.unguided_expansion_count += expansion_count;
  }
  if (needs_landmarks_ && !uses_landmarks_) {
    landmark_table_.unguided_expansion_count += expansion_count;
  }
}

// Each landmark is the node that is farthest from `start` and the landmarks before it. A column that has no
// landmark yet is 0, which bounds nothing.
void DistanceBounds::add_landmark(NodeIndex start) {
  if (!is_current(landmark_table_)) {
    separations_ = compute_undirected_distances(graph_, start);
    const std::int64_t diameter_bound = 2 * separations_[find_farthest_node(separations_)];
    landmark_unit_ = (diameter_bound / std::numeric_limits<std::int16_t>::max()) + 1;
    landmark_rows_.assign(separations_.size(), {});
    landmark_count_ = 0;
    landmark_table_ = {.structure_version = graph_.get_structure_version()};
  }
  const auto distances = compute_undirected_distances(graph_, find_farthest_node(separations_));
  for (std::size_t node = 0; node < distances.size(); ++node) {
    landmark_rows_[node][landmark_count_] =
        saturate<std::int16_t>(distances[node] / static_cast<std::int64_t>(landmark_unit_));
    separations_[node] = std::min(separations_[node], distances[node]);
  }
  table_expansion_count_ += distances.size();
  if (++landmark_count_ == kLandmarkCount) {
    separations_ = std::vector<std::int64_t>();
  }
}

}  // namespace pomona
