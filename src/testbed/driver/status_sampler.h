// Reads the status of all running routers at chosen times, in the background. It keeps only each sweep's
// totals.
#pragma once

#include "testbed/driver/replay_worker.h"
#include "testbed/interface/testbed.h"

namespace pomona {

struct StatusSweep {
  UnixTime started;
  UnixTime finished;
  UnixTime routes_changed;  // The latest of any router.
  Counters totals;          // Over all routers and their boots.
};

class StatusSampler {
 public:
  // All arguments must outlive the sampler and its handlers.
  StatusSampler(Testbed& testbed, const verify::NetworkGraph& graph, const FaultState& faults,
                ReplayWorker& replay);

  void schedule_sweep(UnixTime time) { scheduled_.insert(time); }
  [[nodiscard]] std::optional<UnixTime> get_next_sweep_time() const;

  // Starts one sweep, which serves all that are due.
  void start_sweep();

  // Returns whether a sweep is under way, and so young that it is not merely waiting for a paused router.
  [[nodiscard]] bool is_sweeping() const;
  [[nodiscard]] bool is_idle() const { return unfinished_count_ == 0; }

  // Returns the gain from the last sweep that finished by `start` to the first that started at `end` or
  // later.
  [[nodiscard]] CounterDelta compute_delta(UnixTime start, UnixTime end) const;

  // Returns the last sweep that started at `start` or later and finished by `end`, or nullptr.
  [[nodiscard]] const StatusSweep* find_last_sweep(UnixTime start, UnixTime end) const;

  [[nodiscard]] const Counters& get_totals() const { return totals_; }

 private:
  struct Progress {
    StatusSweep sweep;
    verify::DigestSweep digests;
    verify::RouterIndex next_router = 0;
    std::size_t pending_count = 0;
  };

  struct RouterCounters {
    std::uint64_t boot_id = 0;
    Counters values;
  };

  void continue_sweep(const std::shared_ptr<Progress>& progress);
  void record_status(Progress& progress, verify::RouterIndex router, const StatusView& status);

  Testbed& testbed_;
  const verify::NetworkGraph& graph_;
  const FaultState& faults_;
  ReplayWorker& replay_;
  std::set<UnixTime> scheduled_;
  std::vector<StatusSweep> sweeps_;  // In the order in which they finished.
  std::size_t unfinished_count_ = 0;
  UnixTime last_start_;
  std::vector<RouterCounters> router_counters_;
  Counters totals_;
};

}  // namespace pomona
