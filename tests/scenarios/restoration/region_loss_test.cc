// The work that follows the loss of many routers stays in proportion to its results. See
// journal/region-loss.md.
#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

class RegionLoss : public Scenario {
 protected:
  static constexpr int kLeafCount = 140;
  static constexpr int kBorderCount = 10;

  static std::string get_leaf(int index) { return "leaf" + std::to_string(index); }

  // The hub a with kLeafCount leaves. Each router of `region` has links to kBorderCount of them.
  void start_star(const std::vector<std::string>& region) {
    std::vector<ScenarioLink> links;
    links.reserve(kLeafCount + (region.size() * kBorderCount));
    for (int index = 0; index < kLeafCount; ++index) {
      links.push_back({"a_" + get_leaf(index)});
    }
    for (const std::string& router : region) {
      for (int index = 0; index < kBorderCount; ++index) {
        links.push_back({router + "_" + get_leaf(index)});
      }
    }
    start_network(links);
  }

  // Counts each query once on each link that it crosses.
  void count_queries() {
    get_network().set_output_hook([this](const std::string& /*router*/, Output& output) {
      for (const LinkFrame& link_frame : output.link_frames) {
        wire::Frame frame;
        frame.ParseFromString(link_frame.bytes);
        for (const wire::Datagram& datagram : frame.datagrams()) {
          wire::DatagramPayload payload;
          query_count += payload.ParseFromString(datagram.payload()) && payload.has_ledger_query() ? 1 : 0;
        }
      }
    });
  }

  void edit_frames(const std::function<void(wire::Frame&)>& edit) {
    get_network().set_output_hook([edit](const std::string& /*router*/, Output& output) {
      for (LinkFrame& link_frame : output.link_frames) {
        if (wire::Frame frame; frame.ParseFromString(link_frame.bytes)) {
          edit(frame);
          link_frame.bytes = frame.SerializeAsString();
        }
      }
    });
  }

  // Lets `routers` wait about 10 ms for each slice.
  void run_with_late_routers(Duration duration, const std::vector<std::string>& routers) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 21ms) {
      std::ranges::for_each(routers, [this](const auto& router) { apply_action(PauseRouterAction{router}); });
      run_for(20ms);
      std::ranges::for_each(routers,
                            [this](const auto& router) { apply_action(ResumeRouterAction{router}); });
      run_for(1ms);
    }
  }

  // The tunnel a/t takes the line from a to r, whose last link is qr. Each router of the line r-s-...-z has a
  // link from q, and all but the last are full although no record says so. Returns s to z.
  std::vector<std::string> start_blocked_bypasses() {
    std::vector<ScenarioLink> links;
    std::vector<std::string> bypass_routers;
    for (char router = 'a'; router < 'z'; ++router) {
      const std::string next(1, static_cast<char>(router + 1));
      links.push_back({router + next});
      if (router >= 'r') {
        links.push_back({"q" + next});
        bypass_routers.push_back(next);
      }
    }
    start_network(links);
    add_tunnel("a/t", {.tail_end = "r", .bandwidth_mbps = 600});
    wait_for_convergence();
    edit_frames([](wire::Frame& frame) {
      if (frame.flooding().has_bandwidth()) {
        frame.mutable_flooding()->clear_bandwidth();
      }
    });
    for (const std::string& router : std::span(bypass_routers).first(bypass_routers.size() - 1)) {
      add_tunnel("q/" + router, {.tail_end = router, .bandwidth_mbps = 600});
    }
    return bypass_routers;
  }

  std::uint64_t count_reroutes(const std::vector<std::string>& bypass_routers) {
    std::uint64_t reroute_count = 0;
    for (const std::string& router : bypass_routers) {
      reroute_count += get_status(router).counters.at("repairs_rerouted");
    }
    return reroute_count;
  }

  int query_count = 0;
};

// Each silent router fails the polls until its leases have expired, which takes over 3 s for all five.
TEST_F(RegionLoss, RequestsForALostTailEndQueryNoRouter) {
  start_star({"u", "v", "w", "x", "y", "z"});
  apply_action(PauseRouterAction{"z"});
  run_for(1500ms);
  count_queries();

  std::vector<PendingReply> replies(20);
  for (int index = 0; index < std::ssize(replies); ++index) {
    replies[index] =
        submit_put(get_leaf(kBorderCount + index) + "/t", {.tail_end = "z", .bandwidth_mbps = 10});
  }
  for (const char* router : {"u", "v", "w", "x", "y"}) {
    apply_action(PauseRouterAction{router});
    run_for(600ms);
  }

  for (const PendingReply& reply : replies) {
    EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: unreachable");
  }
  EXPECT_EQ(query_count, 0);
  for (const char* router : {"u", "v", "w", "x", "y", "z"}) {
    apply_action(ResumeRouterAction{router});
  }
}

// Each resize frees bandwidth on ab, but never enough for a/down.
TEST_F(RegionLoss, ChurnRarelyRetriesATunnelThatHasLongBeenDown) {
  start_network(make_diamond());
  add_tunnel("a/full", {.tail_end = "b", .bandwidth_mbps = 900});
  add_tunnel("a/down", {.tail_end = "d", .bandwidth_mbps = 600});
  apply_action(KillRouterAction{"c"});
  run_for(3s);
  ASSERT_THAT(get_path("a/down"), testing::IsEmpty());
  const auto measure_churn_units = [this](int resize_count, Duration interval) {
    const std::uint64_t earlier_units = get_status("a").counters.at("work_units_restoration");
    for (int index = 0; index < resize_count; ++index) {
      EXPECT_EQ(get_outcome(resize_tunnel("a/full", 900 + (index % 2 * 10))), "ok");
      run_for(interval);
    }
    return get_status("a").counters.at("work_units_restoration") - earlier_units;
  };

  const std::uint64_t slow_churn_units = measure_churn_units(8, 500ms);
  EXPECT_GT(slow_churn_units, 0);
  EXPECT_LE(measure_churn_units(160, 20ms), 2 * slow_churn_units);

  ASSERT_EQ(get_outcome(delete_tunnel("a/full")), "ok");
  run_for(Timers{}.bandwidth_pacing_interval + 50ms);
  EXPECT_THAT(get_path("a/down"), testing::ElementsAre("ab", "bd"));
}

// The PathErr of b is lost, as if it waited behind the repairs of saturated routers.
TEST_F(RegionLoss, LateHeadEndReportsABrokenPathLongBeforeTheDeadline) {
  for (Duration phase{}; phase < Timers{}.keepalive_interval; phase += 40ms) {
    start_network({{"ab"}, {"bc"}});
    add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 10});
    edit_frames([](wire::Frame& frame) {
      if (frame.has_signaling()) {
        frame.mutable_signaling()->clear_path_errors();
      }
    });
    run_for(1s + phase);
    cut_link("bc", CutMode::kSilent);

    run_with_late_routers(1550ms, {"a"});

    EXPECT_EQ(get_events("a/t").back().state, TunnelState::kDown) << phase.count();
    TearDown();
  }
}

TEST_F(RegionLoss, LateRoutersLeaveALongRepairToTheHeadEnd) {
  for (const bool is_late : {false, true}) {
    const std::vector<std::string> bypass_routers = start_blocked_bypasses();
    run_with_late_routers(3s, is_late ? bypass_routers : std::vector<std::string>());

    cut_link("qr");
    run_for(1s);

    EXPECT_EQ(count_reroutes(bypass_routers), is_late ? 4 : 7);
    EXPECT_THAT(get_path("a/t"), testing::Contains("qz"));
    edit_frames([](wire::Frame& /*frame*/) {});
    TearDown();
  }
}

// The repair waits at s, until the other routers have long had the record of its failure.
TEST_F(RegionLoss, LateRoutersAbandonTheRepairOfAnOldFailure) {
  const std::vector<std::string> bypass_routers = start_blocked_bypasses();
  const std::vector<std::string> further_routers(bypass_routers.begin() + 1, bypass_routers.end());
  run_with_late_routers(3s, further_routers);

  apply_action(PauseRouterAction{"a"});  // Its new LSP would fill the bypass.
  apply_action(PauseRouterAction{"s"});
  cut_link("qr");
  run_with_late_routers(500ms, further_routers);
  apply_action(ResumeRouterAction{"s"});
  run_with_late_routers(80ms, further_routers);
  apply_action(ResumeRouterAction{"a"});
  run_for(1s);

  EXPECT_EQ(count_reroutes(further_routers), 0);
  EXPECT_EQ(get_status("t").counters.at("repairs_abandoned"), 1);
  edit_frames([](wire::Frame& /*frame*/) {});
}

}  // namespace
}  // namespace pomona
