#include "daemon/pomonad/log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/ostream_sink.h>
#include <sys/stat.h>

#include <sstream>

namespace pomona {
namespace {

using testing::EndsWith;

class LogOutput : public testing::Test {
 protected:
  std::string close_log() {
    log.reset();
    return output.str();
  }

  std::ostringstream output;
  std::optional<Log> log{std::make_shared<spdlog::sinks::ostream_sink_st>(output)};
};

TEST_F(LogOutput, EscapesTheMessageAndHonorsTheLevel) {
  log->write_event(AlarmEvent{"hello_refused", "a \"b\"\nlevel=error"});
  log->write_entry(LogLevel::kDebug, "detail", "hidden");
  EXPECT_THAT(close_log(), EndsWith(R"( level=warning event=hello_refused message="a \"b\"\nlevel=error")"
                                    "\n"));
}

TEST_F(LogOutput, GivesJournaldThePriorityOfEachEntry) {
  struct stat status{};
  ASSERT_EQ(fstat(STDERR_FILENO, &status), 0);
  setenv("JOURNAL_STREAM", fmt::format("{}:{}", status.st_dev, status.st_ino).c_str(), 1);
  log.emplace(std::make_shared<spdlog::sinks::ostream_sink_st>(output));
  unsetenv("JOURNAL_STREAM");
  log->write_entry(LogLevel::kWarning, "adjacency_down", "");
  EXPECT_THAT(close_log(), testing::StartsWith("<4>time="));
}

TEST_F(LogOutput, LimitsEachEventNameSeparatelyAndCountsWhatItDrops) {
  for (std::size_t count = 0; count < Log::kMaxEntriesPerWindow + 7; ++count) {
    log->write_entry(LogLevel::kInfo, "frequent", "", TimePoint());
  }
  log->write_entry(LogLevel::kInfo, "rare", "", TimePoint());
  log->write_entry(LogLevel::kInfo, "frequent", "", TimePoint(Log::kWindow));
  const std::string text = close_log();
  EXPECT_EQ(std::ranges::count(text, '\n'), Log::kMaxEntriesPerWindow + 2);
  EXPECT_THAT(text, EndsWith("event=frequent message=\"\" suppressed=7\n"));
}

TEST_F(LogOutput, StalledSinkBlocksNoWriterAndKeepsTheNewestEntries) {
  class StallableSink : public spdlog::sinks::dist_sink_mt {
   public:
    std::mutex& get_mutex() { return mutex_; }
  };
  const auto sink = std::make_shared<StallableSink>();
  sink->add_sink(std::make_shared<spdlog::sinks::ostream_sink_st>(output));
  log.emplace(sink);
  std::unique_lock stall(sink->get_mutex());
  for (int index = 0; index < 1000; ++index) {
    log->write_entry(LogLevel::kInfo, std::to_string(index), "");
  }
  stall.unlock();
  const std::string text = close_log();
  EXPECT_LE(std::ranges::count(text, '\n'), Log::kMaxQueuedEntryCount + 1);
  EXPECT_THAT(text, EndsWith("event=999 message=\"\"\n"));
}

}  // namespace
}  // namespace pomona
