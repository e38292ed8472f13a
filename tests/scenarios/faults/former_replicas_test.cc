// Starts of a router with two or three replicas, whose file may name replicas that have missed their removal.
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

  // Replaces the dead `former_replicas` through `changes`, and writes. Then all routers lose power, and those
  // of the last change return `delay` after a, which has an empty disk and a file with `former_replicas`.
  void expect_reverted_file_to_be_refuted(const RouterNames& former_replicas,
                                          const std::vector<RouterNames>& changes, Duration delay) {
    start_mesh(former_replicas);
    kill_routers(former_replicas);
    for (const RouterNames& replicas : changes) {
      set_replicas(replicas);
    }
    add_tunnel("a/second", {.tail_end = "h", .bandwidth_mbps = 10});
    kill_routers({"a", "h"});
    kill_routers(changes.back());
    start_routers(former_replicas);
    start_routers({"h"});
    get_simulator().edit_settings(make_settings(former_replicas));
    apply_action(StartRouterAction{"a", DiskChoice::kEmpty});
    run_for(delay);
    EXPECT_FALSE(get_status("a").is_ready);
    start_routers(changes.back());
    run_for(5s);
    EXPECT_THAT(get_status("a").not_ready_reason, HasSubstr("the configuration"));
    kill_routers({"a"});
    get_simulator().edit_settings(make_settings(changes.back()));
    start_routers({"a"});
    run_for(5s);
    EXPECT_TRUE(find_tunnel("a/second"));
  }
};

TEST_F(FormerReplicas, ThreeThatWereReplacedAtOnceAreRefutedWithinTheConnectTimeout) {
  expect_reverted_file_to_be_refuted({"b", "c", "d"}, {{"e", "c", "d"}, {"e", "f", "d"}, {"e", "f", "g"}},
                                     1s);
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

TEST_F(FormerReplicas, EmptyDiskWithTwoReplicasNeedsAllOtherRoutersButOne) {
  start_mesh({"b", "c"});
  kill_routers({"e", "f"});
  restart_router("a", DiskChoice::kEmpty);
  run_for(30s);
  EXPECT_THAT(get_status("a").not_ready_reason, HasSubstr("waiting for routers e, f,"));
  EXPECT_EQ(get_link("ah").reserved_mbps, 10);
  start_routers({"f"});
  run_for(2s);
  EXPECT_TRUE(find_tunnel("a/first"));
  start_routers({"e"});
}

TEST_F(FormerReplicas, TwoAreRefutedWithoutATimeout) {
  expect_reverted_file_to_be_refuted({"b", "c"}, {{"e", "c"}, {"e", "f"}}, 30s);
}

}  // namespace
}  // namespace pomona
