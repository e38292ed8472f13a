// A request that waits for its verdict or its commit prevents no move of its tunnel.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// "a/t" crosses the diamond, and cannot grow on its last link.
class PendingRequest : public Scenario {
 protected:
  void SetUp() override {
    std::vector<ScenarioLink> links = make_diamond();
    links.insert(links.end(), {{"dy"}, {.name = "ax", .srlgs = {"risky"}}});
    start_network(links);
    add_tunnel("a/t", {.tail_end = "y", .bandwidth_mbps = 100, .constraints = {.exclude_srlgs = {"risky"}}});
    add_tunnel("d/other", {.tail_end = "y", .bandwidth_mbps = 800});
    wait_for_convergence();
  }

  void submit_resize(Mbps bandwidth_mbps) {
    submit_command("a", PatchTunnel{.name = "t", .patch = {.bandwidth_mbps = bandwidth_mbps}});
  }

  void submit_refused_resizes() {
    submit_resize(500);
    submit_resize(500);
    run_for(50ms);
  }

  void expect_move_off_excluded_srlg() {
    ASSERT_EQ(get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.srlgs = {"risky"}; })), "ok");
    run_for(500ms);
    EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd", "dy"));
    ASSERT_EQ(get_outcome(reconfigure_link("bd", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
  }
};

TEST_F(PendingRequest, KeepsNoConstraintViolated) {
  submit_refused_resizes();

  expect_move_off_excluded_srlg();
}

TEST_F(PendingRequest, KeepsNoConstraintViolatedWhileItIsBeingSaved) {
  get_network().set_disk_health("a", DiskHealth::kStalled);
  submit_resize(150);
  run_for(50ms);

  expect_move_off_excluded_srlg();
  get_network().set_disk_health("a", DiskHealth::kHealthy);
}

TEST_F(PendingRequest, DelaysNoDrain) {
  submit_refused_resizes();

  set_drain({DrainKind::kLink, "bd"}, true);
  run_for(500ms);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd", "dy"));
}

TEST_F(PendingRequest, SeriesOfDecreasesNeitherCancelsNorUndoesADrainMove) {
  for (Mbps bandwidth_mbps = 99; bandwidth_mbps > 0; --bandwidth_mbps) {
    submit_resize(bandwidth_mbps);
  }

  set_drain({DrainKind::kLink, "bd"}, true);
  run_for(300ms);

  const TunnelView tunnel = get_tunnel("a/t");
  EXPECT_GT(tunnel.spec.bandwidth_mbps, 1);
  EXPECT_THAT(tunnel.path, ElementsAre("ac", "cd", "dy"));
}

TEST_F(PendingRequest, PreventsNoReoptimization) {
  cut_link("bd");
  wait_for_convergence();
  submit_refused_resizes();

  repair_link("bd");
  run_for(3s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bd", "dy"));
}

TEST_F(PendingRequest, MoveRequestExpiresWhileAChangeIsBeingSaved) {
  get_network().set_disk_health("a", DiskHealth::kStalled);
  submit_resize(150);
  run_for(50ms);
  set_load("bd", 950);
  run_for(500ms);
  set_load("bd", 0);
  run_for(3500ms);

  get_network().set_disk_health("a", DiskHealth::kHealthy);
  wait_for_convergence();

  EXPECT_EQ(std::ranges::count(get_events("a/t"), ChangeCause::kCongestion, &TunnelEvent::cause), 0);
}

}  // namespace
}  // namespace pomona
