#include "daemon/pomonad/event_loop.h"

#include <utility>  // Asio 1.74 uses std::exchange without including its header.

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "daemon/http/background_worker.h"
#include "daemon/transport/clock.h"
#include "daemon/transport/mailbox.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

class EventLoopTest : public testing::Test {
 protected:
  // The first call polls the io_context unconditionally.
  EventLoopTest() { loop_.wait_until(TimePoint()); }

  // Returns whether a handler has set `is_done_` before the timeout.
  bool wait_until_done() {
    const TimePoint deadline = read_monotonic_clock() + 60s;
    while (!is_done_ && read_monotonic_clock() < deadline) {
      loop_.wait_until(deadline);
    }
    return is_done_;
  }

  EventLoop loop_;
  bool is_done_ = false;
};

TEST_F(EventLoopTest, AnIdleWaitIsOneWakeupAndDoesNotEndEarly) {
  const TimePoint deadline = read_monotonic_clock() + 2500us;
  while (read_monotonic_clock() < deadline) {
    loop_.wait_until(deadline);
  }
  EXPECT_LE(loop_.get_wakeup_count(), 1U);
}

TEST_F(EventLoopTest, AnApiTimerEndsTheWait) {
  boost::asio::steady_timer timer(loop_.get_io_context(), 5ms);
  timer.async_wait([this](const auto& /*error*/) { is_done_ = true; });
  EXPECT_TRUE(wait_until_done());
}

TEST_F(EventLoopTest, AHandlerThatASliceHasPostedRunsWithoutAWait) {
  boost::asio::post(loop_.get_io_context(), [this] { is_done_ = true; });
  loop_.schedule_api_handlers();
  EXPECT_TRUE(wait_until_done());
  EXPECT_EQ(loop_.get_wakeup_count(), 0U);
}

TEST_F(EventLoopTest, TheEndOfABackgroundJobEndsTheWait) {
  BackgroundWorker worker(loop_.get_io_context());
  worker.submit_job([this]() -> std::function<void()> { return [this] { is_done_ = true; }; });
  EXPECT_TRUE(wait_until_done());
}

TEST_F(EventLoopTest, EndlessApiHandlersDoNotStarveThePoller) {
  const std::function<void()> post_handler = [&] { boost::asio::post(loop_.get_io_context(), post_handler); };
  post_handler();
  loop_.schedule_api_handlers();
  Mailbox<int> mailbox(loop_.get_poller());
  mailbox.post_value(1);
  loop_.wait_until(kNever);
  EXPECT_TRUE(mailbox.has_values());
}

}  // namespace
}  // namespace pomona
