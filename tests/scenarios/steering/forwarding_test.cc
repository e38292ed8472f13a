// The forwarding table, with a lagging switch at each router. The fixture checks that no label leads into
// another tunnel, and that the labels of each up tunnel follow its path.
#include <gtest/gtest-spi.h>

#include "forwarder/flow_table.h"
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

class Forwarding : public Scenario {
 protected:
  // `delays` are those of the forwarders of a, b, c and d.
  void start_diamond(const std::vector<Duration>& delays) {
    start_network(make_diamond());
    get_network().attach_forwarders(delays);
    run_for(1s);
  }

  std::optional<LinkNames> follow_labels(const std::string& name) {
    return get_network().get_switches().follow_labels({"a", name});
  }

  // Sends a packet of a's tunnel `name` each 100 us.
  int count_dropped_packets(Duration duration, const std::string& name = "video") {
    int count = 0;
    for (; duration > Duration{}; duration -= 100us) {
      run_for(100us);
      count += follow_labels(name) ? 0 : 1;
    }
    return count;
  }

  std::vector<ForwardingEntry> get_entries(const std::string& router) {
    std::optional<ForwardingView> table;
    get_simulator().post_input(router, [&](Router& core) { table = core.get_forwarding_table(); });
    run_until_done(get_simulator(), [&] { return table.has_value(); });
    return table->entries;
  }

  // Adds the unverified periods of a's next batch to `periods`.
  void collect_periods() {
    bool is_done = false;
    get_simulator().post_input("a", [&](Router& core) {
      const OutageBatch batch = core.take_outage_batch(false).value();
      for (const UnverifiedPeriod& period : batch.unverified_periods) {
        periods[period.name] = period;
      }
      is_done = true;
    });
    run_until_done(get_simulator(), [&] { return is_done; });
  }

  Duration get_length(const std::string& name) const { return periods.at(name).end - periods.at(name).start; }

  void report_switch(const std::string& router, const std::string& error = "") {
    EXPECT_EQ(get_outcome(run_command(router, ReportSwitch{get_status(router).boot_id, error})), "ok");
  }

  // Returns the flow that the real forwarder makes of `entry`, which has no prefix.
  static openflow::FlowChange make_flow(const ForwardingEntry& entry) {
    FlowTable flows({.host_port = "host"});
    flows.set_entry(entry);
    return flows.take_changes({{"host", 1}, {entry.out_link, 2}}, /*includes_all=*/false).at(0);
  }

  // Whether a frame that `push` has sent matches the flow of `entry` at the next router.
  static bool accepts_frames(const ForwardingEntry& entry, const ForwardingEntry& push) {
    const openflow::Instructions frame = make_flow(push).instructions.value();
    const openflow::Match match = make_flow(entry).match;
    return match.label == frame.pushed_label && (!match.source_mac || match.source_mac == frame.source_mac);
  }

  // a/video loses its path, and needs that of a/partner. `delays` are those of the forwarders of a to e.
  void start_partner_move(const std::vector<Duration>& delays) {
    std::vector<ScenarioLink> links = make_diamond();
    links.push_back({.name = "ae", .metric = 50, .admin_groups = {"red"}});
    links.push_back({.name = "ed", .metric = 50});
    start_network(links);
    get_network().attach_forwarders(delays);
    run_for(1s);
    add_tunnel("a/video",
               {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.exclude_admin_groups = {"red"}}});
    add_tunnel("a/partner",
               {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "video"}});
    wait_for_convergence();
    cut_link("bd");
  }

  // Returns once d has the pop entries of both the old and the new LSP of a/video.
  void start_congestion_move() {
    add_tunnel("a/video", video);
    wait_for_convergence();
    set_load("bd", 950);
    const UnixTime deadline = get_simulator().get_time() + 10s;
    while (get_entries("d").size() < 2) {
      ASSERT_LT(get_simulator().get_time(), deadline);
      run_for(10ms);
    }
  }

  std::map<std::string, UnverifiedPeriod> periods;  // By tunnel.
  const TunnelSpec video{.tail_end = "d", .bandwidth_mbps = 100, .prefixes = {"192.0.2.0/24"}};
};

TEST_F(Forwarding, FirstReadListsPushSwapAndPop) {
  start_network(make_diamond());
  int event_count = 0;
  get_network().set_output_hook([&](const std::string& /*router*/, Output& output) {
    event_count += static_cast<int>(std::ranges::count_if(
        output.events, [](const Event& event) { return std::holds_alternative<ForwardingEvent>(event); }));
  });
  add_tunnel("a/video", video);
  const ForwardingEntry pop = get_entries("d").at(0);
  const ForwardingEntry swap = get_entries("b").at(0);
  const TunnelName name{"a", "video"};
  EXPECT_EQ(pop, (ForwardingEntry{ForwardingAction::kPop, name, {}, pop.in_label}));
  EXPECT_EQ(swap, (ForwardingEntry{ForwardingAction::kSwap, name, {}, swap.in_label, "bd", pop.in_label}));
  EXPECT_THAT(get_entries("a"), ElementsAre(ForwardingEntry{ForwardingAction::kPush, name, video.prefixes, 0,
                                                            "ab", swap.in_label}));
  EXPECT_THAT(get_entries("c"), IsEmpty());
  EXPECT_EQ(event_count, 0);

  EXPECT_EQ(get_outcome(delete_tunnel("a/video")), "ok");
  run_for(100ms);
  EXPECT_EQ(event_count, 3);
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
}

TEST_F(Forwarding, ChangeOfPrefixesKeepsTheLsp) {
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  ForwardingEntry expected = get_entries("a").at(0);
  expected.prefixes = {"10.0.0.0/8", "0.0.0.0/0"};
  EXPECT_EQ(get_outcome(run_command("a", PatchTunnel{"video", {.prefixes = expected.prefixes}})), "ok");
  EXPECT_THAT(get_entries("a"), ElementsAre(expected));
  restart_router("a");
  wait_for_convergence();
  EXPECT_EQ(get_tunnel("a/video").spec.prefixes, expected.prefixes);
}

TEST_F(Forwarding, HeadEndForwardsItsPrefixesWhileItsCensusWaitsForADeadRouter) {
  start_network(make_diamond());
  for (const auto& replicas : std::vector<std::vector<std::string>>{{"b", "d"}, {"b"}}) {
    RouterSettings settings = get_simulator().get_settings("a");
    settings.replicas = replicas;
    ASSERT_EQ(get_outcome(run_command("a", Reconfigure{settings})), "ok");
    run_for(2s);
  }
  TunnelSpec spec = video;
  spec.tail_end = "b";
  add_tunnel("a/video", spec);
  apply_action(KillRouterAction{"c"});
  apply_action(KillRouterAction{"d"});
  restart_router("a");
  run_for(5s);
  EXPECT_THAT(get_status("a").not_ready_reason, testing::HasSubstr("waiting for routers c, d,"));
  EXPECT_THAT(get_entries("a"), ElementsAre(testing::Field(&ForwardingEntry::prefixes, video.prefixes)));
  apply_action(StartRouterAction{"c"});
  apply_action(StartRouterAction{"d"});
}

TEST_F(Forwarding, PrefixesOfADownTunnelAreDropped) {
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  add_tunnel("a/plain", {.tail_end = "d", .bandwidth_mbps = 100});
  cut_link("bd");
  cut_link("cd");
  wait_for_convergence();
  EXPECT_THAT(get_entries("a"),
              ElementsAre(ForwardingEntry{ForwardingAction::kDrop, {"a", "video"}, video.prefixes}));
}

TEST_F(Forwarding, ResizeAndDrainDropNoPacketAlthoughSwitchesLag) {
  start_diamond({20ms, 80ms, 80ms, 150ms});
  add_tunnel("a/video", video);
  run_for(30ms);
  submit_command("a", PatchTunnel{"video", {.bandwidth_mbps = 200}});
  EXPECT_EQ(count_dropped_packets(1s), 0);
  EXPECT_EQ(get_tunnel("a/video").spec.bandwidth_mbps, 200);
  submit_command("b", SetDrain{{DrainKind::kRouter, "b"}, true});
  EXPECT_EQ(count_dropped_packets(3s), 0);
  EXPECT_THAT(follow_labels("video"), Optional(ElementsAre("ac", "cd")));
}

TEST_F(Forwarding, AuditDuringACongestionMoveReportsNoViolation) {
  start_diamond({20ms, 80ms, 80ms, 150ms});
  start_congestion_move();
  get_network().check_forwarding_tables();
  EXPECT_THAT(get_network().get_violations(), IsEmpty());
  EXPECT_THAT(follow_labels("video"), Optional(ElementsAre("ac", "cd")));
}

TEST_F(Forwarding, AuditDuringACongestionMoveReportsAStaleEntry) {
  start_diamond({20ms, 80ms, 80ms, 150ms});
  get_network().set_output_hook([](const std::string& router, Output& output) {
    for (Event& event : output.events) {
      if (auto* change = std::get_if<ForwardingEvent>(&event); change != nullptr && router == "b") {
        change->is_removed = false;
      }
    }
  });
  start_congestion_move();
  get_network().check_forwarding_tables();
  EXPECT_THAT(
      get_network().get_violations(),
      ElementsAre(
          testing::Field(&Violation::message, "the events of b do not add up to its forwarding table"),
          testing::Field(&Violation::message,
                         "the forwarding tables have 4 entries of a/video, but its labels pass 3")));
  allow_violations("forwarding table");
}

TEST_F(Forwarding, AuditBeforeACongestionMoveReportsAnEntryThatTheMoveReplaces) {
  start_diamond({20ms, 80ms, 80ms, 150ms});
  get_network().set_output_hook([](const std::string& router, Output& output) {
    for (Event& event : output.events) {
      if (auto* change = std::get_if<ForwardingEvent>(&event);
          change != nullptr && router == "a" && change->entry.out_link == "ab") {
        change->entry.prefixes.clear();
      }
    }
  });
  add_tunnel("a/video", video);
  run_for(10s);
  get_simulator().schedule_handler(1s, [this] { set_load("bd", 950); });
  get_network().check_forwarding_tables();
  EXPECT_THAT(get_path("a/video"), ElementsAre("ac", "cd"));
  EXPECT_THAT(
      get_network().get_violations(),
      testing::Contains(testing::Field(&Violation::message, "the switch of a lacks the prefixes of video")));
  allow_violations("of a ");
}

// The LSP of a/video becomes active only after its partner has moved, in a slice that changes none of its
// hops.
TEST_F(Forwarding, HeadEndThatIsCatchingUpPublishesALateActivation) {
  std::vector<ScenarioLink> links = make_diamond();
  links.push_back({.name = "ae", .metric = 50, .admin_groups = {"red"}});
  links.push_back({.name = "ed", .metric = 50});
  start_network(links);
  get_network().attach_forwarders({1ms, 1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video",
             {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.exclude_admin_groups = {"red"}}});
  add_tunnel("a/partner", {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.diverse_from = "video"}});
  get_network().partition_management_network({"a"});
  restart_router("a");
  run_for(5s);
  ASSERT_THAT(follow_labels("video"), Optional(ElementsAre("ab", "bd")));

  cut_link("bd");
  run_for(5s);
  EXPECT_THAT(follow_labels("partner"), Optional(ElementsAre("ae", "ed")));
  EXPECT_THAT(follow_labels("video"), Optional(ElementsAre("ac", "cd")));
  get_network().partition_management_network({});
}

TEST_F(Forwarding, HeadEndOnAnOldDiskPublishesNoPrefixUntilItHasCaughtUp) {
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/acme", {.tail_end = "b", .bandwidth_mbps = 100, .prefixes = video.prefixes});
  add_tunnel("a/wide", {.tail_end = "c", .bandwidth_mbps = 100, .prefixes = {"0.0.0.0/0"}});
  run_for(1s);
  apply_action(SnapshotDiskAction{"a"});
  EXPECT_EQ(get_outcome(delete_tunnel("a/acme")), "ok");
  add_tunnel("a/video", video);
  run_for(1s);
  std::map<std::string, ForwardingEntry> entries;
  get_network().set_output_hook([&](const std::string& router, Output& output) {
    for (const Event& event : output.events) {
      if (const auto* change = std::get_if<ForwardingEvent>(&event); change != nullptr && router == "a") {
        entries[change->entry.tunnel.name] = change->entry;
        EXPECT_THAT(entries["acme"].prefixes, IsEmpty());
        const ForwardingEntry& wide = entries["wide"];
        EXPECT_FALSE(wide.action == ForwardingAction::kPush && !wide.prefixes.empty() &&
                     entries["video"].prefixes.empty());
      }
    }
  });
  get_network().partition_management_network({"a"});
  restart_router("a", DiskChoice::kSnapshot);
  run_for(5s);
  EXPECT_THAT(follow_labels("acme"), Optional(ElementsAre("ab")));
  get_network().partition_management_network({});
  wait_for_convergence();
  EXPECT_EQ(entries["video"].prefixes, video.prefixes);
  EXPECT_EQ(entries["wide"].action, ForwardingAction::kPush);
  collect_periods();
  EXPECT_GE(get_length("wide"), 5s);
  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
}

TEST_F(Forwarding, HeadEndThatCannotWriteItsDiskPublishesItsPrefixes) {
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  run_for(1s);
  restart_router("a");
  get_network().set_disk_health("a", DiskHealth::kStalled);
  run_for(5s);
  EXPECT_FALSE(get_status("a").is_ready);
  EXPECT_EQ(get_entries("a").at(0).prefixes, video.prefixes);
  EXPECT_THAT(follow_labels("video"), Optional(ElementsAre("ab", "bd")));
  get_network().set_disk_health("a", DiskHealth::kHealthy);
}

TEST_F(Forwarding, ReadingTheTableStoresNoLabelRange) {
  start_network(make_diamond());
  std::ignore = get_entries("b");
  add_tunnel("a/video", video);
  EXPECT_EQ(get_entries("b").at(0).in_label, kMinLabel);
}

// No forwarder has acknowledged a version yet, and the switch of a sends the old label after its release.
TEST_F(Forwarding, LabelIsQuarantinedBeforeTheFirstAcknowledgment) {
  start_network({{"ab"}});
  get_network().attach_forwarders({190ms, 150ms});
  run_for(1ms);
  add_tunnel("a/deleted", {.tail_end = "b", .bandwidth_mbps = 100});
  const Label label = get_entries("b").at(0).in_label;
  ASSERT_EQ(get_outcome(delete_tunnel("a/deleted")), "ok");
  run_for(5ms);
  add_tunnel("a/video", {.tail_end = "b", .bandwidth_mbps = 100});
  EXPECT_NE(get_entries("b").at(0).in_label, label);
}

// Each router is paused just before it would notice the failure of the next one.
TEST_F(Forwarding, EntryOfAnUnconfirmedTunnelSaysSo) {
  start_network({{"ab"}, {"bc"}, {"cd"}, {"de"}, {"ef"}, {"fg"}, {"gh"}});
  add_tunnel("a/video", {.tail_end = "h", .bandwidth_mbps = 100, .prefixes = video.prefixes});
  run_for(3s);
  EXPECT_FALSE(get_entries("a").at(0).is_unconfirmed);
  for (const std::string router : {"g", "f", "e", "d"}) {
    apply_action(PauseRouterAction{router});
    run_for(495ms);
  }
  ASSERT_EQ(get_tunnel("a/video").reason.value().code, ReasonCode::kUnconfirmed);
  EXPECT_TRUE(get_entries("a").at(0).is_unconfirmed);
  for (const std::string router : {"g", "f", "e", "d"}) {
    apply_action(ResumeRouterAction{router});
  }
}

TEST_F(Forwarding, LateForwarderOfAHeadEndCountsAsATimeout) {
  start_diamond({3s, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  run_for(5s);
  submit_command("b", SetDrain{{DrainKind::kRouter, "b"}, true});
  EXPECT_GT(count_dropped_packets(5s), 0);
  EXPECT_EQ(get_status("a").counters.at("forwarder_timeouts"), 1);
  run_for(5s);
}

TEST_F(Forwarding, SwitchIsUnverifiedWhileItsForwarderIsSilent) {
  allow_violations("switch_unverified");
  start_diamond({1ms, 1ms, 1ms, 1ms});
  EXPECT_EQ(get_status("b").switch_error, std::nullopt);
  report_switch("b");
  run_for(2 * kSwitchVerificationInterval);
  EXPECT_EQ(get_status("b").switch_error, "");
  run_for(kSwitchVerificationInterval + 1s);
  const StatusView status = get_status("b");
  EXPECT_THAT(status.switch_error, Optional(HasSubstr("stopped reporting")));

  EXPECT_EQ(get_outcome(run_command("b", RestartRouter{})), "ok");
  run_for(1s);
  ASSERT_NE(get_status("b").boot_id, status.boot_id);
  EXPECT_EQ(get_status("b").switch_error, status.switch_error);
  EXPECT_EQ(get_status("b").switch_verified, status.switch_verified);

  report_switch("b");
  EXPECT_EQ(get_status("b").switch_error, "");
  report_switch("b", "no port");
  EXPECT_EQ(get_status("b").switch_error, "no port");
}

TEST_F(Forwarding, RouterExpectsItsForwarderAfterACrashUntilTheSwitchIsRemoved) {
  allow_violations("switch_unverified");
  start_diamond({1ms, 1ms, 1ms, 1ms});
  report_switch("b");
  run_for(1s);
  restart_router("b");
  run_for(3s);
  EXPECT_THAT(get_status("b").switch_error, Optional(HasSubstr("stopped reporting")));
  EXPECT_EQ(get_outcome(run_command("b", RemoveSwitch{})), "ok");
  run_for(1s);
  restart_router("b");
  run_for(3s);
  EXPECT_EQ(get_status("b").switch_error, std::nullopt);
}

TEST_F(Forwarding, TimeOnAnUnverifiedSwitchIsRecordedAlsoForAPathThatWasLeft) {
  allow_violations("switch_unverified");
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  add_tunnel("a/ending", {.tail_end = "b", .bandwidth_mbps = 100});
  add_tunnel("a/other", {.tail_end = "c", .bandwidth_mbps = 100});
  report_switch("b");
  run_for(5s);
  submit_command("b", SetDrain{{DrainKind::kRouter, "b"}, true});
  run_for(5s);
  collect_periods();
  EXPECT_THAT(periods, IsEmpty());

  run_for(10s);
  collect_periods();
  ASSERT_THAT(periods, ElementsAre(testing::Key("ending"), testing::Key("video")));
  EXPECT_EQ(periods["ending"].end, UnixTime::max());
  EXPECT_GE(get_length("video"), 5s);
  EXPECT_LT(get_length("video"), 10s);
  report_switch("b");
  run_for(3s);
  collect_periods();
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(get_length("ending")), 20s);
}

TEST_F(Forwarding, TimeOnAnUnverifiedSwitchIncludesThatBeforeItsRouterCrashed) {
  allow_violations("switch_unverified");
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  report_switch("b");
  run_for(9s);
  submit_command("b", SetDrain{{DrainKind::kRouter, "b"}, true});
  run_for(1s);
  restart_router("b");
  run_for(5s);
  collect_periods();
  EXPECT_GE(get_length("video"), 9s);
}

TEST_F(Forwarding, TimeOnAnUnverifiedSwitchIncludesThatBeforeARestartOfTheHeadEnd) {
  allow_violations("switch_unverified");
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  report_switch("b");
  const StatusView status = get_status("a");
  run_for(8s);
  EXPECT_EQ(get_outcome(run_command("a", RestartRouter{})), "ok");
  run_for(14s);
  ASSERT_NE(get_status("a").boot_id, status.boot_id);
  report_switch("b");
  run_for(3s);
  collect_periods();
  EXPECT_GE(get_length("video"), 22s);
}

TEST_F(Forwarding, TimeOnAnUnverifiedSwitchIncludesAPathThatWasLeftBeforeARestart) {
  allow_violations("switch_unverified");
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  report_switch("b");
  run_for(5s);
  submit_command("b", SetDrain{{DrainKind::kRouter, "b"}, true});
  run_for(3s);
  EXPECT_EQ(get_outcome(run_command("a", RestartRouter{})), "ok");
  run_for(12s);
  collect_periods();
  EXPECT_GE(get_length("video"), 5s);
  EXPECT_LT(get_length("video"), 8s);
  report_switch("b");
}

TEST_F(Forwarding, TimeOnAnUnverifiedSwitchMovesWithAStepOfTheClock) {
  allow_violations("switch_unverified");
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", video);
  run_for(30s);
  report_switch("b");
  run_for(20s);
  report_switch("b");
  run_for(1s);
  collect_periods();
  const UnverifiedPeriod before = std::exchange(periods, {}).at("video");
  get_network().jump_wall_clock("a", -10s);
  EXPECT_EQ(get_outcome(run_command("a", RestartRouter{})), "ok");
  run_for(5s);
  collect_periods();
  EXPECT_EQ(periods.at("video").start, before.start - 10s);
  EXPECT_EQ(periods.at("video").end, before.end - 10s);
}

TEST_F(Forwarding, MoveJustAfterACrashWaitsForTheForwarder) {
  allow_violations("switch_unverified");
  start_network(make_diamond());
  std::ignore = get_entries("c");
  report_switch("c");
  add_tunnel("a/video", video);
  std::ignore = get_entries("a");
  EXPECT_EQ(get_outcome(run_command("a", AcknowledgeForwarding{get_status("a").boot_id, 0})), "ok");
  restart_router("c");
  wait_for_convergence();
  submit_command("b", SetDrain{{DrainKind::kRouter, "b"}, true});
  run_for(3s);
  EXPECT_THAT(get_path("a/video"), ElementsAre("ac", "cd"));
  EXPECT_EQ(get_status("c").counters.at("forwarder_timeouts"), 1);
}

TEST_F(Forwarding, SwitchThatLacksAChangeIsUnverifiedBeforeTheNextReportIsDue) {
  allow_violations("switch_unverified");
  start_diamond({1ms, 4s, 1ms, 1ms});
  run_for(5s);
  report_switch("b");
  report_switch("d");
  add_tunnel("a/video", video);
  run_for(kEntryLingerTime + 100ms);
  EXPECT_THAT(get_status("b").switch_error, Optional(HasSubstr("not programmed")));
  EXPECT_EQ(get_status("d").switch_error, "");
  run_for(5s);
}

TEST_F(Forwarding, SlowForwarderDelaysOnlyOneSetup) {
  start_diamond({1ms, 900ms, 1ms, 1ms});
  for (const auto& [name, max_duration] :
       {std::pair<const char*, Duration>("a/first", kForwarderTimeout + 50ms), {"a/second", 50ms}}) {
    const UnixTime start = get_simulator().get_time();
    add_tunnel(name, {.tail_end = "d", .bandwidth_mbps = 100});
    EXPECT_LT(get_simulator().get_time() - start, max_duration) << name;
  }
  EXPECT_EQ(get_status("b").counters.at("forwarder_timeouts"), 1);
}

TEST_F(Forwarding, WaitsForSlowForwardersDoNotAddUpAndDropNoPacket) {
  std::vector<ScenarioLink> links;
  for (char router = 'a'; router < 'p'; ++router) {
    links.push_back({.name = {router, static_cast<char>(router + 1)}});
  }
  start_network(links);
  std::vector<Duration> delays(links.size() + 1, 180ms);
  delays[0] = delays[1] = 1ms;
  get_network().attach_forwarders(delays);
  run_for(1s);
  const UnixTime start = get_simulator().get_time();
  add_tunnel("a/video", {.tail_end = "p", .bandwidth_mbps = 100});
  EXPECT_LT(get_simulator().get_time() - start, 3 * kForwarderTimeout + 50ms);
  run_for(2ms);
  submit_command("a", PatchTunnel{"video", {.bandwidth_mbps = 200}});
  EXPECT_EQ(count_dropped_packets(1s), 0);
  EXPECT_EQ(get_tunnel("a/video").spec.bandwidth_mbps, 200);
}

TEST_F(Forwarding, ResvWaitsForVictimsAndThenForTheForwarder) {
  start_network({{"ab"}, {"bc"}, {.name = "db", .delay = 40ms}});
  get_network().attach_forwarders({1ms, 150ms, 1ms, 1ms});
  add_tunnel("d/victim", {.tail_end = "c", .bandwidth_mbps = 600});
  wait_for_convergence();
  const Reply reply = put_tunnel("a/video", {.tail_end = "c", .bandwidth_mbps = 600, .priority = 0});
  EXPECT_THAT(get_tunnel_result(reply).victims, ElementsAre(TunnelName{"d", "victim"}));
  run_for(2ms);
  EXPECT_THAT(follow_labels("video"), Optional(ElementsAre("ab", "bc")));
  EXPECT_EQ(get_status("b").counters.at("forwarder_timeouts"), 0);
}

TEST_F(Forwarding, NeitherRepairNorRestorationWaits) {
  start_diamond({150ms, 150ms, 150ms, 150ms});
  add_tunnel("a/video", video);
  add_tunnel("a/loose",
             {.tail_end = "d", .bandwidth_mbps = 100, .constraints = {.explicit_hops = {{"d", false}}}});
  wait_for_convergence();
  cut_link("bd");
  run_for(100ms);
  EXPECT_THAT(get_path("a/video"), ElementsAre("ac", "cd"));
  EXPECT_THAT(get_path("a/loose"), ElementsAre("ac", "cd"));
  EXPECT_EQ(get_down_count("a/loose"), 1);
  run_for(150ms);
  EXPECT_THAT(follow_labels("video"), Optional(ElementsAre("ac", "cd")));
}

TEST_F(Forwarding, PartnerThatMakesRoomForARestorationDoesNotWait) {
  start_partner_move({150ms, 150ms, 150ms, 150ms, 150ms});
  run_for(140ms);
  EXPECT_THAT(get_path("a/video"), ElementsAre("ac", "cd"));
  EXPECT_THAT(get_path("a/partner"), ElementsAre("ae", "ed"));
}

// An expected failure: see journal/bugs/move_loses_packets_after_forwarder_timeout.md.
TEST_F(Forwarding, PartnerThatMakesRoomForARestorationStillDropsPackets) {
  start_partner_move({1ms, 1ms, 1ms, 1ms, 50ms});
  const int dropped_count = count_dropped_packets(500ms, "partner");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dropped_count, 0), "dropped_count");
}

TEST_F(Forwarding, CutWhileAResvIsHeldRestartsTheSetup) {
  start_diamond({1ms, 100ms, 1ms, 1ms});
  const PendingReply reply = submit_put("a/video", video);
  run_for(50ms);
  cut_link("bd");
  EXPECT_THAT(get_tunnel_result(wait_for_reply(reply)).tunnel.path, ElementsAre("ac", "cd"));
}

// The switch of the dead head-end keeps sending its label.
TEST_F(Forwarding, ReleasedLabelIsQuarantined) {
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", {.tail_end = "b", .bandwidth_mbps = 100});
  const Label label = get_entries("b").at(0).in_label;
  run_for(10ms);
  apply_action(KillRouterAction{"a"});
  run_for(5s);
  add_tunnel("d/early", {.tail_end = "b", .bandwidth_mbps = 100});
  EXPECT_NE(get_entries("b").at(0).in_label, label);
  run_for(kLabelQuarantineTime);
  add_tunnel("d/late", {.tail_end = "b", .bandwidth_mbps = 100});
  EXPECT_THAT(get_entries("b"), testing::Contains(testing::Field(&ForwardingEntry::in_label, label)));
  apply_action(StartRouterAction{"a"});
}

TEST_F(Forwarding, RestartReusesNoLabel) {
  start_diamond({1ms, 1ms, 1ms, 1ms});
  add_tunnel("a/video", {.tail_end = "b", .bandwidth_mbps = 100});
  add_tunnel("d/other", {.tail_end = "b", .bandwidth_mbps = 100});
  run_for(10ms);
  apply_action(KillRouterAction{"a"});
  for (const DiskChoice disk : {DiskChoice::kKept, DiskChoice::kKept, DiskChoice::kEmpty}) {
    restart_router("b", disk);
    run_for(5s);
    EXPECT_THAT(get_path("d/other"), ElementsAre("bd"));
  }
  apply_action(StartRouterAction{"a"});
}

// Each boot of b reads the same end of its range, so about one in eight assigns labels that the switch of the
// dead head-end still sends.
TEST_F(Forwarding, LabelThatAnOldDiskReusesAcceptsNoFrameOfItsFormerTunnel) {
  constexpr int kTunnelsPerHeadEnd = 2000;
  constexpr int kMaxRestartCount = 100;
  start_network({{.name = "ab", .capacity_mbps = 10'000},
                 {.name = "bd", .capacity_mbps = 10'000},
                 {.name = "ad", .metric = 100}});
  get_network().attach_forwarders({1ms, 1ms, 1ms});
  run_for(1s);
  apply_action(SnapshotDiskAction{"b"});
  restart_router("b");
  wait_for_convergence();
  for (const std::string prefix : {"a/t", "d/t"}) {
    for (int index = 0; index < kTunnelsPerHeadEnd; ++index) {
      submit_put(prefix + std::to_string(index), {.tail_end = "b", .bandwidth_mbps = 1});
    }
    run_for(1s);
  }
  ASSERT_THAT(get_network().get_violations(), IsEmpty());

  int reused_label_count = 0;
  int misdelivering_label_count = 0;
  for (int count = 0; count < kMaxRestartCount && reused_label_count == 0; ++count) {
    std::map<Label, ForwardingEntry> stale_pushes;
    for (const ForwardingEntry& entry : get_entries("a")) {
      stale_pushes.emplace(entry.out_label, entry);
    }
    apply_action(KillRouterAction{"a"});
    restart_router("b", DiskChoice::kSnapshot);
    run_for(5s);
    for (const ForwardingEntry& pop : get_entries("b")) {
      if (const auto push = stale_pushes.find(pop.in_label); push != stale_pushes.end()) {
        ++reused_label_count;
        misdelivering_label_count += accepts_frames(pop, push->second) ? 1 : 0;
      }
    }
    apply_action(StartRouterAction{"a"});
    run_for(5s);
  }
  EXPECT_GT(reused_label_count, 0);
  EXPECT_EQ(misdelivering_label_count, 0);
}

TEST_F(Forwarding, AcknowledgmentOfAnotherBootOrAFutureVersionIsRefused) {
  start_diamond({1ms, 1ms, 1ms, 1ms});
  const std::uint64_t boot_id = get_status("b").boot_id;
  EXPECT_EQ(get_outcome(run_command("b", AcknowledgeForwarding{boot_id, 0})), "ok");
  EXPECT_EQ(get_outcome(run_command("b", AcknowledgeForwarding{boot_id, 1})), "refused");
  EXPECT_EQ(get_outcome(run_command("b", AcknowledgeForwarding{boot_id + 1, 0})), "refused");
}

}  // namespace
}  // namespace pomona
