#include "cli/deployment/harm_monitor.h"

#include <gtest/gtest.h>

namespace pomona {
namespace {

bool is_harm(TunnelState state, ChangeCause cause, std::uint32_t attempt_count = 0) {
  return describe_harm("a",
                       TunnelEvent{.state = state, .cause = cause, .setup = {.attempt_count = attempt_count}})
      .has_value();
}

TEST(DescribeHarm, CountsEveryLostPath) {
  EXPECT_TRUE(is_harm(TunnelState::kDown, ChangeCause::kUnconfirmed));
  EXPECT_TRUE(is_harm(TunnelState::kDown, ChangeCause::kConstraintViolation));
  EXPECT_TRUE(is_harm(TunnelState::kUp, ChangeCause::kRestoration));  // A switch to the standby path.
}

TEST(DescribeHarm, IgnoresWhatClientsCause) {
  EXPECT_FALSE(is_harm(TunnelState::kDown, ChangeCause::kPreemption));
  EXPECT_FALSE(is_harm(TunnelState::kUp, ChangeCause::kRestoration, /*attempt_count=*/1));
  EXPECT_FALSE(is_harm(TunnelState::kUp, ChangeCause::kSwitchover));
  EXPECT_FALSE(is_harm(TunnelState::kDown, ChangeCause::kStart));
}

}  // namespace
}  // namespace pomona
