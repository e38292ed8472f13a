#include "cli/common/output.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace pomona {
namespace {

TEST(EscapeForTerminal, RewritesControlsAndKeepsOtherText) {
  EXPECT_EQ(escape_for_terminal("a\x1b[2J\n\x7f\xc2\x9b é§"), R"(a\u001b[2J\u000a\u007f\u009b é§)");
}

TEST(FormatField, FollowsTheUnitInTheKey) {
  EXPECT_EQ(format_field("bandwidth_mbps", 2500), "2.5G");
  EXPECT_EQ(format_field("bandwidth_mbps", 999'999'999), "999999.999G");
  EXPECT_EQ(format_field("load_mbps", 0), "0M");
  EXPECT_EQ(format_field("delay_us", 2900), "2.9ms");
  EXPECT_EQ(format_field("time_unix_us", 1'500'000), "1970-01-01T00:00:01.500Z");
  EXPECT_EQ(format_field("path", Json::array({"a", "b"})), "a,b");
  EXPECT_EQ(format_field("reason", nullptr), "-");
}

TEST(PrintTable, AlignsColumnsAndMarksMissingValues) {
  testing::internal::CaptureStdout();
  print_table(
      Json::parse(R"([{"name": "long-name", "reason": null}, {"name": "b", "reason": {"code": "x\ny"}}])"),
      {{"NAME", "/name"}, {"REASON", "/reason/code"}});
  EXPECT_EQ(testing::internal::GetCapturedStdout(),
            "NAME       REASON\nlong-name  -\nb          x\\u000ay\n");
}

}  // namespace
}  // namespace pomona
