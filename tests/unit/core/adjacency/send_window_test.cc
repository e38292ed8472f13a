#include "core/adjacency/send_window.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;

class WindowQueues : public testing::Test {
 protected:
  // Sends a full window as a probe, and returns the size after its acknowledgment.
  std::ptrdiff_t send_probe(Duration forward_delay, Duration return_delay) {
    window_.record_frame(window_.get_size_bytes(), 0, now_, true);
    const Duration peer_timestamp = now_.time_since_epoch() + forward_delay + 7h;
    now_ += forward_delay + return_delay;
    window_.handle_acknowledgment({++frame_count_, 0ms, peer_timestamp}, now_, {});
    return window_.get_size_bytes();
  }

 private:
  SendWindow window_{0ms, 0};
  TimePoint now_{1h};
  std::uint64_t frame_count_ = 0;
};

TEST_F(WindowQueues, OnlyTheDirectionWithTheQueueShrinks) {
  const std::ptrdiff_t size_bytes = send_probe(1ms, 1ms);
  EXPECT_EQ(send_probe(20ms, 300ms), size_bytes);
  EXPECT_LT(send_probe(300ms, 20ms), size_bytes);
}

TEST_F(WindowQueues, QueueThatNeverEmptiesProvesNoRate) {
  send_probe(200ms, 1ms);
  send_probe(350ms, 1ms);
  EXPECT_LT(send_probe(200ms, 1ms), 2 * SendWindow::kInitialBytes);
}

TEST_F(WindowQueues, SteadyUndeclaredDelayIsNoQueue) {
  for (int count = 0; count < 4; ++count) {
    send_probe(100ms, 100ms);
  }
  EXPECT_GE(send_probe(100ms, 100ms), SendWindow::kBurstBytes);
}

TEST_F(WindowQueues, LastingDelayOfEitherDirectionBecomesTheLeastRoundTrip) {
  for (const auto& [forward_delay, return_delay] :
       {std::pair{1ms, 1ms}, {1ms, 280ms}, {1ms, 1ms}, {280ms, 1ms}}) {
    for (int count = 0; count < 50; ++count) {
      send_probe(forward_delay, return_delay);
    }
    EXPECT_GE(send_probe(forward_delay, return_delay), SendWindow::kBurstBytes) << forward_delay.count();
  }
}

}  // namespace
}  // namespace pomona
