// Performs a router's storage writes off the event loop, so that a slow disk never delays a keepalive. All
// writes that arrive during one transaction share the next one (group commit).
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "daemon/storage/store.h"

namespace pomona {

// Both run on the storage thread, in order. The host posts them to its event loop.
struct StorageCallbacks {
  // It repeats the last sequence after a checkpoint, and when an idle disk has recovered.
  std::function<void(std::uint64_t sequence)> on_synced;  // For Router::handle_storage_synced.
  std::function<void(std::string message)> on_failed;     // For Router::handle_storage_failed.
};

// The process must ignore SIGXFSZ, so that a file size limit fails a write instead of ending the process.
class StorageThread {
 public:
  StorageThread(Store store, StorageCallbacks callbacks);
  // Makes one last attempt to commit the queued writes. No callback runs after the destructor returns.
  ~StorageThread() = default;
  StorageThread(const StorageThread&) = delete;
  StorageThread& operator=(const StorageThread&) = delete;

  // Queues `writes`, which may be empty, and never waits for the disk. A failed write is retried with
  // backoff.
  void submit_writes(std::vector<StorageWrite> writes);

 private:
  void run_commit_loop(const std::stop_token& stop_token);

  Store store_;
  StorageCallbacks callbacks_;
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::vector<StorageWrite> queue_;
  std::jthread thread_;  // Last, so that it is joined before the other members are destroyed.
};

}  // namespace pomona
