// Puts the entries of a history, which arrive late and out of order, back into the order of their times, and
// feeds them to the checker and the recorders.
#pragma once

#include <atomic>

#include "testbed/driver/congestion_recorder.h"
#include "testbed/driver/cut_recorder.h"
#include "testbed/driver/drain_recorder.h"

namespace pomona {

class HistoryReplay {
 public:
  // All arguments except `options` must outlive the replay.
  HistoryReplay(const verify::NetworkGraph& graph, std::span<const WorkloadEvent> events,
                const verify::CheckerOptions& options, verify::ViolationLog& log)
      : checker_(graph, options, log),
        cuts_(checker_, options.timers),
        congestion_(checker_, events),
        drains_(checker_) {}

  // Entries with equal times keep the order of the calls.
  void add_item(UnixTime time, verify::HistoryItem item) { buffer_.emplace(time, std::move(item)); }

  // Processes the entries before `watermark`, the time up to which the history is complete.
  void replay_items(UnixTime watermark);

  void finish_history(UnixTime time);

  // Any thread may call it.
  [[nodiscard]] std::size_t get_processed_count() const { return processed_count_; }
  [[nodiscard]] const verify::HistoryChecker& get_checker() const { return checker_; }
  [[nodiscard]] verify::HistoryChecker& get_checker() { return checker_; }
  [[nodiscard]] const CutRecorder& get_cuts() const { return cuts_; }
  [[nodiscard]] CongestionRecorder& get_congestion() { return congestion_; }
  [[nodiscard]] const DrainRecorder& get_drains() const { return drains_; }

 private:
  verify::HistoryChecker checker_;
  CutRecorder cuts_;
  CongestionRecorder congestion_;
  DrainRecorder drains_;
  std::multimap<UnixTime, verify::HistoryItem> buffer_;
  UnixTime replayed_time_;
  std::atomic<std::size_t> processed_count_ = 0;
};

}  // namespace pomona
