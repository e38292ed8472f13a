// What a workload's timetable implies for measuring: where its bursts are, when the observer must stay
// silent, and when it reads the routers' counters.
#pragma once

#include <span>

#include "core/model/settings.h"
#include "formats/workload/workload_events.h"

namespace pomona {

// A burst's cost is counted until this long after its last acknowledgment.
inline constexpr Duration kBurstAftermath = std::chrono::seconds(2);

// Returns how long after `action` restoration is expected to be busy, or nullopt if it fails no link.
std::optional<Duration> get_restoration_window(const WorkloadAction& action, const Timers& timers);

// All times count from the workload's time 0.
class Schedule {
 public:
  // A sweep that must end before a measurement starts `sweep_lead` earlier.
  Schedule(std::span<const WorkloadEvent> events, const Timers& timers, Duration sweep_lead);

  // Returns the burst that the event belongs to. A burst is a run of 100 or more adds, at most 5 ms apart.
  [[nodiscard]] std::optional<std::size_t> find_burst(std::size_t event_index) const;
  [[nodiscard]] std::size_t get_burst_count() const { return bursts_.size(); }
  [[nodiscard]] Duration get_burst_time(std::size_t burst) const { return events_[bursts_[burst].first].at; }

  // Returns whether a measurement runs at some time from `start` to `end`.
  [[nodiscard]] bool is_measuring(Duration start, Duration end) const;
  [[nodiscard]] bool is_restoring(Duration at) const;

  [[nodiscard]] const std::vector<Duration>& get_sweep_times() const { return sweep_times_; }

  // Returns the time at which the last event has been issued and every cut and load has had its 2 s.
  [[nodiscard]] Duration get_end() const { return end_; }

 private:
  void find_bursts();
  void plan_fault_sweeps(const Timers& timers, Duration sweep_lead);
  void plan_convergence_sweeps(Duration sweep_lead);

  std::span<const WorkloadEvent> events_;
  std::vector<std::pair<std::size_t, std::size_t>> bursts_;  // The indices of the first and the last add.
  std::vector<std::pair<Duration, Duration>> measurements_;
  std::vector<std::pair<Duration, Duration>> restorations_;
  std::vector<Duration> sweep_times_;
  Duration end_{};
};

}  // namespace pomona
