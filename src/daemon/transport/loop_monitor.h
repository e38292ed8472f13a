// Tells the liveness thread whether an overdue event loop only waits for a core, or is hung.
#pragma once

#include <ctime>

#include "core/liveness/liveness_agent.h"
#include "daemon/transport/poller.h"

namespace pomona {

class LoopMonitor {
 public:
  // A loop that uses this much CPU time without polling spins. Evidence also passes the last progress of a
  // loop that sleeps by this much at most, since it may never wake. It is less than kMaxWakeupDelay.
  static constexpr Duration kMaxSliceCpuTime = std::chrono::milliseconds(80);

  // The calling thread is the one that runs `poller`.
  explicit LoopMonitor(const Poller& poller);

  // These two are for one other thread.
  LoopState sample_state(TimePoint now);
  // An urgent loop goes before the other loops of the machine, if the process may raise priorities.
  void set_loop_urgent(bool is_urgent);

 private:
  [[nodiscard]] bool is_loop_runnable() const;

  const Poller& poller_;
  FileDescriptor stat_file_;
  const pid_t thread_id_;
  const int nice_value_;
  bool is_urgent_ = false;
  clockid_t cpu_clock_{};
  TimePoint due_time_;         // At the last sample.
  TimePoint healthy_time_;     // Of the last sample that found the loop waiting for a core.
  Duration last_cpu_time_{};   // At the last sample.
  Duration start_cpu_time_{};  // At the last sample before `due_time_` was set.
};

}  // namespace pomona
