// Link frames, with real routers behind the decoder: adjacencies, flooding, signaling, plans and gossip.
#include "frame_corruption.h"
#include "fuzz_input.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

void run_script(FuzzNetwork& network) {
  // The link bd has 30 Mbit/s free, so one of these is refused or takes a detour. The 5 Mbit/s that remain
  // are under half of the advertised figure, so the refusal also causes a scarcity report.
  network.submit_command("a", PutTunnel{"racing", {.tail_end = "d", .bandwidth_mbps = 25}});
  network.submit_command("b", PutTunnel{"racing", {.tail_end = "d", .bandwidth_mbps = 25}});
  network.submit_command(
      "d", PutTunnel{"reverse",
                     {.tail_end = "a", .bandwidth_mbps = 100, .constraints = {.exclude_srlgs = {"south"}}}});
  // Before it refuses this, a asks b for its ledger.
  network.submit_command(
      "a", PutTunnel{"refused",
                     {.tail_end = "d", .bandwidth_mbps = 2000, .constraints = {.diverse_from = "large"}}});
  network.submit_command("a", TraceTunnel{"large"});
  network.run_for(20ms);
  network.submit_command("a", PutTunnel{"merging", {.tail_end = "d", .bandwidth_mbps = 1}});
  network.submit_command("a", PutTunnel{"spliced", {.tail_end = "d", .bandwidth_mbps = 4}});
  network.run_for(1500ms);  // The planners send their plans.

  // The repairs of `merging` and `spliced` come after a has given up, so it refuses them.
  network.submit_command("a", PutTunnel{"late", {.tail_end = "b", .bandwidth_mbps = 28}});
  network.run_for(20ms);
  network.apply_action(PauseRouterAction{"b"});
  network.apply_action(CutAction{{CutTargetKind::kLink, "ab2"}});
  network.run_for(250ms);
  network.apply_action(ResumeRouterAction{"b"});
  network.run_for(120ms);
  network.apply_action(RepairAction{{CutTargetKind::kLink, "ab2"}});

  // The bypass has undeclared delay, so the head-end corrects the age limits.
  network.get_simulator().set_link_conditions("ab", {.queueing_delay = 40ms});
  network.run_for(700ms);
  network.submit_command("b", PutTunnel{"delayed", {.tail_end = "a", .bandwidth_mbps = 1}});
  network.run_for(100ms);
  network.apply_action(CutAction{{CutTargetKind::kLink, "ab2"}});
  network.run_for(120ms);
  network.get_simulator().set_link_conditions("ab", {});
  network.apply_action(RepairAction{{CutTargetKind::kLink, "ab2"}});
  network.run_for(1500ms);

  // The plan has no capacity for `reverse`.
  network.apply_action(CutAction{{CutTargetKind::kSrlg, "north"}});
  // These are more victims than a Path carries.
  for (int index = 0; index < 34; ++index) {
    network.submit_command(
        "d", PutTunnel{"victim" + std::to_string(index), {.tail_end = "a", .bandwidth_mbps = 1}});
  }
  network.run_for(300ms);
  network.submit_command("d",
                         PutTunnel{"preemptor", {.tail_end = "a", .bandwidth_mbps = 1000, .priority = 0}});
  network.submit_command("c",
                         PutTunnel{"preemptor", {.tail_end = "d", .bandwidth_mbps = 700, .priority = 0}});
  network.run_for(1600ms);  // A request preempts after 1.5 pacing intervals.
  network.apply_action(RepairAction{{CutTargetKind::kSrlg, "north"}});
  network.submit_command("c", SetLoads{{{"cd", 500}}});
  // A router accepts a forwarder's report only after a read of its table.
  network.get_simulator().post_input("d", [](Router& core) { std::ignore = core.get_forwarding_table(); });
  network.submit_command("d", ReportSwitch{network.get_simulator().get_boot_id("d"), "the switch is closed"});
  network.run_for(900ms);

  network.submit_command("c", RestartRouter{});
  network.run_for(700ms);

  network.submit_command("a", PatchTunnel{"small", {.bandwidth_mbps = 200}});
  network.submit_command("a", DeleteTunnel{"large"});
  network.apply_action(KillRouterAction{"b"});
  // A topology record that exceeds the send window of a slow link travels in fragments.
  for (const char* link : {"ab", "ab2", "bd"}) {
    network.get_simulator().set_link_conditions(link, {.rate_kbps = 64});
  }
  RouterSettings settings = network.get_simulator().get_settings("b");
  for (LinkSettings& link : settings.links) {
    for (char letter = 'a'; letter <= 'z'; ++letter) {
      link.srlgs.emplace_back(60, letter);
    }
  }
  network.get_simulator().edit_settings(settings);
  network.apply_action(StartRouterAction{"b", DiskChoice::kEmpty});
  network.run_for(1500ms);
}

// When d returns, a tunnel of a has the bandwidth of its last path, so d claims the link.
void run_claim_script(FuzzNetwork& network) {
  const PutTunnel request{"filling", {.tail_end = "leaf0", .bandwidth_mbps = 10}};
  network.submit_command("d", request);
  network.run_for(50ms);
  for (const char* link : {"bd", "cd"}) {
    network.apply_action(CutAction{{CutTargetKind::kLink, link}});
  }
  network.run_for(1500ms);
  network.submit_command("a", request);
  network.run_for(50ms);
  for (const char* link : {"bd", "cd"}) {
    network.apply_action(RepairAction{{CutTargetKind::kLink, link}});
  }
  network.run_for(1500ms);
}

// A refusal polls only if it needs more than 32 routers to confirm their links.
constexpr std::size_t kPollLeafCount = 30;

void run_poll_script(FuzzNetwork& network) {
  network.apply_action(CutAction{{CutTargetKind::kLink, "leaf0"}});
  network.run_for(120ms);
  // A preview polls at once, where a request would first wait for the link. At most one of the head-ends is
  // the coordinator, so a PollRequest and a PollResult cross a link.
  for (const char* head_end : {"leaf1", "leaf2"}) {
    network.submit_command(head_end, PreviewTunnel{"isolated", {.tail_end = "leaf0", .bandwidth_mbps = 1}});
  }
  network.run_for(40ms);
}

}  // namespace

void run_input(std::string_view input) {
  run_with_corrupt_frames(FrameKind::kLink,
                          {{run_script}, {run_poll_script, kPollLeafCount}, {run_claim_script, 1}}, input);
}

}  // namespace pomona
