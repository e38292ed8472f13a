// What a network does differently above RouterSettings::max_small_network_size routers.
#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

class LargeNetwork : public Scenario {
 protected:
  // The line from a to d, and a link on which the network keeps changing.
  void start_line(std::size_t max_small_network_size = 3) {
    start_network({{"ab", 100'000}, {"bc", 10'000}, {"cd", 100'000}, {"de", 1000}},
                  {.max_small_network_size = max_small_network_size});
  }

  // Each pacing tick has a large increase on one direction of de.
  void run_churn(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      const bool is_from_d = ++churn_count_ % 2 == 0;
      add_tunnel(is_from_d ? "d/churn" : "e/churn",
                 {.tail_end = is_from_d ? "e" : "d", .bandwidth_mbps = 500});
      if (churn_count_ > 1) {
        ASSERT_EQ(get_outcome(delete_tunnel(is_from_d ? "e/churn" : "d/churn")), "ok");
      }
      run_for(1s - get_simulator().get_time().time_since_epoch() % 1s + 500ms);
    }
  }

  Mbps get_free_mbps_at_a() {
    std::optional<DatabaseView> view;
    get_simulator().fetch_database("a", [&](QueryResult<DatabaseView> result) { view = result.value(); });
    run_for(10ms);
    return std::ranges::find_if(
               view.value().links,
               [](const DatabaseLinkView& link) { return link.name == "bc" && link.from == "b"; })
        ->unreserved_mbps.back();
  }

 private:
  int churn_count_ = 0;
};

TEST_F(LargeNetwork, SmallChangeWaitsAtMostFiveSecondsWhileTheNetworkKeepsChanging) {
  start_line();
  run_churn(3s);
  add_tunnel("b/small", {.tail_end = "c", .bandwidth_mbps = 100});
  run_churn(4s);
  EXPECT_EQ(get_free_mbps_at_a(), 10'000);
  run_churn(1s);
  EXPECT_EQ(get_free_mbps_at_a(), 9'900);
}

TEST_F(LargeNetwork, SmallChangeFollowsTwoTicksAfterTheLastLargeOne) {
  start_line();
  run_churn(3s);
  add_tunnel("b/small", {.tail_end = "c", .bandwidth_mbps = 100});
  run_churn(1s);
  run_for(1s);
  EXPECT_EQ(get_free_mbps_at_a(), 10'000);
  run_for(1s);
  EXPECT_EQ(get_free_mbps_at_a(), 9'900);
}

TEST_F(LargeNetwork, LargerChangeDoesNotWait) {
  start_line();
  run_churn(3s);
  add_tunnel("b/larger", {.tail_end = "c", .bandwidth_mbps = 300});
  run_churn(1s);
  EXPECT_EQ(get_free_mbps_at_a(), 9'700);
}

TEST_F(LargeNetwork, NoChangeWaitsInASmallOne) {
  start_line(/*max_small_network_size=*/5);
  run_churn(3s);
  add_tunnel("b/small", {.tail_end = "c", .bandwidth_mbps = 100});
  run_churn(1s);
  EXPECT_EQ(get_free_mbps_at_a(), 9'900);
}

TEST_F(LargeNetwork, RestartedRouterKeepsNoSizeThatANeighborHasOffered) {
  start_line(/*max_small_network_size=*/5);
  get_network().set_output_hook([](const std::string& router, Output& output) {
    for (LinkFrame& link_frame : output.link_frames) {
      if (wire::Frame frame;
          router == "c" && frame.ParseFromString(link_frame.bytes) && frame.flooding().has_topology()) {
        frame.mutable_flooding()->mutable_topology()->set_offered_router_count(6);
        link_frame.bytes = frame.SerializeAsString();
      }
    }
  });
  restart_router("b");
  wait_for_convergence();
  run_churn(3s);
  add_tunnel("b/small", {.tail_end = "c", .bandwidth_mbps = 100});
  run_churn(1s);
  EXPECT_EQ(get_free_mbps_at_a(), 9'900);
}

TEST_F(LargeNetwork, BandwidthThatADownTunnelNeedsDoesNotWait) {
  start_line();
  add_tunnel("a/victim", {.tail_end = "d", .bandwidth_mbps = 9'950, .priority = 7});
  add_tunnel("b/small", {.tail_end = "c", .bandwidth_mbps = 100, .priority = 0});
  run_churn(8s);
  ASSERT_EQ(get_status("a").down_tunnel_count, 1);
  ASSERT_EQ(get_outcome(delete_tunnel("b/small")), "ok");
  run_churn(1s);
  EXPECT_EQ(get_status("a").down_tunnel_count, 0);
}

TEST_F(LargeNetwork, TunnelIsRepairedAndReturnsAfterTheTreeLosesALink) {
  start_network(make_diamond(), {.max_small_network_size = 0});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  for (const char* link : {"ab", "bd"}) {
    cut_link(link);
    run_for(500ms);
    EXPECT_EQ(get_path("a/t"), (LinkNames{"ac", "cd"}));
    for (const char* router : {"b", "c", "d"}) {
      EXPECT_EQ(get_status(router).topology_digest, get_status("a").topology_digest) << router;
    }
    repair_link(link);
    wait_for_convergence();
    EXPECT_EQ(get_path("a/t"), (LinkNames{"ab", "bd"}));
  }
  EXPECT_EQ(get_down_count("a/t"), 0);
}

}  // namespace
}  // namespace pomona
