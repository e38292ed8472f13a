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

  void add_rival(std::string_view tunnel, const std::string& tail_end) {
    add_tunnel(tunnel,
               {.tail_end = tail_end, .bandwidth_mbps = 450, .priority = 0, .constraints = {.max_hops = 1}});
  }

  void expect_outcome_of_preview_and_request(const std::string& expected_outcome) {
    EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"backup", backup, primary})), expected_outcome);
    add_tunnel("a/primary", primary);
    EXPECT_EQ(get_outcome(put_tunnel("a/backup", backup)), expected_outcome);
  }

  TunnelSpec primary{.tail_end = "z", .bandwidth_mbps = 100, .priority = 0};
  TunnelSpec backup{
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

TEST_F(TrappedPartner, MovesFirstIfTheRequestNeedsItsBandwidth) {
  cut_link("az");
  primary.bandwidth_mbps = backup.bandwidth_mbps = 600;
  add_tunnel("a/primary", primary);
  wait_for_convergence();

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"backup", backup})), "ok");
  add_tunnel("a/backup", backup);

  EXPECT_EQ(get_events("a/primary").size(), 2);
}

TEST_F(TrappedPartner, DoesNotMoveFirstForBandwidthThatIsAlreadyTaken) {
  cut_link("az");
  primary.bandwidth_mbps = 500;
  backup.bandwidth_mbps = 600;
  add_tunnel("a/primary", primary);
  add_rival("a/other", "c");
  wait_for_convergence();
  add_rival("b/other", "z");

  EXPECT_EQ(get_outcome(put_tunnel("a/backup", backup)), "refused: diversity");
  EXPECT_EQ(get_events("a/primary").size(), 1);
}

TEST_F(TrappedPartner, MovesBackIfARivalTakesTheRoom) {
  cut_link("az");
  primary.bandwidth_mbps = 500;
  backup.bandwidth_mbps = 600;
  add_tunnel("a/primary", primary);
  add_rival("b/other", "z");
  wait_for_convergence();
  const PendingReply reply = submit_put("a/backup", backup);
  run_for(6ms);

  add_rival("a/rival", "c");

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: diversity");
  EXPECT_EQ(get_events("a/primary").size(), 3);
  EXPECT_THAT(get_path("a/primary"), ElementsAre("ab", "bc", "cz"));
}

TEST_F(TrappedPartner, MovesBackIfTheRequestLosesItsPathDuringTheMove) {
  cut_link("az");
  primary.constraints.explicit_hops = {{"c", false}};
  add_tunnel("a/primary", primary);
  wait_for_convergence();
  const PendingReply reply = submit_put("a/backup", backup);
  while (!reply->has_value() && get_link("ac").reserved_mbps == 0) {
    run_for(100us);
  }
  ASSERT_EQ(get_link("bz").reserved_mbps, 100);

  cut_link("bz");

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: diversity");
  EXPECT_THAT(get_path("a/primary"), ElementsAre("ab", "bc", "cz"));
}

// "primary" runs over b, and all its backups over y. It is too large for the paths over v and w.
class SeveralPartners : public Scenario {
 protected:
  void start_with_backups(const std::vector<Mbps>& backups_mbps, Mbps primary_mbps = 400) {
    start_network({{"ab"},
                   {"bt"},
                   {.name = "ay", .metric = 20},
                   {.name = "yt", .metric = 20},
                   {.name = "av", .capacity_mbps = 300, .metric = 30},
                   {.name = "vt", .metric = 30},
                   {.name = "aw", .capacity_mbps = 200, .metric = 40},
                   {.name = "wt", .metric = 40}});
    primary = {.tail_end = "t", .bandwidth_mbps = primary_mbps, .priority = 0};
    add_tunnel("a/primary", primary);
    for (const Mbps bandwidth_mbps : backups_mbps) {
      add_tunnel(backups.emplace_back("a/backup" + std::to_string(backups.size())),
                 {.tail_end = "t",
                  .bandwidth_mbps = bandwidth_mbps,
                  .priority = 0,
                  .constraints = {.diverse_from = "primary"}});
      ASSERT_THAT(get_path(backups.back()), ElementsAre("ay", "yt"));
    }
    wait_for_convergence();
    primary.constraints.explicit_hops = {{"y", false}};
  }

  void expect_primary_over_y() {
    EXPECT_THAT(get_path("a/primary"), ElementsAre("ay", "yt"));
    for (const std::string& backup : backups) {
      EXPECT_EQ(get_down_count(backup), 0) << backup;
    }
  }

  TunnelSpec primary;
  std::vector<std::string> backups;
};

TEST_F(SeveralPartners, AllMoveForARequest) {
  start_with_backups({100, 100});

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"primary", primary})), "ok");
  add_tunnel("a/primary", primary);

  expect_primary_over_y();
}

// Both backups cross "ay", which the primary needs. "first" can only leave over "bt", which "second" fills.
class DependentPartners : public Scenario {
 protected:
  void SetUp() override {
    start_network({{"ay", 2000},
                   {"yt"},
                   {"yb"},
                   {"bt"},
                   {.name = "ab", .metric = 100},
                   {.name = "av", .capacity_mbps = 600, .metric = 200},
                   {"vt"},
                   {.name = "at", .capacity_mbps = 100}});
    add_tunnel("a/primary", primary);
    add_tunnel("a/first",
               {.tail_end = "t", .bandwidth_mbps = 700, .constraints = {.diverse_from = "primary"}});
    add_tunnel("a/second",
               {.tail_end = "t", .bandwidth_mbps = 600, .constraints = {.diverse_from = "primary"}});
    wait_for_convergence();
    ASSERT_THAT(get_path("a/first"), ElementsAre("ay", "yt"));
    ASSERT_THAT(get_path("a/second"), ElementsAre("ay", "yb", "bt"));
    primary.constraints.explicit_hops = {{"y", true}, {"t", true}};
  }

  TunnelSpec primary{.tail_end = "t", .bandwidth_mbps = 100};
};

TEST_F(DependentPartners, MoveOneAfterTheOther) {
  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"primary", primary})), "ok");

  add_tunnel("a/primary", primary);

  EXPECT_THAT(get_path("a/first"), ElementsAre("ab", "bt"));
  EXPECT_THAT(get_path("a/second"), ElementsAre("av", "vt"));
  EXPECT_EQ(get_down_count("a/first") + get_down_count("a/second"), 0);
}

TEST_F(DependentPartners, StayIfTheReleasedBandwidthIsTooLittle) {
  add_tunnel("b/filler", {.tail_end = "t", .bandwidth_mbps = 400, .constraints = {.max_hops = 1}});
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel("a/primary", primary)), "refused: diversity");

  EXPECT_EQ(get_events("a/second").size(), 1);
}

TEST_F(SeveralPartners, AllMoveForARestoration) {
  start_with_backups(std::vector<Mbps>(50, 10));

  cut_link("bt");
  run_for(200ms);

  expect_primary_over_y();
}

TEST_F(SeveralPartners, AllMoveFirstIfTheirBandwidthIsNeeded) {
  start_with_backups({100, 100, 100}, 950);

  cut_link("bt");
  run_for(200ms);

  expect_primary_over_y();
}

TEST_F(SeveralPartners, GetPathsThatFitTogether) {
  start_with_backups({100, 150, 200, 50});

  add_tunnel("a/primary", primary);

  expect_primary_over_y();
}

TEST_F(SeveralPartners, AllSwapIfOnlyThePresentPathHoldsThem) {
  start_with_backups({400, 400}, 100);

  add_tunnel("a/primary", primary);

  expect_primary_over_y();
}

TEST_F(SeveralPartners, NoneMovesIfTheyDoNotAllFitElsewhere) {
  start_with_backups({250, 250}, 100);
  add_tunnel("b/bulk",
             {.tail_end = "t", .bandwidth_mbps = 800, .priority = 0, .constraints = {.max_hops = 1}});
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel("a/primary", primary)), "refused: diversity");

  EXPECT_EQ(get_events(backups[0]).size() + get_events(backups[1]).size(), 2);
}

TEST_F(SeveralPartners, AllMoveBackIfTheRequestIsRefused) {
  start_with_backups({100, 100}, 950);
  const PendingReply reply = submit_put("a/primary", primary);
  while (!reply->has_value() && get_link("av").reserved_mbps == 0) {
    run_for(100us);
  }

  add_tunnel("y/rival",
             {.tail_end = "t", .bandwidth_mbps = 500, .priority = 0, .constraints = {.max_hops = 1}});

  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "refused: diversity");
  for (const std::string& backup : backups) {
    EXPECT_EQ(get_events(backup).size(), 3);
    EXPECT_THAT(get_path(backup), ElementsAre("ay", "yt"));
  }
}

using DrainedPartners = Scenario;

TEST_F(DrainedPartners, RestorationMovesItsPartnerRatherThanUseADrainedLink) {
  start_network({{"ab1"},
                 {.name = "ab2", .metric = 20},
                 {.name = "ab3", .capacity_mbps = 100, .metric = 30},
                 {.name = "ab4", .metric = 40}});
  add_tunnel("a/primary", {.tail_end = "b", .bandwidth_mbps = 100});
  add_tunnel("a/backup",
             {.tail_end = "b", .bandwidth_mbps = 500, .constraints = {.diverse_from = "primary"}});
  set_drain({DrainKind::kLink, "ab4"}, true);

  cut_link("ab2");
  run_for(1s);
  EXPECT_THAT(get_path("a/backup"), ElementsAre("ab1"));

  cut_link("ab1");
  run_for(1s);
  EXPECT_THAT(get_path("a/backup"), ElementsAre("ab4"));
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

TEST_F(UnsavedPartner, GetsItsPathBeforeTheTunnelThatNamesIt) {
  const PendingReply primary =
      submit_put("a/primary", {.tail_end = "b", .bandwidth_mbps = 1, .constraints = {.max_hops = 1}});

  add_tunnel("a/backup", {.tail_end = "b", .bandwidth_mbps = 2, .constraints = {.diverse_from = "primary"}});

  EXPECT_EQ(get_outcome(wait_for_reply(primary)), "ok");
}

TEST_F(UnsavedPartner, TunnelThatWaitsForItReservesNothing) {
  fill_network();
  submit_put("a/primary", {.tail_end = "d", .bandwidth_mbps = 100});
  submit_put("a/backup",
             {.tail_end = "b", .bandwidth_mbps = 900, .constraints = {.diverse_from = "primary"}});

  run_for(1s);

  EXPECT_EQ(get_link("ab").reserved_mbps, 0);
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

// A reload puts "ab2" into the SRLG of "ab", which carries "backup". The tunnel that it names has no
// constraints.
class MergedRisks : public Scenario {
 protected:
  void start_with_backup(Mbps primary_mbps, Mbps backup_mbps) {
    start_network({{.name = "ab1", .capacity_mbps = 100, .metric = 1},
                   {.name = "ab", .metric = 5, .srlgs = {"duct"}},
                   {.name = "ab2", .capacity_mbps = 500},
                   {.name = "ab3", .capacity_mbps = 500, .metric = 20}});
    add_tunnel("a/primary", {.tail_end = "b", .bandwidth_mbps = 100});
    add_tunnel("a/backup",
               {.tail_end = "b", .bandwidth_mbps = backup_mbps, .constraints = {.diverse_from = "primary"}});
    ASSERT_EQ(get_outcome(resize_tunnel("a/primary", primary_mbps)), "ok");
    wait_for_convergence();
  }

  void set_srlgs(const std::vector<std::string>& srlgs) {
    ASSERT_EQ(get_outcome(reconfigure_link("ab2", [&](LinkSettings& link) { link.srlgs = srlgs; })), "ok");
  }
};

TEST_F(MergedRisks, DuringTheCommitOfAResizeMoveThePartnerAfterwards) {
  start_with_backup(100, 100);
  get_network().set_disk_health("a", DiskHealth::kStalled);
  const PendingReply reply = submit_put("a/primary", {.tail_end = "b", .bandwidth_mbps = 200});
  run_for(100ms);
  set_srlgs({"duct"});
  run_for(3500ms);

  get_network().set_disk_health("a", DiskHealth::kHealthy);
  ASSERT_THAT(get_tunnel_result(wait_for_reply(reply)).tunnel.path, ElementsAre("ab2"));
  run_for(100ms);

  EXPECT_THAT(get_path("a/backup"), ElementsAre("ab1"));
  set_srlgs({});
}

TEST_F(MergedRisks, MoveThePartnerOfATunnelThatFitsNowhereElse) {
  start_with_backup(200, 900);

  set_srlgs({"duct"});
  run_for(1s);

  EXPECT_THAT(get_path("a/primary"), ElementsAre("ab3"));
  EXPECT_EQ(get_down_count("a/backup") + get_down_count("a/primary"), 0);
  set_srlgs({});
}

// "primary" is on "ab" and "backup" on the only other path, which "primary" must take to avoid "leased".
class SwappingPartners : public Scenario {
 protected:
  void start_with_pair(Mbps primary_mbps, Mbps backup_mbps) {
    start_network({{.name = "ab", .admin_groups = {"leased"}}, {"ac"}, {"cb"}});
    primary.bandwidth_mbps = primary_mbps;
    add_tunnel("a/primary", primary);
    add_tunnel("a/backup",
               {.tail_end = "b", .bandwidth_mbps = backup_mbps, .constraints = {.diverse_from = "primary"}});
    wait_for_convergence();
    primary.constraints.exclude_admin_groups = {"leased"};
  }

  void expect_paths(const LinkNames& primary_path, const LinkNames& backup_path) {
    EXPECT_EQ(get_path("a/primary"), primary_path);
    EXPECT_EQ(get_path("a/backup"), backup_path);
    EXPECT_EQ(get_down_count("a/primary") + get_down_count("a/backup"), 0);
  }

  TunnelSpec primary{.tail_end = "b", .priority = 0};
};

TEST_F(SwappingPartners, SwitchInOneStepForAChange) {
  start_with_pair(500, 500);

  EXPECT_EQ(get_outcome(run_command("a", PreviewTunnel{"primary", primary})), "ok");
  EXPECT_EQ(get_outcome(put_tunnel("a/primary", primary)), "ok");

  expect_paths({"ac", "cb"}, {"ab"});
}

TEST_F(SwappingPartners, TakeTheStandbyPathOfAChangeThatEndsTheProtection) {
  start_network({{.name = "az1", .capacity_mbps = 600, .srlgs = {"first"}},
                 {.name = "az2", .capacity_mbps = 1400, .metric = 30, .srlgs = {"second"}},
                 {.name = "az3", .capacity_mbps = 1400, .metric = 20, .srlgs = {"third"}}});
  const Constraints only_third{.exclude_srlgs = {"first", "second"}};
  add_tunnel("a/primary", {.tail_end = "z",
                           .bandwidth_mbps = 500,
                           .priority = 4,
                           .constraints = {.exclude_srlgs = {"third"}},
                           .protection = Protection::kStandby});
  add_tunnel(
      "a/backup",
      {.tail_end = "z", .bandwidth_mbps = 900, .priority = 2, .constraints = {.diverse_from = "primary"}});
  add_tunnel("a/victim", {.tail_end = "z", .bandwidth_mbps = 500, .constraints = only_third});
  wait_for_convergence();

  add_tunnel("a/primary", {.tail_end = "z", .bandwidth_mbps = 100, .priority = 4, .constraints = only_third});

  expect_paths({"az3"}, {"az2"});
  EXPECT_THAT(get_tunnel("a/primary").standby_path, testing::IsEmpty());
  EXPECT_LE(get_down_count("a/victim"), 1);
}

TEST_F(SwappingPartners, SwitchForAChangeThatPreempts) {
  start_with_pair(300, 100);
  add_tunnel("c/bulk", {.tail_end = "b", .bandwidth_mbps = 900, .constraints = {.max_hops = 1}});
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel("a/primary", primary)), "ok");

  expect_paths({"ac", "cb"}, {"ab"});
}

TEST_F(SwappingPartners, SwitchWhenAReloadBreaksAConstraint) {
  start_with_pair(100, 100);
  ASSERT_EQ(get_outcome(put_tunnel("a/primary", primary)), "ok");
  ASSERT_EQ(get_outcome(reconfigure_link("ab", [](LinkSettings& link) { link.admin_groups = {}; })), "ok");

  ASSERT_EQ(get_outcome(reconfigure_link("cb", [](LinkSettings& link) { link.admin_groups = {"leased"}; })),
            "ok");
  run_for(1s);

  expect_paths({"ab"}, {"ac", "cb"});
  std::ignore = reconfigure_link("cb", [](LinkSettings& link) { link.admin_groups = {}; });
}

TEST_F(SwappingPartners, RefusalNamesTheInterruptionIfALinkCannotHoldBoth) {
  primary.priority = kLowestPriority;
  start_with_pair(600, 600);

  for (const Reply& reply :
       {run_command("a", PreviewTunnel{"primary", primary}), put_tunnel("a/primary", primary)}) {
    ASSERT_FALSE(reply);
    EXPECT_EQ(reply.error().code, ErrorCode::kRefused);
    EXPECT_THAT(reply.error().message,
                testing::HasSubstr("could swap paths with backup, but not without an interruption"));
  }
  expect_paths({"ab"}, {"ac", "cb"});
}

TEST_F(SwappingPartners, StayAndReleaseTheirNewPathsIfTheCommitTimesOut) {
  start_with_pair(100, 200);
  get_network().set_disk_health("a", DiskHealth::kStalled);
  const PendingReply reply = submit_put("a/primary", primary);
  run_for(100ms);
  EXPECT_EQ(get_link("ab").reserved_mbps, 300);

  EXPECT_FALSE(wait_for_reply(reply));
  run_for(100ms);

  expect_paths({"ab"}, {"ac", "cb"});
  EXPECT_EQ(get_link("ab").reserved_mbps, 100);
  get_network().set_disk_health("a", DiskHealth::kHealthy);
}

TEST_F(SwappingPartners, StayDiverseIfThePartnerLosesItsNewPathDuringTheCommit) {
  primary.priority = 3;
  start_with_pair(100, 200);
  get_network().set_disk_health("a", DiskHealth::kStalled);
  const PendingReply reply = submit_put("a/primary", primary);
  run_for(100ms);
  cut_link("ab");
  run_for(100ms);

  get_network().set_disk_health("a", DiskHealth::kHealthy);
  std::ignore = wait_for_reply(reply);

  EXPECT_FALSE(get_tunnel("a/primary").is_up);
  EXPECT_THAT(get_path("a/backup"), ElementsAre("ac", "cb"));
}

using LeavingPartner = Scenario;

TEST_F(LeavingPartner, GrowthFitsIntoTheOwnReservationAndThatOfThePartnerThatLeaves) {
  start_network({{"ab"}, {"bz"}, {.name = "ac", .capacity_mbps = 500, .metric = 50}, {"cz"}});
  add_tunnel("a/p", {.tail_end = "z", .bandwidth_mbps = 400});
  add_tunnel("a/q", {.tail_end = "z", .bandwidth_mbps = 400});
  wait_for_convergence();

  EXPECT_EQ(get_outcome(put_tunnel(
                "a/q", {.tail_end = "z", .bandwidth_mbps = 800, .constraints = {.diverse_from = "p"}})),
            "ok");
}

}  // namespace
}  // namespace pomona
