// The operator's log: one logfmt line for each entry. Each event name has its own rate limit, so a peer that
// triggers one kind of entry can neither fill the disk nor hide the other kinds.
#pragma once

#include <spdlog/fwd.h>

#include <map>
#include <memory>

#include "core/model/events.h"
#include "formats/config/router_config.h"

namespace spdlog::details {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace pomona {

class Log {
 public:
  static constexpr std::size_t kMaxEntriesPerWindow = 100;
  static constexpr Duration kWindow = std::chrono::seconds(10);
  static constexpr std::size_t kMaxQueuedEntryCount = 256;

  // Writes to standard error.
  Log();
  // A thread of its own writes to `sink`, so a stalled disk or pipe delays no keepalive. A full queue drops
  // its oldest entry. The destructor waits for the rest.
  explicit Log(std::shared_ptr<spdlog::sinks::sink> sink);
  ~Log();
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;

  void set_level(LogLevel level) { level_ = level; }

  // The first entry after a dropped one reports the number as `suppressed`.
  void write_entry(LogLevel level, std::string_view event, std::string_view message, TimePoint now);
  void write_entry(LogLevel level, std::string_view event, std::string_view message);
  void write_event(const Event& event);

 private:
  struct RateLimit {
    TimePoint window_end;
    std::size_t entry_count = 0;
    std::size_t suppressed_count = 0;
  };

  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<spdlog::logger> logger_;
  LogLevel level_ = LogLevel::kInfo;
  std::map<std::string, RateLimit, std::less<>> rate_limits_;
};

}  // namespace pomona
