#include "emulation/delay_line.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kStart{1'000'000us};

std::vector<std::string> pop_all(DelayLine& line, TimePoint now) {
  std::vector<std::string> segments;
  while (const auto segment = line.pop_due_segment(now)) {
    segments.push_back(segment->is_close ? "close" : segment->bytes);
  }
  return segments;
}

TEST(DelayLine, HoldsEachSegmentForTheDelay) {
  DelayLine line(100us);
  line.push_bytes(kStart, "a");
  line.push_close(kStart + 10us);
  EXPECT_EQ(line.get_next_due_time(), kStart + 100us);
  EXPECT_THAT(pop_all(line, kStart + 99us), IsEmpty());
  EXPECT_THAT(pop_all(line, kStart + 109us), ElementsAre("a"));
  EXPECT_THAT(pop_all(line, kStart + 110us), ElementsAre("close"));
  EXPECT_EQ(line.get_next_due_time(), kNever);
}

TEST(DelayLine, KeepsTheOrderWhenTheDelayDecreases) {
  DelayLine line(100us);
  line.push_bytes(kStart, "a");
  line.set_delay(1us);
  line.push_bytes(kStart, "b");
  EXPECT_THAT(pop_all(line, kStart + 99us), IsEmpty());
  EXPECT_THAT(pop_all(line, kStart + 100us), ElementsAre("a", "b"));
}

TEST(DelayLine, StaysSilentAfterACutDropsASegmentInFlight) {
  for (const EmulationState cut : {EmulationState::kSignal, EmulationState::kSilent}) {
    DelayLine line(100us);
    line.push_bytes(kStart, "in flight");
    line.set_state(cut);
    line.set_state(EmulationState::kUp);
    line.push_bytes(kStart, "after the repair");
    line.push_close(kStart);
    EXPECT_TRUE(line.has_dropped());
    EXPECT_THAT(pop_all(line, kStart + 1000us), IsEmpty());
  }
}

TEST(DelayLine, StaysSilentAfterASegmentIsSentDuringACut) {
  DelayLine line;
  line.set_state(EmulationState::kSilent);
  line.push_bytes(kStart, "dropped");
  line.set_state(EmulationState::kUp);
  line.push_close(kStart);
  EXPECT_THAT(pop_all(line, kStart), IsEmpty());
}

TEST(DelayLine, DeliversWhatWasDueBeforeAPastCut) {
  DelayLine line;
  line.push_bytes(kStart, "due");
  line.push_bytes(kStart + 1us, "in flight");
  line.drop_segments_after(kStart);
  EXPECT_THAT(pop_all(line, kStart + 100us), ElementsAre("due"));
}

TEST(DelayLine, SurvivesACutThatDropsNothing) {
  DelayLine line;
  line.set_state(EmulationState::kSilent);
  line.set_state(EmulationState::kUp);
  line.push_bytes(kStart, "a");
  EXPECT_THAT(pop_all(line, kStart), ElementsAre("a"));
}

TEST(DelayLine, LetsAnUrgentSegmentShortenTheSlackOfEarlierOnes) {
  DelayLine line(100us);
  line.push_bytes(kStart, "keepalive", 5000us);
  EXPECT_EQ(line.get_delivery_deadline(), kStart + 5100us);
  line.push_bytes(kStart + 20us, "urgent", 50us);
  EXPECT_EQ(line.get_delivery_deadline(), kStart + 170us);
  EXPECT_EQ(line.get_last_due_time(kStart + 170us), kStart + 120us);
  EXPECT_EQ(line.get_last_due_time(kStart + 119us), kStart + 100us);
  EXPECT_EQ(line.get_last_due_time(kStart + 99us), TimePoint::min());
}

}  // namespace
}  // namespace pomona
