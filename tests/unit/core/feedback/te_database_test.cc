#include "core/feedback/te_database.h"

#include <gtest/gtest.h>

#include "core/datagram/datagram_forwarder.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

class TeDatabaseTest : public testing::Test {
 protected:
  TeDatabaseTest() { graph.set_router("a", {}); }

  // Returns how long searches then wait.
  Duration add_routers(int count) {
    for (int index = 0; index < count; ++index) {
      graph.set_router("r" + std::to_string(graph.get_nodes().size()), {});
    }
    ted.handle_graph_changes(graph.take_changes());
    return ted.get_loading_end_time() - context.now.monotonic;
  }

  // Returns the number of slices that the rebuild took.
  int rebuild_indexes() {
    context.now.monotonic = ted.get_next_deadline();
    int slice_count = 0;
    while (ted.rebuild_index_if_due()) {
      ++slice_count;
    }
    return slice_count;
  }

  RouterSettings settings{.name = "a"};
  Context context;
  Graph graph;
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase ted{context, settings, graph, ledger, datagrams};
};

TEST_F(TeDatabaseTest, SearchesWaitLongerAsDatabaseLoads) {
  const Duration first_delay = add_routers(1000);
  EXPECT_GT(first_delay, 10ms);
  context.now.monotonic += 10ms;
  EXPECT_GT(add_routers(10), first_delay);
}

TEST_F(TeDatabaseTest, OneNewRouterInLoadedDatabaseDelaysNoSearch) {
  add_routers(1000);
  rebuild_indexes();
  EXPECT_LT(add_routers(1), 1ms);
}

TEST_F(TeDatabaseTest, DistanceBoundsAreRebuiltOnceAfterADelay) {
  add_routers(10);
  EXPECT_FALSE(ted.rebuild_index_if_due());
  EXPECT_EQ(rebuild_indexes(), 1);
  EXPECT_EQ(ted.get_next_deadline(), kNever);
}

TEST_F(TeDatabaseTest, OwnLinksFollowTheLedgerAndNeedNoExpiry) {
  const LinkSettings link{.name = "ab", .neighbor = "b", .capacity_mbps = 1000, .reservable_mbps = 1000};
  const LinkId link_id = make_link_id("ab");
  ledger.configure(std::array{link});
  const EdgeIndex edge = graph.find_edge(graph.set_router("a", std::array{AdvertisedLink{link}}), link_id);
  EXPECT_EQ(ted.get_bandwidth().get_free_mbps(edge), 1000);

  ASSERT_TRUE(ledger.reserve(link_id, {.head_end = "a", .name = "t", .bandwidth_mbps = 300}));
  EXPECT_EQ(ted.get_bandwidth().get_free_mbps(edge), 700);
  ted.record_report(make_router_id("a"), link_id, 5);
  EXPECT_EQ(ted.get_bandwidth().get_free_mbps(edge), 700);
  EXPECT_EQ(ted.get_next_expiry(), kNever);

  graph.set_router("a", {});
  graph.take_changes();
  const LinkSettings other_link{.name = "bc", .neighbor = "c", .capacity_mbps = 50, .reservable_mbps = 50};
  ASSERT_EQ(
      graph.find_edge(graph.set_router("b", std::array{AdvertisedLink{other_link}}), make_link_id("bc")),
      edge);
  EXPECT_EQ(ted.get_bandwidth().get_free_mbps(edge), 50);
}

}  // namespace
}  // namespace pomona
