// Everything that a router does differently when it is short of CPU time, or while a failure's repairs need
// it. The input is the lag: how long the router waits for a core. No other module reads the lag. See
// journal/overload.md and journal/repair-precedence.md.
//
// A wake-up or a frame costs far more CPU time than a message in it. So a router that keeps running late runs
// less often, and handles more in each run, like a network interface with adaptive interrupt moderation.
#pragma once

#include <algorithm>

#include "core/model/units.h"
#include "core/model/work_class.h"

namespace pomona {

struct RouterSettings;

// How long the repairs of a failure have precedence over all other work. Repairs that wait for a core and
// further failures renew the window, up to kMaxRepairWindow in all.
inline constexpr Duration kRepairWindow = std::chrono::milliseconds(70);
inline constexpr Duration kMaxRepairWindow = 2 * kRepairWindow;  // No request may wait 150 ms.
// The record of a lost link floods this long before the window ends, ahead of the work that has waited.
inline constexpr Duration kWithdrawalLead = std::chrono::milliseconds(15);

// What a router adds to the hold time of its leases.
struct LeaseGrace {
  Duration base{};
  Duration max_renewal_grace{};  // A link whose renewals were late gets up to this much instead.
};

class OverloadPolicy {
 public:
  void reconfigure(const RouterSettings& settings);
  // A slice that was due at `due_time` begins at `now`.
  void record_slice(TimePoint due_time, TimePoint now);
  // The same for a keepalive tick, whose lag delays the echoes on which the leases rest.
  void record_tick(TimePoint due_time, TimePoint now);
  // Planning has had a slice at `now`.
  void record_planning(TimePoint now);

  // A link with LSPs has failed, here or elsewhere, and its repairs have precedence for `length`, which is
  // limited to kRepairWindow. Returns false if that adds little to the window, or would exceed its maximum.
  bool open_repair_window(TimePoint now, Duration length);
  // Deferrable output waits until `end_time`.
  void set_batch_end(TimePoint end_time) { batch_end_ = end_time; }

  // The records of lost links wait until `time`, whatever the repair window.
  void defer_withdrawals(TimePoint time) { withdrawal_time_ = time; }

  // Until this time, the router starts no request, move or plan.
  [[nodiscard]] TimePoint get_repair_window_end() const { return repair_window_end_; }
  // Until this time, the record of a lost link waits.
  [[nodiscard]] TimePoint get_withdrawal_time() const {
    return std::max(repair_window_end_, withdrawal_time_ + kWithdrawalLead) - kWithdrawalLead;
  }
  // When work of `work_class` may next start.
  [[nodiscard]] TimePoint get_start_time(WorkClass work_class) const;
  // Until this time, output that no repair waits for starts no frame and no storage write.
  [[nodiscard]] TimePoint get_flush_time() const { return std::max(repair_window_end_, batch_end_); }

  // Whether optional work of `work_class` may start. Only kMove is ever refused.
  [[nodiscard]] bool is_admitted(WorkClass work_class) const;
  [[nodiscard]] bool is_batching() const { return batching_delay_ > Duration{}; }
  // False while a missing answer is more likely queued than lost, so that a repetition would add to the load.
  [[nodiscard]] bool allows_retransmission() const { return timeout_grace_ == Duration{}; }
  // Whether the API refuses calls that would add to the load.
  [[nodiscard]] bool is_shedding_load() const { return is_shedding_load_; }
  // Whether the overload has lasted for many seconds, and a slice after `time` was still late.
  [[nodiscard]] bool is_sustained_after(TimePoint time) const;

  // How long deferrable output and timers may wait for others.
  [[nodiscard]] Duration get_batching_delay() const { return batching_delay_; }
  // How long inputs may wait for others. It needs a higher lag, since a sleeping host cannot tell a repair
  // from the rest.
  [[nodiscard]] Duration get_input_delay(TimePoint now) const;
  // What a timeout adds, since the peer probably shares the machine and a repetition would add to the load.
  [[nodiscard]] Duration get_timeout_grace() const { return timeout_grace_; }
  [[nodiscard]] LeaseGrace get_lease_grace() const;
  // The timeout of a message and its answer, which cross `hop_count` links with `round_trip` in all.
  [[nodiscard]] Duration get_path_timeout(std::size_t hop_count, Duration round_trip) const;
  // How many moves of one head-end may await their answers.
  [[nodiscard]] std::int64_t get_move_window() const;

 private:
  Duration hold_time_{};

  TimePoint repair_window_end_ = TimePoint::min();
  TimePoint max_repair_window_end_;
  TimePoint withdrawal_time_ = TimePoint::min();
  TimePoint batch_end_ = TimePoint::min();
  TimePoint planning_time_ = TimePoint::min();  // Planning pauses until then.

  Duration average_lag_{};
  Duration last_lag_{};
  Duration overload_time_{};  // For how long slices have been late.
  TimePoint last_sample_time_;
  TimePoint last_late_time_;
  Duration peak_tick_lag_{};   // It decays by an eighth with each tick.
  Duration lost_tick_time_{};  // The sum of the ticks' lags, which halves with each tick.
  bool was_tick_late_ = false;

  bool is_shedding_load_ = false;
  Duration batching_delay_{};
  Duration timeout_grace_{};
};

}  // namespace pomona
