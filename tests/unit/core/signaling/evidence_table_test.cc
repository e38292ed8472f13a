#include "core/signaling/evidence_table.h"

#include <gmock/gmock.h>

#include <array>
#include <set>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

class EvidenceTableTest : public testing::Test {
 protected:
  static constexpr LinkId kInLink{1};
  static constexpr LinkId kOutLink{2};
  static constexpr Label kLabel = 16;
  static constexpr Label kOutLabel = 40;
  static constexpr TimePoint kStart{100s};
  static constexpr AgeLimit kDownstreamLimit{1000ms, 60ms};

  static std::uint32_t encode_age(Label label, std::uint32_t age_ms) { return label << 12U | age_ms; }

  EvidenceTableTest() {
    table.set_timing(kInLink, {.received_at = kStart});
    table.set_timing(kOutLink, {.received_at = kStart, .echoed_at = kStart, .round_trip = 10ms});
    table.confirm_hop(kLabel, kOutLink, kOutLabel, 100, kDownstreamLimit);
  }

  void receive_age(TimePoint echoed_at, std::uint32_t age_ms) {
    table.set_timing(kOutLink, {.received_at = echoed_at + 1h, .echoed_at = echoed_at});
    table.handle_ages(kOutLink, std::vector{encode_age(kOutLabel, age_ms)});
  }

  EvidenceTable table;
};

TEST_F(EvidenceTableTest, PartialListContinuesOnceAnAgeReachesItsLimit) {
  for (Label label = 100; label < 200; ++label) {
    table.confirm_tail_end(label, {250ms, 60ms});
    table.start_listing(label, kInLink, kStart);
  }
  ASSERT_EQ(table.list_ages(kInLink, 99, kStart).size(), 99);
  EXPECT_TRUE(table.is_pacing_list(kInLink, kStart + 249ms));
  EXPECT_THAT(table.take_due_links(kStart + 250ms), ElementsAre(kInLink));
}

TEST_F(EvidenceTableTest, RemovalsMakeNoLabelMissItsTurn) {
  for (Label label = 100; label < 110; ++label) {
    table.confirm_tail_end(label, {250ms, 60ms});
    table.start_listing(label, kInLink, kStart);
  }
  std::set<Label> listed_labels;
  for (const std::uint32_t age : table.list_ages(kInLink, 5, kStart)) {
    listed_labels.insert(age >> kAgeBitCount);
  }
  table.stop_listing(101, kInLink);
  table.stop_listing(102, kInLink);
  for (const std::uint32_t age : table.list_ages(kInLink, 5, kStart)) {
    listed_labels.insert(age >> kAgeBitCount);
  }
  EXPECT_EQ(listed_labels.size(), 10);
}

TEST_F(EvidenceTableTest, EvidenceCountsFromTheEchoAndNotFromTheArrival) {
  ASSERT_TRUE(table.start_watching(kLabel, kStart));
  receive_age(kStart + 1s, 300);
  EXPECT_THAT(table.take_changes(kStart + 2599ms), IsEmpty());
  EXPECT_EQ(table.get_change_time(), kStart + 2600ms);
  EXPECT_THAT(table.take_changes(kStart + 2600ms), ElementsAre(FieldsAre(kLabel, false)));
  EXPECT_EQ(table.get_change_time(), kNever);
}

TEST_F(EvidenceTableTest, OnlyRecentEvidenceConfirmsAnExpiredHop) {
  EXPECT_FALSE(table.start_watching(kLabel, kStart + 5s));
  receive_age(kStart + 5s, 1900);
  receive_age(kStart + 5s, 4095);
  EXPECT_THAT(table.take_changes(kStart + 5s), IsEmpty());
  receive_age(kStart + 5s, 1899);
  EXPECT_THAT(table.take_changes(kStart + 5s), ElementsAre(FieldsAre(kLabel, true)));
}

TEST_F(EvidenceTableTest, AgeOfAReusedLabelConfirmsNothing) {
  ASSERT_TRUE(table.start_watching(kLabel, kStart));
  table.unbind_label(kOutLink, kOutLabel);
  receive_age(kStart + 1s, 1);
  EXPECT_THAT(table.take_changes(kStart + 1800ms), ElementsAre(FieldsAre(kLabel, false)));
}

TEST_F(EvidenceTableTest, LateDatagramConfirmsOnlyTheLabelsThatWereBoundBeforeIt) {
  table.set_timing(kOutLink, {.echoed_at = kStart, .signaling_count = 5});
  table.confirm_hop(kLabel + 1, kOutLink, kOutLabel + 1, 100, kDownstreamLimit);
  const std::array ages{encode_age(kOutLabel, 1), encode_age(kOutLabel + 1, 1)};

  table.handle_ages(kOutLink, ages, AgeOrigin{kStart + 1s, 4});
  EXPECT_EQ(table.get_evidence_time(kLabel), kStart + 999ms);
  EXPECT_EQ(table.get_evidence_time(kLabel + 1), kStart - 100ms);

  table.handle_ages(kOutLink, ages, AgeOrigin{kStart + 1s, 5});
  EXPECT_EQ(table.get_evidence_time(kLabel + 1), kStart + 999ms);
}

TEST_F(EvidenceTableTest, RemovingAHopKeepsTheNewOwnerOfItsOutgoingLabel) {
  table.confirm_hop(kLabel + 1, kOutLink, kOutLabel, 100, kDownstreamLimit);
  ASSERT_TRUE(table.start_watching(kLabel + 1, kStart));
  table.unbind_hop(kLabel, kOutLink, kOutLabel);
  table.stop_listing(kLabel, kInLink);
  receive_age(kStart + 1s, 1);
  EXPECT_THAT(table.take_changes(kStart + 2s), IsEmpty());
}

TEST_F(EvidenceTableTest, HopIsListedFromItsResvUntilItsRemoval) {
  EXPECT_THAT(table.list_ages(kInLink, 10, kStart), IsEmpty());
  EXPECT_EQ(table.start_listing(kLabel, kInLink, kStart), 101);
  table.set_timing(kInLink, {.received_at = kStart + 200ms});
  EXPECT_THAT(table.list_ages(kInLink, 10, kStart + 350ms), ElementsAre(encode_age(kLabel, 301)));
  table.set_timing(kInLink, {.received_at = kStart + 1h});
  EXPECT_THAT(table.list_ages(kInLink, 10, kStart + 1h), ElementsAre(encode_age(kLabel, 4095)));
  table.unbind_hop(kLabel, kOutLink, kOutLabel);
  table.stop_listing(kLabel, kInLink);
  EXPECT_THAT(table.list_ages(kInLink, 10, kStart + 1h), IsEmpty());
}

TEST_F(EvidenceTableTest, TickIsDueAtTheAgeLimitAndRepeatsUntilTheEvidenceHasExpired) {
  table.start_listing(kLabel, kInLink, kStart);
  EXPECT_EQ(table.get_tick_time(), kStart - 100ms + 1070ms);
  std::ignore = table.list_ages(kInLink, 10, kStart + 1s);
  EXPECT_EQ(table.get_tick_time(), kStart + 1020ms);
  std::ignore = table.list_ages(kInLink, 10, kStart + 1800ms);
  EXPECT_EQ(table.get_tick_time(), kNever);
}

TEST_F(EvidenceTableTest, OverdueAgeNeedsAKeepaliveOnlyOnceThereIsNewerEvidence) {
  table.start_listing(kLabel, kInLink, kStart);
  table.set_timing(kInLink, {.received_at = kStart + 1s});
  EXPECT_THAT(table.take_due_links(kStart + 1s), IsEmpty());
  EXPECT_EQ(table.get_tick_time(), kStart + 1020ms);
  table.set_timing(kOutLink, {.received_at = kStart + 1s, .echoed_at = kStart + 900ms});
  table.handle_ages(kOutLink, std::array{encode_age(kOutLabel, 100)});
  EXPECT_THAT(table.take_due_links(kStart + 1020ms), ElementsAre(kInLink));
}

TEST_F(EvidenceTableTest, PartialListsTakeTurnsAndASlowPassIsReportedOnce) {
  for (const Label label : {20, 21, 22, 23}) {
    table.confirm_tail_end(label, kDownstreamLimit);
    table.start_listing(label, kInLink, kStart);
  }
  std::vector<std::uint32_t> ages;
  std::vector<bool> reports;
  for (const Duration elapsed : {0ms, 750ms, 1500ms, 2250ms, 3000ms, 3750ms, 4500ms}) {
    ages.push_back(table.list_ages(kInLink, 1, kStart + elapsed).at(0) >> 12U);
    reports.push_back(table.take_overdue_list(kInLink, kStart + elapsed));
  }
  EXPECT_THAT(ages, ElementsAre(20, 21, 22, 23, 20, 21, 22));
  EXPECT_THAT(reports, ElementsAre(false, false, true, false, false, false, false));
  EXPECT_EQ(table.get_overdue_list_count(), 2);
}

TEST_F(EvidenceTableTest, KeepaliveThatCannotLeaveSchedulesNoFurtherTick) {
  table.start_listing(kLabel, kInLink, kStart);
  std::ignore = table.list_ages(kInLink, 0, kStart);
  EXPECT_THAT(table.take_due_links(table.get_tick_time()), ElementsAre(kInLink));
  EXPECT_EQ(table.get_tick_time(), kNever);
}

TEST_F(EvidenceTableTest, StallOfTheRouterIsNotASlowPass) {
  for (const Label label : {20, 21, 22}) {
    table.confirm_tail_end(label, kDownstreamLimit);
    table.start_listing(label, kInLink, kStart);
  }
  for (const Duration elapsed : {0ms, 5000ms}) {
    EXPECT_EQ(table.list_ages(kInLink, 1, kStart + elapsed).size(), 1);
    EXPECT_FALSE(table.take_overdue_list(kInLink, kStart + elapsed));
  }
}

}  // namespace
}  // namespace pomona
