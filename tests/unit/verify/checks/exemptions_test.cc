#include "verify/checks/exemptions.h"

#include <gtest/gtest.h>

#include "formats/placement/router_settings.h"
#include "testbed/sim/simulator.h"
#include "tests/support/diamond_topology.h"

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;

// Each of the four routers has the other three as its replicas.
class ExemptionsTest : public testing::Test {
 protected:
  ExemptionsTest() { advance_time({}); }

  void apply_action(const WorkloadAction& action) {
    exemptions.record_action(action);
    mirror.apply_actions(simulator.get_time(), {&action, 1});
  }

  void advance_time(Duration duration) {
    run_for(simulator, duration);
    exemptions.set_time(simulator.get_time());
  }

  void record_ready_owner() {
    exemptions.record_replicas({.name = "a",
                                .is_ready = true,
                                .replicas = {{"b", true, true}, {"c", true, true}, {"d", true, true}}});
  }

  Topology topology = make_diamond_topology();
  Simulator simulator{topology, make_router_settings(topology, {})};
  NetworkGraph graph{topology};
  NetworkMirror mirror{graph};
  CheckerOptions options{.get_settings = std::bind_front(&Simulator::get_settings, &simulator)};
  Exemptions exemptions{mirror, options};
};

TEST_F(ExemptionsTest, QueueExplainsOnlyAMeasuredDelayOfItsOwnSize) {
  const auto may_measure_delay = [&](Duration delay) {
    return exemptions.may_raise_alarm(
        "a", {"link_delay_exceeded",
              "link ab has a measured one-way delay of " + std::to_string(delay.count()) + " us"});
  };
  EXPECT_FALSE(may_measure_delay(50ms));
  exemptions.record_link_impairment("ab", 50ms, /*is_slow=*/false);
  EXPECT_TRUE(may_measure_delay(50ms));
  EXPECT_FALSE(may_measure_delay(100ms));
  exemptions.record_link_impairment("ab", {}, /*is_slow=*/true);
  EXPECT_TRUE(may_measure_delay(250ms));
  EXPECT_FALSE(may_measure_delay(300ms));
}

TEST_F(ExemptionsTest, ReadyOwnerMayLackItsQuorumOnlyWithoutAMajority) {
  record_ready_owner();
  apply_action(KillRouterAction{"b"});
  EXPECT_FALSE(exemptions.may_lack_quorum("a"));
  apply_action(KillRouterAction{"c"});
  EXPECT_TRUE(exemptions.may_lack_quorum("a"));
}

TEST_F(ExemptionsTest, OnlyARouterWithoutAnyCopyMayCountAsDrained) {
  EXPECT_FALSE(exemptions.may_count_as_drained("a"));
  apply_action(KillRouterAction{"a"});
  apply_action(StartRouterAction{"a", DiskChoice::kSnapshot});
  exemptions.record_stored_copy("a");
  EXPECT_FALSE(exemptions.may_count_as_drained("a"));
  apply_action(KillRouterAction{"a"});
  apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
  EXPECT_TRUE(exemptions.may_count_as_drained("a"));
}

TEST_F(ExemptionsTest, OutageExplainsOnlyTheAlarmsOfItsOwnSessionsAndNotForGood) {
  const AlarmEvent unresponsive{"replica_unresponsive", "closed the session with replica b: 1 requests"};
  apply_action(PauseRouterAction{"c"});
  EXPECT_FALSE(exemptions.may_raise_alarm("a", unresponsive));
  apply_action(KillRouterAction{"b"});
  apply_action(StartRouterAction{"b"});
  EXPECT_TRUE(exemptions.may_raise_alarm("a", unresponsive));
  for (const char* code :
       {"storage_failed", "log_copy_corrupt", "log_catch_up_blocked", "log_generation_ended"}) {
    EXPECT_FALSE(exemptions.may_raise_alarm("b", {code})) << code;
    EXPECT_FALSE(exemptions.may_raise_alarm("c", {code})) << code;
  }
  advance_time(60s);
  EXPECT_FALSE(exemptions.may_raise_alarm("a", unresponsive));
}

TEST_F(ExemptionsTest, AlarmsOfADiskNeedAFaultOfThatDisk) {
  const AlarmEvent refill{"log_copy_repaired", "refilling replica b, whose copy fell"};
  apply_action(KillRouterAction{"b"});
  EXPECT_FALSE(exemptions.may_raise_alarm("a", refill));
  apply_action(StartRouterAction{"b", DiskChoice::kEmpty});
  EXPECT_TRUE(exemptions.may_raise_alarm("a", refill));

  exemptions.record_disk_health("c", false);
  EXPECT_TRUE(exemptions.may_raise_alarm("c", {"storage_failed"}));
  EXPECT_TRUE(exemptions.may_raise_alarm("a", {"replica_unavailable", "replica c: storage failure"}));
  EXPECT_FALSE(exemptions.may_raise_alarm("a", {"replica_unavailable", "replica b: storage failure"}));
}

TEST_F(ExemptionsTest, RestartExplainsOneRepairOfTheOwnCopyUntilTheRouterIsReady) {
  const AlarmEvent repair{"log_copy_repaired", "replaced the own copy"};
  apply_action(StartRouterAction{"a"});
  EXPECT_TRUE(exemptions.may_raise_alarm("a", repair));
  exemptions.record_alarm("a", repair);
  EXPECT_FALSE(exemptions.may_raise_alarm("a", repair));
  apply_action(StartRouterAction{"a"});
  record_ready_owner();
  EXPECT_FALSE(exemptions.may_raise_alarm("a", repair));
}

TEST_F(ExemptionsTest, RestartOnAKeptDiskExplainsNoLossOfACommittedEntry) {
  const auto is_explained = [&](const std::string& own_index) {
    return exemptions.may_raise_alarm(
        "a", {"log_copy_repaired", "replaced the own copy at epoch 1, index " + own_index +
                                       " by the state at epoch 2, index 9: the disk was empty"});
  };
  exemptions.record_commit("a", 7);
  apply_action(StartRouterAction{"a"});
  EXPECT_TRUE(is_explained("7"));
  EXPECT_FALSE(is_explained("6"));
  apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
  EXPECT_TRUE(is_explained("0"));
}

TEST_F(ExemptionsTest, ReloadedDelayReplacesTheOldOneAtConvergence) {
  RouterSettings settings = simulator.get_settings("a");
  const DirectionIndex direction =
      graph.find_direction(graph.find_router("a").value(), settings.links.front().name).value();
  const auto get_delays = [&] {
    return std::pair(exemptions.get_least_delay_graph().get_direction(direction).delay,
                     exemptions.get_greatest_delay_graph().get_direction(direction).delay);
  };
  const Duration old_delay = settings.links.front().delay;
  const Duration new_delay = settings.links.front().delay += 5ms;
  exemptions.record_reconfiguration(settings);
  EXPECT_EQ(get_delays(), std::pair(old_delay, new_delay));
  options.get_settings = [&](const std::string& router) -> const RouterSettings& {
    return router == "a" ? settings : simulator.get_settings(router);
  };
  exemptions.record_convergence();
  EXPECT_EQ(get_delays(), std::pair(new_delay, new_delay));
}

TEST_F(ExemptionsTest, StartOnASyncedDiskExplainsNoRepairUnlessAnEarlierCrashDoes) {
  const auto is_explained_after_start = [&](bool is_synced) {
    if (is_synced) {
      exemptions.record_synced_disk("a");
    }
    apply_action(StartRouterAction{"a"});
    return exemptions.may_raise_alarm("a", {"log_copy_repaired", "replaced the own copy"});
  };
  EXPECT_FALSE(is_explained_after_start(true));
  EXPECT_TRUE(is_explained_after_start(false));
  EXPECT_TRUE(is_explained_after_start(true));
  record_ready_owner();
  EXPECT_FALSE(is_explained_after_start(true));
}

TEST_F(ExemptionsTest, LostDiskExplainsNoAlarmOnceItsCopiesHaveCaughtUp) {
  for (const char* router : {"a", "b"}) {
    apply_action(StartRouterAction{router, DiskChoice::kEmpty});
  }
  EXPECT_TRUE(exemptions.may_raise_alarm("a", {"log_catch_up_blocked"}));
  record_ready_owner();
  for (const char* router : {"a", "b"}) {
    apply_action(StartRouterAction{router});
  }
  EXPECT_FALSE(exemptions.may_raise_alarm("a", {"log_catch_up_blocked"}));
  EXPECT_FALSE(
      exemptions.may_raise_alarm("a", {"log_copy_repaired", "refilling replica b, whose copy fell"}));
  EXPECT_TRUE(exemptions.may_raise_alarm("c", {"log_copy_repaired", "refilling replica b, whose copy fell"}));
}

TEST_F(ExemptionsTest, RoutingCountsAsChangedOnlyUntilTheChangeIsReverted) {
  const Drain drain{DrainKind::kLink, "ab"};
  apply_action(DrainAction{drain, true});
  advance_time(10s);
  const UnixTime drained_time = simulator.get_time();
  apply_action(DrainAction{drain, false});
  advance_time(10s);
  EXPECT_TRUE(exemptions.has_changed_routing(drained_time));
  EXPECT_FALSE(exemptions.has_changed_routing(simulator.get_time()));

  RouterSettings settings = simulator.get_settings("a");
  ++settings.links.front().metric;
  exemptions.record_reconfiguration(settings);
  EXPECT_TRUE(exemptions.has_changed_routing(simulator.get_time()));
  exemptions.record_convergence();
  EXPECT_FALSE(exemptions.has_changed_routing(simulator.get_time()));
}

TEST_F(ExemptionsTest, OnlyADiskOfAnEarlierGenerationExplainsItsEnd) {
  RouterSettings settings = simulator.get_settings("a");
  ++settings.generation;
  options.get_settings = [&](const std::string& /*router*/) -> const RouterSettings& { return settings; };
  const auto is_explained_after_start = [&](DiskChoice disk) {
    apply_action(StartRouterAction{"a", disk});
    return exemptions.may_raise_alarm("a", {"log_generation_ended"});
  };
  EXPECT_FALSE(is_explained_after_start(DiskChoice::kEmpty));
  EXPECT_TRUE(is_explained_after_start(DiskChoice::kKept));
  record_ready_owner();
  EXPECT_FALSE(is_explained_after_start(DiskChoice::kKept));
  EXPECT_TRUE(is_explained_after_start(DiskChoice::kSnapshot));
}

TEST_F(ExemptionsTest, PauseDelaysOnlyTheAlarmOfADiskFaultDuringIt) {
  for (const bool has_disk_fault : {true, false}) {
    apply_action(PauseRouterAction{"a"});
    exemptions.record_disk_health("a", !has_disk_fault);
    exemptions.record_disk_health("a", true);
    advance_time(10s);
    apply_action(ResumeRouterAction{"a"});
    EXPECT_EQ(exemptions.may_raise_alarm("a", {"storage_failed"}), has_disk_fault);
    advance_time(10s);
  }
}

TEST_F(ExemptionsTest, ImpairedLinkExplainsOnlyItsOwnAlarm) {
  exemptions.record_link_impairment("a_b", {}, /*is_slow=*/true);
  EXPECT_TRUE(exemptions.may_raise_alarm("a", {"link_too_slow", "the evidence on link a_b fills it"}));
  EXPECT_FALSE(exemptions.may_raise_alarm("a", {"link_too_slow", "the evidence on link a_c fills it"}));
}

TEST_F(ExemptionsTest, RestartedOwnerNeedsACaughtUpMajorityOrAllReplicas) {
  record_ready_owner();
  apply_action(KillRouterAction{"a"});
  apply_action(KillRouterAction{"b"});
  EXPECT_FALSE(exemptions.may_lack_quorum("a"));
  apply_action(KillRouterAction{"c"});
  apply_action(StartRouterAction{"c"});
  EXPECT_TRUE(exemptions.may_lack_quorum("a"));
  apply_action(StartRouterAction{"b"});
  EXPECT_FALSE(exemptions.may_lack_quorum("a"));
}

TEST_F(ExemptionsTest, RemovingALinkExcusesOnlyItsAdjacencyUntilItIsBack) {
  RouterSettings settings = simulator.get_settings("a");
  const std::string removed_link = settings.links.back().name;
  settings.links.pop_back();
  exemptions.record_reconfiguration(settings);
  EXPECT_TRUE(exemptions.may_lose_adjacency(removed_link));
  EXPECT_FALSE(exemptions.may_lose_adjacency(settings.links.front().name));
  exemptions.record_convergence();
  EXPECT_FALSE(exemptions.may_lose_adjacency(removed_link));
}

TEST_F(ExemptionsTest, ShortQueuesExcuseNothingAndLongOnesOnlyUntilTheyHaveDrained) {
  const Path path = graph.resolve_path(0, std::vector<std::string>{"ab", "bd"}).value();
  exemptions.record_link_impairment("ab", 100ms, /*is_slow=*/false);
  EXPECT_FALSE(exemptions.may_lack_evidence(path));
  exemptions.record_link_impairment("bd", 100ms, /*is_slow=*/false);
  EXPECT_TRUE(exemptions.may_lack_evidence(path));
  EXPECT_FALSE(exemptions.may_lose_adjacency("bd"));
  exemptions.record_link_impairment("bd", 0ms, /*is_slow=*/false);
  advance_time(3s);
  EXPECT_FALSE(exemptions.may_lack_evidence(path));
}

TEST_F(ExemptionsTest, SlowLinkExcusesOnlyTheAdjacencyThatMeasuredAHigherRate) {
  exemptions.record_link_impairment("ab", 0ms, /*is_slow=*/true);
  EXPECT_TRUE(exemptions.may_lose_adjacency("ab", simulator.get_time() - 1s));
  EXPECT_FALSE(exemptions.may_lose_adjacency("ab", simulator.get_time() + 1s));
}

TEST_F(ExemptionsTest, CutExcusesNoUnresponsiveReplica) {
  const AlarmEvent alarm{"replica_unresponsive", "closed the session with replica a: 1 requests"};
  apply_action(CutAction{.target = {.name = topology.links.front().name}});
  EXPECT_FALSE(exemptions.may_raise_alarm("d", alarm));
  apply_action(PauseRouterAction{"a"});
  EXPECT_TRUE(exemptions.may_raise_alarm("d", alarm));
}

TEST_F(ExemptionsTest, WriteMayFailOnlyWhileAMajorityOfItsReplicasIsFaulty) {
  apply_action(PauseRouterAction{"b"});
  EXPECT_FALSE(exemptions.may_fail_write("a", simulator.get_time()));
  exemptions.record_disk_health("c", /*is_healthy=*/false);
  const UnixTime during_faults = simulator.get_time();
  EXPECT_TRUE(exemptions.may_fail_write("a", during_faults));
  exemptions.record_disk_health("c", /*is_healthy=*/true);
  advance_time(10s);
  EXPECT_TRUE(exemptions.may_fail_write("a", during_faults));
  EXPECT_FALSE(exemptions.may_fail_write("a", simulator.get_time()));
}

TEST_F(ExemptionsTest, OneFaultyReplicaExcusesAWriteUntilANewReplicaSetIsReady) {
  RouterSettings settings = simulator.get_settings("a");
  settings.replicas.pop_back();
  exemptions.record_reconfiguration(settings);
  EXPECT_FALSE(exemptions.may_fail_write("a", simulator.get_time()));
  apply_action(KillRouterAction{"b"});
  EXPECT_TRUE(exemptions.may_fail_write("a", simulator.get_time()));
  record_ready_owner();
  EXPECT_FALSE(exemptions.may_fail_write("a", simulator.get_time()));
}

TEST_F(ExemptionsTest, DisablingFeedbackExcusesTheWritesThatAreAlreadyOpen) {
  const UnixTime sent = simulator.get_time();
  advance_time(1s);
  RouterSettings settings = simulator.get_settings("a");
  settings.restoration.feedback = false;
  exemptions.record_reconfiguration(settings);
  EXPECT_TRUE(exemptions.has_lacked_feedback("a", sent));
  EXPECT_FALSE(exemptions.has_lacked_feedback("b", sent));
}

TEST_F(ExemptionsTest, PartitionExcusesOnlyTheWritesOfTheIsolatedOwner) {
  exemptions.record_management_partition({"a"});
  EXPECT_TRUE(exemptions.may_fail_write("a", simulator.get_time()));
  EXPECT_FALSE(exemptions.may_fail_write("b", simulator.get_time()));
}

}  // namespace
}  // namespace pomona::verify
