#include "core/adjacency/frame_pacer.h"

#include <gmock/gmock.h>

#include "core/model/evidence_limits.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

// A sender whose frames are each acknowledged once a link of `kbit_per_s` has delivered them.
class FramePacerTest : public testing::Test {
 protected:
  void exchange_hellos() {
    wire::Frame hello;
    ASSERT_TRUE(sender.handle_frame(hello));
    deliver_frame({}, false);
  }

  // Returns `frame` as the receiving router gets it.
  wire::Frame deliver_frame(wire::Frame frame, bool is_up = true) {
    frame.mutable_lease()->set_echo_timestamp_us(now.time_since_epoch().count());
    sender.finish_frame(frame, now, is_up);
    max_frame_bytes = std::max(max_frame_bytes, frame.ByteSizeLong());
    now += Duration(8ms) * static_cast<int>(frame.ByteSizeLong() + 80) / kbit_per_s;
    EXPECT_TRUE(receiver.handle_frame(frame));
    acknowledge_frames();
    return frame;
  }

  void acknowledge_frames() {
    wire::Frame acknowledgment;
    acknowledgment.mutable_lease()->set_timestamp_us(now.time_since_epoch().count());
    receiver.finish_frame(acknowledgment, now, false);
    sender.handle_acknowledgment(acknowledgment.lease(), now, {});
  }

  // Returns a frame that uses the sender's whole budget for signaling, and has left.
  wire::Frame send_full_signaling_frame() {
    wire::Frame frame;
    frame.mutable_signaling()->mutable_path_tears()->Resize(
        static_cast<int>(sender.get_budgets().signaling_bytes / 8), 1);
    sender.finish_frame(frame, now, true);
    return frame;
  }

  void fill_window_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      wire::Frame frame;
      frame.mutable_signaling()->mutable_path_tears()->Resize(
          static_cast<int>(sender.get_budgets().signaling_bytes / 8), 1);
      deliver_frame(frame);
    }
  }

  static wire::Frame make_large_resv() {
    wire::Frame frame;
    wire::Resv& resv = *frame.mutable_signaling()->add_resvs();
    resv.set_label(kLabel);
    resv.set_age_ms(10);
    resv.mutable_recorded_route()->Resize(1000, 1);
    return frame;
  }

  static constexpr std::uint32_t kLabel = 20;
  TimePoint now{1h};
  int kbit_per_s = 64;
  std::size_t max_frame_bytes = 0;
  FramePacer sender{0ms};
  FramePacer receiver{0ms};
};

TEST_F(FramePacerTest, WindowOfABusyLinkFollowsItsRate) {
  kbit_per_s = 512;
  exchange_hellos();
  fill_window_for(500ms);
  EXPECT_GT(sender.get_budgets().signaling_bytes, 4000);
  EXPECT_LT(sender.get_budgets().signaling_bytes, 10'000);

  kbit_per_s = 200;
  fill_window_for(2s);
  EXPECT_LT(sender.get_budgets().signaling_bytes, 4500);
}

TEST_F(FramePacerTest, RecordsAndPlansGetAShareOfAWindowThatOtherPayloadKeepsFull) {
  exchange_hellos();
  fill_window_for(1s);

  send_full_signaling_frame();

  ASSERT_EQ(sender.get_window().get_free_bytes(), 0);
  EXPECT_GE(sender.get_budgets().flooding_bytes, sender.get_window().get_size_bytes() / 2 - 1);
  EXPECT_EQ(sender.get_budgets().plan_bytes, sender.get_window().get_size_bytes() / 4);
}

TEST_F(FramePacerTest, LargeResvTravelsInFragmentsAndGivesNoNewerEvidenceThanItHas) {
  exchange_hellos();
  const TimePoint start = now;
  TimePoint last_send_time;
  wire::Frame keepalive;
  keepalive.add_lsp_ages(kLabel << kAgeBitCount);
  keepalive.add_lsp_ages((kLabel + 1) << kAgeBitCount);

  wire::Frame received = deliver_frame(make_large_resv());
  while (!received.has_signaling()) {
    last_send_time = now;
    received = deliver_frame(keepalive);
    ASSERT_THAT(received.lsp_ages(), testing::ElementsAre(keepalive.lsp_ages(1)));
  }

  EXPECT_LT(max_frame_bytes, 1500);
  EXPECT_EQ(received.signaling().resvs(0).recorded_route_size(), 1000);
  EXPECT_EQ(received.signaling().resvs(0).age_ms(), 11 + (last_send_time - start) / 1ms);
}

TEST_F(FramePacerTest, LargeUrgentMessageTravelsInPlanFragments) {
  exchange_hellos();
  wire::Frame frame;
  frame.add_datagrams()->set_is_urgent(true);
  frame.mutable_datagrams(0)->mutable_payload()->resize(10'000);

  for (frame = deliver_frame(frame); frame.datagrams().empty(); frame = deliver_frame({})) {
    EXPECT_GT(sender.get_budgets().signaling_bytes, 0);
  }

  EXPECT_LT(max_frame_bytes, 1500);
}

}  // namespace
}  // namespace pomona
