// Restoration over a link whose connection is far slower than its signaling.
#include "scenario.h"

namespace pomona {
namespace {

class SlowLink : public Scenario, public testing::WithParamInterface<std::int64_t> {};

TEST_P(SlowLink, BurstOfRestorationsKeepsTheAdjacency) {
  constexpr std::size_t kTunnelCount = 1000;
  if (GetParam() == 64) {
    allow_violations("link_too_slow");  // Their ages take two thirds of 64 kbit/s.
  }
  start_network({{"ab"}, {"bc"}, {.name = "ac", .srlgs = {"duct"}}});
  cut_link("bc");
  get_simulator().set_link_conditions("bc", {.rate_kbps = GetParam()});
  repair_link("bc");
  run_for(2s);
  for (std::size_t index = 0; index < kTunnelCount; ++index) {
    add_tunnel("a/t" + std::to_string(index), {.tail_end = "c", .bandwidth_mbps = 1});
  }
  run_for(10s);
  const std::uint64_t loss_count = get_status("b").counters.at("adjacency_losses");

  cut_link("ac");
  run_for(30s);

  EXPECT_EQ(get_status("a").up_tunnel_count, kTunnelCount);
  EXPECT_EQ(get_status("b").counters.at("adjacency_losses"), loss_count);
  get_simulator().set_link_conditions("bc", {});
}

INSTANTIATE_TEST_SUITE_P(KbitPerSecond, SlowLink, testing::Values(64, 512));

// 64 kbit/s carry the ages of about 1,000 LSPs in time.
TEST_F(SlowLink, LinkThatCannotCarryItsAgesKeepsItsAdjacencyAndRaisesAnAlarm) {
  allow_violations("unconfirmed");
  start_network({{.name = "ab", .capacity_mbps = 10'000}});
  for (std::size_t index = 0; index < 1500; ++index) {
    add_tunnel("a/t" + std::to_string(index), {.tail_end = "b", .bandwidth_mbps = 1});
  }
  EXPECT_EQ(get_status("b").counters.at("overdue_age_lists"), 0);
  std::vector<std::string> alarm_codes;
  get_network().set_event_listener([&](const std::string& /*router*/, const Event& event) {
    if (const auto* alarm = std::get_if<AlarmEvent>(&event)) {
      alarm_codes.push_back(alarm->code);
    }
  });

  cut_link("ab");
  get_simulator().set_link_conditions("ab", {.rate_kbps = 64});
  repair_link("ab");
  run_for(15s);

  get_network().set_event_listener([](const std::string& /*router*/, const Event& /*event*/) {});
  EXPECT_THAT(alarm_codes, testing::Contains("link_too_slow"));
  EXPECT_GT(get_status("b").counters.at("overdue_age_lists"), 0);
  run_for(75s);
  EXPECT_EQ(get_status("b").counters.at("adjacency_losses"), 1);
  get_simulator().set_link_conditions("ab", {});
  run_for(15s);
  EXPECT_EQ(get_status("a").down_tunnel_count, 0);
}

}  // namespace
}  // namespace pomona
