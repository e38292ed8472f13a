// Lower bounds on the metric from a search's source to any node, which make the search goal-directed (A*).
//
// Restorations and detours start at the router itself, so its exact distances are kept. Planners and explicit
// hops have other sources, and use landmarks and the triangle inequality (ALT). Both count every configured
// link, so a cut or a repair invalidates nothing. See journal/path-search.md.
//
// A table that is out of date gives the bound 0. It is rebuilt once searches without it have cost as much as
// a rebuild, so a graph that keeps changing at most doubles the cost of unguided searches.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "core/database/graph.h"

namespace pomona {

class DistanceBounds {
 public:
  DistanceBounds(const Graph& graph, RouterId home) : graph_(graph), home_(home) {}

  void prepare_home_distances();
  void prepare_landmarks();
  [[nodiscard]] std::uint64_t get_home_distance(NodeIndex node) {
    prepare_home_distances();
    return is_current(home_table_) && node != kNoNode ? home_distances_[node] : 0;
  }

  // Makes get_bound() refer to `source`. A search with waypoints also needs get_bound_between().
  void select_source(NodeIndex source, bool has_waypoints);
  // Reports the cost of a search from the selected source.
  void record_search(std::uint64_t expansion_count);

  // The nodes that were expanded to compute landmarks.
  [[nodiscard]] std::uint64_t get_table_expansion_count() const { return table_expansion_count_; }

  [[nodiscard]] std::uint64_t get_bound(NodeIndex node) const {
    return uses_home_distances_ ? home_distances_[node] : get_bound_between(source_, node);
  }

  [[nodiscard]] std::uint64_t get_bound_between(NodeIndex first, NodeIndex second) const {
    if (!uses_landmarks_) {
      return 0;
    }
    const LandmarkRow& first_row = landmark_rows_[first];
    const LandmarkRow& second_row = landmark_rows_[second];
    std::int16_t largest = 0;
    for (std::size_t landmark = 0; landmark < kLandmarkCount; ++landmark) {
      const auto difference = static_cast<std::int16_t>(first_row[landmark] - second_row[landmark]);
      largest = std::max({largest, difference, static_cast<std::int16_t>(-difference)});
    }
    // Rounding both distances down to a unit may have added up to a unit, less 1, to their difference.
    return largest == 0 ? 0 : (static_cast<std::uint64_t>(largest - 1) * landmark_unit_) + 1;
  }

 private:
  static constexpr std::size_t kLandmarkCount = 16;
  // Undirected distances in multiples of `landmark_unit_`. 16 bits let one row fit two vector registers.
  using LandmarkRow = std::array<std::int16_t, kLandmarkCount>;

  struct TableState {
    std::optional<std::uint64_t> structure_version;
    std::uint64_t unguided_expansion_count = 0;
  };

  [[nodiscard]] bool is_current(const TableState& table) const {
    return table.structure_version == graph_.get_structure_version();
  }
  void add_landmark(NodeIndex start);

  const Graph& graph_;
  RouterId home_;

  NodeIndex source_ = kNoNode;
  bool needs_home_distances_ = false;
  bool needs_landmarks_ = false;
  bool uses_home_distances_ = false;
  bool uses_landmarks_ = false;

  TableState home_table_;
  std::vector<std::uint32_t> home_distances_;

  TableState landmark_table_;
  std::vector<LandmarkRow> landmark_rows_;
  std::uint64_t landmark_unit_ = 1;
  std::size_t landmark_count_ = 0;
  std::vector<std::int64_t> separations_;  // From the nearest landmark, until the table is complete.
  std::uint64_t table_expansion_count_ = 0;
};

}  // namespace pomona
