#include "daemon/http/batch_source.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "formats/api/calls.h"
#include "tests/support/fake_backend.h"

namespace pomona {
namespace {

using Progress = BodySource::Progress;

class BatchSourceTest : public testing::Test {
 protected:
  // Submits the tunnels, and then answers all of them between two slices.
  void answer_batch(std::size_t tunnel_count) {
    std::vector<PutTunnel> tunnels;
    tunnels.reserve(tunnel_count);
    for (std::size_t index = 0; index < tunnel_count; ++index) {
      tunnels.push_back({fmt::format("t{}", index), {.tail_end = "b", .bandwidth_mbps = 10}});
    }
    backend.holds_replies = true;
    source = make_batch_response(backend, make_batch_request(tunnels).body, [] { return false; }).source;
    source->set_slice_requester([this](Duration /*delay*/) { ++slice_request_count; });
    while (source->produce_slice(slice) == Progress::kMore) {
    }
    const Reason reason{ReasonCode::kInsufficientBandwidth, "full", {{"ab", "a"}, {"ac", "a"}}};
    for (const ApiBackend::ReplyHandler& handle_reply : backend.held_handlers) {
      handle_reply(tl::unexpected(CommandError{ErrorCode::kRefused, reason.message, reason}));
    }
  }

  FakeBackend backend;
  std::shared_ptr<BodySource> source;
  std::size_t slice_request_count = 0;
  std::string slice;
};

TEST_F(BatchSourceTest, OneSliceTakesAllAnswersThatAreReady) {
  answer_batch(300);
  EXPECT_EQ(slice_request_count, 1);
  EXPECT_EQ(source->produce_slice(slice), Progress::kFinished);
  EXPECT_EQ(std::ranges::count(slice, '\n'), 300);
  const BatchLine first_line = parse_batch_line(slice.substr(0, slice.find('\n'))).value();
  EXPECT_EQ(first_line.reply.error().reason.value().blocking_links.size(), 2);
}

TEST_F(BatchSourceTest, TheAnswersToALargeBatchDoNotHoldTheEventLoop) {
  answer_batch(5000);
  EXPECT_EQ(source->produce_slice(slice), Progress::kMore);
  EXPECT_LT(std::ranges::count(slice, '\n'), 1000);
}

}  // namespace
}  // namespace pomona
