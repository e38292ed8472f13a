// Many setups need the same few links, or the same head-end, at once.
#include "core/wire/frame.pb.h"
#include "scenario.h"

namespace pomona {
namespace {

class RacingSetups : public Scenario {
 protected:
  static constexpr int kPathCount = 10;
  static constexpr int kTunnelsPerPath = 3;

  static std::string get_head_end(int index) { return "leaf" + std::to_string(index); }

  // Each head-end is a neighbor of h. From there, kPathCount paths of different metrics lead to z. The last
  // link of each has room for kTunnelsPerPath tunnels of 100 Mbit/s.
  void start_bottleneck(int head_end_count) {
    std::vector<ScenarioLink> links;
    for (std::uint32_t index = 0; index < kPathCount; ++index) {
      const std::string router = "m" + std::to_string(index);
      links.push_back({.name = "h_" + router, .capacity_mbps = 100'000, .metric = 100});
      links.push_back(
          {.name = router + "_z", .capacity_mbps = Mbps{100} * kTunnelsPerPath, .metric = 100 + index});
    }
    for (int index = 0; index < head_end_count; ++index) {
      links.push_back({.name = "h_" + get_head_end(index), .capacity_mbps = 100'000, .metric = 100});
    }
    start_network(links);
  }
};

TEST_F(RacingSetups, SpreadOverAllPathsAfterTwoRefusals) {
  constexpr int kHeadEndCount = 24;
  start_bottleneck(kHeadEndCount);

  std::vector<PendingReply> replies(kHeadEndCount);
  for (int index = 0; index < kHeadEndCount; ++index) {
    replies[index] = submit_put(get_head_end(index) + "/t", {.tail_end = "z", .bandwidth_mbps = 100});
  }

  std::uint64_t attempt_count = 0;
  for (int index = 0; index < kHeadEndCount; ++index) {
    EXPECT_EQ(get_outcome(wait_for_reply(replies[index])), "ok");
    attempt_count += get_status(get_head_end(index)).counters.at("setup_attempts");
  }
  // If each round trip filled one path, they would take 24 + 21 + ... + 3 = 108 attempts. The first three
  // rounds take 63 in any case.
  EXPECT_LE(attempt_count, 80);
}

// On a saturated machine each slice waits for a core, so the number of slices decides the time.
TEST_F(RacingSetups, HeadEndReportsAndRestoresLostTunnelsInFewSlices) {
  constexpr int kTunnelCount = 1000;
  RouterSettings settings;
  settings.restoration.detours = settings.restoration.plans = false;
  start_network(make_diamond(), settings);
  std::vector<PendingReply> replies(kTunnelCount);
  for (int index = 0; index < kTunnelCount; ++index) {
    replies[index] = submit_put("a/t" + std::to_string(index), {.tail_end = "d", .bandwidth_mbps = 1});
  }
  for (const PendingReply& reply : replies) {
    ASSERT_EQ(get_outcome(wait_for_reply(reply)), "ok");
  }
  wait_for_convergence();
  int down_slice_count = 0;
  int path_slice_count = 0;
  const auto is_down_event = [](const auto& event) {
    const auto* tunnel = std::get_if<TunnelEvent>(&event);
    return tunnel != nullptr && tunnel->state == TunnelState::kDown;
  };
  const auto has_paths = [](const LinkFrame& link_frame) {
    wire::Frame frame;
    return frame.ParseFromString(link_frame.bytes) && !frame.signaling().paths().empty();
  };
  get_network().set_output_hook([&](const std::string& router, Output& output) {
    down_slice_count += std::ranges::any_of(output.events, is_down_event) ? 1 : 0;
    path_slice_count += router == "a" && std::ranges::any_of(output.link_frames, has_paths) ? 1 : 0;
  });

  cut_link("bd");
  run_for(1s);

  get_network().set_output_hook([](const std::string& /*router*/, Output& /*output*/) {});
  EXPECT_EQ(get_status("a").up_tunnel_count, kTunnelCount);
  EXPECT_EQ(get_down_count("a/t0"), 1);
  EXPECT_LE(down_slice_count, 6);
  EXPECT_LE(path_slice_count, 6);
}

}  // namespace
}  // namespace pomona
