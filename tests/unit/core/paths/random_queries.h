// Random networks and queries, and a brute-force reference that shares no code with the searches.
#pragma once

#include <memory>
#include <random>
#include <tuple>

#include "test_network.h"

namespace pomona {

class RandomSource {
 public:
  explicit RandomSource(std::uint64_t seed) : engine_(seed) {}

  std::uint32_t draw_below(std::size_t limit) { return static_cast<std::uint32_t>(engine_() % limit); }
  bool draw_chance(std::uint32_t percent) { return draw_below(100) < percent; }

 private:
  std::mt19937_64 engine_;
};

// Has parallel links, asymmetric metrics, groups, drains, failures, reservations, loads and an overlay.
std::unique_ptr<TestNetwork> make_random_network(RandomSource& random, NodeIndex node_count);

// A query with every kind of requirement, and the storage that it points to.
struct RandomQuery {
  RandomQuery(RandomSource& random, const Graph& graph);
  RandomQuery(const RandomQuery&) = delete;
  RandomQuery& operator=(const RandomQuery&) = delete;

  ResolvedConstraints constraints;
  std::vector<Credit> credits;
  std::vector<EdgeIndex> excluded_edges;
  std::vector<NodeIndex> excluded_nodes;
  std::vector<LinkId> diverse_links;
  std::vector<GroupId> diverse_srlgs;
  PathQuery query;
};

// The edges that need preemption, that are drained and that are congested, and then the metric.
using PathScore = std::tuple<int, int, int, std::uint64_t>;

std::vector<EdgeList> list_simple_paths(const Graph& graph, NodeIndex source, NodeIndex destination);

// Returns nullopt if the simple path `edges` breaks a requirement of `query`.
std::optional<PathScore> score_path(const BandwidthView& view, const PathQuery& query, const EdgeList& edges);

}  // namespace pomona
