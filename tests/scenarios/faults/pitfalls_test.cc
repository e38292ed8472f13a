// Well-known ways in which link-state and reservation protocols fail, each at the level of whole routers.
#include <fmt/core.h>

#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

using Pitfalls = Scenario;

TEST_F(Pitfalls, RestartWithinTheHoldTimeIsDetectedAndReconciled) {
  start_network({{.name = "ab"}, {.name = "bc"}}, {}, {.power_loss_probability = 1});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 1000});

  restart_router("b");
  wait_for_convergence();

  EXPECT_GE(get_down_count("a/t"), 1);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bc"));
  EXPECT_EQ(get_link("bc").reserved_mbps, 1000);
}

TEST_F(Pitfalls, FramesBufferedDuringAPauseDoNotRenewTheLease) {
  start_network({{.name = "ab"}});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 100});

  // The pause is too short to expire the lease, and at least one keepalive arrives during it.
  apply_action(PauseRouterAction{"a"});
  run_for(210ms);
  cut_link("ab", CutMode::kSilent);
  run_for(300ms);
  apply_action(ResumeRouterAction{"a"});
  run_for(Timers{}.hold_time - 300ms);

  EXPECT_FALSE(get_link("ab").is_up);
  run_for(Timers{}.keepalive_interval + 60ms);  // The other end may still send a repair.
  EXPECT_FALSE(get_tunnel("a/t").is_up);
}

class ParallelLinks : public Scenario, public testing::WithParamInterface<CutMode> {};

TEST_P(ParallelLinks, FailureMovesOnlyTheTunnelsOfThatLink) {
  start_network({{.name = "ab1"}, {.name = "ab2", .metric = 20}, {.name = "ab3", .metric = 30}});
  add_tunnel("a/first", {.tail_end = "b", .bandwidth_mbps = 1000});
  add_tunnel("a/second", {.tail_end = "b", .bandwidth_mbps = 1000});
  add_tunnel("b/reverse", {.tail_end = "a", .bandwidth_mbps = 1000});

  cut_link("ab1", GetParam());
  run_for(2s);

  EXPECT_THAT(get_path("a/first"), ElementsAre("ab3"));
  EXPECT_THAT(get_path("b/reverse"), ElementsAre("ab2"));
  EXPECT_THAT(get_path("a/second"), ElementsAre("ab2"));
  EXPECT_EQ(get_events("a/second").size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Pitfalls, ParallelLinks,
                         testing::Values(CutMode::kSignal, CutMode::kSilent, CutMode::kOneWay),
                         [](const auto& lsp) { return std::string(get_enum_name(lsp.param)); });

TEST_F(Pitfalls, LinkOf400GbpsFillsExactlyAndRefusesOneMoreUnit) {
  start_network({{.name = "ab", .capacity_mbps = 400'000}});
  add_tunnel("a/large", {.tail_end = "b", .bandwidth_mbps = 399'999});
  add_tunnel("a/small", {.tail_end = "b", .bandwidth_mbps = 1});

  EXPECT_EQ(get_outcome(put_tunnel("a/excess", {.tail_end = "b", .bandwidth_mbps = 1})),
            "refused: insufficient_bandwidth");
  EXPECT_EQ(get_link("ab").reserved_mbps, 400'000);
}

TEST_F(Pitfalls, RaceForTheLastGigabitAdmitsExactlyOneSetup) {
  start_network({{.name = "ac"}, {.name = "bc"}, {.name = "cd"}});

  const PendingReply first = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 1000});
  const PendingReply second = submit_put("b/t", {.tail_end = "d", .bandwidth_mbps = 1000});

  EXPECT_THAT((std::array{get_outcome(wait_for_reply(first)), get_outcome(wait_for_reply(second))}),
              UnorderedElementsAre("ok", "refused: insufficient_bandwidth"));
  EXPECT_EQ(get_link("cd").peak_reserved_mbps, 1000);
}

TEST_F(Pitfalls, SetupsThatBlockEachOtherDoNotLivelock) {
  // Each setup reserves its first link, and then finds the other's first link full.
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "cd"}, {.name = "da"}});
  const auto make_spec = [](const char* first_hop, const char* second_hop, const char* tail_end) {
    return TunnelSpec{.tail_end = tail_end,
                      .bandwidth_mbps = 1000,
                      .constraints = {.explicit_hops = {{first_hop}, {second_hop}}}};
  };

  const PendingReply first = submit_put("a/t", make_spec("b", "c", "d"));
  const PendingReply second = submit_put("c/t", make_spec("d", "a", "b"));

  EXPECT_THAT((std::array{get_outcome(wait_for_reply(first)), get_outcome(wait_for_reply(second))}),
              UnorderedElementsAre("ok", testing::StartsWith("refused")));
}

TEST_F(Pitfalls, ResizeOnAFullLinkCountsTheTunnelOnce) {
  start_network({{.name = "ab"}, {.name = "bc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 900});

  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 1000)), "ok");
  run_for(1s);

  EXPECT_EQ(get_link("bc").reserved_mbps, 1000) << "the old instance's teardown freed the shared reservation";
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(Pitfalls, FailedResizeKeepsTheOldPathAndBandwidth) {
  start_network({{.name = "ab"}, {.name = "bc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 400});
  add_tunnel("b/other", {.tail_end = "c", .bandwidth_mbps = 500});

  EXPECT_EQ(get_outcome(resize_tunnel("a/t", 600)), "refused: insufficient_bandwidth");
  run_for(1s);

  EXPECT_EQ(get_tunnel("a/t").spec.bandwidth_mbps, 400);
  EXPECT_EQ(get_link("ab").reserved_mbps, 400);
  EXPECT_EQ(get_events("a/t").size(), 1);
}

TEST_F(Pitfalls, LateResvDoesNotReportABrokenPathAsUp) {
  start_network(make_diamond());
  const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 500});
  run_for(1ms);
  // The Resv waits in the head-end's socket while the path behind it fails.
  apply_action(PauseRouterAction{"a"});
  run_for(100ms);
  cut_link("bd");
  run_for(3s);
  apply_action(ResumeRouterAction{"a"});

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: unreachable");
  EXPECT_THAT(get_events("a/t"), IsEmpty());
}

TEST_F(Pitfalls, LateTeardownDoesNotAffectANewerLsp) {
  start_network({{.name = "ab", .delay = 50ms}, {.name = "ac"}, {.name = "cb"}, {.name = "bd"}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1000});

  // The new LSP overtakes the teardown on its way to the link that both use.
  ASSERT_EQ(get_outcome(delete_tunnel("a/t")), "ok");
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1000, .constraints = {.max_delay = 10ms}});
  run_for(1s);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cb", "bd"));
  EXPECT_EQ(get_link("bd").reserved_mbps, 1000);
}

class CrashDuringSetup : public Scenario, public testing::WithParamInterface<const char*> {};

TEST_P(CrashDuringSetup, LeaksNoReservation) {
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "cd"}}, {}, {.power_loss_probability = 0.5});
  // A setup takes 6 ms, and saving it 1 ms more.
  for (Duration crash_time = 0ms; crash_time < 9ms; crash_time += 500us) {
    const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 1000});
    run_for(crash_time);
    restart_router(GetParam());
    wait_for_convergence();
    EXPECT_TRUE(reply->has_value());

    EXPECT_THAT(get_outcome(delete_tunnel("a/t")), testing::AnyOf("ok", "not_found"));
    run_for(100ms);
    for (const char* link : {"ab", "bc", "cd"}) {
      EXPECT_THAT(get_link(link).reservations, IsEmpty())
          << link << " after a crash at " << crash_time.count() << " us";
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Pitfalls, CrashDuringSetup, testing::Values("a", "b", "c", "d"),
                         [](const auto& lsp) { return std::string(lsp.param); });

TEST_F(Pitfalls, RerouteOf3000TunnelsTakesFewAttemptsAndExplainsEachLoss) {
  constexpr int kTunnelCount = 3000;
  // The three alternatives to hz hold 2,400 of the tunnels together.
  std::vector<ScenarioLink> links{{.name = "hz", .capacity_mbps = 30'000}};
  for (const std::uint32_t metric : {20U, 30U, 40U}) {
    links.push_back({.name = fmt::format("hz{}", metric), .capacity_mbps = 8000, .metric = metric});
  }
  std::vector<std::string> tunnels;
  for (const char head_end : {'a', 'b', 'c'}) {
    links.push_back({.name = fmt::format("{}h", head_end), .capacity_mbps = 30'000});
    for (int index = 0; index < kTunnelCount / 3; ++index) {
      tunnels.push_back(fmt::format("{}/t{}", head_end, index));
    }
  }
  start_network(links);
  for (const std::string& tunnel : tunnels) {
    submit_put(tunnel, {.tail_end = "z", .bandwidth_mbps = 10});
  }
  wait_for_convergence();
  ASSERT_EQ(get_link("hz").reserved_mbps, 30'000);

  cut_link("hz");
  wait_for_convergence();

  int up_count = 0;
  for (const std::string& tunnel : tunnels) {
    if (const TunnelView view = get_tunnel(tunnel); view.is_up) {
      ++up_count;
      EXPECT_LE(get_events(tunnel).back().setup.attempt_count, 4) << tunnel;
    } else {
      EXPECT_EQ(view.reason.value().code, ReasonCode::kInsufficientBandwidth) << tunnel;
    }
  }
  EXPECT_EQ(up_count, 2400);
}

TEST_F(Pitfalls, StaleViewDoesNotRefuseARequestThatFits) {
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "cd"}});
  add_tunnel("c/old", {.tail_end = "d", .bandwidth_mbps = 1000});
  wait_for_convergence();

  ASSERT_EQ(get_outcome(delete_tunnel("c/old")), "ok");

  EXPECT_EQ(get_outcome(put_tunnel("a/new", {.tail_end = "d", .bandwidth_mbps = 1000})), "ok");
}

TEST_F(Pitfalls, AcknowledgmentWaitsForTheSync) {
  start_network(make_diamond());
  get_network().set_disk_health("a", DiskHealth::kStalled);

  const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  run_for(1s);
  EXPECT_FALSE(reply->has_value());
  EXPECT_EQ(find_tunnel("a/t").error().code, ErrorCode::kNotFound);

  get_network().set_disk_health("a", DiskHealth::kHealthy);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

TEST_F(Pitfalls, DeletedTunnelDoesNotReturnFromAnOldDisk) {
  start_network(make_diamond());
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  apply_action(SnapshotDiskAction{"a"});
  ASSERT_EQ(get_outcome(delete_tunnel("a/t")), "ok");

  restart_router("a", DiskChoice::kSnapshot);
  wait_for_convergence();

  EXPECT_EQ(find_tunnel("a/t").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(get_link("ab").reserved_mbps, 0);
}

TEST_F(Pitfalls, MovesStopUnderConstantLoadOnTwoEqualPaths) {
  start_network({{.name = "ab"}, {.name = "bd"}, {.name = "ac"}, {.name = "cd"}});
  for (int index = 0; index < 8; ++index) {
    add_tunnel(fmt::format("a/t{}", index), {.tail_end = "d", .bandwidth_mbps = 100});
  }

  // The two paths together lack 200 Mbit/s, so one of them stays congested whatever moves.
  set_load("bd", 700);
  set_load("cd", 700);
  run_for(60s);

  for (int index = 0; index < 8; ++index) {
    const std::string tunnel = fmt::format("a/t{}", index);
    EXPECT_LE(get_events(tunnel).size(), 2) << tunnel << " moved more than once";
    EXPECT_EQ(get_down_count(tunnel), 0) << tunnel;
  }
}

}  // namespace
}  // namespace pomona
