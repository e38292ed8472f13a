#include "testbed/sim/disk.h"

namespace pomona {
namespace {

constexpr Duration kSyncRetryInterval = std::chrono::milliseconds(100);

}  // namespace

void SimulatedDisk::submit_write(StorageWrite write) {
  unsynced_writes_.push_back(std::move(write));
  if (unsynced_writes_.size() == 1) {
    begin_transaction(Duration::zero());
  }
}

void SimulatedDisk::discard_unsynced_writes() {
  commit_writes(environment_.random.draw_index(unsynced_writes_.size() + 1));
  has_lost_writes_ = !unsynced_writes_.empty();
  unsynced_writes_.clear();
  ++crash_count_;
}

bool SimulatedDisk::select_content(DiskChoice choice) {
  if (choice == DiskChoice::kEmpty) {
    durable_state_.clear();
  } else if (choice == DiskChoice::kSnapshot) {
    if (!snapshot_) {
      return false;
    }
    durable_state_ = *snapshot_;
  }
  has_replaced_content_ = false;
  return true;
}

void SimulatedDisk::begin_transaction(Duration delay) {
  environment_.scheduler.schedule_after(
      delay + environment_.draw_latency(environment_.options.sync_latency),
      [this, crash_count = crash_count_, write_count = unsynced_writes_.size()] {
        if (crash_count == crash_count_) {
          finish_transaction(write_count);
        }
      });
}

void SimulatedDisk::finish_transaction(std::size_t write_count) {
  if (health_ != DiskHealth::kHealthy) {
    if (health_ == DiskHealth::kFailing) {
      callbacks_.on_failed();
    }
    begin_transaction(kSyncRetryInterval);
    return;
  }
  const std::uint64_t sequence = unsynced_writes_[write_count - 1].sequence;
  commit_writes(write_count);
  callbacks_.on_synced(sequence);
  if (!unsynced_writes_.empty()) {
    begin_transaction(Duration::zero());
  }
}

void SimulatedDisk::commit_writes(std::size_t write_count) {
  for (; write_count > 0; --write_count) {
    apply_storage_write(durable_state_, unsynced_writes_.front());
    unsynced_writes_.pop_front();
  }
}

}  // namespace pomona
