// Drains of links and SRLGs after a change of the topology.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// At b, the link bc has joined the SRLG "conduit", whose drain only x and y have saved.
class JoinedSrlg : public Scenario {
 protected:
  void SetUp() override {
    start_network({{"ab"},
                   {"bc"},
                   {"cd"},
                   {"de"},
                   {"ef"},
                   {"af"},
                   {"ac"},
                   {"ax"},
                   {"by"},
                   {.name = "xy", .srlgs = {"conduit"}}});
    set_drain_at({"x", "y"}, true);
    ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.srlgs = {"conduit"}; })),
              "ok");
    run_for(2s);
  }

  void set_drain_at(const std::vector<std::string>& routers, bool is_drained) {
    for (const std::string& router : routers) {
      ASSERT_EQ(get_outcome(run_command(router, SetDrain{drain_, is_drained})), "ok");
      run_for(1s);
    }
  }

  void apply_to_holders(const auto& make_action) {
    for (const char* router : {"x", "y"}) {
      apply_action(make_action(router));
    }
    run_for(3s);
  }

  void stop_holders() {
    apply_to_holders([](const char* router) { return KillRouterAction{router}; });
  }

  void start_holders() {
    apply_to_holders([](const char* router) { return StartRouterAction{router}; });
  }

  const Drain drain_{DrainKind::kSrlg, "conduit"};
};

TEST_F(JoinedSrlg, StaysDrainedWhileTheRoutersThatSavedTheDrainAreDown) {
  stop_holders();
  EXPECT_TRUE(get_link("bc").is_drained);
  for (const char* router : {"b", "c"}) {
    restart_router(router);
    run_for(5s);
  }
  EXPECT_TRUE(get_link("bc").is_drained);
  EXPECT_THAT(get_status("b").drains, ElementsAre(drain_));

  start_holders();
  set_drain_at({"x", "y"}, false);
  EXPECT_FALSE(get_link("bc").is_drained);
  EXPECT_THAT(get_status("b").drains, IsEmpty());
}

TEST_F(JoinedSrlg, StaysDrainedWhileARouterThatSavedTheDrainCatchesUpOnAnEmptyDisk) {
  stop_holders();
  get_network().partition_management_network({"x"});
  apply_action(StartRouterAction{"x", DiskChoice::kEmpty});
  run_for(5s);
  ASSERT_FALSE(get_status("x").is_ready);
  EXPECT_TRUE(get_link("bc").is_drained);
  get_network().partition_management_network({});
  apply_action(StartRouterAction{"y"});
}

TEST_F(JoinedSrlg, IsUndrainedByItsOwnRouters) {
  stop_holders();
  set_drain_at({"b"}, false);
  EXPECT_FALSE(get_link("bc").is_drained);
  start_holders();
}

TEST_F(JoinedSrlg, DoesNotSaveADrainAgainThatItHasCleared) {
  set_drain_at({"b"}, false);
  stop_holders();
  EXPECT_FALSE(get_link("bc").is_drained);
  start_holders();
}

TEST_F(JoinedSrlg, UndrainOutlastsTheReturnOfRoutersThatHaveMissedIt) {
  stop_holders();
  set_drain_at({"b"}, false);
  start_holders();
  stop_holders();
  EXPECT_THAT(get_status("b").drains, IsEmpty());
  start_holders();
}

TEST_F(JoinedSrlg, RetainedDrainCoversALinkThatJoinsLaterAndEndsWithTheUndrain) {
  stop_holders();
  ASSERT_EQ(get_outcome(reconfigure_link("de", [](LinkSettings& link) { link.srlgs = {"conduit"}; })), "ok");
  run_for(2s);
  EXPECT_TRUE(get_link("de").is_drained);
  EXPECT_THAT(get_status("d").drains, IsEmpty());

  start_holders();
  set_drain_at({"x", "y"}, false);
  EXPECT_FALSE(get_link("bc").is_drained);
  EXPECT_FALSE(get_link("de").is_drained);
}

TEST_F(JoinedSrlg, LearnsOfAnUndrainThatItHasMissed) {
  apply_action(KillRouterAction{"b"});
  run_for(2s);
  set_drain_at({"x", "y"}, false);
  apply_action(StartRouterAction{"b"});
  run_for(5s);
  EXPECT_FALSE(get_link("bc").is_drained);
  EXPECT_THAT(get_status("b").drains, IsEmpty());
}

}  // namespace
}  // namespace pomona
