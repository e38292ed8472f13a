// What a client sees: verdicts and their timing, revisions, traces, and requests that outlive disks.
#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::Field;

class Requests : public Scenario {
 protected:
  void SetUp() override { start_network(make_diamond()); }

  const TunnelSpec spec{.tail_end = "d", .bandwidth_mbps = 600};
};

TEST_F(Requests, RepeatOfASavedRequestChangesNothing) {
  const TunnelResult first = get_tunnel_result(put_tunnel("a/t", spec));
  const TunnelResult repeat = get_tunnel_result(put_tunnel("a/t", spec));

  EXPECT_TRUE(first.is_created);
  EXPECT_FALSE(repeat.is_created);
  EXPECT_EQ(repeat.tunnel.revision, first.tunnel.revision);
}

TEST_F(Requests, CutAtAnyMomentOfARequestOnlyDelaysItsAcknowledgment) {
  for (Duration cut_delay = 0us; cut_delay < 8ms; cut_delay += 250us) {
    const PendingReply reply = submit_put("a/t", spec);
    run_for(cut_delay);
    cut_link("ab");

    const TunnelResult result = get_tunnel_result(wait_for_reply(reply));
    EXPECT_TRUE(result.is_created && result.tunnel.is_up) << "cut_delay " << cut_delay.count() << " us";
    EXPECT_EQ(get_outcome(delete_tunnel("a/t")), "ok");
    repair_link("ab");
    wait_for_convergence();
  }
}

TEST_F(Requests, EveryWriteHonorsTheExpectedRevision) {
  const std::uint64_t old_revision = get_tunnel_result(put_tunnel("a/t", spec)).tunnel.revision;
  const TunnelPatch patch{.bandwidth_mbps = 700};
  const std::uint64_t revision =
      get_tunnel_result(run_command("a", PatchTunnel{"t", patch, old_revision})).tunnel.revision;

  EXPECT_EQ(get_outcome(run_command("a", PutTunnel{"t", spec, old_revision})), "revision_mismatch");
  EXPECT_EQ(get_outcome(run_command("a", PatchTunnel{"t", patch, old_revision})), "revision_mismatch");
  EXPECT_EQ(get_outcome(run_command("a", DeleteTunnel{"t", old_revision})), "revision_mismatch");
  EXPECT_EQ(get_outcome(run_command("a", DeleteTunnel{"t", revision})), "ok");
}

TEST_F(Requests, RequestThatNoEmptyPathCouldHoldIsRefusedAtOnce) {
  const UnixTime start = get_simulator().get_time();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1001})),
            "refused: exceeds_capacity");
  EXPECT_LT(get_simulator().get_time() - start, 1ms);
}

TEST_F(Requests, RequestWithoutRoomIsRefusedAfterAWaitWithItsBlockingLinks) {
  add_tunnel("b/first", spec);
  add_tunnel("c/second", spec);
  const UnixTime start = get_simulator().get_time();

  const Reply reply = put_tunnel("a/t", spec);

  ASSERT_EQ(get_outcome(reply), "refused: insufficient_bandwidth");
  EXPECT_THAT(get_simulator().get_time() - start, testing::AllOf(testing::Ge(300ms), testing::Lt(400ms)));
  EXPECT_THAT(reply.error().reason->blocking_links,
              testing::Contains(
                  BlockingLink{.link = "bd", .from = "b", .requested_mbps = 600, .available_mbps = 400}));
  EXPECT_EQ(find_tunnel("a/t").error().code, ErrorCode::kNotFound);
}

TEST_F(Requests, RequestWaitsForALinkThatHasJustReturnedFromALongOutage) {
  start_network({{"ab"}, {"bc"}, {.name = "ac", .capacity_mbps = 100}});
  cut_link("bc");
  wait_for_convergence();
  repair_link("bc");
  add_tunnel("a/large", {.tail_end = "c", .bandwidth_mbps = 500});
  EXPECT_THAT(get_path("a/large"), ElementsAre("ab", "bc"));
}

TEST_F(Requests, RequestWaitsForATailEndThatHasJustRestarted) {
  apply_action(KillRouterAction{"d"});
  run_for(20s);
  apply_action(StartRouterAction{"d"});

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "ok");
}

TEST_F(Requests, RequestWaitsForTheLinksOfAHeadEndThatHasJustResumed) {
  run_for(20s);
  apply_action(PauseRouterAction{"a"});
  run_for(3s);
  apply_action(ResumeRouterAction{"a"});

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "ok");
}

TEST_F(Requests, RequestToADeadTailEndIsRefusedAfterTwoPacingIntervals) {
  apply_action(KillRouterAction{"d"});
  run_for(20s);
  const UnixTime start = get_simulator().get_time();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "refused: unreachable");
  EXPECT_LT(get_simulator().get_time() - start, 2500ms);
}

TEST_F(Requests, LinkThatStaysDownDelaysNoRefusal) {
  cut_link("bd");
  run_for(20s);
  const UnixTime start = get_simulator().get_time();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 1001})),
            "refused: exceeds_capacity");
  EXPECT_LT(get_simulator().get_time() - start, 1ms);
}

TEST_F(Requests, DecreaseKeepsThePath) {
  add_tunnel("b/other", spec);
  add_tunnel("a/t", spec);
  ASSERT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));

  EXPECT_THAT(get_tunnel_result(resize_tunnel("a/t", 100)).tunnel.path, ElementsAre("ac", "cd"));
}

TEST_F(Requests, TraceFollowsTheLabelTablesToTheTailEnd) {
  add_tunnel("a/t", spec);

  const auto trace = std::get<TraceResult>(run_command("a", TraceTunnel{"t"}).value());

  EXPECT_TRUE(trace.is_complete);
  ASSERT_THAT(trace.hops, ElementsAre(Field(&TraceHop::router, "a"), Field(&TraceHop::router, "b"),
                                      Field(&TraceHop::router, "d")));
  EXPECT_EQ(trace.hops[0].out_label, trace.hops[1].in_label);
  EXPECT_EQ(trace.hops[1].out_label, trace.hops[2].in_label);
}

TEST_F(Requests, SurviveTheLossOfTheHeadEndsDiskAndAReplicasDisk) {
  add_tunnel("a/t", spec);

  restart_router("a", DiskChoice::kEmpty);
  restart_router("b", DiskChoice::kEmpty);
  wait_for_convergence();

  EXPECT_EQ(get_tunnel("a/t").spec, spec);
  EXPECT_TRUE(get_tunnel("a/t").is_up);
}

TEST_F(Requests, HeadEndWithoutItsReplicasSignalsItsDiskButAnswersNotReady) {
  add_tunnel("a/t", spec);
  get_network().partition_management_network({"a"});

  restart_router("a");
  run_for(4s);

  EXPECT_EQ(get_outcome(delete_tunnel("a/t")), "not_ready");
  EXPECT_EQ(get_link("ab").reserved_mbps, 600);
  get_network().partition_management_network({});
}

TEST_F(Requests, HeadEndWithAnEmptyDiskWaitsForAMajorityThatHasCaughtUp) {
  apply_action(KillRouterAction{"d"});
  add_tunnel("a/t", {.tail_end = "b", .bandwidth_mbps = 100});
  apply_action(KillRouterAction{"c"});

  // Of the three copies that hold the tunnel, two are now lost and the third is out of reach.
  restart_router("a", DiskChoice::kEmpty);
  restart_router("b", DiskChoice::kEmpty);
  apply_action(StartRouterAction{"d"});
  run_for(5s);
  EXPECT_EQ(find_tunnel("a/t").error().code, ErrorCode::kNotReady);

  apply_action(StartRouterAction{"c"});
  wait_for_convergence();
  EXPECT_TRUE(get_tunnel("a/t").is_up);
}

TEST_F(Requests, FailingDiskGivesAnErrorAndNoAcknowledgment) {
  get_network().set_disk_health("a", DiskHealth::kFailing);

  EXPECT_THAT(get_outcome(put_tunnel("a/first", spec)), testing::AnyOf("storage_failure", "timeout"));
  EXPECT_EQ(get_outcome(put_tunnel("a/second", spec)), "storage_failure");

  get_network().set_disk_health("a", DiskHealth::kHealthy);
  run_for(1s);
  EXPECT_EQ(get_outcome(put_tunnel("a/first", spec)), "ok");
}

using MaxTunnels = Scenario;

TEST_F(MaxTunnels, PreviewCountsTheTunnelAndItsAssumedPartnerAgainstMaxTunnels) {
  start_network(make_diamond(), {.max_tunnels = 1});
  const TunnelSpec spec{.tail_end = "d", .bandwidth_mbps = 1};
  const TunnelSpec diverse{.tail_end = "d", .bandwidth_mbps = 1, .constraints = {.diverse_from = "t"}};
  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"new", diverse, spec})), "limit_exceeded");

  add_tunnel("a/t", spec);

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"new", spec})), "limit_exceeded");
  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", spec})), "ok");
}

TEST_F(MaxTunnels, OnlyAdmittedRequestsCountAgainstMaxTunnels) {
  start_network({{"ab"}}, {.max_tunnels = 1});

  const PendingReply large = submit_put("a/large", {.tail_end = "b", .bandwidth_mbps = 5000});
  const PendingReply first = submit_put("a/first", {.tail_end = "b", .bandwidth_mbps = 1});
  const PendingReply second = submit_put("a/second", {.tail_end = "b", .bandwidth_mbps = 1});

  EXPECT_EQ(get_outcome(wait_for_reply(large)), "refused: exceeds_capacity");
  EXPECT_EQ(get_outcome(wait_for_reply(first)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(second)), "limit_exceeded");
}

using PathPreviews = Scenario;

TEST_F(PathPreviews, PreviewOfADecreaseKeepsThePath) {
  start_network({{.name = "az", .capacity_mbps = 500}, {"ab"}, {"bz"}});
  add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 600});

  const Reply reply = run_command("a", PreviewTunnel{"t", {.tail_end = "z", .bandwidth_mbps = 100}});

  EXPECT_THAT(std::get<PathPreview>(reply.value()).path, ElementsAre("ab", "bz"));
}

TEST_F(PathPreviews, PreviewIsRefusedAsSoonAsTheOwnersHaveReplied) {
  start_network({{"ab"}, {.name = "bc", .delay = 150ms}});
  add_tunnel("a/full", {.tail_end = "b", .bandwidth_mbps = 1000});
  const UnixTime start = get_simulator().get_time();

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", {.tail_end = "b", .bandwidth_mbps = 1}})),
            "refused: insufficient_bandwidth");
  EXPECT_LT(get_simulator().get_time() - start, 20ms);
}

TEST_F(PathPreviews, BurstOfRefusedPreviewsSharesItsQueries) {
  start_network({{"ab"}, {"bc"}});
  add_tunnel("b/full", {.tail_end = "c", .bandwidth_mbps = 1000});
  wait_for_convergence();
  int datagram_count = 0;
  get_network().set_output_hook([&](const std::string& router, Output& output) {
    for (const LinkFrame& link_frame : output.link_frames) {
      if (wire::Frame frame; router == "a" && frame.ParseFromString(link_frame.bytes)) {
        datagram_count += frame.datagrams_size();
      }
    }
  });

  std::vector<PendingReply> replies(40);
  for (PendingReply& reply : replies) {
    reply = submit_command("a", PreviewTunnel{"t", {.tail_end = "c", .bandwidth_mbps = 1}});
    run_for(100us);
  }

  for (const PendingReply& reply : replies) {
    EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: insufficient_bandwidth");
  }
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  // The 4 ms of arrivals make three batches, and each queries b and c.
  EXPECT_EQ(datagram_count, 6);
}

TEST_F(Requests, ErrorInAChainOfPartnersQuotesOnlyTheRootCause) {
  start_network(make_diamond());
  get_network().set_disk_health("a", DiskHealth::kStalled);
  PendingReply reply = submit_put("a/t0", {.tail_end = "d", .bandwidth_mbps = 1});
  for (int index = 1; index < 50; ++index) {
    reply = submit_put("a/t" + std::to_string(index),
                       {.tail_end = "d",
                        .bandwidth_mbps = 1,
                        .constraints = {.diverse_from = "t" + std::to_string(index - 1)}});
  }
  const std::string message = wait_for_reply(reply).error().message;
  EXPECT_THAT(message, testing::StartsWith(
                           R"(diverse_from "t48" is not saved yet, because the write of "t0" failed)"));
  EXPECT_LT(message.size(), 300);
  get_network().set_disk_health("a", DiskHealth::kHealthy);
}

TEST_F(Requests, RevertedWriteKeepsTheRevision) {
  start_network({{"ab"}, {"bd"}, {"de"}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  const std::uint64_t revision = get_tunnel("a/t").revision;
  get_network().set_disk_health("a", DiskHealth::kStalled);
  ASSERT_FALSE(resize_tunnel("a/t", 900));
  add_tunnel("b/rival", {.tail_end = "d", .bandwidth_mbps = 800});
  get_network().set_disk_health("a", DiskHealth::kHealthy);
  wait_for_convergence();
  ASSERT_EQ(get_tunnel("a/t").spec.bandwidth_mbps, 100);
  EXPECT_EQ(get_tunnel("a/t").revision, revision);
  restart_router("a");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/t").revision, revision);
}

}  // namespace
}  // namespace pomona
