// Thousands of tunnels that go down, or stay down, delay no other work of their head-end.
#include "scenario.h"

namespace pomona {
namespace {

class LargeHeadEnd : public Scenario {
 protected:
  void start_with_tunnels(int tunnel_count, const Constraints& constraints,
                          const SimulatorOptions& options = {}) {
    start_network({{.name = "ab", .capacity_mbps = 100'000, .metric = 100, .srlgs = {"direct"}},
                   {.name = "ac", .capacity_mbps = 100'000},
                   {.name = "cb", .capacity_mbps = 100'000},
                   {"ad"},
                   {"ea"}},
                  {}, options);
    add_tunnel("a/primary", {.tail_end = "b", .bandwidth_mbps = 1, .constraints = {.max_hops = 1}});
    for (int index = 0; index < tunnel_count; ++index) {
      const PendingReply reply = submit_put(
          "a/t" + std::to_string(index), {.tail_end = "b", .bandwidth_mbps = 2, .constraints = constraints});
      if (index % 500 == 499) {
        ASSERT_EQ(get_outcome(wait_for_reply(reply)), "ok");
      }
    }
    run_for(2s);
  }

  // Changes a ledger of "a" every 10 ms.
  void resize_transit_tunnel(int resize_count) {
    for (int index = 0; index < resize_count; ++index) {
      submit_put("e/transit", {.tail_end = "d", .bandwidth_mbps = 10 + (index % 2)});
      run_for(10ms);
    }
  }
};

TEST_F(LargeHeadEnd, ReportsAllLostTunnelsDownBeforeItHasTornThemDown) {
  start_with_tunnels(6000, {.explicit_hops = {{"c"}}}, {.slice_time = 1ms});

  cut_link("ac");
  run_for(2ms);

  EXPECT_EQ(get_status("a").down_tunnel_count, 6000);
  const auto count_down_events = [this] {
    std::size_t event_count = 0;
    for (int index = 0; index < 6000; ++index) {
      event_count += get_down_count("a/t" + std::to_string(index));
    }
    return event_count;
  };
  EXPECT_LT(count_down_events(), 6000);
  run_for(1s);
  EXPECT_EQ(count_down_events(), 6000);
}

TEST_F(LargeHeadEnd, ReleasesTheReservationsOfALostLinkInSeveralSlices) {
  start_with_tunnels(10'000, {.explicit_hops = {{"c"}}});
  std::ptrdiff_t max_release_count = 0;
  get_network().set_output_hook([&](const std::string& router, Output& output) {
    const auto is_release = [](const Event& event) { return std::holds_alternative<LedgerEvent>(event); };
    if (router == "a") {
      max_release_count = std::max(max_release_count, std::ranges::count_if(output.events, is_release));
    }
  });

  cut_link("ac");
  run_for(1s);

  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  EXPECT_LT(max_release_count, 10'000);
  EXPECT_EQ(get_link("ac").reserved_mbps, 0);
  EXPECT_EQ(get_status("a").down_tunnel_count, 10'000);
}

TEST_F(LargeHeadEnd, FreedBandwidthWakesNoTunnelThatAConstraintBlocks) {
  start_with_tunnels(500, {.exclude_srlgs = {"direct"}});
  cut_link("ac");
  run_for(3s);
  const std::uint64_t search_count = get_status("a").counters.at("path_searches");

  resize_transit_tunnel(50);

  EXPECT_LT(get_status("a").counters.at("path_searches"), search_count + 500);
}

TEST_F(LargeHeadEnd, BlockedRestorationsStarveNoRequest) {
  start_with_tunnels(2000, {.diverse_from = "primary"}, {.slice_time = 1ms});
  cut_link("ac");
  resize_transit_tunnel(50);

  const PendingReply reply = submit_put("a/new", {.tail_end = "d", .bandwidth_mbps = 1});
  resize_transit_tunnel(5);

  EXPECT_TRUE(reply->has_value());
}

TEST_F(LargeHeadEnd, WorkForADiverseSetWithoutAPathIsLinear) {
  start_with_tunnels(2000, {.diverse_from = "primary"}, {.slice_time = 1ms});

  cut_link("ac");
  run_for(3s);

  EXPECT_FALSE(get_status("a").has_pending_work);
}

}  // namespace
}  // namespace pomona
