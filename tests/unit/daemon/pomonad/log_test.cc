#include "daemon/pomonad/log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <sstream>

namespace pomona {
namespace {

using testing::EndsWith;

class LogOutput : public testing::Test {
 protected:
  std::ostringstream output;
  Log log{std::make_shared<spdlog::sinks::ostream_sink_st>(output)};
};

TEST_F(LogOutput, EscapesTheMessageAndHonorsTheLevel) {
  log.write_event(AlarmEvent{"hello_refused", "a \"b\"\nlevel=error"});
  log.write_entry(LogLevel::kDebug, "detail", "hidden");
  EXPECT_THAT(output.str(), EndsWith(R"( level=warning event=hello_refused message="a \"b\"\nlevel=error")"
                                     "\n"));
}

TEST_F(LogOutput, LimitsEachEventNameSeparatelyAndCountsWhatItDrops) {
  for (std::size_t count = 0; count < Log::kMaxEntriesPerWindow + 7; ++count) {
    log.write_entry(LogLevel::kInfo, "frequent", "", TimePoint());
  }
  log.write_entry(LogLevel::kInfo, "rare", "", TimePoint());
  EXPECT_EQ(std::ranges::count(output.str(), '\n'), Log::kMaxEntriesPerWindow + 1);
  log.write_entry(LogLevel::kInfo, "frequent", "", TimePoint(Log::kWindow));
  EXPECT_THAT(output.str(), EndsWith("event=frequent message=\"\" suppressed=7\n"));
}

}  // namespace
}  // namespace pomona
