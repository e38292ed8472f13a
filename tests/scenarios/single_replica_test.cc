// The replacement of a router's only replica.
#include "scenario.h"

namespace pomona {
namespace {

class SingleReplica : public Scenario {
 protected:
  // b has acknowledged a tunnel, but the configuration names only e, which is dead. Then a is killed.
  void SetUp() override {
    start_network({{"ac"}, {"cd"}, {"db"}, {"be"}});
    ASSERT_THAT(get_simulator().get_settings("a").replicas, testing::UnorderedElementsAre("b", "c", "d"));
    set_replicas({"b", "c"});
    set_replicas({"b"});
    apply_action(KillRouterAction{"e"});
    set_replicas({"e"});
    add_tunnel("a/video", {.tail_end = "c", .bandwidth_mbps = 10});
    apply_action(KillRouterAction{"a"});
    apply_action(StartRouterAction{"e"});
    run_for(1s);
  }

  void expect_start_to_need_old_replica() {
    apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
    run_for(1s);
    repair_link("cd");
    run_for(4s);
    EXPECT_THAT(get_status("a").not_ready_reason, testing::HasSubstr("the configuration lacks replicas b,"));
    set_replicas({"b"});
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
  expect_start_to_need_old_replica();
}

TEST_F(SingleReplica, StartWaitsForTheRecordOfARestartedOldReplica) {
  for (const char* router : {"b", "c", "d"}) {
    restart_router(router);
  }
  cut_link("cd");
  expect_start_to_need_old_replica();
}

}  // namespace
}  // namespace pomona
