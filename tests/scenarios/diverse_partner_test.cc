// Diverse tunnels whose partner must move, is not saved yet, or is no partner any more.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// Without "az", the shortest path from a to z leaves no diverse one, but a-b-z and a-c-z are a diverse pair.
class TrappedPartner : public Scenario {
 protected:
  void SetUp() override {
    start_network({{.name = "ab", .metric = 1},
                   {.name = "bc", .metric = 1},
                   {.name = "cz", .metric = 1},
                   {.name = "ac", .metric = 5},
                   {.name = "bz", .metric = 5},
                   {.name = "az", .metric = 20}});
  }

  void fill_link(const std::string& link) {
    add_tunnel(link.substr(0, 1) + "/bulk",
               {.tail_end = link.substr(1), .bandwidth_mbps = 1000, .constraints = {.max_hops = 1}});
    wait_for_convergence();
  }

  void expect_outcome_of_preview_and_request(const std::string& expected_outcome) {
    EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"backup", backup, primary})), expected_outcome);
    add_tunnel("a/primary", primary);
    EXPECT_EQ(get_outcome(put_tunnel("a/backup", backup)), expected_outcome);
  }

  const TunnelSpec primary{.tail_end = "z", .bandwidth_mbps = 100, .priority = 0};
  const TunnelSpec backup{
      .tail_end = "z", .bandwidth_mbps = 100, .priority = 0, .constraints = {.diverse_from = "primary"}};
};

TEST_F(TrappedPartner, MovesAPartnerWhoseResizeWaitsForItsRefusal) {
  add_tunnel("a/primary", primary);
  add_tunnel("a/backup", backup);
  for (const char* tunnel : {"b/other", "c/other"}) {
    add_tunnel(tunnel,
               {.tail_end = "z", .bandwidth_mbps = 800, .priority = 0, .constraints = {.max_hops = 1}});
  }
  wait_for_convergence();
  submit_command("a", PatchTunnel{.name = "primary", .patch = {.bandwidth_mbps = 500}});
  run_for(50ms);

  cut_link("az");
  run_for(500ms);

  EXPECT_TRUE(get_tunnel("a/backup").is_up);
}

TEST_F(TrappedPartner, RestorationPreemptsAndMovesItsPartner) {
  add_tunnel("a/primary", primary);
  add_tunnel("a/backup", backup);
  fill_link("ac");

  cut_link("az");
  run_for(1s);

  EXPECT_THAT(get_path("a/backup"), ElementsAre("ac", "cz"));
  EXPECT_EQ(get_down_count("a/primary"), 0);
}

TEST_F(TrappedPartner, RequestAndPreviewAcceptAPairWithOnePreemptingPath) {
  cut_link("az");
  fill_link("ac");

  expect_outcome_of_preview_and_request("ok");
}

TEST_F(TrappedPartner, RequestAndPreviewRefuseAPairWhosePartnerWouldPreemptInItsMove) {
  cut_link("az");
  fill_link("ac");
  fill_link("bz");

  expect_outcome_of_preview_and_request("refused: diversity");
}

class UnsavedPartner : public Scenario {
 protected:
  void SetUp() override { start_network(make_diamond()); }

  // Submits "primary" and a "backup" of priority 0 in one slice.
  std::array<std::string, 2> put_pair(Mbps primary_mbps, Priority primary_priority) {
    const PendingReply primary = submit_put(
        "a/primary", {.tail_end = "d", .bandwidth_mbps = primary_mbps, .priority = primary_priority});
    const PendingReply backup = submit_put(
        "a/backup",
        {.tail_end = "d", .bandwidth_mbps = 100, .priority = 0, .constraints = {.diverse_from = "primary"}});
    return {get_outcome(wait_for_reply(primary)), get_outcome(wait_for_reply(backup))};
  }

  void fill_network() {
    add_tunnel("b/bulk", {.tail_end = "d", .bandwidth_mbps = 1000});
    add_tunnel("c/bulk", {.tail_end = "d", .bandwidth_mbps = 1000});
    wait_for_convergence();
  }
};

TEST_F(UnsavedPartner, ThatIsRefusedIsNoPartner) {
  EXPECT_THAT(put_pair(2000, 0), ElementsAre("refused: exceeds_capacity", "invalid_request"));
}

TEST_F(UnsavedPartner, ThatIsRefusedCausesNoPreemption) {
  fill_network();

  EXPECT_THAT(put_pair(100, kLowestPriority),
              ElementsAre("refused: insufficient_bandwidth", "invalid_request"));
  EXPECT_EQ(get_down_count("b/bulk") + get_down_count("c/bulk"), 0);
}

TEST_F(UnsavedPartner, ThatPreemptsLetsTheOtherPreemptToo) {
  fill_network();

  EXPECT_THAT(put_pair(100, 0), ElementsAre("ok", "ok"));
}

using FormerPartners = Scenario;

TEST_F(FormerPartners, AreRepairedLikeAnyOtherTunnel) {
  start_network(
      {{"ab"}, {"bd"}, {.name = "ac", .metric = 30}, {.name = "cd", .metric = 30}, {"de"}, {"de2"}});
  TunnelSpec spec{.tail_end = "e", .bandwidth_mbps = 100};
  add_tunnel("a/primary", spec);
  add_tunnel("a/backup",
             {.tail_end = "e", .bandwidth_mbps = 100, .constraints = {.diverse_from = "primary"}});
  spec.bandwidth_mbps = 200;
  add_tunnel("a/backup", spec);
  add_tunnel("a/primary", spec);
  wait_for_convergence();

  cut_link("bd");
  run_for(1s);

  EXPECT_EQ(get_down_count("a/primary"), 0);
  EXPECT_EQ(get_down_count("a/backup"), 0);
}

}  // namespace
}  // namespace pomona
