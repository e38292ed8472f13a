// The repairs after the silent loss of many routers. See journal/machine-loss-repairs.md.
#include <fmt/core.h>

#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

// A grid of 8 by 8 routers, whose inner 4 by 4 fail. The rows and columns around those have a higher metric.
class RegionRepairs : public Scenario {
 protected:
  static constexpr int kSideLength = 8;

  static std::string get_router(int row, int column) { return fmt::format("r{}{}", row, column); }
  static bool is_in_region(int index) { return index >= 2 && index < kSideLength - 2; }

  void SetUp() override {
    std::vector<ScenarioLink> links;
    for (int line = 0; line < kSideLength; ++line) {
      const std::uint32_t metric = is_in_region(line) ? 10 : 30;
      for (int index = 0; index + 1 < kSideLength; ++index) {
        for (const std::string& name : {get_router(line, index) + "_" + get_router(line, index + 1),
                                        get_router(index, line) + "_" + get_router(index + 1, line)}) {
          links.push_back({.name = name, .metric = metric, .srlgs = {name}});
          if (name.find("r01") != std::string::npos) {
            links.back().timers.hold_time_ms = 2000;  // So r01 can pause while the other leases expire.
          }
        }
      }
    }
    start_network(links);
  }

  template <typename Action>
  void apply_to_region() {
    for (int row = 2; is_in_region(row); ++row) {
      for (int column = 2; is_in_region(column); ++column) {
        apply_action(Action{get_router(row, column)});
      }
    }
  }

  std::uint64_t sum_counter(const std::string& name) {
    std::uint64_t sum = 0;
    for (int row = 0; row < kSideLength; ++row) {
      for (int column = 0; column < kSideLength; ++column) {
        sum += is_in_region(row) && is_in_region(column)
                   ? 0
                   : get_status(get_router(row, column)).counters.at(name);
      }
    }
    return sum;
  }
};

// The parameter is the time from the region's loss until the restart of r02, in ms.
class ReconnectionAtRegionLoss : public RegionRepairs, public testing::WithParamInterface<int> {};

// When r12 learns of the region, its record still has the link to r02, whose next connection is damped.
TEST_P(ReconnectionAtRegionLoss, ThreadRelaysTheEvidenceOfTheNewConnection) {
  cut_link("r02_r12");
  repair_link("r02_r12");
  run_for(2s);
  add_tunnel("r12/old", {.tail_end = "r02", .bandwidth_mbps = 10});
  apply_to_region<PauseRouterAction>();
  run_for(GetParam() * 1ms);
  restart_router("r02");
  run_for(3s);

  add_tunnel("r02/new", {.tail_end = "r12", .bandwidth_mbps = 10});
  ASSERT_THAT(get_path("r02/new"), testing::ElementsAre("r02_r12"));
  run_for(1s);
  get_simulator().stall_loop("r12", LoopStall::kWaitsForCore, 3s);  // So it answers no request for ages.
  run_for(4s);

  EXPECT_EQ(get_down_count("r02/new"), 0);
  apply_to_region<ResumeRouterAction>();
}

INSTANTIATE_TEST_SUITE_P(RestartTimes, ReconnectionAtRegionLoss, testing::Range(600, 800, 40));

TEST_F(RegionRepairs, LspsWithBothEndsNeedNoHeadEnd) {
  for (int row = 2; is_in_region(row); ++row) {
    add_tunnel(get_router(row, 0) + "/through", {.tail_end = get_router(row, 7), .bandwidth_mbps = 10});
    add_tunnel(get_router(row, 3) + "/outward", {.tail_end = get_router(row, 7), .bandwidth_mbps = 10});
  }
  wait_for_convergence();

  apply_to_region<PauseRouterAction>();
  run_for(Timers{}.hold_time + 200ms);

  for (int row = 2; is_in_region(row); ++row) {
    const TunnelEvent event = get_events(get_router(row, 0) + "/through").back();
    EXPECT_EQ(event.state, TunnelState::kUp);
    EXPECT_EQ(event.cause, ChangeCause::kRestoration);
    EXPECT_EQ(event.setup.attempt_count, 0);
  }
  apply_to_region<ResumeRouterAction>();
}

TEST_F(RegionRepairs, LspsWithALostEndReleaseTheirBandwidthAtOnce) {
  add_tunnel("r30/inward", {.tail_end = "r33", .bandwidth_mbps = 500});
  add_tunnel("r33/outward", {.tail_end = "r37", .bandwidth_mbps = 500});
  wait_for_convergence();
  const std::uint64_t attempt_count = sum_counter("setup_attempts");

  apply_to_region<PauseRouterAction>();
  run_for(Timers{}.hold_time + 50ms);

  EXPECT_EQ(get_link("r30_r31").reserved_mbps, 0);
  EXPECT_EQ(get_link("r36_r37").reserved_mbps, 0);
  run_for(2s);
  EXPECT_EQ(get_tunnel("r30/inward").reason.value().code, ReasonCode::kUnreachable);
  EXPECT_EQ(sum_counter("setup_attempts"), attempt_count);
  apply_to_region<ResumeRouterAction>();
}

// The four rows around the region hold one large tunnel each, and only if the small ones leave them the room.
TEST_F(RegionRepairs, EachLargeTunnelGetsARowAroundTheRegion) {
  for (int row = 2; is_in_region(row); ++row) {
    for (int index = 0; index < 5; ++index) {
      add_tunnel(fmt::format("{}/small{}", get_router(row, 0), index),
                 {.tail_end = get_router(row, 7), .bandwidth_mbps = 40});
    }
    add_tunnel(get_router(row, 0) + "/large", {.tail_end = get_router(row, 7), .bandwidth_mbps = 800});
  }
  wait_for_convergence();

  apply_to_region<PauseRouterAction>();
  run_for(Timers{}.hold_time + 200ms);

  for (int row = 2; is_in_region(row); ++row) {
    const TunnelEvent event = get_events(get_router(row, 0) + "/large").back();
    EXPECT_EQ(event.state, TunnelState::kUp) << row;
    EXPECT_EQ(event.cause, ChangeCause::kRestoration) << row;
  }
  apply_to_region<ResumeRouterAction>();
}

TEST_F(RegionRepairs, PlansWaitUntilTheTunnelsHaveSettled) {
  add_tunnel("r30/through", {.tail_end = "r37", .bandwidth_mbps = 500});
  wait_for_convergence();
  const std::uint64_t plan_count = sum_counter("plans_computed");

  apply_to_region<PauseRouterAction>();
  run_for(4s);
  EXPECT_EQ(sum_counter("plans_computed"), plan_count);
  run_for(11s);
  EXPECT_GT(sum_counter("plans_computed"), plan_count);
  apply_to_region<ResumeRouterAction>();
}

// Some leases expire, so the other links of the region count as failed although they recover.
TEST_F(RegionRepairs, RegionThatResumesBeforeAllLeasesExpireGetsItsTunnelsBack) {
  add_tunnel("r30/inward", {.tail_end = "r33", .bandwidth_mbps = 500});
  add_tunnel("r40/through", {.tail_end = "r47", .bandwidth_mbps = 500});
  for (Duration pause = 640ms; pause < Timers{}.hold_time; pause += 40ms) {
    apply_to_region<PauseRouterAction>();
    run_for(pause);
    apply_to_region<ResumeRouterAction>();
    wait_for_convergence();

    EXPECT_TRUE(get_tunnel("r30/inward").is_up) << pause.count();
    EXPECT_TRUE(get_tunnel("r40/through").is_up) << pause.count();
  }
  EXPECT_GT(sum_counter("region_losses"), 0);
}

// The corner r00 has two neighbors. The link to r10 is full, and r01 pauses while the region's flood starts.
class RegionRepairsBesideAPause : public RegionRepairs {
 protected:
  void lose_region_beside_pause() {
    const std::uint64_t loss_count = get_status("r00").counters.at("adjacency_losses");
    apply_to_region<PauseRouterAction>();
    apply_action(PauseRouterAction{"r01"});
    run_for(Timers{}.hold_time + 100ms);
    apply_action(ResumeRouterAction{"r01"});
    run_for(20ms);
    ASSERT_EQ(get_status("r00").counters.at("region_losses"), 1);
    ASSERT_EQ(get_status("r00").counters.at("adjacency_losses"), loss_count);
  }
};

TEST_F(RegionRepairsBesideAPause, RequestIsNeitherRefusedNorPreempts) {
  add_tunnel("r00/filler", {.tail_end = "r10", .bandwidth_mbps = 900});
  wait_for_convergence();
  lose_region_beside_pause();

  const PendingReply low = submit_put("r00/low", {.tail_end = "r02", .bandwidth_mbps = 400});
  const PendingReply high = submit_put("r00/high", {.tail_end = "r02", .bandwidth_mbps = 400, .priority = 0});
  const PendingReply preview =
      submit_command("r00", PreviewTunnel{.name = "t", .spec = {.tail_end = "r02", .bandwidth_mbps = 150}});

  EXPECT_EQ(get_outcome(wait_for_reply(low)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(high)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(preview)), "ok");
  EXPECT_EQ(get_down_count("r00/filler"), 0);
  apply_to_region<ResumeRouterAction>();
}

TEST_F(RegionRepairsBesideAPause, RestorationDoesNotPreempt) {
  add_tunnel("r10/filler", {.tail_end = "r11", .bandwidth_mbps = 900});
  add_tunnel("r00/high", {.tail_end = "r21", .bandwidth_mbps = 900, .priority = 0});
  wait_for_convergence();
  ASSERT_THAT(get_path("r00/high"), testing::Contains("r10_r20"));
  lose_region_beside_pause();

  cut_link("r10_r20");
  run_for(2s);

  EXPECT_THAT(get_path("r00/high"), testing::Contains("r00_r01"));
  EXPECT_EQ(get_down_count("r10/filler"), 0);
  repair_link("r10_r20");
  apply_to_region<ResumeRouterAction>();
}

TEST_F(RegionRepairsBesideAPause, SilentLinkIsNotReportedOnLinksOfProtocolVersion3) {
  std::map<LinkId, int> report_counts;  // By the link that carries the report.
  get_network().set_output_hook([&](const std::string& /*router*/, Output& output) {
    for (LinkFrame& link_frame : output.link_frames) {
      wire::Frame frame;
      frame.ParseFromString(link_frame.bytes);
      for (const auto* notifications : {&frame.failures(), &frame.known_failures()}) {
        for (const wire::FailureNotification& notification : *notifications) {
          report_counts[link_frame.link] += LinkId{notification.link()} == make_link_id("r01_r11") ? 1 : 0;
        }
      }
      if (frame.has_hello()) {
        frame.mutable_hello()->set_max_version(wire::PROTOCOL_VERSION_0_3);
        link_frame.bytes = frame.SerializeAsString();
      }
    }
  });
  restart_router("r77");
  wait_for_convergence();
  run_for(2s);

  lose_region_beside_pause();
  run_for(2s);

  EXPECT_GT(report_counts[make_link_id("r60_r70")] + report_counts[make_link_id("r70_r71")], 0);
  EXPECT_EQ(report_counts[make_link_id("r67_r77")] + report_counts[make_link_id("r76_r77")], 0);
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  apply_to_region<ResumeRouterAction>();
}

TEST_F(RegionRepairsBesideAPause, TunnelSwitchesToAStandbyOnTheSilentLink) {
  add_tunnel("r00/t", {.tail_end = "r10", .bandwidth_mbps = 10, .protection = Protection::kStandby});
  wait_for_convergence();
  ASSERT_THAT(get_tunnel("r00/t").standby_path, testing::Contains("r00_r01"));
  lose_region_beside_pause();

  cut_link("r00_r10");
  run_for(50ms);

  EXPECT_THAT(get_path("r00/t"), testing::Contains("r00_r01"));
  EXPECT_EQ(get_down_count("r00/t"), 0);
  repair_link("r00_r10");
  apply_to_region<ResumeRouterAction>();
}

// The records are lost, and notifications arrive after the flood has ended, as they do among late routers.
TEST_F(RegionRepairs, LateNotificationsStartNoSecondFlood) {
  // A router without LSPs sends its record instead of a notification.
  for (int line = 2; is_in_region(line); ++line) {
    add_tunnel(get_router(line, 0) + "/row", {.tail_end = get_router(line, 7), .bandwidth_mbps = 10});
    add_tunnel(get_router(0, line) + "/column", {.tail_end = get_router(7, line), .bandwidth_mbps = 10});
  }
  wire::Frame flooded;
  bool repeats_flood = false;
  get_network().set_output_hook([&](const std::string& /*router*/, Output& output) {
    for (LinkFrame& link_frame : output.link_frames) {
      wire::Frame frame;
      frame.ParseFromString(link_frame.bytes);
      if (frame.flooding().has_topology()) {
        frame.mutable_flooding()->clear_topology();
      }
      if (repeats_flood && frame.has_signaling()) {
        *frame.mutable_failures() = flooded.failures();
        *frame.mutable_repair_feedback() = flooded.repair_feedback();
      } else if (!repeats_flood && frame.failures_size() > flooded.failures_size()) {
        flooded = frame;
      }
      link_frame.bytes = frame.SerializeAsString();
    }
  });
  apply_to_region<PauseRouterAction>();
  run_for(2500ms);
  ASSERT_EQ(get_status("r01").counters.at("region_losses"), 1);

  repeats_flood = true;
  add_tunnel("r00/t", {.tail_end = "r01", .bandwidth_mbps = 10});

  EXPECT_EQ(get_status("r01").counters.at("region_losses"), 1);
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  apply_to_region<ResumeRouterAction>();
}

TEST_F(RegionRepairs, OneSilentRouterIsNoRegion) {
  add_tunnel("r30/through", {.tail_end = "r37", .bandwidth_mbps = 500});
  apply_action(PauseRouterAction{"r33"});
  run_for(2s);

  EXPECT_EQ(sum_counter("region_losses"), 0);
  apply_action(ResumeRouterAction{"r33"});
}

}  // namespace
}  // namespace pomona
