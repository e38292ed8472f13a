#include "daemon/transport/framing.h"

#include <gmock/gmock.h>

#include "core/model/settings.h"

namespace pomona {
namespace {

TEST(Framing, ReturnsOnlyCompleteFrames) {
  std::string stream;
  append_frame(stream, "");
  append_frame(stream, std::string(kMaxFrameBytes, 'x'));
  std::string_view remainder(stream.data(), stream.size() - 1);
  EXPECT_EQ(consume_frame(remainder).value(), "");
  EXPECT_EQ(consume_frame(remainder).value(), std::nullopt);
  remainder = {remainder.data(), remainder.size() + 1};
  EXPECT_EQ(consume_frame(remainder).value()->size(), kMaxFrameBytes);
  EXPECT_EQ(consume_frame(remainder).value(), std::nullopt);
}

TEST(Framing, RefusesAnOversizedFrameFromItsPrefix) {
  std::string_view stream("\x00\x10\x00\x01", 4);
  EXPECT_EQ(consume_frame(stream).error(), "a frame has 1048577 bytes, and the limit is 1048576");
}

}  // namespace
}  // namespace pomona
