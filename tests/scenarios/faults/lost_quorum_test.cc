// A head-end that restarts without the quorum of its request log.
#include "scenario.h"

namespace pomona {
namespace {

class LostQuorum : public Scenario {
 protected:
  // c and d are replicas of a, and carry no tunnel.
  void SetUp() override {
    start_network({{"ab"}, {"bc"}, {"bd"}});
    add_tunnel("b/bulk", {.tail_end = "c", .bandwidth_mbps = 800, .priority = 7});
  }

  void TearDown() override {
    apply_action(StartRouterAction{"d"});
    Scenario::TearDown();
  }

  // Leaves a with no replica that has caught up, and d dead.
  void restart_without_quorum() {
    for (const char* router : {"a", "d"}) {
      apply_action(KillRouterAction{router});
    }
    restart_router("c");
    set_replica_disks(DiskHealth::kHealthy);
    run_for(5s);
    ASSERT_TRUE(get_tunnel("b/bulk").is_up);
    apply_action(StartRouterAction{"a"});
    run_for(6s);
    ASSERT_FALSE(get_status("a").is_ready);
  }

  void set_replica_disks(DiskHealth health) {
    for (const char* router : {"c", "d"}) {
      get_network().set_disk_health(router, health);
    }
  }

  const TunnelSpec voice_spec{.tail_end = "c", .bandwidth_mbps = 800, .priority = 0};
};

TEST_F(LostQuorum, AcknowledgedTunnelPreempts) {
  add_tunnel("a/voice", voice_spec);
  run_for(100ms);
  restart_without_quorum();
  EXPECT_EQ(get_status("a").up_tunnel_count, 1U);
}

TEST_F(LostQuorum, TunnelPreemptsAlthoughTheCrashFollowsItsAcknowledgmentAtOnce) {
  add_tunnel("a/voice", voice_spec);
  restart_without_quorum();
  EXPECT_EQ(get_status("a").up_tunnel_count, 1U);
}

TEST_F(LostQuorum, UncommittedTunnelPreemptsNothing) {
  set_replica_disks(DiskHealth::kStalled);
  ASSERT_NE(get_outcome(put_tunnel("a/voice", voice_spec)), "ok");
  restart_without_quorum();
  EXPECT_TRUE(get_tunnel("b/bulk").is_up);
}

// Without any replica, this disk cannot be told from a current one, whose tunnel must preempt.
TEST_F(LostQuorum, VictimOfADeletedTunnelOnAnOldDiskReturnsAfterCatchUp) {
  add_tunnel("a/voice", voice_spec);
  run_for(100ms);
  apply_action(SnapshotDiskAction{"a"});
  ASSERT_EQ(get_outcome(delete_tunnel("a/voice")), "ok");
  run_for(5s);
  ASSERT_TRUE(get_tunnel("b/bulk").is_up);
  get_network().partition_management_network({"a"});
  restart_router("a", DiskChoice::kSnapshot);
  run_for(8s);
  get_network().partition_management_network({});
  wait_for_convergence();
  EXPECT_EQ(find_tunnel("a/voice").error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(get_tunnel("b/bulk").is_up);
  EXPECT_EQ(get_down_count("b/bulk"), 2U);
  apply_action(KillRouterAction{"d"});
}

TEST_F(LostQuorum, StatusShowsOnlyCommittedDrains) {
  const Drain committed{DrainKind::kRouter, "a"};
  set_drain(committed, true);
  set_replica_disks(DiskHealth::kStalled);
  ASSERT_NE(get_outcome(run_command("a", SetDrain{{DrainKind::kLink, "ab"}, true})), "ok");
  restart_without_quorum();
  EXPECT_THAT(get_status("a").drains, testing::ElementsAre(committed));
}

}  // namespace
}  // namespace pomona
