// The record of who changed what, kept in entries of the request log so that it is replicated with the
// changes. Each entry is a segment of about 20 changes, which keeps the number of rows and the cost of a
// catch-up low.
#pragma once

#include <deque>
#include <optional>

#include "core/model/records.h"
#include "core/request_log/log_entry.h"

namespace pomona {

// See wire::SavedChange.
struct Change {
  std::string_view user;
  std::string_view name;
  std::optional<std::string_view> before;
  std::optional<std::string_view> after;
  std::string_view drain_kind;
  std::string_view reason;
  std::uint32_t clock_id = 0;
  TimePoint monotonic_time;
  bool is_restore = false;
};

std::string encode_change(const Change& change, UnixTime time);

ChangeSegments copy_change_segments(const LogEntries& entries);

class ChangeLog {
 public:
  // Continues the segments of `entries`, which have no uncommitted successor.
  explicit ChangeLog(const LogEntries& entries);

  // Returns the key and the new value of the segment that takes `change`.
  std::pair<std::string, std::string> add_change(const Change& change, UnixTime time);
  // Returns the key of the oldest segment, and forgets it, if the segments exceed `max_bytes`.
  std::optional<std::string> take_excess_key(std::size_t max_bytes);

 private:
  struct Segment {
    std::uint64_t number = 0;
    std::size_t byte_count = 0;
  };

  std::deque<Segment> segments_;
  std::string last_value_;
  std::size_t byte_count_ = 0;
};

}  // namespace pomona
