#include <gmock/gmock.h>

#include "core/adjacency/adjacency_table.h"
#include "test_network.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class RetainedAdjacencyTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network.run_until_converged(100ms));
    network.get_router(1).adjacency_changes.clear();
  }

  Adjacency& get_adjacency(int router) {
    return *network.get_link_state(router).get_adjacencies().find_adjacency(link);
  }
  void announce_restart(int router, bool is_announced = true) {
    network.call_router(router, [=, this](LinkState& /*link_state*/) {
      get_adjacency(router).announce_restart(is_announced);
    });
  }
  RetainedAdjacency stop_announced_router() {
    announce_restart(0);
    network.run_for(10ms);
    EXPECT_TRUE(get_adjacency(0).is_restart_acknowledged());
    const RetainedAdjacency retained = get_adjacency(0).export_adjacency(network.get_time());
    network.stop_router(0);
    return retained;
  }
  const std::vector<AdjacencyChange>& get_peer_changes() { return network.get_router(1).adjacency_changes; }

  const LinkId link = get_test_link(0);
  TestNetwork network{TestTopology::make_line(2)};
};

TEST_F(RetainedAdjacencyTest, PeerHoldsItsSignalingUntilTheAnnouncementIsWithdrawn) {
  announce_restart(0);
  network.run_for(10ms);
  EXPECT_EQ(network.get_link_state(1).get_send_budgets(link).signaling_bytes, 0);
  announce_restart(0, false);
  network.run_for(10ms);
  EXPECT_GT(network.get_link_state(1).get_send_budgets(link).signaling_bytes, 0);
}

TEST_F(RetainedAdjacencyTest, ImportResumesTheAdjacencyWithItsId) {
  const RetainedAdjacency retained = stop_announced_router();
  network.run_for(1s);
  network.start_router(0);
  network.get_link_state(0).get_adjacencies().import_adjacency(link, retained);
  network.run_for(5s);
  EXPECT_TRUE(get_adjacency(0).is_up() && get_adjacency(1).is_up());
  EXPECT_EQ(get_adjacency(1).get_id(), retained.id);
  EXPECT_THAT(get_peer_changes(), IsEmpty());
}

TEST_F(RetainedAdjacencyTest, SecondConnectionResumesItAfterASilentOne) {
  const RetainedAdjacency retained = stop_announced_router();
  network.run_for(10ms);
  network.start_router(0);
  network.get_link_state(0).get_adjacencies().import_adjacency(link, retained);
  network.silence_link(link, 0);
  network.run_for(100ms);
  network.repair_link(link);
  network.run_for(5s);
  EXPECT_EQ(get_adjacency(1).get_id(), retained.id);
  EXPECT_THAT(get_peer_changes(), IsEmpty());
}

TEST_F(RetainedAdjacencyTest, StartWithoutImportReplacesTheAdjacency) {
  stop_announced_router();
  network.run_for(100ms);
  network.start_router(0);
  while (get_peer_changes().empty()) {
    ASSERT_FALSE(get_adjacency(0).is_up());  // The old adjacency ends before either end has the new one.
    network.run_for(100us);
  }
  network.run_for(1s);
  EXPECT_THAT(get_peer_changes(),
              ElementsAre(Field(&AdjacencyChange::is_up, false), Field(&AdjacencyChange::is_up, true)));
}

TEST_F(RetainedAdjacencyTest, RestartThatNeverFinishesEndsTheAdjacency) {
  stop_announced_router();
  network.run_for(kRestartTimeout - 10ms);
  EXPECT_THAT(get_peer_changes(), IsEmpty());
  network.run_for(100ms);
  EXPECT_THAT(get_peer_changes(), ElementsAre(Field(&AdjacencyChange::is_up, false)));
}

// Signaling may have been in flight, since neither end has waited for an echo.
TEST_F(RetainedAdjacencyTest, TwoEndsThatBothRetainItGetANewAdjacency) {
  const std::uint64_t old_id = get_adjacency(1).get_id();
  announce_restart(0);
  announce_restart(1);
  network.run_for(10ms);
  network.cut_link(link);
  network.repair_link(link);
  network.run_for(1s);
  EXPECT_TRUE(get_adjacency(1).is_up());
  EXPECT_NE(get_adjacency(1).get_id(), old_id);
}

}  // namespace
}  // namespace pomona
