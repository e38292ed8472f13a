// How long a request waits under a shortage, and what a failure during a request costs.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

class RequestTiming : public Scenario {
 protected:
  void start_with_full_diamond() {
    start_network(make_diamond());
    add_tunnel("b/first", {.tail_end = "d", .bandwidth_mbps = 600});
    add_tunnel("c/second", {.tail_end = "d", .bandwidth_mbps = 600});
    wait_for_convergence();
  }

  Duration measure_request(const TunnelSpec& spec, const std::string& expected_outcome) {
    const UnixTime start = get_simulator().get_time();
    EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), expected_outcome);
    return get_simulator().get_time() - start;
  }
};

TEST_F(RequestTiming, PreemptionThatTheOwnersConfirmDoesNotWaitForRecords) {
  start_with_full_diamond();

  EXPECT_LT(measure_request({.tail_end = "d", .bandwidth_mbps = 600, .priority = 0}, "ok"), 250ms);
}

TEST_F(RequestTiming, BandwidthThatIsFreedDuringTheShortWaitIsFound) {
  start_with_full_diamond();
  const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 600});
  run_for(300ms);

  ASSERT_EQ(get_outcome(delete_tunnel("c/second")), "ok");

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

TEST_F(RequestTiming, ShortageUnderABoundThatNoCutExplainsWaitsForRecords) {
  start_network({{"ad"}, {"ab"}, {"bd"}});
  const TunnelSpec spec{.tail_end = "d", .bandwidth_mbps = 600, .constraints = {.max_hops = 1}};
  add_tunnel("a/first", spec);
  wait_for_convergence();

  EXPECT_GE(measure_request(spec, "refused: insufficient_bandwidth"), 2s);
}

TEST_F(RequestTiming, RequestThatMeetsAFailureLeavesTheDetourToASavedTunnel) {
  start_network({{.name = "xa", .delay = 15ms}, {.name = "ad", .capacity_mbps = 2000}, {"ac"}, {"cd"}});
  add_tunnel("x/saved", {.tail_end = "d", .bandwidth_mbps = 600, .constraints = {.explicit_hops = {{"a"}}}});
  wait_for_convergence();
  const PendingReply reply = submit_put("a/new", {.tail_end = "d", .bandwidth_mbps = 600});
  run_for(500us);

  cut_link("ad");

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: insufficient_bandwidth");
  EXPECT_THAT(get_path("x/saved"), ElementsAre("xa", "ac", "cd"));
}

TEST_F(RequestTiming, PathThatIsRepairedDuringTheCommitIsNotSignaledAgain) {
  start_network({{"ab"}, {"bd"}, {"bc"}, {"cd"}});
  wait_for_convergence();
  get_network().set_disk_health("a", DiskHealth::kStalled);
  const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 600});
  run_for(50ms);
  cut_link("bd");
  run_for(200ms);

  get_network().set_disk_health("a", DiskHealth::kHealthy);

  EXPECT_THAT(get_tunnel_result(wait_for_reply(reply)).tunnel.path, ElementsAre("ab", "bc", "cd"));
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 1);
}

}  // namespace
}  // namespace pomona
