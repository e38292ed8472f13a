// Router 0 in a network of 6,000 routers. These exist only as records, which are added to the frames that
// router 1 sends.
#include <gtest/gtest.h>

#include "core/flooding/send_queue.h"
#include "test_network.h"

namespace pomona {
namespace {

constexpr int kMeshRouterCount = 6000;
constexpr int kRecordsPerFrame = 40;
constexpr WorkUnits kUnitsIn2Ms = 8000;

class LargeNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network.run_until_converged(1s));
    for (const RouterSettings& settings : TestTopology::make_mesh(100, kMeshRouterCount / 100).routers) {
      TopologyContent& record = records.emplace_back(TopologyContent{.router = "m" + settings.name});
      for (LinkSettings link : settings.links) {
        link.neighbor = "m" + link.neighbor;
        link.srlgs = {link.name};
        record.links.push_back({.settings = link, .adjacency_id = 1});
      }
    }
    // A newer record of router 1 joins it to the mesh.
    TopologyContent gateway{.router = "r1"};
    for (const LinkSettings& link : network.get_router(1).settings.links) {
      gateway.links.push_back({link, network.get_link_state(1).get_adjacency_id(make_link_id(link.name))});
    }
    gateway.links.push_back({{.name = "uplink", .neighbor = "mr0", .capacity_mbps = 1}, 1});
    records[0].links.push_back({{.name = "uplink", .neighbor = "r1", .capacity_mbps = 1}, 1});
    unsent_records = records;
    unsent_records.push_back(gateway);
    network.frame_hook = [this](int router, LinkId link, wire::Frame& frame) {
      if (link != get_test_link(0)) {
        return;
      }
      frame.mutable_flooding()->clear_digests();
      // Router 1 must not load the record that stands in for its own.
      frame.mutable_flooding()->mutable_topology()->clear_offered_router_count();
      if (router == 1) {
        add_records(*frame.mutable_flooding()->mutable_topology());
      }
    };
    network.run_for(40s);
    ASSERT_EQ(network.get_status(0).reachable_router_count, kMeshRouterCount + 3);
  }

  void add_records(wire::RecordBatch& batch) {
    for (int count = 0; count < kRecordsPerFrame && !unsent_records.empty(); ++count) {
      add_record(batch, make_router_id(unsent_records.back().router),
                 {.incarnation = UINT64_MAX, .sequence = ++sequence}, encode_topology(unsent_records.back()));
      unsent_records.pop_back();
    }
  }

  void deliver_record(const TopologyContent& record) {
    unsent_records = {record};
    while (!unsent_records.empty()) {
      network.run_for(1ms);
    }
  }

  // Router 0 learns that all links of `record` are down, and then has a bandwidth record to send.
  void withdraw_links(TopologyContent record) {
    for (AdvertisedLink& link : record.links) {
      link.adjacency_id = 0;
    }
    deliver_record(record);
    network.get_router(0).total_units = network.get_router(0).max_slice_units = 0;
    network.set_free_bandwidth(0, get_test_link(0), 1);
  }

  // Router 0 has one link to router 1, and two to router 2.
  static TestTopology make_topology() {
    TestTopology topology(3);
    for (const int neighbor : {1, 2, 2}) {
      topology.add_link(0, neighbor);
    }
    return topology;
  }

  TestNetwork network{make_topology()};
  std::vector<TopologyContent> records;
  std::vector<TopologyContent> unsent_records;
  std::uint64_t sequence = 0;
};

TEST_F(LargeNetworkTest, LossOfADistantRouterSearchesOnlyAroundIt) {
  withdraw_links(records[3000]);
  network.run_for(1299ms);
  EXPECT_LT(network.get_router(0).total_units, 100);
  EXPECT_EQ(network.get_status(0).reachable_router_count, kMeshRouterCount + 2);
}

TEST_F(LargeNetworkTest, SearchesWaitForTheRestorationAndAreSpreadOverSlices) {
  TestRouter& router = network.get_router(0);
  EXPECT_LE(router.max_slice_units, kUnitsIn2Ms);
  TopologyContent root = records[3000];  // The router with the most links.
  for (const char* name : {"spare1", "spare2"}) {
    root.links.push_back({{.name = name, .neighbor = "mr1", .capacity_mbps = 1}});
  }
  deliver_record(root);
  network.run_for(1s);
  withdraw_links(root);
  network.run_for(299ms);
  EXPECT_LT(router.total_units, kMeshRouterCount / 4 + 100);

  network.run_for(1s);
  EXPECT_GE(router.total_units, 2 * (kMeshRouterCount - 1));  // The partition, and its tree.
  EXPECT_LE(router.max_slice_units, 3 * WorkBudget::kSliceUnits);
  EXPECT_EQ(network.get_status(0).reachable_router_count, kMeshRouterCount + 2);
}

TEST_F(LargeNetworkTest, LinkUpIsAdvertisedOnTheCommonTick) {
  network.run_for(1s - (network.get_time().time_since_epoch() % 1s));
  network.cut_link(get_test_link(2));
  network.repair_link(get_test_link(2));
  network.run_for(990ms);
  const EdgeIndex edge = network.find_edge(0, 0, get_test_link(2));
  ASSERT_TRUE(network.get_link_state(0).is_adjacency_up(get_test_link(2)));
  EXPECT_FALSE(network.get_link_state(0).get_graph().get_edge(edge).is_usable);
  network.run_for(100ms);
  EXPECT_TRUE(network.get_link_state(0).get_graph().get_edge(edge).is_usable);
}

}  // namespace
}  // namespace pomona
