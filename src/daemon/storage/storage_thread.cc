#include "daemon/storage/storage_thread.h"

#include <unistd.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "daemon/storage/writer_priority.h"

namespace pomona {
namespace {

constexpr std::chrono::milliseconds kInitialRetryDelay{50};
constexpr std::chrono::milliseconds kMaxRetryDelay{1000};
constexpr std::chrono::milliseconds kIdleFileCheckInterval{5000};

}  // namespace

StorageThread::StorageThread(Store store, StorageCallbacks callbacks)
    : store_(std::move(store)),
      callbacks_(std::move(callbacks)),
      thread_([this](const std::stop_token& stop_token) { run_commit_loop(stop_token); }) {}

void StorageThread::submit_writes(std::vector<StorageWrite> writes) {
  if (writes.empty()) {
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(writes, std::back_inserter(queue_));
  }
  queue_changed_.notify_one();
}

void StorageThread::run_commit_loop(const std::stop_token& stop_token) {
  raise_writer_priority();
  std::vector<StorageWrite> batch;  // After a failure it keeps its writes, so that none is skipped.
  auto retry_delay = kInitialRetryDelay;
  std::uint64_t synced_sequence = 0;
  bool has_failed_check = false;
  // A commit with its checkpoint takes up to four syncs. Timeouts apply to each of the two.
  const auto run_due_checkpoint = [&] {
    if (store_.run_due_checkpoint()) {
      callbacks_.on_synced(synced_sequence);
    }
  };
  for (bool is_last_attempt = false; !is_last_attempt;) {
    {
      std::unique_lock lock(mutex_);
      if (batch.empty()) {
        queue_changed_.wait_for(lock, stop_token, has_failed_check ? kMaxRetryDelay : kIdleFileCheckInterval,
                                [&] { return !queue_.empty(); });
      } else {
        queue_changed_.wait_for(lock, stop_token, retry_delay, [] { return false; });
        retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
      }
      is_last_attempt = stop_token.stop_requested();
      std::ranges::move(std::exchange(queue_, {}), std::back_inserter(batch));
    }
    if (!batch.empty() && retry_delay == kInitialRetryDelay && !has_failed_check) {
      run_due_checkpoint();
    }
    if (batch.empty()) {
      if (auto result = store_.check_files(); !result && !is_last_attempt) {
        has_failed_check = true;
        callbacks_.on_failed(std::move(result.error()));
      } else if (result && std::exchange(has_failed_check, false)) {
        callbacks_.on_synced(synced_sequence);
      }
    } else if (auto result = store_.commit_writes(batch)) {
      synced_sequence = batch.back().sequence;
      has_failed_check = false;
      callbacks_.on_synced(synced_sequence);
      run_due_checkpoint();
      store_.release_free_space();
      batch = std::vector<StorageWrite>();
      retry_delay = kInitialRetryDelay;
    } else {
      callbacks_.on_failed(std::move(result.error()));
    }
  }
}

}  // namespace pomona
