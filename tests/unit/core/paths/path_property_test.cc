// Compares the searches with brute force on random small graphs.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/paths/diverse_pair.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/path_check.h"
#include "core/paths/widest_paths.h"
#include "random_queries.h"

namespace pomona {
namespace {

// Enough queries on one network that the later ones use the home distances and the landmarks.
constexpr int kQueriesPerNetwork = 150;

RandomSource make_random_source() {
  return RandomSource(
      *rc::gen::noShrink(rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<std::uint64_t>())));
}

std::vector<EdgeList> list_feasible_paths(const TestNetwork& network, const PathQuery& query) {
  std::vector<EdgeList> paths = list_simple_paths(network.graph, query.source, query.destination);
  std::erase_if(paths, [&](const EdgeList& edges) { return !score_path(network.view, query, edges); });
  return paths;
}

bool are_diverse(const Graph& graph, const EdgeList& first, const EdgeList& second) {
  return std::ranges::find_first_of(first, second, [&](EdgeIndex one, EdgeIndex other) {
           return graph.get_details(one).link == graph.get_details(other).link ||
                  std::ranges::find_first_of(graph.get_srlgs(one), graph.get_srlgs(other)) !=
                      graph.get_srlgs(one).end();
         }) == first.end();
}

RC_GTEST_PROP(PathProperty, FindsTheBestFeasiblePathAndChecksEveryPath, ()) {
  RandomSource random = make_random_source();
  const auto network = make_random_network(random, 3 + random.draw_below(6));
  for (int index = 0; index < kQueriesPerNetwork; ++index) {
    const RandomQuery generated(random, network->graph);
    const PathQuery& query = generated.query;
    std::optional<PathScore> best;
    for (const EdgeList& edges : list_simple_paths(network->graph, query.source, query.destination)) {
      const auto score = score_path(network->view, query, edges);
      RC_ASSERT(score.has_value() == !check_path(network->view, query, edges));
      best = score && (!best || score < best) ? score : best;
    }
    const auto path = network->finder.find_path(network->view, query);
    RC_ASSERT(path.has_value() == best.has_value());
    if (path) {
      RC_ASSERT(!check_path(network->view, query, path->edges));
      RC_ASSERT(score_path(network->view, query, path->edges) == best);
      RC_ASSERT(path->metric == std::get<3>(*best));
    }
  }
}

RC_GTEST_PROP(PathProperty, ExplainsEveryFailureWithLinksThatBlock, ()) {
  RandomSource random = make_random_source();
  const auto network = make_random_network(random, 3 + random.draw_below(6));
  for (int index = 0; index < kQueriesPerNetwork; ++index) {
    const RandomQuery generated(random, network->graph);
    const PathQuery& query = generated.query;
    if (network->finder.find_path(network->view, query)) {
      continue;
    }
    const Reason reason = explain_failure(network->finder, network->view, query);
    const auto widths = compute_widest_paths(network->view, query.source, 0, AdmissionLevel::kEmptyNetwork);
    RC_ASSERT((reason.code == ReasonCode::kUnreachable) == (widths[query.destination] == 0));
    if (reason.code == ReasonCode::kInsufficientBandwidth || reason.code == ReasonCode::kExceedsCapacity) {
      RC_ASSERT(!reason.blocking_links.empty());
      for (const BlockingLink& link : reason.blocking_links) {
        RC_ASSERT(link.available_mbps < link.requested_mbps);
      }
    }
  }
}

RC_GTEST_PROP(PathProperty, FindsADiversePairWheneverOneExists, ()) {
  RandomSource random = make_random_source();
  const auto network = make_random_network(random, 3 + random.draw_below(5));
  for (int index = 0; index < kQueriesPerNetwork; ++index) {
    const RandomQuery first(random, network->graph);
    RandomQuery second(random, network->graph);
    second.query.source = first.query.source;
    second.query.destination = first.query.destination;
    const auto second_paths = list_feasible_paths(*network, second.query);
    const auto first_paths = list_feasible_paths(*network, first.query);
    const auto is_pair = [&](const EdgeList& one, const EdgeList& other) {
      return are_diverse(network->graph, one, other);
    };
    const bool exists = std::ranges::find_first_of(first_paths, second_paths, is_pair) != first_paths.end();
    const auto pair = find_diverse_pair(network->finder, network->view, first.query, second.query);
    RC_ASSERT(pair.has_value() == exists);
    if (pair) {
      RC_ASSERT(is_pair(pair->first.edges, pair->second.edges));
      RC_ASSERT(std::ranges::count(first_paths, pair->first.edges) == 1);
      RC_ASSERT(std::ranges::count(second_paths, pair->second.edges) == 1);
    }
  }
}

RC_GTEST_PROP(PathProperty, TheWidestPathIsTheLargestBandwidthThatFits, ()) {
  RandomSource random = make_random_source();
  const auto network = make_random_network(random, 80);
  PathQuery query{.source = random.draw_below(2),
                  .priority = random.draw_below(kPriorityCount),
                  .level = static_cast<AdmissionLevel>(random.draw_below(4)),
                  .allows_drained = true};
  const auto widths = compute_widest_paths(network->view, query.source, query.priority, query.level);
  for (query.destination = 2; query.destination < widths.size(); ++query.destination) {
    query.bandwidth_mbps = widths[query.destination];
    RC_ASSERT(query.bandwidth_mbps == 0 || network->finder.find_path(network->view, query));
    ++query.bandwidth_mbps;
    RC_ASSERT(!network->finder.find_path(network->view, query));
  }
}

RC_GTEST_PROP(PathProperty, FitFilterAgreesWithASearchInAnyOrder, ()) {
  RandomSource random = make_random_source();
  const auto network = make_random_network(random, 40);
  FitFilter filter(network->view, 0);
  for (int index = 0; index < kQueriesPerNetwork; ++index) {
    const RandomQuery generated(random, network->graph);
    const PathQuery query{.source = 0,
                          .destination = 1 + random.draw_below(39),
                          .bandwidth_mbps = generated.query.bandwidth_mbps,
                          .priority = 3 * random.draw_below(2),
                          .level = AdmissionLevel::kPreempt,
                          .allows_drained = true};
    RC_ASSERT(filter.may_fit(query.destination, query.bandwidth_mbps, query.priority) ==
              network->finder.find_path(network->view, query).has_value());
  }
}

// Large metrics make the landmarks round their distances.
RC_GTEST_PROP(PathProperty, DistanceBoundsChangeNoResult, ()) {
  RandomSource random = make_random_source();
  const auto network = make_random_network(random, 60);
  for (TestLink& link : network->links) {
    link.metric = (link.metric * (kMaxMetric / 32)) + random.draw_below(50);
  }
  network->update_graph();
  const ResolvedConstraints no_constraints;
  for (int index = 0; index < kQueriesPerNetwork; ++index) {
    RandomQuery generated(random, network->graph);
    generated.query.constraints = &no_constraints;
    generated.query.max_metric.reset();
    const auto score_result = [&](PathFinder& finder) {
      const auto path = finder.find_path(network->view, generated.query);
      return path ? score_path(network->view, generated.query, path->edges) : std::nullopt;
    };
    PathFinder unguided(network->graph, RouterId{});
    RC_ASSERT(score_result(network->finder) == score_result(unguided));
  }
}

}  // namespace
}  // namespace pomona
