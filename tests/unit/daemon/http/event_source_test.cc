#include "daemon/http/event_source.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace pomona {
namespace {

using testing::ElementsAre;
using Progress = BodySource::Progress;

constexpr std::uint64_t kBootId = 7;

EventPage read_page(BodySource& source, std::string text = {}) {
  for (Progress progress = Progress::kMore; progress == Progress::kMore;) {
    std::string slice;
    progress = source.produce_slice(slice);
    text += slice;
  }
  return parse_follow_line(text).value();
}

EventPage query_events(const EventBuffer& buffer, const EventQuery& query) {
  return read_page(*make_events_response(buffer, query).source);
}

void append_ledger_events(EventBuffer& buffer, std::size_t count) {
  buffer.append_events(std::vector<Event>(count, LedgerEvent{}), {});
}

TEST(EventPage, SelectsByNumberAndKind) {
  EventBuffer buffer(kBootId, 1U << 20U);
  buffer.append_events({AlarmEvent{}, LedgerEvent{}, TunnelEvent{.path = {"x", "y"}}, LedgerEvent{}},
                       UnixTime(Duration(9)));
  const EventPage page = query_events(buffer, {.after = 1, .kinds = {EventKind::kTunnel, EventKind::kAlarm}});
  ASSERT_EQ(page.events.size(), 1);
  EXPECT_EQ(page.events[0].number, 3);
  EXPECT_EQ(page.events[0].time, UnixTime(Duration(9)));
  EXPECT_THAT(std::get<TunnelEvent>(page.events[0].event).path, ElementsAre("x", "y"));
  EXPECT_EQ(page.last_number, 4);
  EXPECT_EQ(page.boot_id, kBootId);
}

TEST(EventPage, ANumberInTheFutureMeansNow) {
  EventBuffer buffer(kBootId, 1U << 20U);
  append_ledger_events(buffer, 2);
  const EventPage page = query_events(buffer, {.after = UINT64_MAX});
  EXPECT_TRUE(page.events.empty());
  EXPECT_EQ(page.last_number, 2);
}

TEST(EventPage, ANumberOfAnotherBootIsAGap) {
  EventBuffer buffer(kBootId, 1U << 20U);
  append_ledger_events(buffer, 5);
  EXPECT_EQ(query_events(buffer, {.after = 3, .boot_id = kBootId}).missed_count, 0);
  const EventPage page = query_events(buffer, {.after = 3, .boot_id = kBootId + 1});
  EXPECT_EQ(page.missed_count, 1);
  EXPECT_EQ(page.events.size(), 5);
}

TEST(EventPage, ReportsWhatTheBufferDropped) {
  EventBuffer buffer(kBootId, 4096);
  append_ledger_events(buffer, 1000);
  const EventPage page = query_events(buffer, {.after = 10});
  EXPECT_LT(page.events.size(), 100);
  EXPECT_EQ(page.missed_count + page.events.size(), 990);
  EXPECT_EQ(page.events.back().number, 1000);
}

TEST(EventPage, KeepsOnlyTheMinimumOfExpiredEvents) {
  EventBuffer buffer(kBootId, 1U << 20U);
  append_ledger_events(buffer, 10'000);
  buffer.append_events({LedgerEvent{}}, UnixTime(EventBuffer::kRetentionTime));
  EXPECT_EQ(buffer.get_dropped_count(), 0);

  buffer.append_events({LedgerEvent{}}, UnixTime(100 * EventBuffer::kRetentionTime));
  const std::uint64_t retained_count = buffer.get_last_number() - buffer.get_dropped_count();
  EXPECT_LE(retained_count * sizeof(LedgerEvent), EventBuffer::kMinRetainedBytes);
  EXPECT_GE(retained_count * sizeof(LedgerEvent), EventBuffer::kMinRetainedBytes / 2);
}

TEST(EventPage, ReportsWhatIsDroppedWhileItIsSent) {
  EventBuffer buffer(kBootId, 1U << 20U);
  append_ledger_events(buffer, 10'000);
  const auto source = make_events_response(buffer, {}).source;
  std::string first_slice;
  ASSERT_EQ(source->produce_slice(first_slice), Progress::kMore);
  append_ledger_events(buffer, 100'000);
  const EventPage page = read_page(*source, first_slice);
  EXPECT_GT(page.missed_count, 0);
  EXPECT_EQ(page.missed_count + page.events.size(), 10'000);
  EXPECT_EQ(page.last_number, 10'000);
}

TEST(EventFollow, WakesOnceForManyAppendsAndSendsNoEmptyPage) {
  EventBuffer buffer(kBootId, 1U << 20U);
  const auto source = make_follow_response(buffer, {.kinds = {EventKind::kAlarm}}, Duration(5)).source;
  std::vector<Duration> delays;
  source->set_slice_requester([&](Duration delay) { delays.push_back(delay); });
  EXPECT_TRUE(read_page(*source).events.empty());

  append_ledger_events(buffer, 1);
  append_ledger_events(buffer, 1);
  EXPECT_THAT(delays, ElementsAre(Duration(5)));
  std::string slice;
  EXPECT_EQ(source->produce_slice(slice), Progress::kWaiting);
  EXPECT_EQ(slice, "");

  buffer.append_events({AlarmEvent{}}, {});
  EXPECT_EQ(read_page(*source).events.at(0).number, 3);
}

}  // namespace
}  // namespace pomona
