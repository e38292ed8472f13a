// The files in which a head-end keeps its outages. docs/records.md describes their format.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/model/units.h"

namespace pomona {

inline constexpr std::string_view kOutageFileName = "outages.db";
inline constexpr std::string_view kHeartbeatFileName = "outages.heartbeat";

// The end of a row that lasts.
inline constexpr std::int64_t kOpenEnd = INT64_MAX;

struct OutageWriteFailure {
  std::string message;
  UnixTime recorded_until;  // On the file's clock. The file is complete at least up to this time.
};

// Identifies a state of an outage file. Each session starts a higher epoch. It is empty without a file.
struct OutagePosition {
  std::int64_t epoch = 0;
  std::int64_t transaction_count = 0;

  auto operator<=>(const OutagePosition&) const = default;
};

// The file on which a session may start, as the comparison with the copies has found it.
struct ComparedFile {
  OutagePosition position;
  bool is_fetched = false;  // It is still the staging file.
};

struct OutageCommit {
  OutagePosition base;
  OutagePosition position;
  std::optional<std::string> patchset;  // Leads from `base` to `position`, unless that would be too large.
  std::int64_t file_bytes = 0;
};

constexpr std::int64_t to_unix_us(UnixTime time) {
  return time.time_since_epoch().count();
}

constexpr UnixTime from_unix_us(std::int64_t unix_us) {
  return UnixTime(Duration(unix_us));
}

}  // namespace pomona
