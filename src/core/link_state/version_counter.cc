#include "core/link_state/version_counter.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <limits>

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr const char* kTable = "link_state";
constexpr const char* kIncarnationKey = "incarnation";

// A restart needs one jump for each earlier boot that the network remembers, which is rarely more than one.
constexpr int kDuplicateNameJumpCount = 4;
constexpr Duration kRecentJumpInterval = 5s;
constexpr Duration kDuplicateNameDelay = 1s;

// Saturates, because a counter that wraps has no total order (RFC 789).
std::uint64_t get_successor(std::uint64_t value) {
  return value == std::numeric_limits<std::uint64_t>::max() ? value : value + 1;
}

// Returns 0 if the value is missing or damaged.
std::uint64_t read_incarnation(const StoredState& stored_state) {
  std::uint64_t incarnation = 0;
  if (const auto table = stored_state.find(kTable);
      table != stored_state.end() && table->second.contains(kIncarnationKey)) {
    const std::string& text = table->second.at(kIncarnationKey);
    std::from_chars(text.data(), text.data() + text.size(), incarnation);
  }
  return incarnation;
}

}  // namespace

VersionCounter::VersionCounter(Context& context, const StoredState& stored_state) : context_(context) {
  const Duration wall_time = std::max(Duration{}, context.now.wall.time_since_epoch());
  set_incarnation(get_successor(std::max<std::uint64_t>(read_incarnation(stored_state), wall_time.count())));
}

RecordVersion VersionCounter::take_next_version(std::uint64_t content_hash) {
  sequence_ = get_successor(sequence_);
  return {.incarnation = incarnation_, .sequence = sequence_, .content_hash = content_hash};
}

TimePoint VersionCounter::advance_past(const RecordVersion& version) {
  const TimePoint now = context_.now.monotonic;
  if (version.incarnation < incarnation_) {
    return now;
  }
  set_incarnation(get_successor(version.incarnation));
  if (incarnation_ == version.incarnation) {
    sequence_ = std::max(sequence_, version.sequence);
  }
  ++jump_count_;
  recent_jump_count_ = now < last_jump_at_ + kRecentJumpInterval
                           ? std::min(recent_jump_count_ + 1, kDuplicateNameJumpCount)
                           : 1;
  last_jump_at_ = now;
  if (recent_jump_count_ < kDuplicateNameJumpCount) {
    return now;
  }
  context_.raise_alarm(
      "duplicate_router_name",
      fmt::format("records with this router's name keep arriving with newer versions (latest "
                  "incarnation {}); check that no other router has the same name",
                  version.incarnation));
  return now + kDuplicateNameDelay;
}

void VersionCounter::set_incarnation(std::uint64_t incarnation) {
  if (std::exchange(incarnation_, incarnation) != incarnation) {
    context_.write_storage({{.table = kTable, .key = kIncarnationKey, .value = std::to_string(incarnation)}});
  }
}

}  // namespace pomona
