// The outages that a head-end records around restarts.
#include "scenario.h"

namespace pomona {
namespace {

using testing::Contains;

class RestartOutages : public Scenario {
 protected:
  void SetUp() override {
    start_network(make_diamond());
    add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100, .protection = Protection::kStandby});
    run_for(3s);
  }

  // Returns when the old process has ended.
  void hand_over(const std::string& router) {
    const std::uint64_t boot_id = get_simulator().get_boot_id(router);
    ASSERT_EQ(get_outcome(run_command(router, RestartRouter{})), "ok");
    for (int count = 0; get_simulator().get_boot_id(router) == boot_id; ++count, run_for(100us)) {
      ASSERT_LT(count, 90'000) << get_status(router).restart_error;
    }
  }

  // Makes the first pass of the process of a.
  std::vector<OutageUpdate> take_outages() {
    std::optional<OutageBatch> batch;
    get_simulator().post_input("a", [&](Router& router) { batch = router.take_outage_batch(false).value(); });
    EXPECT_TRUE(
        get_simulator().run_until(get_simulator().get_time() + 1s, [&] { return batch.has_value(); }));
    return batch.value().outages;
  }
};

TEST_F(RestartOutages, NameALinkWhoseEndsHaveRestartedSince) {
  cut_link("bd");
  run_for(300ms);
  for (const char* router : {"b", "d"}) {
    hand_over(router);
    run_for(500ms);
  }
  const OutageUpdate outage = take_outages().at(0);
  EXPECT_THAT(outage.links, Contains("bd"));
  EXPECT_LT(outage.end.value() - outage.start, 100ms);
}

TEST_F(RestartOutages, OfARouterThatDiesInItsRestartStartWithTheRestart) {
  hand_over("b");
  const UnixTime handover_time = get_simulator().get_time();
  apply_action(KillRouterAction{"b"});
  run_for(5s);
  const OutageUpdate outage = take_outages().at(0);
  EXPECT_THAT(outage.links, Contains("ab"));
  EXPECT_LE(outage.start, handover_time);
  apply_action(StartRouterAction{"b"});
}

TEST_F(RestartOutages, DoNotIncludeAMoveAfterAnEarlierFailure) {
  cut_link("bd");
  run_for(100ms);
  repair_link("bd");
  run_for(400ms);
  add_tunnel("a/new", {"d", 100});
  ASSERT_THAT(get_path("a/new"), Contains("bd"));
  hand_over("a");
  run_for(300ms);
  add_tunnel("a/new", {"c", 100});
  run_for(3s);
  EXPECT_THAT(take_outages(), testing::IsEmpty());
}

}  // namespace
}  // namespace pomona
