#include <gtest/gtest.h>

#include "core/signaling/evidence_table.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

TEST(EvidenceTableSessionsTest, TeardownWakesNoThreadButALowerLimitDoes) {
  constexpr LinkId kInLink{1};
  constexpr LinkId kOutLink{2};
  const TimePoint start(100s);
  LivenessChannel channel;
  EvidenceTable table;
  table.set_liveness_channel(channel);
  for (const LinkId link : {kInLink, kOutLink}) {
    table.set_timing(link, {.received_at = start, .echoed_at = start});
    table.set_session(link, channel.open_session(start, 200ms, 800ms).id);
  }
  table.confirm_hop(20, kOutLink, 30, 1, {1s, 60ms}, 1);
  table.start_listing(20, kInLink, start);
  ASSERT_TRUE(channel.take_wakeup());

  channel.set_wakeup_time(start + 10s);
  table.unbind_hop(20, kOutLink, 30);
  EXPECT_FALSE(channel.take_wakeup());
  table.set_limit(20, {100ms, 60ms});
  EXPECT_TRUE(channel.take_wakeup());
}

}  // namespace
}  // namespace pomona
