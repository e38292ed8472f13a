// Tracks whether the router's disk completes its writes, and raises an alarm when it stops doing so.
#pragma once

#include "core/model/context.h"

namespace pomona {

class StorageMonitor {
 public:
  explicit StorageMonitor(Context& context) : context_(context) {}

  void handle_storage_synced(std::uint64_t sequence);
  void handle_storage_failed(std::string_view message);
  // The disk has stalled if it completes none of its outstanding writes within `timeout`. The time
  // by which this call is late does not count, since a paused process has stopped its storage thread too.
  void run_timer(Duration timeout);

  [[nodiscard]] TimePoint get_next_deadline() const { return error_ ? kNever : check_time_; }
  // Why the disk does not work, until the next handle_storage_synced().
  [[nodiscard]] const std::optional<std::string>& get_error() const { return error_; }
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  Context& context_;
  std::uint64_t synced_sequence_ = 0;
  TimePoint stall_deadline_ = kNever;
  TimePoint check_time_ = kNever;
  std::optional<std::string> error_;
  std::uint64_t failure_count_ = 0;
};

}  // namespace pomona
