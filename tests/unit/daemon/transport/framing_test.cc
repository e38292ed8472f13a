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
  EXPECT_EQ(consume_item(remainder).value(), StreamItem(std::string_view()));
  EXPECT_EQ(consume_item(remainder).value(), std::nullopt);
  remainder = {remainder.data(), remainder.size() + 1};
  EXPECT_EQ(std::get<std::string_view>(*consume_item(remainder).value()).size(), kMaxFrameBytes);
  EXPECT_EQ(consume_item(remainder).value(), std::nullopt);
}

TEST(Framing, ReturnsAMarkerBeforeItsFrames) {
  std::string stream;
  append_frame(stream, "frame");
  const Marker marker{Marker::Kind::kCut, TimePoint(std::chrono::hours(10'000))};
  prepend_marker(stream, marker);
  std::string_view remainder(stream.data(), 11);
  EXPECT_EQ(consume_item(remainder).value(), std::nullopt);
  remainder = stream;
  EXPECT_EQ(consume_item(remainder).value(), StreamItem(marker));
  EXPECT_EQ(consume_item(remainder).value(), StreamItem(std::string_view("frame")));
}

TEST(Framing, RefusesAnOversizedFrameFromItsPrefix) {
  std::string_view stream("\x00\x10\x00\x01", 4);
  EXPECT_EQ(consume_item(stream).error(), "a frame has 1048577 bytes, and the limit is 1048576");
}

}  // namespace
}  // namespace pomona
