// Every record must reach every router while other records keep changing.
#include <gtest/gtest.h>

#include "core/flooding/origin_set.h"
#include "test_network.h"

namespace pomona {
namespace {

Mbps get_listed_free_mbps(TestNetwork& network, int observer, int owner) {
  const LinkId link = make_link_id(network.get_router(owner).settings.links.front().name);
  return network.get_link_state(observer)
      .get_graph()
      .get_edge(network.find_edge(observer, owner, link))
      .free_mbps;
}

void set_free_mbps(TestNetwork& network, int router, Mbps free_mbps) {
  for (const LinkSettings& link : network.get_router(router).settings.links) {
    network.set_free_bandwidth(router, make_link_id(link.name), free_mbps);
  }
}

// Twice a second, each of `routers` gets a new free bandwidth above `base_mbps`.
void run_churn(TestNetwork& network, const std::vector<int>& routers, Duration duration,
               Mbps base_mbps = 20'000) {
  for (int step = 1; step <= duration / 500ms; ++step) {
    for (const int router : routers) {
      set_free_mbps(network, router, base_mbps + step);
    }
    network.run_for(500ms);
  }
}

// A star around router 0, the root. Link 0 leads to router 1, and the other routers keep changing.
class SlowTreeLinkTest : public testing::Test {
 protected:
  SlowTreeLinkTest() {
    topology.add_link(0, 1);
    for (int router = 2; router < 32; ++router) {
      busy_routers.push_back(router);
      topology.add_link(0, router);
    }
  }

  // Links that are down make the bandwidth records large, so that one round takes 2 s on link 0.
  void start_network() {
    for (const int router : busy_routers) {
      add_down_links(router);
    }
    add_down_links(0);
    network.emplace(topology);
    network->set_link_rate(get_test_link(0), 64);
    for (int router = 0; router < std::ssize(topology.routers); ++router) {
      network->run_for(1ms);
      RouterSettings& settings = network->get_router(router).settings;
      settings.links.insert(settings.links.end(), down_links[router].begin(), down_links[router].end());
      network->call_router(router, [&](LinkState& link_state) { link_state.reconfigure(settings); });
    }
    network->run_for(1min);
    run_churn(*network, busy_routers, 1s);
  }

  void add_down_links(int router) {
    for (int index = 0; index < 120; ++index) {
      LinkSettings& link = down_links[router].emplace_back(topology.routers[router].links.front());
      link.name = "down" + std::to_string(index);
      link.neighbor = "absent";
    }
  }

  void expect_free_mbps_above(Mbps free_mbps) {
    for (const int router : busy_routers) {
      EXPECT_GT(get_listed_free_mbps(*network, 1, router), free_mbps) << router;
      EXPECT_LT(get_listed_free_mbps(*network, 1, router), kTestCapacityMbps) << router;
    }
    EXPECT_EQ(network->sum_counter("adjacency_losses"), 0);
  }

  TestTopology topology{32};
  std::vector<int> busy_routers;
  std::map<int, std::vector<LinkSettings>> down_links;
  std::optional<TestNetwork> network;
};

TEST(StarvationTest, OriginThatReturnsAtOnceWaitsForTheOthers) {
  OriginSet origins;
  for (const OriginIndex origin : {0U, 1U, 2U}) {
    origins.insert(origin);
  }
  for (const OriginIndex expected_origin : {0U, 1U, 2U, 0U}) {
    origins.drain([&](OriginIndex origin) {
      EXPECT_EQ(origin, expected_origin);
      origins.insert(origin);
      return false;
    });
  }
}

TEST_F(SlowTreeLinkTest, EveryOriginGetsItsTurn) {
  start_network();
  run_churn(*network, busy_routers, 8s, 60'000);
  expect_free_mbps_above(60'000);
}

TEST_F(SlowTreeLinkTest, FastLinkOutsideTheTreeTakesOver) {
  topology.add_link(1, 2);
  start_network();
  run_churn(*network, busy_routers, 5s);
  run_churn(*network, busy_routers, 1500ms, 60'000);
  expect_free_mbps_above(60'000);
}

TEST(StarvationTest, RemovalOfDownLinksMovesTheRootAtEveryRouter) {
  TestTopology topology(6);
  for (const auto& [first, second] :
       {std::pair{0, 2}, {0, 3}, {0, 1}, {1, 2}, {1, 3}, {1, 4}, {0, 5}, {0, 5}}) {
    topology.add_link(first, second);
  }
  TestNetwork network(topology);
  network.run_for(2s);
  network.stop_router(5);
  run_churn(network, {1, 3}, 3s);

  RouterSettings& settings = network.get_router(0).settings;
  settings.links.resize(3);
  network.call_router(0, [&](LinkState& link_state) { link_state.reconfigure(settings); });
  run_churn(network, {3}, 1s, 30'000);
  set_free_mbps(network, 1, 70'000);
  run_churn(network, {3}, 1500ms);

  for (const int observer : {0, 2, 3, 4}) {
    EXPECT_EQ(get_listed_free_mbps(network, observer, 1), 70'000) << observer;
  }
}

TEST(StarvationTest, RecordThatTheTreeLosesArrivesUnderChurn) {
  TestNetwork network(TestTopology::make_ring(3));
  run_churn(network, {}, 2s);
  for (int owner = 0; owner < 3; ++owner) {
    // Drops the first copy of the record, so the tree beyond that link lacks it.
    bool has_dropped = false;
    network.frame_hook = [&](int router, LinkId /*link*/, wire::Frame& frame) {
      const auto& origins = frame.flooding().bandwidth().records().origins();
      const RouterId id = make_router_id(network.get_router(owner).settings.name);
      if (router == owner && std::ranges::count(origins, to_integer(id)) > 0 &&
          !std::exchange(has_dropped, true)) {
        frame.mutable_flooding()->clear_bandwidth();
      }
    };
    set_free_mbps(network, owner, 70'000);
    run_churn(network, {(owner + 1) % 3, (owner + 2) % 3}, 6s);
    for (int observer = 0; observer < 3; ++observer) {
      EXPECT_EQ(get_listed_free_mbps(network, observer, owner), 70'000) << observer << " of " << owner;
    }
    network.frame_hook = nullptr;
    network.run_for(1min);
  }
}

TEST(StarvationTest, ChurnOnAWorkingTreeSendsEachRecordOnceToEachRouter) {
  constexpr int kRouterCount = 36;
  TestNetwork network(TestTopology::make_mesh(6, 6));
  std::vector<int> routers;
  for (int router = 0; router < kRouterCount; ++router) {
    routers.push_back(router);
    network.get_router(router).clock_offset = router * 1000ms / kRouterCount;  // Digests are never equal.
  }
  network.run_for(5s);
  const std::uint64_t initial_count = network.sum_counter("records_originated");
  run_churn(network, routers, 20s);
  ASSERT_TRUE(network.run_until_converged(5s));
  EXPECT_LE(network.sum_counter("bandwidth_copies"),
            (network.sum_counter("records_originated") - initial_count) * (kRouterCount - 1));
}

TEST(StarvationTest, DatabaseRequestedOverASlowLinkArrivesOverALaterFastOne) {
  TestTopology topology = TestTopology::make_mesh(6, 6);
  for (RouterSettings& router : topology.routers) {
    for (int index = 0; index < 16; ++index) {
      for (LinkSettings& link : router.links) {
        link.srlgs.push_back("conduit-with-a-long-name-" + std::to_string(index));
      }
    }
  }
  TestNetwork network(topology);
  const std::vector<LinkSettings>& links = topology.routers[0].links;
  for (const LinkSettings& link : links) {
    network.cut_link(make_link_id(link.name));
  }
  network.run_for(5s);
  network.set_link_rate(make_link_id(links[0].name), 64);
  network.repair_link(make_link_id(links[0].name));
  network.run_for(1s);
  network.repair_link(make_link_id(links[1].name));
  for (int step = 0; step < 8; ++step) {  // The topology digests keep changing.
    network.call_router(20, [step](LinkState& link_state) { link_state.set_drain_state(step % 2 == 0, {}); });
    network.run_for(500ms);
  }
  EXPECT_EQ(network.get_status(0).reachable_router_count, topology.routers.size());
}

}  // namespace
}  // namespace pomona
