// Promise P3 without any failure report: a head-end relies on the age of its evidence.
#include "core/model/evidence_limits.h"
#include "core/wire/frame.pb.h"
#include "core/wire/liveness.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

using testing::HasSubstr;

class EvidenceTest : public Scenario {
 protected:
  // Routers a, b, c, ... in a line.
  static std::vector<ScenarioLink> make_chain(int link_count, Duration delay) {
    std::vector<ScenarioLink> links;
    for (int index = 0; index < link_count; ++index) {
      const auto router = static_cast<char>('a' + index);
      links.push_back({.name = {router, static_cast<char>(router + 1)}, .delay = delay});
    }
    return links;
  }

  // Stops the evidence that `router` passes upstream, and nothing else.
  void drop_ages_of(const std::string& router) {
    edit_frames_of(router, [](wire::Frame& frame) { frame.clear_lsp_ages(); });
  }

  // Makes all evidence that `router` passes upstream 2 s old, as late routers do.
  void delay_evidence_of(const std::string& router) {
    edit_frames_of(router, [](wire::Frame& frame) {
      constexpr std::uint32_t kAgeMs = 2000;
      for (std::uint32_t& age : *frame.mutable_lsp_ages()) {
        age = (age & ~kUnconfirmedAgeMs) | kAgeMs;
      }
      if (frame.has_signaling()) {
        for (wire::Resv& resv : *frame.mutable_signaling()->mutable_resvs()) {
          resv.set_age_ms(kAgeMs);
        }
        for (wire::RepairResv& resv : *frame.mutable_signaling()->mutable_repair_resvs()) {
          resv.set_age_ms(kAgeMs);
        }
      }
    });
  }

  void edit_frames_of(const std::string& router, const std::function<void(wire::Frame&)>& edit) {
    allow_violations("lost its path by unconfirmed");
    get_network().set_liveness_hook([router, edit](const std::string& sender, std::string& bytes) {
      if (wire::LivenessDatagram datagram; sender == router && datagram.ParseFromString(bytes)) {
        wire::Frame frame;
        frame.mutable_lsp_ages()->Swap(datagram.mutable_ages());
        edit(frame);
        frame.mutable_lsp_ages()->Swap(datagram.mutable_ages());
        datagram.mutable_tags()->Truncate(datagram.ages_size());
        bytes = datagram.SerializeAsString();
      }
    });
    get_network().set_output_hook([router, edit](const std::string& sender, Output& output) {
      for (std::vector<LinkFrame>* frames : {&output.link_frames, &output.link_datagrams}) {
        for (LinkFrame& link_frame : *frames) {
          if (wire::Frame frame; sender == router && frame.ParseFromString(link_frame.bytes)) {
            edit(frame);
            link_frame.bytes = frame.SerializeAsString();
          }
        }
      }
    });
  }
};

// Each router is paused just before it would notice the failure of the next one.
TEST_F(EvidenceTest, CascadeOfSilentFailuresEndsATunnelWithinTheDeadline) {
  start_network(make_chain(7, 1ms));
  add_tunnel("a/t", {.tail_end = "h", .bandwidth_mbps = 100});
  run_for(3s);
  for (const std::string router : {"g", "f", "e", "d"}) {
    apply_action(PauseRouterAction{router});
    run_for(495ms);
  }
  const TunnelView tunnel = get_tunnel("a/t");
  EXPECT_FALSE(tunnel.is_up);
  EXPECT_EQ(tunnel.reason->code, ReasonCode::kUnconfirmed);
  EXPECT_EQ(get_link("ab").reserved_mbps, 100);
  for (const std::string router : {"g", "f", "e", "d"}) {
    apply_action(ResumeRouterAction{router});
  }
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/t").is_up);
}

// The queues hold the notice of the cut for 2 s, which no declared delay shows.
TEST_F(EvidenceTest, QueuesDoNotDelayTheReportOfACut) {
  start_network(make_chain(9, 1ms));
  add_tunnel("a/t", {.tail_end = "j", .bandwidth_mbps = 100});
  run_for(3s);
  const auto set_queues = [this](Duration delay) {
    for (const std::string link : {"ab", "bc", "cd", "de", "ef", "fg", "gh", "hi"}) {
      get_simulator().set_link_conditions(link, {.queueing_delay = delay});
    }
  };
  set_queues(250ms);
  cut_link("ij", CutMode::kSilent);
  run_for(1950ms);
  EXPECT_FALSE(get_tunnel("a/t").is_up);
  EXPECT_EQ(get_status("a").counters.at("adjacency_losses"), 0);
  set_queues({});
  repair_link("ij");
}

TEST_F(EvidenceTest, LongestPermittedPathStaysUpWithTheLongestKeepaliveInterval) {
  start_network(make_chain(25, 27ms), {.timers = {.keepalive_interval = 400ms, .hold_time = 900ms}});
  add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 100});
  run_for(60s);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(EvidenceTest, LongestPermittedPathStaysUp) {
  start_network(make_chain(25, 27ms));
  add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 100});
  run_for(60s);
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(EvidenceTest, PathThatIsTooLongForTheDeadlineIsRefused) {
  start_network(make_chain(25, 28ms));
  const Reply reply = put_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 100});
  EXPECT_EQ(get_outcome(reply), "refused: max_delay");
  EXPECT_THAT(reply.error().message, HasSubstr("within 2 s only up to 687500 us"));
}

TEST_F(EvidenceTest, SearchTakesAHigherMetricWhereTheLeastIsTooLong) {
  std::vector<ScenarioLink> links = make_chain(5, 190ms);
  links.push_back({.name = "af", .metric = 1000});
  start_network(links);
  add_tunnel("a/t", {.tail_end = "f", .bandwidth_mbps = 100});
  EXPECT_EQ(get_path("a/t"), LinkNames{"af"});
}

TEST_F(EvidenceTest, TunnelReturnsOnItsOwnLspWithNewerEvidence) {
  start_network(make_chain(3, 1ms));
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  drop_ages_of("c");
  run_for(2s);
  EXPECT_FALSE(get_tunnel("a/t").is_up);
  drop_ages_of("");
  run_for(450ms);
  EXPECT_TRUE(get_tunnel("a/t").is_up);
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 1);
}

TEST_F(EvidenceTest, TunnelThatStaysUnconfirmedGetsANewLsp) {
  start_network(make_chain(3, 1ms));
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  drop_ages_of("c");
  run_for(2800ms);
  EXPECT_TRUE(get_tunnel("a/t").is_up);
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 2);
  drop_ages_of("");
}

TEST_F(EvidenceTest, LateEvidenceThatAdvancesStartsNoReplacement) {
  start_network(make_chain(3, 1ms));
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  delay_evidence_of("c");
  run_for(20s);
  EXPECT_EQ(get_tunnel("a/t").reason->code, ReasonCode::kUnconfirmed);
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 1);
  drop_ages_of("");
}

TEST_F(EvidenceTest, FailedReplacementKeepsTheLsp) {
  start_network(make_chain(3, 1ms));
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  edit_frames_of("c", [](wire::Frame& frame) {
    frame.clear_lsp_ages();
    if (frame.has_signaling()) {
      frame.mutable_signaling()->clear_resvs();
    }
  });
  run_for(70s);
  EXPECT_EQ(get_status("a").counters.at("setup_timeouts"), 1);
  drop_ages_of("");
  run_for(450ms);
  EXPECT_TRUE(get_tunnel("a/t").is_up);
  EXPECT_EQ(get_down_count("a/t"), 1);
}

TEST_F(EvidenceTest, ResvWithExpiredEvidenceWaitsForNewerEvidence) {
  start_network(make_chain(3, 1ms));
  delay_evidence_of("c");
  const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  run_for(2s);
  EXPECT_FALSE(reply->has_value());
  drop_ages_of("");
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 1);
}

TEST_F(EvidenceTest, RestorationLeavesAPathWhoseMeasuredDelayIsTooLong) {
  allow_violations("link_delay_exceeded");
  std::vector<ScenarioLink> links = make_chain(8, 1ms);
  links.insert(links.end(), {{.name = "ai"}, {.name = "ai2", .metric = 1000}});
  start_network(links, {.restoration = {.detours = false, .plans = false}});
  add_tunnel("a/t", {.tail_end = "i", .bandwidth_mbps = 100});
  for (const ScenarioLink& link : std::span(links).first(8)) {
    get_simulator().set_link_conditions(link.name, {.queueing_delay = 140ms});
  }
  cut_link("ai");
  run_for(20s);
  EXPECT_EQ(get_path("a/t"), LinkNames{"ai2"});
  for (const ScenarioLink& link : std::span(links).first(8)) {
    get_simulator().set_link_conditions(link.name, {});
  }
}

TEST_F(EvidenceTest, RepairWithExpiredEvidenceWaitsForNewerEvidence) {
  start_network({{"ab"}, {"bc"}, {"bd"}, {"dc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 100});
  delay_evidence_of("d");
  cut_link("bc");
  run_for(8s);
  EXPECT_FALSE(get_tunnel("a/t").is_up);
  drop_ages_of("");
  run_for(450ms);
  EXPECT_EQ(get_path("a/t"), (LinkNames{"ab", "bd", "dc"}));
  EXPECT_TRUE(get_tunnel("a/t").is_up);
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 1);
}

// The Path of the replacement is on the link that fails.
TEST_F(EvidenceTest, RepairEndsTheReplacementOfAnUnconfirmedLsp) {
  start_network({{"ab"}, {.name = "bc", .delay = 50ms}, {"bd"}, {"dc"}});
  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 100});
  drop_ages_of("c");
  for (int step = 0; step < 500 && get_status("a").counters.at("setup_attempts") == 1; ++step) {
    run_for(10ms);
  }
  ASSERT_FALSE(get_tunnel("a/t").is_up);
  drop_ages_of("");
  // The head-end gets the PathErr of the replacement and the repair in one slice.
  apply_action(PauseRouterAction{"a"});
  cut_link("bc");
  run_for(30ms);
  apply_action(ResumeRouterAction{"a"});
  run_for(300ms);

  EXPECT_EQ(get_events("a/t").back().cause, ChangeCause::kRestoration);
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 2);
}

TEST_F(EvidenceTest, HeadEndReplacesNoLspWhileItRunsLate) {
  start_network(make_chain(3, 1ms));
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  drop_ages_of("c");
  for (int tick = 0; tick < 15; ++tick) {
    apply_action(PauseRouterAction{"a"});
    run_for(300ms);
    apply_action(ResumeRouterAction{"a"});
    run_for(10ms);
  }
  EXPECT_FALSE(get_tunnel("a/t").is_up);
  EXPECT_EQ(get_status("a").counters.at("setup_attempts"), 1);
  run_for(8s);
  EXPECT_GT(get_status("a").counters.at("setup_attempts"), 1);
  drop_ages_of("");
}

}  // namespace
}  // namespace pomona
