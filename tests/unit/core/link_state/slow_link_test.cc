// The send window, on links with a limited bit rate.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "test_network.h"

namespace pomona {
namespace {

constexpr std::ptrdiff_t kBurstBytes = 64 << 10;

std::ptrdiff_t get_signaling_budget(TestNetwork& network) {
  return network.get_link_state(0).get_send_budgets(get_test_link(0)).signaling_bytes;
}

TEST(SendWindowTest, FastIdleLinkAdmitsABurstAtOnce) {
  for (const Duration delay : {Duration(0ms), Duration(10ms), Duration(150ms)}) {
    TestTopology topology(2);
    topology.add_link(0, 1, delay);
    TestNetwork network(topology);
    network.set_link_rate(get_test_link(0), 100'000);
    network.run_for(100ms + (12 * delay));
    EXPECT_GE(get_signaling_budget(network), kBurstBytes) << delay.count();
    const std::uint64_t byte_count = network.sent_byte_count;
    network.run_for(1min);
    EXPECT_GE(get_signaling_budget(network), kBurstBytes) << delay.count();
    EXPECT_LT(network.sent_byte_count - byte_count, 2 * 300 * 80);  // Only keepalives.
  }
}

TEST(SendWindowTest, SlowIdleLinkIsFoundWithoutPayloadAndRecovers) {
  TestNetwork network(TestTopology::make_line(2));
  network.set_link_rate(get_test_link(0), 512);
  network.run_for(1min);
  EXPECT_GT(get_signaling_budget(network), 4000);
  EXPECT_LT(get_signaling_budget(network), 10'000);

  network.set_link_rate(get_test_link(0), 0);
  network.run_for(31s);
  EXPECT_GE(get_signaling_budget(network), kBurstBytes);
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);
}

TEST(SendWindowTest, SlowIdleLinkAmongManyClosesItsWindow) {
  TestNetwork network(TestTopology::make_line(20));
  network.set_link_rate(get_test_link(0), 512);
  network.run_for(1min);
  EXPECT_GT(get_signaling_budget(network), 0);
  EXPECT_LT(get_signaling_budget(network), 1500);
}

TEST(SendWindowTest, DatabaseExchangeAt64KbitKeepsTheAdjacency) {
  // Two meshes of 100 routers exchange their databases at once, in both directions of the slow link.
  constexpr int kMeshSize = 100;
  TestTopology topology(2 * kMeshSize);
  for (int router = 0; router < 2 * kMeshSize; ++router) {
    for (const int offset : {1, 7, 13, 31}) {
      topology.add_link(router, (router / kMeshSize * kMeshSize) + ((router + offset) % kMeshSize));
    }
  }
  const LinkId slow_link = get_test_link(topology.link_count);
  topology.add_link(0, kMeshSize);
  TestNetwork network(topology);
  network.cut_link(slow_link);
  network.set_link_rate(slow_link, 64);
  network.run_for(2s);
  network.repair_link(slow_link);
  ASSERT_TRUE(network.run_until_converged(15s));
  EXPECT_EQ(network.get_status(1).reachable_router_count, 2 * kMeshSize);
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);
  EXPECT_EQ(network.sum_counter("resynchronizations"), 0);
}

TEST(SendWindowTest, RecordLargerThanTheWindowTravelsInFragments) {
  TestTopology topology = TestTopology::make_line(2);
  for (int index = 0; index < 20; ++index) {
    LinkSettings link = topology.routers[0].links[0];
    link.name = fmt::format("spare{}", index);
    for (int group = 0; group < 60; ++group) {
      link.srlgs.push_back(fmt::format("conduit-with-a-long-name-{}", group));
    }
    topology.routers[0].links.push_back(link);
    link.neighbor = "r0";
    topology.routers[1].links.push_back(link);
  }
  TestNetwork network(topology);
  for (const LinkSettings& link : std::span(topology.routers[0].links).subspan(1)) {
    network.cut_link(make_link_id(link.name));
  }
  network.set_link_rate(get_test_link(0), 64);
  ASSERT_TRUE(network.run_until_converged(20s));
  EXPECT_EQ(network.get_status(0).reachable_router_count, 2);
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);
}

TEST(SendWindowTest, WindowFollowsALinkThatHasBecomeSlower) {
  TestNetwork network(TestTopology::make_line(2));
  network.set_link_rate(get_test_link(0), 512);
  network.run_for(1min);
  network.set_link_rate(get_test_link(0), 200);
  network.run_for(1min);
  EXPECT_LT(get_signaling_budget(network), 4500);
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 0);
}

}  // namespace
}  // namespace pomona
