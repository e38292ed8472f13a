#include "testbed/load_patterns/load_pattern.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// The chain a - b - c - d, where d is half a day from the others.
Topology make_chain() {
  return {.routers = {{"a"}, {"b"}, {"c"}, {.name = "d", .longitude = 180}},
          .links = {{"ab", "a", "b", 1000}, {"bc", "b", "c", 1000}, {"cd", "c", "d", 1000}}};
}

TEST(LoadPattern, HotSpotLoadsTheDirectionsNearestToTheCenter) {
  LoadPattern pattern(make_chain(), {.kind = LoadPatternKind::kHotSpot, .center = "d", .direction_count = 2});
  EXPECT_THAT(pattern.sample_loads(5s),
              ElementsAre(SetLoadAction{"cd", "c", 800}, SetLoadAction{"cd", "d", 800}));
}

TEST(LoadPattern, FlashCrowdRisesTowardTheCenterAndDecays) {
  LoadPattern pattern(
      make_chain(),
      {.kind = LoadPatternKind::kFlashCrowd, .period = 100s, .center = "a", .direction_count = 2});
  EXPECT_EQ(pattern.sample_loads(0s).at(0).load_mbps, 0);
  EXPECT_THAT(pattern.sample_loads(10s),
              ElementsAre(SetLoadAction{"ab", "b", 800}, SetLoadAction{"bc", "c", 800}));
  EXPECT_LT(pattern.sample_loads(99s).at(0).load_mbps, 20);
}

TEST(LoadPattern, DailyCycleFollowsTheSendersLongitude) {
  LoadPattern pattern(make_chain(),
                      {.kind = LoadPatternKind::kDailyCycle, .base_percent = 20, .period = 24s});
  const std::vector<SetLoadAction> noon_loads = pattern.sample_loads(12s);
  EXPECT_EQ(noon_loads.front(), (SetLoadAction{"ab", "a", 800}));
  EXPECT_EQ(noon_loads.back(), (SetLoadAction{"cd", "d", 200}));
}

TEST(LoadPattern, NoiseIsBoundedAndRepeatsWithItsSeed) {
  const LoadPatternOptions options{.base_percent = 40, .noise_percent = 5};
  LoadPattern pattern(make_chain(), options);
  const std::vector<SetLoadAction> loads = pattern.sample_loads(0s);
  EXPECT_THAT(loads, testing::Each(testing::Field(&SetLoadAction::load_mbps,
                                                  testing::AllOf(testing::Ge(380), testing::Le(420)))));
  EXPECT_NE(pattern.sample_loads(1s), loads);
  EXPECT_EQ(LoadPattern(make_chain(), options).sample_loads(0s), loads);
}

}  // namespace
}  // namespace pomona
