#include "http/stream/deadline_timer.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace pomona {
namespace {

using namespace std::chrono_literals;

class DeadlineTimerTest : public testing::Test {
 protected:
  boost::asio::io_context io;
  int timeout_count = 0;
  std::optional<DeadlineTimer> timer{std::in_place, io.get_executor(), [this] { ++timeout_count; }};
};

TEST_F(DeadlineTimerTest, WaitsForTheLatestTimeout) {
  const auto start = DeadlineTimer::Clock::now();
  timer->set_timeout(1ms);
  timer->set_timeout(20ms);
  io.run();
  EXPECT_EQ(timeout_count, 1);
  EXPECT_GE(DeadlineTimer::Clock::now() - start, 20ms);
}

TEST_F(DeadlineTimerTest, FollowsAnEarlierDeadline) {
  timer->set_timeout(1h);
  timer->set_timeout(1ms);
  io.run();
  EXPECT_EQ(timeout_count, 1);
}

TEST_F(DeadlineTimerTest, RunsAgainAfterTheTimeoutWasRemoved) {
  timer->set_timeout(1ms);
  timer->set_timeout(std::nullopt);
  io.run();
  EXPECT_EQ(timeout_count, 0);
  timer->set_timeout(1ms);
  io.restart();
  io.run();
  EXPECT_EQ(timeout_count, 1);
}

TEST_F(DeadlineTimerTest, DestructionStopsAWaitThatHasAlreadyCompleted) {
  DeadlineTimer earlier(io.get_executor(), [this] { timer.reset(); });
  earlier.set_timeout(-1s);
  timer->set_timeout(0s);
  io.run();
  EXPECT_EQ(timeout_count, 0);
}

}  // namespace
}  // namespace pomona
