#include "core/request_log/storage_monitor.h"

#include <fmt/chrono.h>

namespace pomona {

void StorageMonitor::handle_storage_synced(std::uint64_t sequence) {
  synced_sequence_ = sequence;
  stall_deadline_ = check_time_ = kNever;
  error_.reset();
}

void StorageMonitor::handle_storage_failed(std::string_view message) {
  if (!std::exchange(error_, message)) {
    ++failure_count_;
    context_.raise_alarm("storage_failed", *error_);
  }
}

void StorageMonitor::run_timer(Duration timeout) {
  constexpr int kChecksPerTimeout = 10;
  if (error_ || synced_sequence_ >= context_.last_storage_sequence) {
    return;
  }
  const TimePoint now = context_.now.monotonic;
  if (check_time_ < now) {
    stall_deadline_ += now - check_time_;
  }
  stall_deadline_ = std::min(stall_deadline_, now + timeout);
  check_time_ = std::min(stall_deadline_, now + timeout / kChecksPerTimeout);
  if (stall_deadline_ <= now) {
    handle_storage_failed(fmt::format("the disk has completed no write for {}",
                                      duration_cast<std::chrono::milliseconds>(timeout)));
  }
}

}  // namespace pomona
