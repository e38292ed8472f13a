// The drain of a dead router is saved at its neighbors. It covers that router, but not a later one of its
// name.
#include "scenario.h"

namespace pomona {
namespace {

// The parameter is whether the other routers restart between the drain and the removal of the links.
class DrainOfDeadRouter : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_network(make_diamond());
    apply_action(KillRouterAction{"b"});
  }

  void start_router_b(std::uint64_t generation, DiskChoice disk) {
    RouterSettings settings = get_simulator().get_settings("b");
    settings.generation = generation;
    get_simulator().edit_settings(settings);
    apply_action(StartRouterAction{"b", disk});
    run_for(10s);
  }

  // No record of b survives this.
  void restart_other_routers() {
    run_for(RouterSettings{}.timers.record_max_age);
    for (const std::string router : {"a", "c", "d"}) {
      restart_router(router);
      run_for(3s);
    }
  }

  // Drains router b while it is dead, removes its links, and adds them again with b at `generation`.
  void return_router_with_generation(std::uint64_t generation, DiskChoice disk) {
    for (const std::string neighbor : {"a", "d"}) {
      ASSERT_EQ(get_outcome(run_command(neighbor, SetDrain{{DrainKind::kRouter, "b"}, true})), "ok");
    }
    if (GetParam()) {
      restart_other_routers();
    }
    recable_router_b();
    start_router_b(generation, disk);
  }

  // Each neighbor removes its links to b, restarts, and adds them again.
  void recable_router_b() {
    for (const std::string neighbor : {"a", "d"}) {
      const RouterSettings settings = get_simulator().get_settings(neighbor);
      RouterSettings reduced_settings = settings;
      std::erase_if(reduced_settings.links, [](const LinkSettings& link) { return link.neighbor == "b"; });
      ASSERT_EQ(get_outcome(run_command(neighbor, Reconfigure{reduced_settings})), "ok");
      run_for(1s);
      restart_router(neighbor);
      run_for(3s);
      ASSERT_EQ(get_outcome(run_command(neighbor, Reconfigure{settings})), "ok");
    }
  }

  std::string request_transit() {
    return get_outcome(
        put_tunnel("a/transit",
                   {.tail_end = "d", .bandwidth_mbps = 1, .constraints = {.explicit_hops = {{"b", true}}}}));
  }
};

TEST_P(DrainOfDeadRouter, OutlastsTheRemovalOfItsLinks) {
  return_router_with_generation(0, DiskChoice::kKept);

  EXPECT_EQ(request_transit(), "refused: drained");
}

TEST_P(DrainOfDeadRouter, StaysIfItsRecordHadExpiredBeforeTheDrain) {
  start_router_b(1, DiskChoice::kEmpty);
  apply_action(KillRouterAction{"b"});
  restart_other_routers();

  return_router_with_generation(1, DiskChoice::kKept);

  EXPECT_EQ(request_transit(), "refused: drained");
}

// The neighbors have never seen the router to which their links lead, as if it had been dead since their
// upgrade.
TEST_P(DrainOfDeadRouter, StaysIfNoNeighborKnewItsGeneration) {
  restart_other_routers();
  recable_router_b();

  return_router_with_generation(1, DiskChoice::kEmpty);

  EXPECT_EQ(request_transit(), "refused: drained");
}

TEST_P(DrainOfDeadRouter, EndsWhenANewRouterTakesItsName) {
  return_router_with_generation(1, DiskChoice::kEmpty);

  EXPECT_EQ(request_transit(), "ok");
  for (const std::string neighbor : {"a", "d"}) {
    EXPECT_THAT(get_status(neighbor).drains, testing::IsEmpty());
    run_command(neighbor, SetDrain{{DrainKind::kRouter, "b"}, false});  // Tells the checkers.
  }
}

TEST_P(DrainOfDeadRouter, EndsAlsoIfItsRecordHadExpiredBeforeTheDrain) {
  restart_other_routers();

  return_router_with_generation(1, DiskChoice::kEmpty);

  EXPECT_EQ(request_transit(), "ok");
  for (const std::string neighbor : {"a", "d"}) {
    run_command(neighbor, SetDrain{{DrainKind::kRouter, "b"}, false});  // Tells the checkers.
  }
}

INSTANTIATE_TEST_SUITE_P(Restarts, DrainOfDeadRouter, testing::Bool());

}  // namespace
}  // namespace pomona
