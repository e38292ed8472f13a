// The content of a request log: the latest entry of each key.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace pomona {

struct LogEntry {
  std::string value;
  std::uint64_t index = 0;  // The index that RequestLog::append returned for this value.

  bool operator==(const LogEntry&) const = default;
};

using LogEntries = std::map<std::string, LogEntry, std::less<>>;

// The keys of the tunnels' last paths, which are hints and no requests.
inline constexpr std::string_view kPathKeyPrefix = "path/";
// The keys of the change records, and of the change that has set each drain. Neither is a request.
inline constexpr std::string_view kChangeKeyPrefix = "change/";
inline constexpr std::string_view kNoteKeyPrefix = "note/";

// The largest key and value together. Any entry fits in one frame.
inline constexpr std::size_t kMaxLogEntryBytes = std::size_t{64} << 10U;

}  // namespace pomona
