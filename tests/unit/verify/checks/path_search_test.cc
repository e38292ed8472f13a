#include "verify/checks/path_search.h"

#include <gtest/gtest.h>

#include <random>

namespace pomona::verify {
namespace {

constexpr RouterIndex kRouterCount = 7;
constexpr RouterIndex kTailEnd = kRouterCount - 1;

class RandomProblem {
 public:
  explicit RandomProblem(std::uint64_t seed) : random_(seed), graph_(draw_topology()), spec_(draw_spec()) {}

  [[nodiscard]] const NetworkGraph& get_graph() const { return graph_; }
  [[nodiscard]] const TunnelSpec& get_spec() const { return spec_; }

  // Enumerates every simple path that starts with `path`.
  [[nodiscard]] std::optional<std::uint64_t> find_least_metric(const Path& path, RouterIndex router,
                                                               unsigned visited) const {
    if (router == kTailEnd) {
      return find_path_error(graph_, path, spec_) ? std::nullopt : std::optional(graph_.compute_metric(path));
    }
    std::optional<std::uint64_t> least;
    for (const DirectionIndex direction : graph_.get_outgoing(router)) {
      const RouterIndex next = graph_.get_direction(direction).to;
      Path longer = path;
      longer.push_back(direction);
      const auto metric = (visited & (1U << next)) != 0
                              ? std::nullopt
                              : find_least_metric(longer, next, visited | (1U << next));
      least = metric && (!least || metric < least) ? metric : least;
    }
    return least;
  }

 private:
  std::uint32_t draw_below(std::uint32_t bound) { return random_() % bound; }

  Topology draw_topology() {
    Topology topology;
    for (RouterIndex router = 0; router < kRouterCount; ++router) {
      topology.routers.push_back({std::to_string(router)});
    }
    for (int index = 0; index < 16; ++index) {
      const RouterIndex from = draw_below(kRouterCount);
      topology.links.push_back({.name = std::to_string(index),
                                .a = std::to_string(from),
                                .b = std::to_string((from + 1 + draw_below(kRouterCount - 1)) % kRouterCount),
                                .metric = 1 + draw_below(20),
                                .delay = Duration(draw_below(20)),
                                .srlgs = {std::to_string(draw_below(6))},
                                .admin_groups = {std::to_string(draw_below(4))}});
    }
    return topology;
  }

  TunnelSpec draw_spec() {
    TunnelSpec spec{.tail_end = std::to_string(kTailEnd)};
    Constraints& constraints = spec.constraints;
    constraints.max_delay = draw_below(2) == 0 ? std::optional(Duration(draw_below(40))) : std::nullopt;
    constraints.max_hops = draw_below(2) == 0 ? std::optional(1 + draw_below(4)) : std::nullopt;
    constraints.exclude_srlgs = {std::to_string(draw_below(12))};
    constraints.exclude_admin_groups = {std::to_string(draw_below(12))};
    if (draw_below(4) == 0) {
      constraints.include_admin_groups = {"0", "1", "2"};
    }
    if (draw_below(2) == 0) {
      constraints.explicit_hops = {{std::to_string(1 + draw_below(kTailEnd)), draw_below(2) == 0}};
    }
    return spec;
  }

  std::mt19937_64 random_;
  NetworkGraph graph_;
  TunnelSpec spec_;
};

TEST(PathSearchTest, AgreesWithAnEnumerationOfAllPaths) {
  int found_count = 0;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    const RandomProblem problem(seed);
    const NetworkGraph& graph = problem.get_graph();
    const Constraints& constraints = problem.get_spec().constraints;
    const auto path = find_path(graph, 0, kTailEnd, constraints, [](DirectionIndex) { return true; });
    if (path) {
      ++found_count;
      ASSERT_EQ(find_path_error(graph, *path, problem.get_spec()), std::nullopt);
    }
    if (!has_loose_hops(constraints)) {
      ASSERT_EQ(path ? std::optional(graph.compute_metric(*path)) : std::nullopt,
                problem.find_least_metric({}, 0, 1));
    }
  }
  EXPECT_GT(found_count, 500);
}

// The best path 0-1-2-3 leaves no second one, but 0-1-3 and 0-2-3 are a pair.
TEST(PathSearchTest, FindsAProtectedPairThatTheBestPathBlocks) {
  Topology topology;
  for (const char* router : {"0", "1", "2", "3"}) {
    topology.routers.push_back({router});
  }
  for (const auto& [name, metric] :
       {std::pair<std::string, std::uint32_t>{"01", 1}, {"12", 1}, {"23", 1}, {"02", 5}, {"13", 5}}) {
    topology.links.push_back({.name = name, .a = name.substr(0, 1), .b = name.substr(1), .metric = metric});
  }
  const NetworkGraph graph(topology);

  EXPECT_TRUE(has_protected_pair(graph, 0, 3, {}, [](DirectionIndex) { return true; }));
  EXPECT_FALSE(has_protected_pair(
      graph, 0, 3, {}, [&](DirectionIndex direction) { return graph.get_link(direction).name != "13"; }));
}

TEST(PathSearchTest, FindsNoPathThatHasMoreLinksThanRoutersAccept) {
  Topology topology{.routers = {{"r0"}}};
  for (std::size_t index = 1; index <= kMaxHopCount + 1; ++index) {
    const std::string name = "r" + std::to_string(index);
    topology.links.push_back({.name = name, .a = topology.routers.back().name, .b = name, .metric = 1});
    topology.routers.push_back({name});
  }
  const NetworkGraph graph(topology);
  const auto is_usable = [](DirectionIndex /*direction*/) { return true; };
  EXPECT_TRUE(find_path(graph, 0, kMaxHopCount, {}, is_usable));
  EXPECT_FALSE(find_path(graph, 0, kMaxHopCount + 1, {}, is_usable));
}

}  // namespace
}  // namespace pomona::verify
