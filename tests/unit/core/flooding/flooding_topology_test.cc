#include "core/flooding/flooding_topology.h"

#include <gtest/gtest.h>

#include <boost/pending/disjoint_sets.hpp>
#include <numeric>
#include <random>

namespace pomona {
namespace {

constexpr int kRouterCount = 24;

// A ring with random chords and parallel links, so it survives the loss of any one router.
class FloodingTopologyTest : public testing::Test {
 protected:
  struct Link {
    int first_router = 0;
    int second_router = 0;
  };

  FloodingTopologyTest() {
    for (int router = 0; router < kRouterCount; ++router) {
      links.push_back({router, (router + 1) % kRouterCount});
      links.push_back(
          {router, static_cast<int>((router + 1 + random() % (kRouterCount - 1)) % kRouterCount)});
      links.push_back({router, (router + 1 + router % 3) % kRouterCount});
    }
  }

  // Each router installs the records in another order, so its indexes differ from those of the others.
  FloodingTopology compute_at_router(int own_router, FloodingPolicy policy) {
    std::vector<int> order(kRouterCount);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    Graph graph;
    const RouterId own_id = make_router_id(std::to_string(own_router));
    SpanningTree tree(graph, own_id);
    for (const int router : order) {
      std::vector<AdvertisedLink> advertised;
      for (int index = 0; index < std::ssize(links); ++index) {
        if (const auto [first, second] = links[index]; first == router || second == router) {
          advertised.push_back({.settings = {.name = std::to_string(index),
                                             .neighbor = std::to_string(first + second - router)},
                                .adjacency_id = 1});
        }
      }
      tree.handle_changed_node(graph.set_router(std::to_string(router), advertised));
    }
    tree.advance_update(std::numeric_limits<WorkUnits>::max());
    std::optional<std::vector<LinkId>> peer_links(std::in_place);
    if (policy == FloodingPolicy::kBiconnected) {
      SecondForestSearch search(graph, tree, graph.find_node(own_id));
      WorkBudget budget;
      budget.charge(WorkBudget::kSliceUnits);  // Each call then takes a single step.
      do {
        peer_links = search.advance_search(budget);
      } while (!peer_links);
    }
    return make_flooding_topology(graph, tree, graph.find_node(own_id), policy, *peer_links);
  }

  std::vector<Link> select_links(FloodingPolicy policy) {
    std::vector<Link> selected;
    for (int index = 0; index < std::ssize(links); ++index) {
      const auto is_selected_at = [&](int router) {
        return compute_at_router(router, policy).get_role(make_link_id(std::to_string(index))) !=
               FloodingRole::kNone;
      };
      EXPECT_EQ(is_selected_at(links[index].first_router), is_selected_at(links[index].second_router));
      if (is_selected_at(links[index].first_router)) {
        selected.push_back(links[index]);
      }
    }
    return selected;
  }

  // The failed router is a component by itself.
  static std::size_t count_components(const std::vector<Link>& selected, int failed_router) {
    boost::disjoint_sets_with_storage<> components(kRouterCount);
    for (const auto [first, second] : selected) {
      if (first != failed_router && second != failed_router) {
        components.union_set(first, second);
      }
    }
    std::vector<std::size_t> routers(kRouterCount);
    std::iota(routers.begin(), routers.end(), 0);
    return components.count_sets(routers.begin(), routers.end());
  }

  std::mt19937_64 random{1};
  std::vector<Link> links;
};

TEST_F(FloodingTopologyTest, RoutersAgreeOnSpanningTree) {
  const std::vector<Link> selected = select_links(FloodingPolicy::kTree);
  EXPECT_EQ(selected.size(), kRouterCount - 1);
  EXPECT_EQ(count_components(selected, -1), 1);
}

TEST_F(FloodingTopologyTest, BiconnectedTopologySurvivesAnyRouter) {
  const std::vector<Link> selected = select_links(FloodingPolicy::kBiconnected);
  EXPECT_LE(selected.size(), 2 * (kRouterCount - 1));
  for (int router = 0; router < kRouterCount; ++router) {
    EXPECT_EQ(count_components(selected, router), 2) << "without router " << router;
  }
}

}  // namespace
}  // namespace pomona
