// Starts of a router with two or three replicas, whose file may name replicas that have missed their removal.
#include <fmt/format.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::HasSubstr;

class FormerReplicas : public Scenario {
 protected:
  using RouterNames = std::vector<std::string>;

  // All routers are neighbors.
  void start_mesh(const RouterNames& replicas) {
    std::vector<ScenarioLink> links;
    for (char first = 'a'; first <= 'h'; ++first) {
      for (char second = static_cast<char>(first + 1); second <= 'h'; ++second) {
        links.push_back({std::string{first, second}});
      }
    }
    start_network(links);
    const RouterNames routers = {"a", "b", "c", "d", "e", "f", "g", "h"};
    kill_routers(routers);
    get_simulator().edit_settings(make_settings(replicas));
    for (const std::string& router : routers) {
      apply_action(StartRouterAction{router, DiskChoice::kEmpty});
    }
    run_for(5s);
    add_tunnel("a/first", {.tail_end = "h", .bandwidth_mbps = 10});
  }

  RouterSettings make_settings(const RouterNames& replicas) {
    RouterSettings settings = get_simulator().get_settings("a");
    settings.replicas = replicas;
    return settings;
  }

  void set_replicas(const RouterNames& replicas) {
    ASSERT_EQ(get_outcome(run_command("a", Reconfigure{make_settings(replicas)})), "ok");
    run_for(2s);
  }

  void kill_routers(const RouterNames& routers) {
    for (const std::string& router : routers) {
      apply_action(KillRouterAction{router});
    }
    run_for(1s);
  }

  void start_routers(const RouterNames& routers) {
    for (const std::string& router : routers) {
      apply_action(StartRouterAction{router});
    }
  }

  // The routers keep running, and stay caught up.
  void isolate_routers(const RouterNames& routers) {
    get_network().partition_management_network({routers.begin(), routers.end()});
    for (const auto& link : get_simulator().get_topology().links) {
      if (link.name.find_first_of(fmt::to_string(fmt::join(routers, ""))) != std::string::npos) {
        cut_link(link.name);
      }
    }
    run_for(15s);
  }

  // Replaces `former_replicas`, which are dead or isolated, through `changes`, and writes. Then all other
  // routers lose power. They return 30 s after a, which has lost its disk and has its first file again.
  void expect_reverted_file_to_be_refuted(const RouterNames& former_replicas,
                                          const std::vector<RouterNames>& changes, DiskChoice disk) {
    const RouterSettings first_settings = get_simulator().get_settings("a");
    apply_action(SnapshotDiskAction{"a"});
    for (const RouterNames& replicas : changes) {
      set_replicas(replicas);
    }
    add_tunnel("a/second", {.tail_end = "h", .bandwidth_mbps = 10});
    RouterNames late_routers = {"b", "c", "d", "e", "f", "g", "h"};
    std::erase_if(late_routers,
                  [&](const auto& name) { return std::ranges::count(former_replicas, name) > 0; });
    kill_routers({"a"});
    kill_routers(late_routers);
    if (!get_simulator().is_running(former_replicas.front())) {
      start_routers(former_replicas);
    }
    get_network().partition_management_network({});
    get_simulator().edit_settings(first_settings);
    apply_action(StartRouterAction{"a", disk});
    run_for(30s);
    ASSERT_THAT(get_status("a").not_ready_reason, HasSubstr("one of the witnesses"));
    start_routers({"g"});
    run_for(5s);
    ASSERT_THAT(get_status("a").not_ready_reason, HasSubstr("the configuration"));
    std::erase(late_routers, "g");
    start_routers(late_routers);
    kill_routers({"a"});
    get_simulator().edit_settings(make_settings(changes.back()));
    start_routers({"a"});
    run_for(8s);
    EXPECT_TRUE(find_tunnel("a/second"));
  }

  // The change then waits for the witness h.
  void replace_two_replicas_beside_dead_witness() {
    start_mesh({"b", "c", "d"});
    kill_routers({"b", "c", "h"});
    set_replicas({"e", "c", "d"});
    set_replicas({"e", "f", "d"});
    expect_wait_for_witness();
  }

  void expect_wait_for_witness() {
    const Reply reply = put_tunnel("a/second", {.tail_end = "g", .bandwidth_mbps = 10});
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, HasSubstr("which the witnesses h must store first"));
    EXPECT_FALSE(get_status("a").replicas.front().is_caught_up);
  }

  void expect_write_to_succeed() {
    run_for(3s);
    add_tunnel("a/second", {.tail_end = "g", .bandwidth_mbps = 10});
  }
};

class FormerReplicasOnLostDisk : public FormerReplicas, public testing::WithParamInterface<DiskChoice> {};

INSTANTIATE_TEST_SUITE_P(EmptyAndOld, FormerReplicasOnLostDisk,
                         testing::Values(DiskChoice::kEmpty, DiskChoice::kSnapshot));

TEST_P(FormerReplicasOnLostDisk, CaughtUpMajorityIsRefuted) {
  start_mesh({"b", "c", "d"});
  isolate_routers({"b", "c"});
  expect_reverted_file_to_be_refuted({"b", "c"}, {{"e", "c", "d"}, {"e", "f", "d"}}, GetParam());
}

TEST_P(FormerReplicasOnLostDisk, CaughtUpMajorityIsRefutedAfterOneReplacement) {
  start_mesh({"b", "c", "d"});
  isolate_routers({"b", "c"});
  expect_reverted_file_to_be_refuted({"b", "c"}, {{"e", "c", "d"}}, GetParam());
}

TEST_P(FormerReplicasOnLostDisk, CaughtUpMajorityIsRefutedAfterTheSetHasShrunk) {
  start_mesh({"b", "c", "d"});
  isolate_routers({"b", "c"});
  expect_reverted_file_to_be_refuted({"b", "c"}, {{"c", "d"}, {"d"}}, GetParam());
}

TEST_P(FormerReplicasOnLostDisk, AllThreeAreRefuted) {
  start_mesh({"b", "c", "d"});
  kill_routers({"b", "c", "d"});
  expect_reverted_file_to_be_refuted({"b", "c", "d"}, {{"e", "c", "d"}, {"e", "f", "d"}, {"e", "f", "h"}},
                                     GetParam());
}

TEST_P(FormerReplicasOnLostDisk, AllThreeAreRefutedAlthoughTheyAreCaughtUp) {
  start_mesh({"b", "c", "d"});
  isolate_routers({"b", "c", "d"});
  expect_reverted_file_to_be_refuted({"b", "c", "d"}, {{"e", "c", "d"}, {"e", "f", "d"}, {"e", "f", "h"}},
                                     GetParam());
}

TEST_P(FormerReplicasOnLostDisk, BothOfTwoAreRefuted) {
  start_mesh({"b", "c"});
  kill_routers({"b", "c"});
  expect_reverted_file_to_be_refuted({"b", "c"}, {{"e", "c"}, {"e", "f"}}, GetParam());
}

TEST_F(FormerReplicas, DiskFromWithinAWithdrawnChangeIsRefuted) {
  start_mesh({"b", "c"});
  kill_routers({"b", "c", "d", "e"});
  set_replicas({"d", "c"});
  set_replicas({"d", "e"});
  apply_action(SnapshotDiskAction{"a"});
  start_routers({"b", "c"});
  set_replicas({"b", "c"});
  start_routers({"d", "e"});
  expect_write_to_succeed();
  kill_routers({"a"});
  get_simulator().edit_settings(make_settings({"d", "e"}));
  apply_action(StartRouterAction{"a", DiskChoice::kSnapshot});
  run_for(8s);
  ASSERT_THAT(get_status("a").not_ready_reason, HasSubstr("the configuration"));

  kill_routers({"a"});
  get_simulator().edit_settings(make_settings({"b", "c"}));
  start_routers({"a"});
  run_for(8s);
  EXPECT_TRUE(find_tunnel("a/second"));
}

TEST_F(FormerReplicas, FirstOfTwoReplacementsRestoresWrites) {
  start_mesh({"b", "c", "d"});
  kill_routers({"b", "c"});
  set_replicas({"e", "c", "d"});
  expect_write_to_succeed();
  start_routers({"b", "c"});
}

TEST_F(FormerReplicas, ChangeThatTheyMissWaitsForEveryWitness) {
  replace_two_replicas_beside_dead_witness();
  start_routers({"h"});
  expect_write_to_succeed();
  start_routers({"b", "c"});
}

TEST_F(FormerReplicas, WaitForWitnessesOutlastsACrash) {
  replace_two_replicas_beside_dead_witness();
  restart_router("a");
  run_for(5s);
  expect_wait_for_witness();
  start_routers({"b", "c", "h"});
  expect_write_to_succeed();
}

TEST_F(FormerReplicas, ChangeThatTheyLearnOfNeedsNoWitness) {
  replace_two_replicas_beside_dead_witness();
  start_routers({"b", "c"});
  expect_write_to_succeed();
  start_routers({"h"});
}

TEST_F(FormerReplicas, ReturnOfTheOmittedReplicaEndsTheWaitForWitnesses) {
  start_mesh({"b", "c", "d"});
  kill_routers({"b", "c", "h"});
  set_replicas({"e", "c", "d"});
  expect_wait_for_witness();
  start_routers({"c"});
  expect_write_to_succeed();
  start_routers({"b", "h"});
}

TEST_F(FormerReplicas, RecoveryEndsTheWaitForWitnesses) {
  replace_two_replicas_beside_dead_witness();
  EXPECT_EQ(get_outcome(run_command("a", RecoverRequestLog{})), "ok");
  expect_write_to_succeed();
  start_routers({"b", "c", "h"});
}

TEST_F(FormerReplicas, SingleReplacementNeedsNoWitness) {
  start_mesh({"b", "c", "d"});
  kill_routers({"b", "h"});
  set_replicas({"e", "c", "d"});
  expect_write_to_succeed();
  start_routers({"b", "h"});
}

TEST_F(FormerReplicas, RemovedNeighborIsNoWitness) {
  start_mesh({"b", "c", "d"});
  kill_routers({"h"});
  const RouterSettings linked_settings = get_simulator().get_settings("a");
  RouterSettings settings = linked_settings;
  std::erase_if(settings.links, [](const LinkSettings& link) { return link.neighbor == "h"; });
  ASSERT_EQ(get_outcome(run_command("a", Reconfigure{settings})), "ok");
  run_for(1s);
  kill_routers({"b", "c"});
  set_replicas({"e", "c", "d"});
  expect_write_to_succeed();
  start_routers({"b", "c", "h"});
  run_for(3s);
  ASSERT_EQ(get_outcome(run_command("a", Reconfigure{linked_settings})), "ok");
}

TEST_F(FormerReplicas, AreNotConfirmedByACensusBehindTheOnlyAdjacentWitness) {
  start_network({{"ab"}, {"ac"}, {"ad"}, {"ae"}, {"ef"}, {"fg"}, {"gh"}});
  const RouterSettings first_settings = get_simulator().get_settings("a");
  ASSERT_THAT(first_settings.replicas, testing::UnorderedElementsAre("b", "c", "d"));
  add_tunnel("a/first", {.tail_end = "h", .bandwidth_mbps = 10});
  apply_action(SnapshotDiskAction{"a"});
  kill_routers({"b", "c", "d"});
  for (const RouterNames& replicas : {RouterNames{"f", "c", "d"}, {"f", "g", "d"}, {"f", "g", "h"}}) {
    set_replicas(replicas);
  }
  add_tunnel("a/second", {.tail_end = "h", .bandwidth_mbps = 10});
  kill_routers({"a", "e"});
  start_routers({"b", "c", "d"});
  get_simulator().edit_settings(first_settings);
  apply_action(StartRouterAction{"a", DiskChoice::kSnapshot});
  run_for(30s);
  ASSERT_THAT(get_status("a").not_ready_reason, HasSubstr("one of the witnesses e, f,"));

  kill_routers({"a"});
  get_simulator().edit_settings(make_settings({"f", "g", "h"}));
  start_routers({"a", "e"});
  run_for(8s);
  EXPECT_TRUE(find_tunnel("a/second"));
}

// All neighbors of a are its replicas. Only those of d can be witnesses.
class DistantWitnesses : public FormerReplicas {
 protected:
  void SetUp() override {
    start_network({{"ab"}, {"ac"}, {"ad"}, {"bc"}, {"cd"}, {"de"}, {"df"}, {"ef"}});
    ASSERT_THAT(get_simulator().get_settings("a").replicas, testing::UnorderedElementsAre("b", "c", "d"));
  }

  // Removes the links of d to e and f. Returns its previous settings.
  RouterSettings start_without_witnesses() {
    const RouterSettings whole_settings = get_simulator().get_settings("d");
    RouterSettings settings = whole_settings;
    std::erase_if(settings.links, [](const LinkSettings& link) { return link.neighbor > "d"; });
    EXPECT_EQ(get_outcome(run_command("d", Reconfigure{settings})), "ok");
    run_for(12s);
    restart_router("a");
    run_for(2s);
    return whole_settings;
  }

  void expect_start_to_need_witness() {
    kill_routers({"e", "f"});
    restart_router("a");
    run_for(5s);
    EXPECT_THAT(get_status("a").not_ready_reason, HasSubstr("one of the witnesses e, f,"));
    start_routers({"e", "f"});
  }
};

TEST_F(DistantWitnesses, AreAddedOnceAReplicaListsThem) {
  const RouterSettings whole_settings = start_without_witnesses();
  ASSERT_EQ(get_outcome(run_command("d", Reconfigure{whole_settings})), "ok");
  run_for(12s);
  expect_start_to_need_witness();
}

TEST_F(DistantWitnesses, AreNotHiddenByACutVertexWithoutARecord) {
  isolate_routers({"b", "c"});
  const RouterSettings first_settings = get_simulator().get_settings("a");
  apply_action(SnapshotDiskAction{"a"});
  set_replicas({"e", "c", "d"});
  set_replicas({"e", "f", "d"});
  add_tunnel("a/second", {.tail_end = "f", .bandwidth_mbps = 10});
  kill_routers({"a", "d"});
  get_network().partition_management_network({});
  get_simulator().edit_settings(first_settings);
  apply_action(StartRouterAction{"a", DiskChoice::kSnapshot});
  run_for(30s);
  ASSERT_THAT(get_status("a").not_ready_reason, HasSubstr("one of the witnesses e, f,"));

  kill_routers({"a"});
  get_simulator().edit_settings(make_settings({"e", "f", "d"}));
  repair_link("ab");
  start_routers({"a", "d"});
  run_for(8s);
  EXPECT_TRUE(find_tunnel("a/second"));
}

TEST_F(DistantWitnesses, OutlastAStartWithoutTheirReplica) {
  get_network().partition_management_network({"d"});
  restart_router("a");
  run_for(5s);
  ASSERT_TRUE(get_status("a").is_ready);
  expect_start_to_need_witness();
  get_network().partition_management_network({});
}

TEST_F(FormerReplicas, IntactDiskNeedsNoUnrelatedRouter) {
  start_mesh({"b", "c", "d"});
  kill_routers({"d", "e", "f", "g"});
  restart_router("a");
  run_for(1s);
  EXPECT_TRUE(get_status("a").is_ready);
  start_routers({"d", "e", "f", "g"});
}

TEST_F(FormerReplicas, EmptyDiskWithAMajorityOfThreeReplicasNeedsNoUnrelatedRouter) {
  start_mesh({"b", "c", "d"});
  kill_routers({"d", "e", "f", "g"});
  restart_router("a", DiskChoice::kEmpty);
  run_for(4s);
  EXPECT_TRUE(find_tunnel("a/first"));
  start_routers({"d", "e", "f", "g"});
}

TEST_F(FormerReplicas, EmptyDiskWithTwoReplicasNeedsOneWitness) {
  start_mesh({"b", "c"});
  kill_routers({"d", "e", "f", "g"});
  restart_router("a", DiskChoice::kEmpty);
  run_for(30s);
  EXPECT_THAT(get_status("a").not_ready_reason, HasSubstr("waiting for routers d, e, f, g,"));
  EXPECT_EQ(get_link("ah").reserved_mbps, 10);
  start_routers({"f"});
  run_for(2s);
  EXPECT_TRUE(find_tunnel("a/first"));
  start_routers({"d", "e", "g"});
}

}  // namespace
}  // namespace pomona
