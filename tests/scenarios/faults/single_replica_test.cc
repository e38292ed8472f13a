// The replacement of a replica of a router that has only one or two.
#include "scenario.h"

namespace pomona {
namespace {

class SingleReplica : public Scenario {
 protected:
  const TunnelSpec video_spec{.tail_end = "c", .bandwidth_mbps = 10};

  void SetUp() override {
    start_network({{"ac"}, {"cd"}, {"db"}, {"be"}});
    ASSERT_THAT(get_simulator().get_settings("a").replicas, testing::UnorderedElementsAre("b", "c", "d"));
    set_replicas({"b", "c"});
  }

  // Makes `changes` while e is dead. The last one stays pending. b acknowledges a tunnel as late as a accepts
  // writes. Then a is killed.
  void write_during_change(const std::vector<std::vector<std::string>>& changes) {
    apply_action(KillRouterAction{"e"});
    run_for(1s);
    for (const std::vector<std::string>& replicas : changes) {
      if (&replicas == &changes.back() && replicas.size() == 1) {
        add_tunnel("a/video", video_spec);
      }
      set_replicas(replicas);
    }
    if (changes.back().size() > 1) {
      add_tunnel("a/video", video_spec);
    }
    apply_action(KillRouterAction{"a"});
  }

  void expect_start_to_need_old_replica(const std::vector<std::string>& old_replicas = {"b"}) {
    apply_action(StartRouterAction{"e"});
    run_for(1s);
    apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
    run_for(1s);
    repair_link("cd");
    run_for(4s);
    EXPECT_THAT(get_status("a").not_ready_reason, testing::HasSubstr("the configuration lacks replicas b,"));
    set_replicas(old_replicas);
    EXPECT_TRUE(find_tunnel("a/video"));
  }

  // Kills all routers, and starts all but `late_router`. Then that one is the only one with "a/video".
  void expect_start_to_wait_for(const std::string& late_router, DiskChoice disk,
                                const std::string& expected_reason) {
    for (const char* router : {"a", "b", "c", "d", "e"}) {
      if (get_simulator().is_running(router)) {
        apply_action(KillRouterAction{router});
      }
    }
    for (const std::string router : {"a", "b", "c", "d", "e"}) {
      if (router != late_router) {
        apply_action(StartRouterAction{router, router == "a" ? disk : DiskChoice::kKept});
      }
    }
    run_for(30s);
    EXPECT_THAT(get_status("a").not_ready_reason, testing::HasSubstr(expected_reason));
    apply_action(StartRouterAction{late_router});
    expect_return_to({late_router});
  }

  void expect_return_to(const std::vector<std::string>& serving_replicas) {
    run_for(4s);
    EXPECT_THAT(get_status("a").not_ready_reason,
                testing::HasSubstr("the configuration lacks replicas " + serving_replicas.front() + ","));
    set_replicas(serving_replicas);
    EXPECT_TRUE(find_tunnel("a/video"));
  }

  void set_replicas(std::vector<std::string> replicas) {
    RouterSettings settings = get_simulator().get_settings("a");
    settings.replicas = std::move(replicas);
    ASSERT_EQ(get_outcome(run_command("a", Reconfigure{settings})), "ok");
    run_for(2s);
  }
};

TEST_F(SingleReplica, EmptyDiskDuringAPendingReplacementIsNoFirstStart) {
  write_during_change({{"b"}, {"e"}});
  expect_start_to_need_old_replica();
}

TEST_F(SingleReplica, ReplacementIsAnsweredOnlyOnceItIsStored) {
  set_replicas({"b"});
  add_tunnel("a/video", {.tail_end = "c", .bandwidth_mbps = 10});
  RouterSettings settings = get_simulator().get_settings("a");
  settings.replicas = {"e"};
  get_network().set_disk_health("a", DiskHealth::kStalled);
  EXPECT_NE(get_outcome(run_command("a", Reconfigure{settings})), "ok");
  get_network().set_disk_health("a", DiskHealth::kHealthy);
  run_for(1s);

  ASSERT_EQ(get_outcome(run_command("a", Reconfigure{settings})), "ok");
  restart_router("a");
  run_for(4s);
  EXPECT_TRUE(find_tunnel("a/video"));
}

TEST_F(SingleReplica, RemovalIsAnsweredOnlyOnceItIsStored) {
  set_replicas({"b"});
  add_tunnel("a/video", {.tail_end = "c", .bandwidth_mbps = 10});
  RouterSettings settings = get_simulator().get_settings("a");
  settings.replicas = {};
  get_network().set_disk_health("a", DiskHealth::kStalled);
  EXPECT_NE(get_outcome(run_command("a", Reconfigure{settings})), "ok");
  get_network().set_disk_health("a", DiskHealth::kHealthy);
  run_for(1s);

  ASSERT_EQ(get_outcome(run_command("a", Reconfigure{settings})), "ok");
  restart_router("a");
  run_for(4s);
  EXPECT_TRUE(find_tunnel("a/video"));
}

TEST_F(SingleReplica, SecondReplicaAdvertisesItsCopyToo) {
  write_during_change({{"c", "e", "d"}});
  restart_router("c", DiskChoice::kEmpty);
  restart_router("d", DiskChoice::kEmpty);
  expect_start_to_need_old_replica({"b", "c", "d"});
}

TEST_F(SingleReplica, OutdatedCopyOfAFormerReplicaHidesNoLaterOne) {
  set_replicas({"b"});
  set_replicas({"e"});
  cut_link("be");
  write_during_change({{"b"}, {"e"}});
  expect_start_to_need_old_replica();
}

TEST_F(SingleReplica, StartWaitsForTheRecordOfARestartedOldReplica) {
  write_during_change({{"b"}, {"e"}});
  for (const char* router : {"b", "c", "d"}) {
    restart_router(router);
  }
  cut_link("cd");
  expect_start_to_need_old_replica();
}

TEST_F(SingleReplica, StartWaitsForTheRecordOfTheOldReplicaWithoutATimeout) {
  write_during_change({{"b"}, {"e"}});
  for (const char* router : {"b", "c", "d"}) {
    restart_router(router);
  }
  cut_link("cd");
  apply_action(StartRouterAction{"e"});
  apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
  run_for(30s);
  EXPECT_THAT(get_status("a").not_ready_reason,
              testing::HasSubstr("a former replica may have the only copy"));
  repair_link("cd");
  run_for(4s);
  set_replicas({"b"});
  EXPECT_TRUE(find_tunnel("a/video"));
}

TEST_F(SingleReplica, OutdatedCopyOfAPairIsNoProof) {
  apply_action(KillRouterAction{"b"});
  set_replicas({"c"});
  add_tunnel("a/video", video_spec);
  set_replicas({"b"});
  expect_start_to_wait_for("c", DiskChoice::kEmpty, "waiting for routers c,");
}

TEST_F(SingleReplica, OldDiskThatAgreesWithAFormerReplicaIsNoProof) {
  set_replicas({"b"});
  apply_action(SnapshotDiskAction{"a"});
  apply_action(KillRouterAction{"b"});
  set_replicas({"e"});
  add_tunnel("a/video", video_spec);
  set_replicas({"b"});
  expect_start_to_wait_for("e", DiskChoice::kSnapshot, "the log has moved to the replicas e;");
}

TEST_F(SingleReplica, DiskFromWithinAWithdrawnChangeIsNoProof) {
  set_replicas({"b"});
  apply_action(KillRouterAction{"e"});
  set_replicas({"e"});
  apply_action(SnapshotDiskAction{"a"});
  set_replicas({"b"});
  add_tunnel("a/video", video_spec);
  set_replicas({"e"});
  expect_start_to_wait_for("b", DiskChoice::kSnapshot, "waiting for routers b,");
}

TEST_F(SingleReplica, RecordFromBeforeACutIsNoProof) {
  cut_link("be");
  set_replicas({"b"});
  set_replicas({"e"});
  add_tunnel("a/video", video_spec);
  apply_action(KillRouterAction{"d"});
  set_replicas({"d"});
  apply_action(KillRouterAction{"a"});
  apply_action(StartRouterAction{"d", DiskChoice::kEmpty});
  run_for(2s);
  apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
  run_for(30s);
  EXPECT_THAT(get_status("a").not_ready_reason, testing::HasSubstr("waiting for routers e,"));
  repair_link("be");
  expect_return_to({"e"});
}

TEST_F(SingleReplica, RecordOfAPausedRouterIsNoProofWhileItsLinksAreUp) {
  set_replicas({"c"});
  apply_action(PauseRouterAction{"d"});
  restart_router("a");
  run_for(5s);
  EXPECT_THAT(get_status("a").not_ready_reason, testing::HasSubstr("waiting for routers d,"));
  apply_action(ResumeRouterAction{"d"});
}

TEST_F(SingleReplica, StartNeedsOnlyOneWitness) {
  apply_action(KillRouterAction{"e"});
  // The witness c is a neighbor, and the witness d is not.
  for (const char* replica : {"b", "c"}) {
    set_replicas({"b", "c"});
    set_replicas({replica});
    restart_router("a");
    run_for(2s);
    ASSERT_TRUE(get_status("a").is_ready) << replica;
  }
  apply_action(StartRouterAction{"e"});
}

TEST_F(SingleReplica, OnlyReplicaNeedsNoLinkIfItsNeighborsAreReachable) {
  set_replicas({"b"});
  set_replicas({"e"});
  cut_link("be");
  restart_router("a");
  run_for(2s);
  EXPECT_TRUE(get_status("a").is_ready);
}

TEST_F(SingleReplica, ThreeReplicasRefuteAConfigurationThatIsRevertedToTheFormerOnlyOne) {
  set_replicas({"b"});
  const RouterSettings old_settings = get_simulator().get_settings("a");
  apply_action(SnapshotDiskAction{"a"});
  get_network().partition_management_network({"b"});
  cut_link("db");
  run_for(30s);
  set_replicas({"c"});
  set_replicas({"c", "d", "e"});
  add_tunnel("a/video", video_spec);
  for (const char* router : {"a", "c", "d"}) {
    apply_action(KillRouterAction{router});
  }
  get_network().partition_management_network({});
  repair_link("db");
  get_simulator().edit_settings(old_settings);
  apply_action(StartRouterAction{"a", DiskChoice::kSnapshot});
  apply_action(StartRouterAction{"c"});
  apply_action(StartRouterAction{"d"});
  expect_return_to({"c", "d", "e"});
}

TEST_F(SingleReplica, RecoveryBesideADeadRouterKeepsTheTunnelsOfAnIntactDisk) {
  set_replicas({"c"});
  add_tunnel("a/video", video_spec);
  apply_action(KillRouterAction{"d"});
  restart_router("a");
  run_for(5s);
  EXPECT_THAT(get_status("a").not_ready_reason, testing::HasSubstr("waiting for routers d,"));
  EXPECT_EQ(get_link("ac").reserved_mbps, video_spec.bandwidth_mbps);
  allow_violations("raised the alarm log_recovery_forced");
  EXPECT_EQ(get_outcome(run_command("a", RecoverRequestLog{})), "ok");
  run_for(5s);
  EXPECT_TRUE(find_tunnel("a/video"));
  apply_action(StartRouterAction{"d"});
}

using SingleNeighbor = Scenario;

TEST_F(SingleNeighbor, CensusWaitsForTheOnlyLink) {
  start_network({{"ah"}, {"bh"}, {"ch"}, {"dh"}, {"eh"}});
  const auto set_replicas = [this](std::vector<std::string> replicas) {
    RouterSettings settings = get_simulator().get_settings("a");
    settings.replicas = std::move(replicas);
    ASSERT_EQ(get_outcome(wait_for_reply(submit_command("a", Reconfigure{settings}))), "ok");
    run_for(5s);
  };
  set_replicas({"b", "c"});
  const RouterSettings old_settings = get_simulator().get_settings("a");
  add_tunnel("a/first", {.tail_end = "h", .bandwidth_mbps = 10});
  apply_action(KillRouterAction{"b"});
  set_replicas({"d", "c"});
  apply_action(KillRouterAction{"c"});
  set_replicas({"d", "e"});
  add_tunnel("a/second", {.tail_end = "h", .bandwidth_mbps = 10});
  for (const char* router : {"a", "d", "e", "h"}) {
    apply_action(KillRouterAction{router});
  }
  get_simulator().edit_settings(old_settings);
  for (const char* router : {"b", "c", "d", "e", "h"}) {
    apply_action(StartRouterAction{router});
  }
  run_for(4s);

  cut_link("ah");
  apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
  run_for(500ms);
  repair_link("ah");
  run_for(6s);

  ASSERT_THAT(get_status("a").not_ready_reason, testing::HasSubstr("the configuration lacks replicas d, e"));
  set_replicas({"d", "e"});
  EXPECT_TRUE(find_tunnel("a/second"));
}

using TwoRouters = Scenario;

TEST_F(TwoRouters, NeedNoLinkForTheirFirstStart) {
  start_network({{"ab"}});
  cut_link("ab");
  for (const char* router : {"a", "b"}) {
    apply_action(KillRouterAction{router});
  }
  for (const char* router : {"a", "b"}) {
    apply_action(StartRouterAction{router, DiskChoice::kEmpty});
  }
  run_for(5s);
  EXPECT_TRUE(get_status("a").is_ready);
}

TEST_F(SingleReplica, StartAdoptsNoOutdatedCopyOfAFormerReplicaBeforeItHasEveryRecord) {
  set_replicas({"b"});
  apply_action(KillRouterAction{"b"});
  set_replicas({"c"});
  add_tunnel("a/video", video_spec);
  set_replicas({"b"});
  for (const char* router : {"a", "c", "d", "e"}) {
    apply_action(KillRouterAction{router});
  }
  for (const char* router : {"b", "d", "e"}) {
    apply_action(StartRouterAction{router});
  }
  apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
  run_for(30s);
  EXPECT_THAT(get_status("a").not_ready_reason,
              testing::HasSubstr("a former replica may have the only copy"));
  apply_action(StartRouterAction{"c"});
  run_for(4s);
  set_replicas({"c"});
  EXPECT_TRUE(find_tunnel("a/video"));
}

}  // namespace
}  // namespace pomona
