#include "core/request_log/change_log.h"

#include <charconv>
#include <ranges>

#include "core/model/identifiers.h"
#include "core/wire/saved_requests.pb.h"

namespace pomona {
namespace {

// With its key, a segment of this size still fits in an SQLite page without an overflow page.
constexpr std::size_t kMaxSegmentBytes = 850;

std::string make_segment_key(std::uint64_t number) {
  return std::string(kChangeKeyPrefix) + format_hex(number);
}

auto select_segments(const LogEntries& entries) {
  return std::ranges::subrange(entries.lower_bound(make_segment_key(0)),
                               entries.upper_bound(make_segment_key(UINT64_MAX)));
}

void fill_change(wire::SavedChange& message, const Change& change, UnixTime time) {
  message.set_time_unix_us(time.time_since_epoch().count());
  message.set_user(std::string(change.user));
  message.set_name(std::string(change.name));
  if (change.before) {
    message.set_before(std::string(*change.before));
  }
  if (change.after) {
    message.set_after(std::string(*change.after));
  }
  message.set_drain_kind(std::string(change.drain_kind));
  message.set_reason(std::string(change.reason));
  if (change.clock_id != 0) {
    message.set_clock_id(change.clock_id);
    message.set_monotonic_time_ms(
        std::chrono::floor<std::chrono::milliseconds>(change.monotonic_time.time_since_epoch()).count());
  }
  message.set_is_restore(change.is_restore);
}

}  // namespace

std::string encode_change(const Change& change, UnixTime time) {
  wire::SavedChange message;
  fill_change(message, change, time);
  return message.SerializeAsString();
}

ChangeSegments copy_change_segments(const LogEntries& entries) {
  ChangeSegments copy;
  for (const auto& [key, entry] : select_segments(entries)) {
    copy.segments.push_back(entry.value);
  }
  copy.has_dropped_segments = !copy.segments.empty() && !entries.contains(make_segment_key(0));
  return copy;
}

ChangeLog::ChangeLog(const LogEntries& entries) {
  for (const auto& [key, entry] : select_segments(entries)) {
    Segment& segment = segments_.emplace_back(Segment{.byte_count = entry.value.size()});
    std::from_chars(key.data() + kChangeKeyPrefix.size(), key.data() + key.size(), segment.number, 16);
    byte_count_ += segment.byte_count;
    last_value_ = entry.value;
  }
}

std::pair<std::string, std::string> ChangeLog::add_change(const Change& change, UnixTime time) {
  wire::SavedChanges message;
  fill_change(*message.add_changes(), change, time);
  const std::size_t byte_count = message.ByteSizeLong();
  if (segments_.empty() || last_value_.size() + byte_count > kMaxSegmentBytes) {
    segments_.push_back({segments_.empty() ? 0 : segments_.back().number + 1});
    last_value_.clear();
  }
  message.AppendToString(&last_value_);  // Concatenated messages decode as one.
  segments_.back().byte_count += byte_count;
  byte_count_ += byte_count;
  return {make_segment_key(segments_.back().number), last_value_};
}

std::optional<std::string> ChangeLog::take_excess_key(std::size_t max_bytes) {
  if (byte_count_ <= max_bytes || segments_.size() <= 1) {
    return std::nullopt;
  }
  const Segment oldest = segments_.front();
  segments_.pop_front();
  byte_count_ -= oldest.byte_count;
  return make_segment_key(oldest.number);
}

}  // namespace pomona
