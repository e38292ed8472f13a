#include "core/adjacency/adjacency.h"

#include <gmock/gmock.h>

#include "core/adjacency/adjacency_table.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr auto kLaterVersion = static_cast<wire::ProtocolVersion>(9);

class AdjacencyTest : public testing::Test {
 protected:
  AdjacencyTest() {
    near_end.open_connection(now, 10);
    far_end.open_connection(now, 20);
  }

  wire::Frame take_frame(Adjacency& sender) const {
    wire::Frame frame;
    sender.fill_frame(frame, now);
    sender.finish_frame(frame, now);
    return frame;
  }

  void exchange_frames() {
    wire::Frame near_frame = take_frame(near_end);
    wire::Frame far_frame = take_frame(far_end);
    now += 5ms;
    ASSERT_TRUE(near_end.handle_frame(far_frame, now));
    ASSERT_TRUE(far_end.handle_frame(near_frame, now));
  }

  // Returns the error of the near end for the far end's next frame, after `change`.
  std::string get_error(const std::function<void(wire::Frame&)>& change) {
    wire::Frame frame = take_frame(far_end);
    change(frame);
    const auto result = near_end.handle_frame(frame, now);
    return result ? "" : result.error();
  }

  TimePoint now{1h};
  Adjacency near_end{"a", {.name = "link", .neighbor = "b"}, {}};
  Adjacency far_end{"b", {.name = "link", .neighbor = "a"}, {}};
};

TEST_F(AdjacencyTest, ComesUpAfterOneRoundTripWithSameId) {
  exchange_frames();
  EXPECT_EQ(near_end.get_id(), 0);
  exchange_frames();
  EXPECT_NE(near_end.get_id(), 0);
  EXPECT_EQ(near_end.get_id(), far_end.get_id());
}

TEST_F(AdjacencyTest, HandshakeExpiresAfterHoldTime) {
  EXPECT_EQ(near_end.get_expiry(), now + 800ms);
}

TEST_F(AdjacencyTest, LeaseCountsFromSendTimeRatherThanReadTime) {
  exchange_frames();
  now += 100ms;
  const TimePoint send_time = now;
  wire::Frame frame = take_frame(far_end);
  ASSERT_TRUE(near_end.handle_frame(frame, now + 500ms));
  EXPECT_EQ(near_end.get_expiry(), send_time - 5ms + 800ms);
}

TEST_F(AdjacencyTest, LeaseCreditsTheRoundTripOfAFrameThatFindsTheRouterRunning) {
  exchange_frames();
  wire::Frame frame = take_frame(far_end);
  now += 300ms;
  take_frame(near_end);
  ASSERT_TRUE(near_end.handle_frame(frame, now));
  EXPECT_EQ(near_end.get_expiry(), now + 800ms);
}

TEST_F(AdjacencyTest, EveryTickSendsAKeepalive) {
  while (near_end.needs_frame(now) || far_end.needs_frame(now)) {  // The handshake, and the window's probes.
    exchange_frames();
  }
  near_end.handle_keepalive_tick();
  EXPECT_TRUE(near_end.needs_frame(now));
}

TEST_F(AdjacencyTest, FullWindowAdmitsOneKeepaliveForEachInterval) {
  while (near_end.needs_frame(now) || far_end.needs_frame(now)) {
    exchange_frames();
  }
  while (near_end.get_send_budgets().age_bytes > 0) {
    take_frame(near_end);
  }
  near_end.handle_keepalive_tick();
  EXPECT_FALSE(near_end.needs_frame(now + 199ms));
  EXPECT_EQ(near_end.get_next_deadline(), now + 200ms);
  EXPECT_TRUE(near_end.needs_frame(now + 200ms));
}

TEST_F(AdjacencyTest, UnwritableSocketTakesAgesButNoPayload) {
  while (near_end.needs_frame(now) || far_end.needs_frame(now)) {
    exchange_frames();
  }
  near_end.set_writable(false);
  EXPECT_GT(near_end.get_send_budgets().age_bytes, 0);
  EXPECT_EQ(near_end.get_send_budgets().signaling_bytes, 0);
}

TEST_F(AdjacencyTest, AgesThatKeepASocketFullDoNotStarvePayload) {
  while (near_end.needs_frame(now) || far_end.needs_frame(now)) {
    exchange_frames();
  }
  near_end.set_writable(false);
  wire::Frame frame;
  frame.mutable_lsp_ages()->Resize(static_cast<int>(near_end.get_send_budgets().age_bytes / 4 + 1), 0);
  near_end.fill_frame(frame, now);
  near_end.finish_frame(frame, now);
  ASSERT_TRUE(far_end.handle_frame(frame, now));
  exchange_frames();
  EXPECT_GT(near_end.get_send_budgets().flooding_bytes, 0);
}

TEST_F(AdjacencyTest, GraceEndsIfThePeerRunsButReceivesNothing) {
  for (int count = 0; count < 3; ++count) {
    exchange_frames();
  }
  near_end.handle_keepalive_tick({3s});
  for (int count = 0; count < 8; ++count) {
    now += 200ms;
    take_frame(near_end);
  }
  EXPECT_GT(near_end.get_expiry(), now);  // A silent peer may be waiting for a core.

  wire::Frame frame = take_frame(far_end);
  ASSERT_TRUE(near_end.handle_frame(frame, now));
  EXPECT_LT(near_end.get_expiry(), now);
}

TEST_F(AdjacencyTest, AgesOfADatagramWaitForTheSignalingThatWasSentBeforeIt) {
  const auto deliver_datagram = [this](Adjacency& receiver, const std::vector<LinkFrame>& datagrams) {
    wire::Frame frame;
    EXPECT_TRUE(frame.ParseFromString(datagrams.back().bytes) && receiver.handle_datagram(frame, now));
    return frame;
  };
  std::vector<LinkFrame> datagrams;
  while (near_end.needs_frame(now) || far_end.needs_frame(now)) {
    exchange_frames();
  }
  for (const auto& [sender, receiver] : {std::pair(&far_end, &near_end), std::pair(&near_end, &far_end)}) {
    sender->handle_keepalive_tick();
    exchange_frames();
    sender->add_due_datagram(now, datagrams);
    deliver_datagram(*receiver, datagrams);
  }
  wire::Frame signaling;
  signaling.mutable_signaling()->add_resvs();
  far_end.fill_frame(signaling, now);
  far_end.finish_frame(signaling, now);
  wire::Frame keepalive;
  keepalive.add_lsp_ages(7);
  far_end.fill_frame(keepalive, now);
  ASSERT_TRUE(far_end.send_as_datagrams(keepalive, now, datagrams));

  EXPECT_EQ(deliver_datagram(near_end, datagrams).lsp_ages_size(), 0);
  EXPECT_THAT(near_end.take_early_ages(), testing::IsEmpty());
  ASSERT_TRUE(near_end.handle_frame(signaling, now));
  EXPECT_THAT(near_end.take_early_ages().at(0).ages, testing::ElementsAre(7));
}

// A router of 0.3.0 announces 1.2 s with the default timers.
TEST_F(AdjacencyTest, LeaseGraceDoesNotExtendTheSilenceOfAPeerThatSendsStallNotices) {
  while (near_end.needs_frame(now) || far_end.needs_frame(now)) {
    exchange_frames();
  }
  near_end.handle_keepalive_tick({3s});
  exchange_frames();
  EXPECT_GT(near_end.get_expiry(), now + 3s);

  wire::Frame frame = take_frame(far_end);
  frame.mutable_lease()->set_hold_time_ms(1200);
  ASSERT_TRUE(near_end.handle_frame(frame, now));
  EXPECT_EQ(near_end.get_expiry(), now + 1200ms);
  near_end.record_lag(now, 300ms);
  EXPECT_EQ(near_end.get_expiry(), now + 1500ms);

  near_end.handle_stall_notice(now + 400ms);
  EXPECT_GT(near_end.get_expiry(), now + 3s);
}

TEST_F(AdjacencyTest, OnlyTheLagOfTheThreadsLengthensALeaseThatTheyRenew) {
  exchange_frames();
  near_end.handle_keepalive_tick({3s});
  EXPECT_GT(near_end.get_expiry(), now + 3s);

  near_end.set_thread_lease({.expiry = now + 800ms, .arrival_time = now}, now);
  EXPECT_EQ(near_end.get_expiry(), now + 800ms);
  near_end.set_thread_lease({.max_grace = 500ms, .expiry = now + 800ms, .arrival_time = now}, now);
  EXPECT_EQ(near_end.get_expiry(), now + 1300ms);
}

TEST_F(AdjacencyTest, AgesOfAFrameCountFromTheLatestTimestampOfTheThread) {
  exchange_frames();
  const TimePoint send_time = now + 5s;
  now += 6s;
  const auto timestamp_us =
      static_cast<std::uint64_t>((send_time - near_end.get_connection_time()).count()) + 1;
  far_end.set_thread_lease({.peer_timestamp_us = timestamp_us, .arrival_time = send_time + 5ms}, now);
  EXPECT_EQ(far_end.get_evidence_timing().received_at, send_time + 5ms);

  wire::Frame frame = take_frame(far_end);
  ASSERT_TRUE(near_end.handle_frame(frame, now));
  EXPECT_EQ(near_end.get_evidence_timing().echoed_at, send_time);
}

TEST(SilenceTimerTest, LowerGraceAppliesOnlyFromTheNextArrival) {
  const TimePoint start{1h};
  SilenceTimer timer;
  timer.record_arrival(start, 240ms);
  timer.record_lag(start + 100ms, 500ms, 100ms);
  timer.record_lag(start + 300ms, 0ms, 100ms);
  EXPECT_EQ(timer.get_expiry(), start + 740ms);

  timer.record_arrival(start + 300ms, 240ms);
  timer.record_lag(start + 520ms, 500ms, 100ms);  // This lag began after the silence.
  EXPECT_EQ(timer.get_expiry(), start + 540ms);
}

TEST_F(AdjacencyTest, AcceptsOverlappingVersionRange) {
  EXPECT_EQ(get_error([](wire::Frame& frame) { frame.mutable_hello()->set_max_version(kLaterVersion); }), "");
  EXPECT_EQ(near_end.get_protocol_version(), kMaxProtocolVersion);
}

TEST(AdjacencyTableTest, StallTimeoutFollowsTheLeastSlackAndTheLag) {
  Context context;
  const LinkTimers short_timers{.keepalive_interval_ms = 20, .hold_time_ms = 80};
  AdjacencyTable table(context, {.name = "a",
                                 .links = {{.name = "ab", .neighbor = "b"},
                                           {.name = "ac", .neighbor = "c", .timers = short_timers}}});
  EXPECT_EQ(table.get_stall_timeout(), 20ms);

  context.now.monotonic = table.get_next_deadline() + 100ms;
  table.expire_leases();

  EXPECT_EQ(table.get_stall_timeout(), 200ms);
}

TEST_F(AdjacencyTest, IncompatiblePeerStillGetsTheHello) {
  Context context;
  AdjacencyTable table(context, {.name = "a", .links = {{.name = "ab", .neighbor = "b"}}});
  const LinkId link = make_link_id("ab");
  table.handle_connected(link);
  wire::Frame frame = take_frame(far_end);
  frame.mutable_hello()->set_min_version(kLaterVersion);
  frame.mutable_hello()->set_max_version(kLaterVersion);

  EXPECT_FALSE(table.handle_frame(link, frame, kNever, 1));
  frame.clear_hello();
  EXPECT_FALSE(table.handle_frame(link, frame, kNever, 1));

  ASSERT_EQ(context.output.events.size(), 1);
  EXPECT_EQ(std::get<AlarmEvent>(context.output.events[0]).code, "incompatible_version");
  EXPECT_TRUE(table.find_adjacency(link)->needs_frame(context.now.monotonic));
  EXPECT_THAT(context.output.link_closes, testing::IsEmpty());
  context.now.monotonic += Timers{}.hold_time;
  table.expire_leases();
  EXPECT_THAT(context.output.link_closes, testing::ElementsAre(link));
}

TEST_F(AdjacencyTest, RefusesDisjointVersionRange) {
  EXPECT_THAT(get_error([](wire::Frame& frame) {
                frame.mutable_hello()->set_min_version(kLaterVersion);
                frame.mutable_hello()->set_max_version(kLaterVersion);
              }),
              HasSubstr("versions 9 to 9"));
}

TEST_F(AdjacencyTest, RefusesUnexpectedNeighbor) {
  EXPECT_THAT(get_error([](wire::Frame& frame) { frame.mutable_hello()->set_router("c"); }),
              HasSubstr("from c to a on link link; expected from b"));
}

TEST_F(AdjacencyTest, KeepsInvalidNameOutOfMessage) {
  EXPECT_THAT(get_error([](wire::Frame& frame) { frame.mutable_hello()->set_link("x\ny"); }),
              HasSubstr("on link (invalid name);"));
}

TEST_F(AdjacencyTest, RefusesFirstFrameWithoutHello) {
  EXPECT_THAT(get_error([](wire::Frame& frame) { frame.clear_hello(); }), HasSubstr("no hello"));
}

TEST_F(AdjacencyTest, RefusesSecondHello) {
  exchange_frames();
  EXPECT_THAT(get_error([](wire::Frame& frame) { frame.mutable_hello(); }), HasSubstr("second hello"));
}

TEST_F(AdjacencyTest, RefusesEchoOfUnsentTimestamp) {
  exchange_frames();
  EXPECT_THAT(get_error([](wire::Frame& frame) { frame.mutable_lease()->set_echo_timestamp_us(UINT64_MAX); }),
              HasSubstr("echo_timestamp_us"));
}

TEST_F(AdjacencyTest, RefusesDifferentAdjacencyId) {
  exchange_frames();
  EXPECT_THAT(get_error([](wire::Frame& frame) { frame.mutable_lease()->set_adjacency_id(7); }),
              HasSubstr("adjacency_id is 7; expected 1f"));
}

TEST_F(AdjacencyTest, RefusesReadinessWithoutEcho) {
  EXPECT_THAT(get_error([](wire::Frame& frame) { frame.mutable_lease()->set_adjacency_id(31); }),
              HasSubstr("echoes no timestamp"));
}

}  // namespace
}  // namespace pomona
