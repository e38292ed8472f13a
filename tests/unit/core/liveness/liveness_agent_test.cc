#include "core/liveness/liveness_agent.h"

#include <gtest/gtest.h>

#include <thread>

namespace pomona {
namespace {

using namespace std::chrono_literals;

// The threads of two neighbors. The test acts as their loops.
class LivenessAgentTest : public testing::Test {
 protected:
  static constexpr Label kLabel = 20;

  struct End {
    explicit End(TimePoint now) : session(channel.open_session(now, 200ms, 800ms)) {
      session.link_rate = LinkRate::kFast;
    }

    LivenessChannel channel;
    LivenessSession& session;
    LivenessAgent agent{channel};
    LoopState loop;
    bool is_cut = false;
    std::vector<std::string> sent_datagrams;
  };

  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      step_end(upstream, downstream);
      step_end(downstream, upstream);
    }
  }

  void step_end(End& end, End& peer) const {
    if (end.agent.update_deadline() > now) {
      return;
    }
    for (const LivenessDatagram& datagram : end.agent.run_pass(now, end.loop).datagrams) {
      end.sent_datagrams.push_back(datagram.bytes);
      if (!end.is_cut) {
        peer.agent.handle_datagram(peer.session.id, datagram.bytes, now);
      }
    }
  }

  void list_tail_end(Label label, LabelTag tag, AgeLimit limit = {1s, 60ms}) {
    downstream.channel.set_listing({.label = label,
                                    .tag = tag,
                                    .in_session = downstream.session.id,
                                    .confirmed_at = kNever,
                                    .listed_evidence = now,
                                    .limit = limit});
  }

  [[nodiscard]] TimePoint find_evidence(LabelTag tag, Label label = kLabel) const {
    return upstream.channel.find_evidence({upstream.session.id, label, tag});
  }

  TimePoint now{100s};
  End upstream{now};
  End downstream{now};
};

TEST_F(LivenessAgentTest, EvidenceStaysRecentWithoutAnyLoop) {
  list_tail_end(kLabel, 1);
  upstream.loop.due_time = downstream.loop.due_time = now;
  run_for(10s);
  EXPECT_GT(find_evidence(1), now - 450ms);
  EXPECT_TRUE(upstream.session.holds_lease);
  EXPECT_TRUE(downstream.session.relays_ages);
}

TEST_F(LivenessAgentTest, AgeOfAReusedLabelConfirmsOnlyItsNewAssignment) {
  list_tail_end(kLabel, 1);
  run_for(1s);
  const TimePoint reuse_time = now;
  for (LabelTag tag = 2; tag <= 5; ++tag) {
    list_tail_end(kLabel, tag);
    run_for(1s);
    EXPECT_LE(find_evidence(1), reuse_time);
    EXPECT_GT(find_evidence(tag), now - 450ms);
    EXPECT_GT(find_evidence(tag - 1), now - 1450ms);  // The old route of a repair.
  }
}

TEST_F(LivenessAgentTest, ReplayedDatagramsMakeNoEvidenceYoungerAndRenewNoLease) {
  list_tail_end(kLabel, 1);
  run_for(1s);
  const TimePoint cut_time = now;
  upstream.is_cut = downstream.is_cut = true;
  const std::vector<std::string> datagrams = downstream.sent_datagrams;
  for (int step = 0; step < 9; ++step) {
    for (const std::string& datagram : datagrams) {
      upstream.agent.handle_datagram(upstream.session.id, datagram, now);
    }
    run_for(100ms);
  }
  EXPECT_LE(find_evidence(1), cut_time);
  EXPECT_FALSE(upstream.session.holds_lease);
  EXPECT_TRUE(upstream.channel.take_notification());
}

TEST_F(LivenessAgentTest, CutOfOneDirectionEndsTheEvidenceAndBothLeases) {
  list_tail_end(kLabel, 1);
  run_for(1s);
  const TimePoint cut_time = now;
  upstream.is_cut = true;
  run_for(1001ms);
  EXPECT_LE(find_evidence(1), cut_time);
  EXPECT_FALSE(upstream.session.holds_lease);
  EXPECT_FALSE(downstream.session.holds_lease);
  EXPECT_FALSE(downstream.session.relays_ages);
}

TEST_F(LivenessAgentTest, HungLoopEndsTheEvidenceAtOnceAndTheLeaseLater) {
  list_tail_end(kLabel, 1);
  run_for(1s);
  downstream.loop = {.due_time = now, .hung_since = now};
  run_for(LivenessAgent::kMaxHangTime);
  EXPECT_LE(find_evidence(1), downstream.loop.hung_since);
  EXPECT_TRUE(upstream.session.holds_lease);
  run_for(801ms);
  EXPECT_FALSE(upstream.session.holds_lease);
}

TEST_F(LivenessAgentTest, OverdueEvidenceOnASaturatedMachineTakesAtMost25KeepalivesASecond) {
  run_for(1s);
  downstream.loop.due_time = now;
  for (int step = 0; step < 1000; ++step) {
    if (step == 100) {
      downstream.sent_datagrams.clear();
    }
    list_tail_end(kLabel + (step % 100), 1, {0ms, kMinHopAllowance});
    upstream.channel.set_listing({.label = kLabel,
                                  .tag = static_cast<LabelTag>(step),
                                  .in_session = upstream.session.id,
                                  .confirmed_at = kNever,
                                  .listed_evidence = now - 1s});
    run_for(1ms);
  }
  EXPECT_GT(downstream.sent_datagrams.size(), 10);
  EXPECT_LE(downstream.sent_datagrams.size(), 23);
}

TEST_F(LivenessAgentTest, LongListLeavesInPartsAndRemovalsMakeNoLabelMissItsTurn) {
  constexpr Label kLabelCount = 8 * LivenessAgent::kMaxPartAgeCount;
  constexpr Label kFirstLabel = kLabelSpaceSize - kLabelCount;
  for (Label index = 0; index < kLabelCount; ++index) {
    list_tail_end(kFirstLabel + index, UINT16_MAX);
  }
  run_for(1s);
  for (Label index = 0; index < kLabelCount; index += 2) {
    downstream.channel.remove_listing(kFirstLabel + index);
    if (index % 32 == 0) {
      downstream.sent_datagrams.clear();
      run_for(1ms);
      ASSERT_LE(downstream.sent_datagrams.size(), 28);
      ASSERT_TRUE(std::ranges::all_of(downstream.sent_datagrams, [](const std::string& datagram) {
        return datagram.size() <= kMaxLinkDatagramBytes;
      }));
    }
    for (Label other = 1; index % 2048 == 0 && other < kLabelCount; other += 2) {
      ASSERT_GT(find_evidence(UINT16_MAX, kFirstLabel + other), now - 450ms);
    }
  }
  EXPECT_TRUE(downstream.session.relays_ages);
}

TEST_F(LivenessAgentTest, SlowLinkGetsDatagramsOnlyWhileALoopIsLate) {
  upstream.session.link_rate = downstream.session.link_rate = LinkRate::kSlow;
  list_tail_end(kLabel, 1);
  run_for(2s);
  EXPECT_TRUE(upstream.sent_datagrams.empty() && downstream.sent_datagrams.empty());

  downstream.loop.due_time = now;
  run_for(500ms);
  EXPECT_TRUE(upstream.session.holds_lease);
  run_for(2s);
  EXPECT_TRUE(upstream.session.holds_lease && downstream.session.holds_lease);
  EXPECT_EQ(find_evidence(1), TimePoint::min());

  downstream.loop = {};
  run_for(1s);
  upstream.sent_datagrams.clear();
  downstream.sent_datagrams.clear();
  run_for(2s);
  EXPECT_TRUE(upstream.sent_datagrams.empty() && downstream.sent_datagrams.empty());
}

TEST_F(LivenessAgentTest, SeriesOfLatePassesPermitsAGraceButOneDoesNot) {
  const auto run_late_pass = [this] {
    now = upstream.agent.update_deadline() + 30ms;
    run_for(1ms);
  };
  run_for(1s);
  run_late_pass();
  EXPECT_EQ(upstream.session.max_grace.load(), 0ms);
  for (int count = 0; count < 4; ++count) {
    run_late_pass();
  }
  EXPECT_GT(upstream.session.max_grace.load(), 4s);
}

TEST_F(LivenessAgentTest, LostDatagramMakesTheLoopsSendAgesToo) {
  run_for(1s);
  downstream.is_cut = true;
  run_for(200ms);
  downstream.is_cut = false;
  run_for(59s);
  EXPECT_FALSE(downstream.session.relays_ages);
  run_for(2s);
  EXPECT_TRUE(downstream.session.relays_ages);
}

TEST(SpscQueueTest, PassesEveryValueInOrder) {
  constexpr int kValueCount = 20'000;
  SpscQueue<int> queue;
  const std::jthread producer([&queue] {
    for (int value = 0; value < kValueCount; ++value) {
      queue.push_value(value);
    }
  });
  for (int expected = 0; expected < kValueCount;) {
    if (const int* value = queue.pop_value()) {
      ASSERT_EQ(*value, expected++);
    }
  }
}

}  // namespace
}  // namespace pomona
