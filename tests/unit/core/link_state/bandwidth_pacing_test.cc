#include "core/link_state/bandwidth_pacing.h"

#include <gmock/gmock.h>

#include <set>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr std::int32_t kCapacityMbps = 100'000;

Urgency classify_free_change(std::int32_t advertised_mbps, Mbps current_mbps, Mbps load_mbps = 0) {
  EdgeDetails advertised{.capacity_mbps = kCapacityMbps, .reservable_mbps = kCapacityMbps};
  advertised.unreserved_mbps.fill(advertised_mbps);
  LocalLinkState current{.reservable_mbps = kCapacityMbps, .load_mbps = load_mbps};
  current.unreserved_mbps.fill(current_mbps);
  return classify_change(advertised, current, true);
}

// Returns the delays, in ms, that routers give a change 100 ms after a pacing tick.
std::set<std::int64_t> collect_delays_ms(Urgency urgency, std::size_t router_count,
                                         const Timers& timers = {}) {
  const Instant now{TimePoint(5s), UnixTime(60s + 100ms)};
  std::set<std::int64_t> delays_ms;
  for (std::uint64_t router = 0; router < 12; ++router) {
    const TimePoint time = get_advertisement_time(urgency, now, timers, RouterId{router}, router_count);
    delays_ms.insert((time - now.monotonic) / 1ms);
  }
  return delays_ms;
}

TEST(BandwidthPacingTest, OnlyModerateDecreaseIsMinor) {
  EXPECT_EQ(classify_free_change(80'000, 40'000), Urgency::kMinor);
  EXPECT_EQ(classify_free_change(80'000, 39'999), Urgency::kOrdinary);
  EXPECT_EQ(classify_free_change(80'000, 80'001), Urgency::kOrdinary);
  EXPECT_EQ(classify_free_change(80'000, 80'000, 1), Urgency::kOrdinary);
}

TEST(BandwidthPacingTest, FillingEmptyingAndLoadStepsAreUrgent) {
  EXPECT_EQ(classify_free_change(20'000, 1'000), Urgency::kUrgent);
  EXPECT_EQ(classify_free_change(1'000, 20'000), Urgency::kUrgent);
  EXPECT_EQ(classify_free_change(80'000, 80'000, 30'000), Urgency::kUrgent);
}

TEST(BandwidthPacingTest, ChangeIsNegligibleWithinTwoPercentUnlessADownTunnelNeedsIt) {
  const auto is_negligible = [](Mbps current_mbps, Mbps needed_mbps, Mbps load_mbps = 0) {
    EdgeDetails advertised{.capacity_mbps = kCapacityMbps, .reservable_mbps = kCapacityMbps};
    advertised.unreserved_mbps.fill(10'000);
    LocalLinkState current{.reservable_mbps = kCapacityMbps, .load_mbps = load_mbps};
    current.unreserved_mbps.fill(current_mbps);
    return is_negligible_change(advertised, current, needed_mbps);
  };
  EXPECT_TRUE(is_negligible(10'200, 10'000));
  EXPECT_FALSE(is_negligible(10'201, 0));
  EXPECT_TRUE(is_negligible(9'804, 20'000));
  EXPECT_FALSE(is_negligible(9'803, 0));
  EXPECT_FALSE(is_negligible(10'001, 10'001));
  EXPECT_FALSE(is_negligible(10'000, 0, 1));
}

TEST(BandwidthPacingTest, ChangeIsUncriticalWhileTheLinkIsFarFromFull) {
  const auto is_uncritical = [](std::int32_t advertised_mbps, Mbps current_mbps, Mbps load_mbps = 0) {
    EdgeDetails advertised{.capacity_mbps = kCapacityMbps, .reservable_mbps = kCapacityMbps};
    advertised.unreserved_mbps.fill(advertised_mbps);
    LocalLinkState current{.reservable_mbps = kCapacityMbps, .load_mbps = load_mbps};
    current.unreserved_mbps.fill(current_mbps);
    return is_uncritical_change(advertised, current);
  };
  EXPECT_TRUE(is_uncritical(20'000, 10'000));
  EXPECT_TRUE(is_uncritical(10'000, 20'000));
  EXPECT_TRUE(is_uncritical(0, 0));
  EXPECT_FALSE(is_uncritical(10'000, 9'999));
  EXPECT_FALSE(is_uncritical(9'999, 10'000));
  EXPECT_FALSE(is_uncritical(20'001, 10'000));
  EXPECT_FALSE(is_uncritical(10'000, 20'001));
  EXPECT_FALSE(is_uncritical(20'000, 20'000, 1));
}

TEST(BandwidthPacingTest, RoutersOfLargeNetworkTakeTurnsWithMinorChanges) {
  EXPECT_THAT(collect_delays_ms(Urgency::kMinor, 2000), ElementsAre(900));
  EXPECT_THAT(collect_delays_ms(Urgency::kMinor, 2001), ElementsAre(900, 1900));
  EXPECT_THAT(collect_delays_ms(Urgency::kMinor, 6000), ElementsAre(900, 1900, 2900));
}

TEST(BandwidthPacingTest, MinorChangeWaitsAtMostThreeSeconds) {
  EXPECT_THAT(collect_delays_ms(Urgency::kMinor, 60'000), ElementsAre(900, 1900, 2900));
  EXPECT_THAT(collect_delays_ms(Urgency::kMinor, 60'000, {.bandwidth_pacing_interval = 2s}),
              ElementsAre(1900));
}

TEST(BandwidthPacingTest, OtherChangesDoNotDependOnNetworkSize) {
  EXPECT_THAT(collect_delays_ms(Urgency::kOrdinary, 6000), ElementsAre(900));
  EXPECT_THAT(collect_delays_ms(Urgency::kUrgent, 6000), ElementsAre(100));
}

}  // namespace
}  // namespace pomona
