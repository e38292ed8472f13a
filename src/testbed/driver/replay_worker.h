// Runs the replay beside the event loop. Checking one refusal searches the whole graph, and on the loop that
// time would be added to the measured latency of every reply that arrives meanwhile.
//
// One job runs at a time. It owns the replay and its entries until it ends, so the two threads share no lock
// but the violation log's. The jobs of a history give the same result however they are timed.
#pragma once

#include <deque>
#include <future>

#include "testbed/driver/history_replay.h"

namespace pomona {

class ReplayWorker {
 public:
  // `replay` must outlive the worker, whose destructor waits for the job. Without `uses_thread`, a job ends
  // before start_job returns.
  ReplayWorker(HistoryReplay& replay, bool uses_thread) : replay_(replay), uses_thread_(uses_thread) {}

  // Keeps the entry for the next job. It never waits.
  void add_item(UnixTime time, verify::HistoryItem item) {
    entries_.emplace_back(time, std::move(item));
    ++added_count_;
  }

  [[nodiscard]] bool is_busy() const;
  // The entries that are not yet processed, including those after the watermark.
  [[nodiscard]] std::size_t get_backlog_size() const { return added_count_ - replay_.get_processed_count(); }

  // Starts to process the entries before `watermark`. If the worker is busy, it first waits for that job.
  void start_job(UnixTime watermark);

  // Waits for the job. The caller may use the replay until the next start_job.
  HistoryReplay& wait_for_replay();

 private:
  using Entries = std::deque<std::pair<UnixTime, verify::HistoryItem>>;

  HistoryReplay& replay_;
  bool uses_thread_;
  Entries entries_;
  std::size_t added_count_ = 0;
  std::future<void> job_;
};

}  // namespace pomona
