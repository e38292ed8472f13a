// A refusal or a preemption rests on what the owners of the links hold, however stale the database is.
#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// The parameter shifts the trigger against the pacing interval of bandwidth records.
class StaleDatabase : public Scenario, public testing::WithParamInterface<Duration> {
 protected:
  void wait_for_phase() {
    wait_for_convergence();
    run_for(GetParam());
  }

  // "a/gold" is on "ad". The paths over b and c are full, and that over b is then freed.
  void free_one_of_two_detours() {
    std::vector<ScenarioLink> links = make_diamond();
    links.insert(links.end(), {{"ad"}, {.name = "ax", .srlgs = {"risky"}}});
    start_network(links);
    add_tunnel(
        "a/gold",
        {.tail_end = "d", .bandwidth_mbps = 600, .priority = 1, .constraints = {.exclude_srlgs = {"risky"}}});
    add_tunnel("b/old", {.tail_end = "d", .bandwidth_mbps = 1000, .priority = 0});
    add_tunnel("c/victim", {.tail_end = "d", .bandwidth_mbps = 1000, .constraints = {.max_hops = 1}});
    wait_for_phase();
    ASSERT_EQ(get_outcome(delete_tunnel("b/old")), "ok");
  }
};

TEST_P(StaleDatabase, RestorationTakesFreedBandwidthInsteadOfPreempting) {
  free_one_of_two_detours();

  cut_link("ad");
  run_for(300ms);

  EXPECT_THAT(get_path("a/gold"), ElementsAre("ab", "bd"));
  EXPECT_EQ(get_down_count("c/victim"), 0);
}

TEST_P(StaleDatabase, TunnelThatBreaksAConstraintTakesFreedBandwidthInsteadOfGoingDown) {
  free_one_of_two_detours();

  ASSERT_EQ(get_outcome(reconfigure_link("ad", [](LinkSettings& link) { link.srlgs = {"risky"}; })), "ok");
  run_for(2s);

  EXPECT_EQ(get_down_count("a/gold"), 0);
  ASSERT_EQ(get_outcome(reconfigure_link("ad", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

TEST_P(StaleDatabase, ClaimOfAnotherRequestRefusesNoneThatFitsBesideIt) {
  start_network({{"ab"}, {"bc"}, {.name = "vw", .delay = 150ms}, {.name = "wb", .delay = 150ms}});
  add_tunnel("v/victim", {.tail_end = "c", .bandwidth_mbps = 1000});
  wait_for_phase();
  const TunnelSpec spec{.tail_end = "c", .bandwidth_mbps = 300, .priority = 0};

  const PendingReply first = submit_put("a/first", spec);
  run_for(50ms);

  EXPECT_EQ(get_outcome(put_tunnel("a/second", spec)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(first)), "ok");
}

TEST_P(StaleDatabase, RequestIsNotRefusedWhilePausesDelayTheRecordThatFreesItsPath) {
  start_network({{"ab"}, {"bc"}, {"cd"}, {"de"}, {"ef"}, {.name = "fg", .delay = 10ms}, {"gh"}});
  add_tunnel("g/full", {.tail_end = "h", .bandwidth_mbps = 1000});
  wait_for_phase();
  const std::uint64_t stale_digest = get_status("a").database_digest;
  ASSERT_EQ(get_outcome(delete_tunnel("g/full")), "ok");
  while (get_status("g").database_digest == stale_digest) {
    run_for(1ms);
  }

  // The record of g waits at each router in turn, for longer than two pacing intervals in total.
  const PendingReply reply = submit_put("a/t", {.tail_end = "h", .bandwidth_mbps = 1000});
  for (const char* router : {"f", "e", "d", "c", "b"}) {
    apply_action(PauseRouterAction{router});
    run_for(450ms);
    EXPECT_EQ(get_status("a").database_digest, stale_digest);
    apply_action(ResumeRouterAction{router});
  }

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

TEST_P(StaleDatabase, PreviewTakesFreedBandwidthInsteadOfRefusing) {
  free_one_of_two_detours();

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", {.tail_end = "d", .bandwidth_mbps = 600}})),
            "ok");
}

TEST_P(StaleDatabase, PreviewTakesFreedBandwidthInsteadOfPreempting) {
  free_one_of_two_detours();

  const Reply reply =
      run_command("a", PreviewTunnel{"t", {.tail_end = "d", .bandwidth_mbps = 600, .priority = 1}});

  EXPECT_THAT(std::get<PathPreview>(reply.value()).path, ElementsAre("ab", "bd"));
}

// The owner of "bc" reports the first tunnel long before its Resv arrives.
TEST_P(StaleDatabase, PreviewCountsAnUnansweredSetupOnce) {
  start_network({{"ab"},
                 {"bc"},
                 {.name = "cd", .delay = 180ms},
                 {.name = "de", .delay = 180ms},
                 {.name = "ef", .delay = 180ms}});
  wait_for_phase();
  const PendingReply first = submit_put("a/first", {.tail_end = "f", .bandwidth_mbps = 400});
  run_for(1010ms);
  ASSERT_FALSE(first->has_value());

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", {.tail_end = "c", .bandwidth_mbps = 400}})),
            "ok");
  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", {.tail_end = "c", .bandwidth_mbps = 601}})),
            "refused: insufficient_bandwidth");
}

// The head-end may first learn of the room on the drained link.
TEST_P(StaleDatabase, DownTunnelTakesFreedBandwidthInsteadOfADrainedLink) {
  start_network({{"ad"}, {"ad2"}, {"ab"}, {"bd"}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 600});
  add_tunnel("a/filler", {.tail_end = "d", .bandwidth_mbps = 1000, .constraints = {.max_hops = 1}});
  add_tunnel("b/filler", {.tail_end = "d", .bandwidth_mbps = 1000});
  set_drain({DrainKind::kLink, get_path("a/filler").front()}, true);
  cut_link(get_path("a/t").front());
  wait_for_phase();
  ASSERT_FALSE(get_tunnel("a/t").is_up);

  ASSERT_EQ(get_outcome(delete_tunnel("b/filler")), "ok");
  ASSERT_EQ(get_outcome(delete_tunnel("a/filler")), "ok");
  run_for(100ms);

  EXPECT_THAT(get_path("a/t"), ElementsAre("ab", "bd"));
}

TEST_P(StaleDatabase, PreviewMovesThePartnerOntoFreedBandwidth) {
  start_network({{"az"}, {"ab"}, {"bz"}});
  add_tunnel("a/partner", {.tail_end = "z", .bandwidth_mbps = 800});
  add_tunnel("b/filler", {.tail_end = "z", .bandwidth_mbps = 500});
  wait_for_phase();
  ASSERT_EQ(get_outcome(delete_tunnel("b/filler")), "ok");
  const TunnelSpec spec{
      .tail_end = "z", .bandwidth_mbps = 100, .constraints = {.max_hops = 1, .diverse_from = "partner"}};

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", spec})), "ok");
}

INSTANTIATE_TEST_SUITE_P(Phases, StaleDatabase, testing::Values(0ms, 250ms, 500ms, 750ms));

class TimeoutOfARefusal : public Scenario {
 protected:
  void drop_datagrams_of(const std::string& sender) {
    get_network().set_output_hook([sender](const std::string& router, Output& output) {
      for (LinkFrame& link_frame : output.link_frames) {
        if (wire::Frame frame; router == sender && frame.ParseFromString(link_frame.bytes)) {
          frame.clear_datagrams();
          link_frame.bytes = frame.SerializeAsString();
        }
      }
    });
  }
};

TEST_F(TimeoutOfARefusal, NamesTheOwnerThatDoesNotReply) {
  start_network({{"az"}, {.name = "ab", .capacity_mbps = 2000}, {"bz"}, {.name = "xa", .delay = 150ms}},
                {.timers = {.request_timeout = 2100ms}});
  add_tunnel("x/victim", {.tail_end = "z", .bandwidth_mbps = 1000});
  add_tunnel("b/full", {.tail_end = "z", .bandwidth_mbps = 1000});
  wait_for_convergence();
  // Any reply of b since the request's arrival would confirm the refusal.
  drop_datagrams_of("b");
  const PendingReply reply = submit_put("a/t", {.tail_end = "z", .bandwidth_mbps = 500});
  run_for(400ms);
  // Its claim leaves the room on "az" undecided.
  submit_put("a/claimant", {.tail_end = "z", .bandwidth_mbps = 100, .priority = 0});
  run_for(1550ms);
  apply_action(PauseRouterAction{"b"});

  EXPECT_THAT(wait_for_reply(reply).error().message, testing::HasSubstr("the owner of link bz"));
  apply_action(ResumeRouterAction{"b"});
}

// The refusal waits for c until 4 s. Meanwhile the shortage that b has confirmed ends.
TEST_F(TimeoutOfARefusal, DoesNotMakeAnEndedShortageFinal) {
  start_network({{"ab"}, {"bz"}, {"ac"}, {"cz"}});
  const TunnelSpec full{.tail_end = "z", .bandwidth_mbps = 1000, .constraints = {.max_hops = 1}};
  add_tunnel("b/full", full);
  add_tunnel("c/full", full);
  wait_for_convergence();
  drop_datagrams_of("c");
  const PendingReply reply = submit_put("a/t", {.tail_end = "z", .bandwidth_mbps = 500});
  run_for(3s);
  ASSERT_EQ(get_outcome(delete_tunnel("b/full")), "ok");
  run_for(1s);
  drop_datagrams_of("");

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

using LostLedgerReplies = TimeoutOfARefusal;

// The record of b waits for up to a pacing interval, and then crosses a link of 190 ms.
TEST_F(LostLedgerReplies, DelayAPreemptionUntilTheRecordsHaveArrived) {
  start_network(
      {{"az"}, {.name = "ab", .delay = 190ms}, {"bz"}, {"ac"}, {.name = "cz", .capacity_mbps = 600}});
  const Constraints direct{.max_hops = 1};
  add_tunnel("c/victim", {.tail_end = "z", .bandwidth_mbps = 600, .constraints = direct});
  drop_datagrams_of("b");

  for (Duration phase{}; phase < 1s; phase += 100ms) {
    add_tunnel("a/gold", {.tail_end = "z", .bandwidth_mbps = 600, .priority = 1});
    add_tunnel("b/old", {.tail_end = "z", .bandwidth_mbps = 500, .priority = 0, .constraints = direct});
    run_for(15s - get_simulator().get_time().time_since_epoch() % 1s + phase);
    ASSERT_EQ(get_outcome(delete_tunnel("b/old")), "ok");
    cut_link("az");
    run_for(3s);

    ASSERT_EQ(get_down_count("c/victim"), 0) << "phase_us=" << phase.count();
    EXPECT_THAT(get_path("a/gold"), ElementsAre("ab", "bz"));
    ASSERT_EQ(get_outcome(delete_tunnel("a/gold")), "ok");
    repair_link("az");
    wait_for_convergence();
  }
}

// With explicit hops, a request asks the owners after 2 s.
TunnelSpec make_spec_that_waits_for_records() {
  return {.tail_end = "z", .bandwidth_mbps = 500, .constraints = {.explicit_hops = {{"z", false}}}};
}

TEST_F(TimeoutOfARefusal, DoesNotNameAnOwnerWhoseReplyIsInTransit) {
  start_network({{"ab"}, {"bz"}, {.name = "ac", .delay = 60ms}, {"cz"}},
                {.timers = {.request_timeout = 2400ms}});
  const TunnelSpec full{.tail_end = "z", .bandwidth_mbps = 1000, .constraints = {.max_hops = 1}};
  add_tunnel("b/full", full);
  add_tunnel("c/full", full);
  add_tunnel("a/filler", {.tail_end = "c", .bandwidth_mbps = 1000});
  wait_for_convergence();
  const PendingReply reply = submit_put("a/t", make_spec_that_waits_for_records());
  run_for(1950ms);
  apply_action(PauseRouterAction{"b"});
  run_for(150ms);
  // "cz" becomes an obstacle, for which "a" first queries "c" at 2.3 s.
  ASSERT_EQ(get_outcome(delete_tunnel("a/filler")), "ok");

  EXPECT_THAT(wait_for_reply(reply).error().message, testing::HasSubstr("the owner of link bz"));
  apply_action(ResumeRouterAction{"b"});
}

TEST_F(TimeoutOfARefusal, DoesNotFollowFromAnOwnerThatALinkFailureHasCutOff) {
  start_network({{"ab"}, {"bc"}, {"cz"}}, {.timers = {.request_timeout = 2250ms}});
  add_tunnel("c/full", {.tail_end = "z", .bandwidth_mbps = 1000});
  wait_for_convergence();
  const PendingReply reply = submit_put("a/t", make_spec_that_waits_for_records());
  run_for(1950ms);
  apply_action(PauseRouterAction{"c"});
  run_for(100ms);
  cut_link("ab");

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: unreachable");
  apply_action(ResumeRouterAction{"c"});
}

TEST_F(TimeoutOfARefusal, DoesNotFollowFromFailuresInTheSrlgOfTheOnlyPathToTheOwner) {
  std::vector<ScenarioLink> links{{.name = "ab", .srlgs = {"duct"}}, {"bz"}};
  const std::string_view routers = "cdefghijklmnopqr";
  for (const char router : routers) {
    links.push_back({.name = {'a', router}, .srlgs = {"duct"}});
  }
  start_network(links, {.timers = {.request_timeout = 3s}});
  add_tunnel("b/full", {.tail_end = "z", .bandwidth_mbps = 1000});
  wait_for_convergence();
  const PendingReply reply = submit_put("a/t", make_spec_that_waits_for_records());
  run_for(1700ms);
  ASSERT_FALSE(reply->has_value());

  for (const char router : routers) {
    cut_link({'a', router});
    run_for(100ms);
  }

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: insufficient_bandwidth");
}

using LateRecords = Scenario;

TEST_F(LateRecords, OfARaisedCapacityRefuseNothing) {
  start_network({{.name = "ab", .capacity_mbps = 5000, .delay = 40ms}, {"bc"}});

  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.reservable_mbps = 100; })),
            "ok");
  run_for(5s);
  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.reservable_mbps = 1000; })),
            "ok");

  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 400});
}

TEST_F(LateRecords, OfALoweredDelayRefuseNothing) {
  start_network({{.name = "ab", .delay = 40ms}, {"bc"}});

  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.delay = 20ms; })), "ok");
  run_for(5s);
  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.delay = 1ms; })), "ok");

  add_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 1, .constraints = {.max_delay = 50ms}});
}

TEST_F(LateRecords, OfSteadyRequestsVoidNoConfirmedShortage) {
  const std::string owners = "bcde";
  std::vector<ScenarioLink> links;
  for (const char owner : owners) {
    links.insert(links.end(),
                 {{.name = {'a', owner}, .capacity_mbps = 5000, .delay = 30ms + 17ms * (owner - 'b')},
                  {.name = {owner, 'z'}}});
  }
  start_network(links);
  int tunnel_count = 0;
  const auto submit_over_each_owner = [&](Mbps bandwidth_mbps) {
    for (const char owner : owners) {
      submit_put(
          "a/t" + std::to_string(++tunnel_count),
          {.tail_end = "z", .bandwidth_mbps = bandwidth_mbps, .constraints = {.explicit_hops = {{{owner}}}}});
    }
    run_for(30ms);
  };
  submit_over_each_owner(600);

  const PendingReply reply = submit_put("a/excess", {.tail_end = "z", .bandwidth_mbps = 800});
  while (!*reply) {
    submit_over_each_owner(1);
  }

  EXPECT_EQ(get_outcome(**reply), "refused: insufficient_bandwidth");
}

TEST_F(LateRecords, OfANewGroupMakeNoRequestInvalid) {
  start_network({{.name = "ab", .delay = 40ms}, {"bc"}});
  const TunnelSpec spec{.tail_end = "b", .bandwidth_mbps = 1, .constraints = {.exclude_srlgs = {"new"}}};
  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.srlgs = {"new"}; })), "ok");

  const PendingReply preview = submit_command("a", PreviewTunnel{"previewed", spec});
  add_tunnel("a/t", spec);

  EXPECT_EQ(get_outcome(wait_for_reply(preview)), "ok");
  ASSERT_EQ(get_outcome(reconfigure_link("bc", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

// The record of b crosses 11 links of 180 ms, and the poll twice as many.
TEST_F(LateRecords, OfADistantNewGroupMakeNoRequestInvalid) {
  const std::string chain = "acdefghijklb";
  std::vector<ScenarioLink> links{{"by"}, {"ax"}, {"aw"}, {"av"}};
  for (std::size_t index = 0; index + 1 < chain.size(); ++index) {
    links.push_back({.name = chain.substr(index, 2), .delay = 180ms});
  }
  start_network(links);
  wait_for_convergence();
  const TunnelSpec spec{.tail_end = "x", .bandwidth_mbps = 1, .constraints = {.exclude_srlgs = {"new"}}};
  ASSERT_EQ(get_outcome(reconfigure_link("by", [](LinkSettings& link) { link.srlgs = {"new"}; })), "ok");

  const PendingReply preview = submit_command("a", PreviewTunnel{"previewed", spec});
  const PendingReply request = submit_put("a/t", spec);
  const PendingReply backup =
      submit_put("a/backup", {.tail_end = "w", .bandwidth_mbps = 1, .constraints = {.diverse_from = "t"}});

  for (const PendingReply& reply : {preview, request, backup}) {
    EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  }
  ASSERT_EQ(get_outcome(reconfigure_link("by", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

using UnknownGroup = TimeoutOfARefusal;

TEST_F(UnknownGroup, IsInvalidOnlyOnceEveryRouterHasConfirmedItsRecord) {
  allow_violations("no fault explains the error timeout of a write of a/t");  // The dropped datagrams do.
  start_network({{"ab"}, {"bc"}});
  const TunnelSpec spec{.tail_end = "b", .bandwidth_mbps = 1, .constraints = {.exclude_srlgs = {"typo"}}};
  const auto get_outcomes = [&] {
    const PendingReply preview = submit_command("a", PreviewTunnel{"previewed", spec});
    const PendingReply request = submit_put("a/t", spec);
    return std::vector{get_outcome(wait_for_reply(preview)), get_outcome(wait_for_reply(request))};
  };
  EXPECT_THAT(get_outcomes(), testing::Each("invalid_request"));

  drop_datagrams_of("c");

  EXPECT_THAT(get_outcomes(), testing::Each("timeout"));
  drop_datagrams_of("");
}

// The record of each change is late, so no poll agrees with the live links of the database.
TEST_F(UnknownGroup, IsInvalidWhileOtherLinksFlap) {
  std::vector<ScenarioLink> links{{.name = "ab", .delay = 100ms}, {"bc"}};
  for (char index = 'a'; index <= 'z'; ++index) {
    links.push_back({.name = {'b', 'c', index}, .metric = 100});
  }
  start_network(links);
  wait_for_convergence();

  const PendingReply reply =
      submit_put("a/t", {.tail_end = "b", .bandwidth_mbps = 1, .constraints = {.exclude_srlgs = {"typo"}}});
  for (const ScenarioLink& link : std::span(links).subspan(2)) {
    cut_link(link.name);
    run_for(100ms);
    repair_link(link.name);
    run_for(100ms);
  }

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "invalid_request");
}

// The flooding tree lacks one link of the ring, whose ends get each other's records after 1.6 s.
TEST_F(LateRecords, OfFreedBandwidthRefuseNothing) {
  const std::string ring = "abcdefghija";
  const std::string leaves = "klmnopqrst";
  std::vector<ScenarioLink> links;
  for (std::size_t index = 0; index < leaves.size(); ++index) {
    links.push_back({.name = ring.substr(index, 2), .delay = 180ms});
    links.push_back({.name = {ring[index], leaves[index]}});
  }
  start_network(links);

  for (std::size_t round = 0; round < 4 * leaves.size(); ++round) {
    const std::size_t index = round / 4;
    const std::string old_tunnel = ring.substr(index, 1) + "/old";
    const std::string new_tunnel = ring.substr(index + 1, 1) + "/new";
    const TunnelSpec spec{.tail_end = leaves.substr(index, 1), .bandwidth_mbps = 600};
    add_tunnel(old_tunnel, spec);
    run_for(4s + 250ms * (round % 4));
    ASSERT_EQ(get_outcome(delete_tunnel(old_tunnel)), "ok");

    add_tunnel(new_tunnel, spec);

    ASSERT_EQ(get_outcome(delete_tunnel(new_tunnel)), "ok");
    run_for(1s);
  }
}

// The restarted head-end lacks the last record of z, in which "bz" is drained.
TEST_F(LateRecords, OfADeadRouterDelayNoRefusal) {
  start_network({{"ab", 2000}, {"bc"}, {"bz"}, {"cz"}, {"ay"}, {"yb"}}, {.timers = {.record_max_age = 40s}});
  add_tunnel("b/filler", {.tail_end = "c", .bandwidth_mbps = 900});
  set_drain({DrainKind::kLink, "bz"}, true);
  apply_action(KillRouterAction{"z"});
  ASSERT_EQ(get_outcome(run_command("b", SetDrain{{DrainKind::kLink, "bz"}, false})), "ok");
  run_for(23s);
  restart_router("a");
  run_for(5s);

  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "c", .bandwidth_mbps = 500})),
            "refused: insufficient_bandwidth");
}

TEST_F(LateRecords, TransitRouterWithoutItsLogIsNotReportedAsDrained) {
  start_network({{"at"}, {"tz"}, {"zb"}, {"zc"}, {"zd"}, {"ze"}, {"zf"}, {"zg"}, {"zh"}, {"zi"}, {"zj"}});
  const std::vector<ReplicaView> replicas = get_status("t").replicas;
  for (const ReplicaView& replica : replicas) {
    apply_action(KillRouterAction{replica.name});
  }
  restart_router("t", DiskChoice::kEmpty);
  run_for(10s);
  ASSERT_TRUE(get_status("a").is_ready);

  EXPECT_EQ(get_outcome(put_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 1})), "not_ready");
  EXPECT_EQ(
      get_outcome(put_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 1, .constraints = {.max_hops = 1}})),
      "refused: max_hops");

  for (const ReplicaView& replica : replicas) {
    apply_action(StartRouterAction{replica.name});
  }
}

TEST_F(LateRecords, TransitRouterWithoutItsLogCausesNoPreemption) {
  start_network(
      {{"at"}, {"tz"}, {"az"}, {"zb"}, {"zc"}, {"zd"}, {"ze"}, {"zf"}, {"zg"}, {"zh"}, {"zi"}, {"zj"}});
  add_tunnel("a/low", {.tail_end = "z", .bandwidth_mbps = 1000});
  const std::vector<ReplicaView> replicas = get_status("t").replicas;
  for (const ReplicaView& replica : replicas) {
    apply_action(KillRouterAction{replica.name});
  }
  restart_router("t", DiskChoice::kEmpty);
  run_for(10s);
  ASSERT_TRUE(get_tunnel("a/low").is_up);
  const TunnelSpec spec{.tail_end = "z", .bandwidth_mbps = 600, .priority = 0};

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"high", spec})), "not_ready");
  EXPECT_EQ(get_outcome(put_tunnel("a/high", spec)), "not_ready");

  const PendingReply reply = submit_put("a/high", spec);
  for (const ReplicaView& replica : replicas) {
    apply_action(StartRouterAction{replica.name});
  }
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  EXPECT_EQ(get_down_count("a/low"), 0);
}

TEST_F(LateRecords, TransitRouterWithoutItsLogDelaysNoVerdictThatOnlyARealDrainDecides) {
  start_network({{"at", 100},
                 {"tz", 100},
                 {"az"},
                 {"az2", 1000, 20},
                 {"zb"},
                 {"zc"},
                 {"zd"},
                 {"ze"},
                 {"zf"},
                 {"zg"},
                 {"zh"},
                 {"zi"},
                 {"zj"}});
  add_tunnel("a/low", {.tail_end = "z", .bandwidth_mbps = 1000});
  set_drain({DrainKind::kLink, "az2"}, true);
  const std::vector<ReplicaView> replicas = get_status("t").replicas;
  for (const ReplicaView& replica : replicas) {
    apply_action(KillRouterAction{replica.name});
  }
  restart_router("t", DiskChoice::kEmpty);
  run_for(10s);

  EXPECT_EQ(get_outcome(put_tunnel("a/equal", {.tail_end = "z", .bandwidth_mbps = 600})),
            "refused: insufficient_bandwidth");
  EXPECT_EQ(get_outcome(put_tunnel("a/high", {.tail_end = "z", .bandwidth_mbps = 600, .priority = 0})), "ok");

  for (const ReplicaView& replica : replicas) {
    apply_action(StartRouterAction{replica.name});
  }
}

// The record of "bz2" waits for "bz3", which stays down.
TEST_F(LateRecords, OfAReturnedLinkCauseNoPreemption) {
  start_network({{"ab", 2000}, {"bz"}, {"bz2", 1000, 20}, {"bz3", 100, 30}});
  add_tunnel("a/low", {.tail_end = "z", .bandwidth_mbps = 800});
  cut_link("bz2");
  cut_link("bz3");
  wait_for_convergence();
  repair_link("bz2");
  while (!get_link("bz2").is_up) {
    run_for(1ms);
  }

  add_tunnel("a/high", {.tail_end = "z", .bandwidth_mbps = 800, .priority = 0});

  EXPECT_EQ(get_down_count("a/low"), 0);
}

// Damping holds "cz" down for 3 s. The parameter is the number of leaves: queries confirm a refusal among few
// routers, and a poll among many.
class DampedLink : public Scenario, public testing::WithParamInterface<int> {
 protected:
  void start_with_flaps(std::vector<ScenarioLink> links = {}) {
    links.insert(links.begin(), {{"cz"}, {"ab"}, {"bc"}});
    for (int index = 0; index < GetParam(); ++index) {
      links.push_back({"a_west" + std::to_string(index)});
      links.push_back({"z_east" + std::to_string(index)});
    }
    start_network(links);
    for (int index = 0; index < 4; ++index) {
      cut_link("cz");
      run_for(10ms);
      repair_link("cz");
      run_for(3500ms);
    }
    cut_link("cz");
    run_for(10ms);
  }

  const TunnelSpec spec{.tail_end = "z", .bandwidth_mbps = 500};
};

TEST_P(DampedLink, RefusesNoRequestForATailEndBehindIt) {
  start_with_flaps();
  repair_link("cz");

  const PendingReply request = submit_put("a/t", spec);
  run_for(1s);

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"previewed", spec})), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(request)), "ok");
}

TEST_P(DampedLink, RefusesNoRequestThatNeedsItsBandwidth) {
  start_with_flaps({{"cz2"}});
  add_tunnel("c/filler", {.tail_end = "z", .bandwidth_mbps = 1000});
  repair_link("cz");

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "ok");
}

// "cz" is the first link of c, about which a refusal asks to learn all links of c.
TEST_P(DampedLink, DelaysNoRefusalThatItCannotHelp) {
  start_with_flaps({{"bx"}});
  cut_link("bx");
  repair_link("cz");

  const PendingReply unreachable = submit_put("a/far", {.tail_end = "x", .bandwidth_mbps = 1});
  const PendingReply too_large = submit_put("a/large", {.tail_end = "c", .bandwidth_mbps = 2000});
  run_for(2100ms);

  EXPECT_EQ(get_outcome(unreachable->value_or(Done{})), "refused: unreachable");
  EXPECT_EQ(get_outcome(too_large->value_or(Done{})), "refused: exceeds_capacity");
}

TEST_P(DampedLink, DelaysNoRefusalWhileItIsCut) {
  start_with_flaps();
  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "refused: unreachable");

  repair_link("cz");
  cut_link("cz", CutMode::kOneWay);

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "refused: unreachable");
  repair_link("cz");
}

INSTANTIATE_TEST_SUITE_P(LeafCounts, DampedLink, testing::Values(3, 40));

using LongLinks = Scenario;

TEST_F(LongLinks, SrlgThatTheFarEndHasRemovedRefusesNothing) {
  start_network({{.name = "ab", .delay = 150ms}, {"bc"}, {.name = "cd", .srlgs = {"duct"}}});
  const auto set_far_end_srlgs = [this](const std::vector<std::string>& srlgs) {
    RouterSettings settings = get_simulator().get_settings("b");
    std::ranges::find(settings.links, "ab", &LinkSettings::name)->srlgs = srlgs;
    ASSERT_EQ(get_outcome(run_command("b", Reconfigure{settings})), "ok");
  };
  set_far_end_srlgs({"duct"});
  wait_for_convergence();
  set_far_end_srlgs({});
  const TunnelSpec spec{.tail_end = "c", .bandwidth_mbps = 10, .constraints = {.exclude_srlgs = {"duct"}}};

  const PendingReply preview = submit_command("a", PreviewTunnel{"t", spec});

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(preview)), "ok");
}

// Only the new link "cy" gives a path of 4 links from a to z. Its ends are 300 ms from a.
class NewLink : public Scenario {
 protected:
  void start_without_new_link(std::vector<ScenarioLink> links = {}) {
    links.insert(
        links.end(),
        {{.name = "ab", .delay = 150ms}, {.name = "bc", .delay = 150ms}, {"cd"}, {"dy"}, {"cy"}, {"yz"}});
    start_network(links);
    remove_new_link();
  }

  void remove_new_link() {
    for (const char* router : {"c", "y"}) {
      RouterSettings reduced = complete_settings[router] = get_simulator().get_settings(router);
      std::erase_if(reduced.links, [](const LinkSettings& link) { return link.name == "cy"; });
      ASSERT_EQ(get_outcome(run_command(router, Reconfigure{reduced})), "ok");
    }
    run_for(15s);
  }

  void add_new_link() {
    for (const auto& [router, complete] : complete_settings) {
      ASSERT_EQ(get_outcome(run_command(router, Reconfigure{complete})), "ok");
    }
    run_for(20ms);
    ASSERT_TRUE(get_link("cy").is_up);
  }

  std::map<std::string, RouterSettings> complete_settings;
  const TunnelSpec spec{.tail_end = "z", .bandwidth_mbps = 10, .constraints = {.max_hops = 4}};
};

TEST_F(NewLink, AdmitsARequestBeforeItsRecordsArrive) {
  start_without_new_link();
  add_new_link();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "ok");
}

TEST_F(NewLink, AdmitsAPreviewBeforeItsRecordsArrive) {
  start_without_new_link();
  add_new_link();

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", spec})), "ok");
}

TEST_F(NewLink, AdmitsARequestAcrossLinksThatAreSlowerThanTheyDeclare) {
  allow_violations("link_delay_exceeded");
  start_without_new_link();
  for (const char* router : {"a", "b", "c"}) {
    RouterSettings settings = get_simulator().get_settings(router);
    std::ranges::for_each(settings.links, [](LinkSettings& link) { link.delay = {}; });
    ASSERT_EQ(get_outcome(run_command(router, Reconfigure{settings})), "ok");
  }
  std::ranges::for_each(complete_settings["c"].links, [](LinkSettings& link) { link.delay = {}; });
  run_for(2s);
  add_new_link();

  EXPECT_EQ(get_outcome(put_tunnel("a/t", spec)), "ok");
}

// Only "cy" gives a path of 5 links. Its records cross 340 ms of undeclared delay, while z replies at once.
TEST_F(NewLink, AdmitsARequestAndAPreviewAmongManyRouters) {
  allow_violations("link_delay_exceeded");
  std::vector<ScenarioLink> links{{"cd"}, {"dy"}, {"cy"}, {"ap"}, {"pq"}, {"qr"}, {"rs"}, {"st"}, {"tz"}};
  for (const char* name : {"ab", "bc", "xy", "xz"}) {
    links.push_back({.name = name, .metric = 1000, .delay = 170ms});
  }
  for (int index = 0; index < 70; ++index) {
    links.push_back({"a_leaf" + std::to_string(index)});
  }
  start_network(links);
  remove_new_link();
  const auto clear_delays = [](RouterSettings& settings) {
    std::ranges::for_each(settings.links, [](LinkSettings& link) { link.delay = {}; });
  };
  for (const char* router : {"a", "b", "c", "x", "y", "z"}) {
    RouterSettings settings = get_simulator().get_settings(router);
    clear_delays(settings);
    ASSERT_EQ(get_outcome(run_command(router, Reconfigure{settings})), "ok");
  }
  clear_delays(complete_settings["c"]);
  clear_delays(complete_settings["y"]);
  run_for(2s);
  add_new_link();
  const TunnelSpec bounded{.tail_end = "z", .bandwidth_mbps = 10, .constraints = {.max_hops = 5}};

  const PendingReply preview = submit_command("a", PreviewTunnel{"t", bounded});

  EXPECT_EQ(get_outcome(put_tunnel("a/t", bounded)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(preview)), "ok");
}

// While another link of a router is down, its record of a new link waits for that one.
TEST_F(NewLink, AdmitsAPreviewBeforeItsRecordsAreOriginated) {
  start_without_new_link({{"cd2"}, {"dy2"}, {"yz2"}});
  cut_link("cd2");
  cut_link("yz2");
  run_for(5s);
  add_new_link();

  EXPECT_EQ(
      get_outcome(run_command(
          "b", PreviewTunnel{"t", {.tail_end = "z", .bandwidth_mbps = 10, .constraints = {.max_hops = 3}}})),
      "ok");
}

TEST_F(LongLinks, ConcurrentRequestsSpreadOverParallelLinksInTime) {
  const std::string_view head_ends = "abcdefgh";
  std::vector<ScenarioLink> links{{.name = "mn", .capacity_mbps = 10'000, .delay = 150ms},
                                  {.name = "no", .capacity_mbps = 10'000, .delay = 150ms}};
  for (const char head_end : head_ends) {
    links.push_back({.name = {head_end, 'm'}, .delay = 150ms});
    links.push_back({.name = {'o', 'z', head_end}, .metric = 10U + (head_end - 'a')});
  }
  start_network(links);
  wait_for_convergence();

  for (const Constraints& constraints : {Constraints{}, Constraints{.explicit_hops = {{"n", false}}}}) {
    std::vector<PendingReply> replies;
    for (const char head_end : head_ends) {
      replies.push_back(submit_put(head_end + std::string("/t"),
                                   {.tail_end = "z", .bandwidth_mbps = 600, .constraints = constraints}));
    }

    for (const PendingReply& reply : replies) {
      EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
    }
    get_network().check_release_of_all_tunnels();
  }
}

TEST_F(LongLinks, ConcurrentRequestsSpreadOverParallelLinksOfVeryDifferentMetrics) {
  const std::string_view head_ends = "abcdefgh";
  std::vector<ScenarioLink> links{{.name = "mn", .capacity_mbps = 10'000, .delay = 150ms},
                                  {.name = "no", .capacity_mbps = 10'000, .delay = 150ms}};
  for (const char head_end : head_ends) {
    links.push_back({.name = {head_end, 'm'}, .delay = 150ms});
    links.push_back({.name = {'o', 'z', head_end}, .metric = 500U << static_cast<unsigned>(head_end - 'a')});
  }
  start_network(links);
  wait_for_convergence();

  std::vector<PendingReply> replies;
  for (const char head_end : head_ends) {
    replies.push_back(submit_put(head_end + std::string("/t"), {.tail_end = "z", .bandwidth_mbps = 600}));
  }

  for (const PendingReply& reply : replies) {
    EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  }
}

// Eight protected requests race for the parallel links from o to z. Each standby path crosses x.
class ProtectedHerd : public Scenario {
 protected:
  std::vector<std::string> run_requests(std::vector<ScenarioLink> links) {
    const std::string_view head_ends = "abcdefgh";
    links.insert(links.end(), {{.name = "mn", .capacity_mbps = 10'000, .delay = 150ms},
                               {.name = "no", .capacity_mbps = 10'000, .delay = 150ms},
                               {.name = "xz", .capacity_mbps = 10'000, .metric = 2000, .delay = 150ms}});
    for (const char head_end : head_ends) {
      links.push_back({.name = {head_end, 'm'}, .delay = 150ms});
      links.push_back({.name = {head_end, 'x'}, .metric = 100'000, .delay = 150ms});
      links.push_back(
          {.name = {'o', 'z', head_end}, .metric = 500U << static_cast<unsigned>(head_end - 'a')});
    }
    start_network(links);
    wait_for_convergence();
    std::vector<PendingReply> replies;
    for (const char head_end : head_ends) {
      replies.push_back(
          submit_put(head_end + std::string("/t"),
                     {.tail_end = "z", .bandwidth_mbps = 600, .protection = Protection::kStandby}));
    }
    std::vector<std::string> outcomes(replies.size());
    std::ranges::transform(replies, outcomes.begin(),
                           [this](const PendingReply& reply) { return get_outcome(wait_for_reply(reply)); });
    return outcomes;
  }
};

TEST_F(ProtectedHerd, SpreadsOverParallelLinksInTime) {
  EXPECT_THAT(run_requests({}), testing::Each("ok"));
}

// The checkers find a pair that shares x. See journal/bugs/concurrent_requests_herd_on_long_links.md.
TEST_F(ProtectedHerd, AcceptsNoDetourOntoTheOtherPath) {
  allow_violations("no fault explains the error timeout");

  EXPECT_THAT(run_requests({{.name = "ox", .capacity_mbps = 10'000}}),
              testing::Each(testing::AnyOf("ok", "timeout")));
}

TEST_F(LongLinks, TunnelThatBreaksItsDiversityWaitsForTheResizeOfItsPartner) {
  start_network({{"ab"},
                 {.name = "bz", .delay = 150ms},
                 {.name = "ac", .metric = 20, .srlgs = {"duct"}},
                 {.name = "cz", .delay = 150ms},
                 {.name = "ad", .metric = 50},
                 {.name = "dz", .delay = 150ms}});
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 100});
  add_tunnel("a/q", {.tail_end = "z",
                     .bandwidth_mbps = 100,
                     .constraints = {.explicit_hops = {{"c", false}}, .diverse_from = "p"}});
  wait_for_convergence();
  const PendingReply resize = submit_put("a/p", {.tail_end = "z", .bandwidth_mbps = 200});
  run_for(50ms);

  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {"duct"}; })), "ok");
  run_for(2s);

  EXPECT_EQ(get_outcome(wait_for_reply(resize)), "ok");
  EXPECT_EQ(get_down_count("a/q"), 0);
  EXPECT_THAT(get_path("a/p"), ElementsAre("ad", "dz"));
  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

TEST_F(LongLinks, TunnelThatBreaksItsDiversityWaitsForTheSecondAttemptOfItsPartner) {
  start_network({{"ab"},
                 {.name = "be", .delay = 200ms},
                 {.name = "ef", .delay = 200ms},
                 {.name = "fz", .delay = 200ms},
                 {.name = "ac", .metric = 20, .srlgs = {"duct"}},
                 {.name = "cg", .delay = 200ms},
                 {.name = "gh", .delay = 200ms},
                 {.name = "hz", .delay = 200ms},
                 {.name = "ad", .metric = 50},
                 {.name = "di", .delay = 200ms},
                 {.name = "ij", .delay = 200ms},
                 {.name = "jz", .delay = 200ms}});
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 100});
  add_tunnel("a/q", {.tail_end = "z",
                     .bandwidth_mbps = 100,
                     .constraints = {.explicit_hops = {{"c", false}}, .diverse_from = "p"}});
  wait_for_convergence();
  const PendingReply resize = submit_put("a/p", {.tail_end = "z", .bandwidth_mbps = 200});
  run_for(50ms);

  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {"duct"}; })), "ok");
  run_for(4s);

  EXPECT_EQ(get_outcome(wait_for_reply(resize)), "ok");
  EXPECT_EQ(get_down_count("a/q"), 0);
  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

// The resize on the present path of "p" is doomed once the reload arrives, and its Resv would take 1.2 s.
TEST_F(LongLinks, DiversityReturnsWithinOneRoundTripAlthoughThePartnerIsBeingResized) {
  std::vector<ScenarioLink> links{
      {"ab"}, {.name = "ac", .metric = 20, .srlgs = {"duct"}}, {.name = "ad", .metric = 50}};
  for (const char* name : {"be", "ef", "fz", "cg", "gh", "hz", "di", "ij", "jz"}) {
    links.push_back({.name = name, .delay = 200ms});
  }
  start_network(links);
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 100});
  add_tunnel("a/q", {.tail_end = "z",
                     .bandwidth_mbps = 100,
                     .constraints = {.explicit_hops = {{"c", false}}, .diverse_from = "p"}});
  wait_for_convergence();
  submit_put("a/p", {.tail_end = "z", .bandwidth_mbps = 200});
  run_for(50ms);

  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {"duct"}; })), "ok");
  run_for(1500ms);

  EXPECT_THAT(get_path("a/p"), ElementsAre("ad", "di", "ij", "jz"));
  EXPECT_EQ(get_down_count("a/q"), 0);
  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

// The name of each of `routes` lists its routers. Its first link has its delay and SRLGs, and the others take
// 150 ms.
std::vector<ScenarioLink> make_long_links(std::initializer_list<ScenarioLink> routes) {
  std::vector<ScenarioLink> links;
  for (const ScenarioLink& route : routes) {
    for (std::size_t index = 0; index + 1 < route.name.size(); ++index) {
      links.push_back({.name = route.name.substr(index, 2),
                       .metric = route.metric,
                       .delay = index == 0 ? route.delay : 150ms,
                       .srlgs = index == 0 ? route.srlgs : std::vector<std::string>()});
    }
  }
  return links;
}

TEST_F(LongLinks, TunnelThatBreaksItsDiversityWaitsForThePreemptionOfItsPartner) {
  start_network(make_long_links(
      {{"abefgz"}, {.name = "achijz", .metric = 20, .srlgs = {"duct"}}, {.name = "adklmz", .metric = 50}}));
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 100, .priority = 3});
  add_tunnel("a/victim",
             {.tail_end = "z", .bandwidth_mbps = 950, .constraints = {.explicit_hops = {{"d", false}}}});
  add_tunnel("a/q", {.tail_end = "z",
                     .bandwidth_mbps = 100,
                     .constraints = {.explicit_hops = {{"c", false}}, .diverse_from = "p"}});
  wait_for_convergence();
  const PendingReply resize = submit_put("a/p", {.tail_end = "z", .bandwidth_mbps = 200, .priority = 3});
  run_for(50ms);

  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {"duct"}; })), "ok");
  run_for(6s);

  EXPECT_EQ(get_outcome(wait_for_reply(resize)), "ok");
  EXPECT_EQ(get_down_count("a/q"), 0);
  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

// "diverse" needs the path of "partner", and the bandwidth of "victim".
class PreemptionWithPartnerMove : public Scenario {
 protected:
  void start_with_timeout(Duration request_timeout) {
    start_network(make_long_links({{.name = "abcdt", .delay = 150ms},
                                   {.name = "axyzt", .metric = 50, .delay = 150ms, .srlgs = {"s"}}}),
                  {.timers = {.request_timeout = request_timeout}});
    add_tunnel("a/partner", {.tail_end = "t", .bandwidth_mbps = 100, .priority = 0});
    add_tunnel("a/victim", {.tail_end = "t", .bandwidth_mbps = 800, .constraints = {.exclude_srlgs = {"s"}}});
    wait_for_convergence();
  }

  const TunnelSpec spec{.tail_end = "t",
                        .bandwidth_mbps = 500,
                        .priority = 1,
                        .constraints = {.exclude_srlgs = {"s"}, .diverse_from = "partner"}};
};

TEST_F(PreemptionWithPartnerMove, FitsIntoOneRequestOnLongLinks) {
  start_with_timeout(5s);

  EXPECT_EQ(get_outcome(put_tunnel("a/diverse", spec)), "ok");
}

TEST_F(PreemptionWithPartnerMove, KeepsThePartnersMoveForTheRepeatOfARequestThatTimedOut) {
  start_with_timeout(4100ms);
  ASSERT_EQ(get_outcome(put_tunnel("a/diverse", spec)), "timeout");
  run_for(5s);

  EXPECT_THAT(get_path("a/partner"), ElementsAre("ax", "xy", "yz", "zt"));
  EXPECT_EQ(get_outcome(put_tunnel("a/diverse", spec)), "ok");
}

TEST_F(PreemptionWithPartnerMove, ReturnsThePartnerOfARequestThatTimedOutAndIsNotRepeated) {
  start_with_timeout(4100ms);
  ASSERT_EQ(get_outcome(put_tunnel("a/diverse", spec)), "timeout");
  ASSERT_THAT(get_path("a/partner"), ElementsAre("ax", "xy", "yz", "zt"));

  wait_for_convergence();

  EXPECT_THAT(get_path("a/partner"), ElementsAre("ab", "bc", "cd", "dt"));
  EXPECT_TRUE(get_tunnel("a/victim").is_up);
}

TEST_F(LongLinks, TunnelThatIsPreemptedDuringItsResizeReturnsOnAnotherPath) {
  start_network({{.name = "am", .delay = 150ms},
                 {.name = "mb", .delay = 150ms},
                 {"bz"},
                 {.name = "ac", .metric = 50, .delay = 150ms},
                 {"cz"}});
  add_tunnel("a/low", {.tail_end = "z", .bandwidth_mbps = 600});
  wait_for_convergence();
  const PendingReply preemption = submit_put(
      "b/high", {.tail_end = "z", .bandwidth_mbps = 800, .priority = 0, .constraints = {.max_hops = 1}});
  while (!get_link("bz").claims && !preemption->has_value()) {
    run_for(10ms);
  }

  const PendingReply resize = submit_put("a/low", {.tail_end = "z", .bandwidth_mbps = 500});
  run_for(1500ms);

  EXPECT_THAT(get_path("a/low"), ElementsAre("ac", "cz"));
  EXPECT_EQ(get_outcome(wait_for_reply(resize)), "ok");
  EXPECT_EQ(get_outcome(wait_for_reply(preemption)), "ok");
}

TEST_F(LongLinks, PreviewMovesAPartnerThatIsBeingResized) {
  start_network({{"ab"},
                 {.name = "bc", .delay = 150ms},
                 {.name = "ad", .metric = 50, .srlgs = {"duct"}},
                 {.name = "dc", .delay = 150ms},
                 {"bz"}});
  add_tunnel("a/partner", {.tail_end = "c", .bandwidth_mbps = 100});
  for (Mbps bandwidth_mbps = 101; bandwidth_mbps < 106; ++bandwidth_mbps) {
    submit_put("a/partner", {.tail_end = "c", .bandwidth_mbps = bandwidth_mbps});
  }
  run_for(50ms);
  const TunnelSpec spec{.tail_end = "z",
                        .bandwidth_mbps = 100,
                        .constraints = {.exclude_srlgs = {"duct"}, .diverse_from = "partner"}};

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"t", spec})), "ok");
}

TEST_F(LongLinks, TunnelWithoutAnyPermittedPathDoesNotWaitForItsPartner) {
  start_network(
      {{"ab"}, {"bz"}, {.name = "ac", .metric = 20, .srlgs = {"duct"}}, {.name = "cz", .delay = 150ms}});
  add_tunnel("a/t", {.tail_end = "z", .bandwidth_mbps = 100, .constraints = {.exclude_srlgs = {"duct"}}});
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 100, .constraints = {.diverse_from = "t"}});
  wait_for_convergence();
  submit_put("a/p", {.tail_end = "z", .bandwidth_mbps = 200, .constraints = {.diverse_from = "t"}});
  run_for(10ms);

  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {"duct"}; })), "ok");
  run_for(100ms);

  EXPECT_FALSE(get_tunnel("a/t").is_up);
  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.srlgs = {}; })), "ok");
}

}  // namespace
}  // namespace pomona
