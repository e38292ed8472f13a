// The cores that several routers share in the CPU model, behind one run queue.
#pragma once

#include <deque>

#include "testbed/sim/scheduler.h"

namespace pomona {

class Machine {
 public:
  // Returns the time for which it occupies its core.
  using Job = std::function<Duration()>;

  // `scheduler` must outlive the machine.
  Machine(Scheduler& scheduler, std::size_t core_count)
      : scheduler_(scheduler), idle_core_count_(core_count) {}

  // Runs `job` as soon as a core is idle, in the order of the calls. A job is never interrupted.
  void submit_job(Job job);

 private:
  void run_jobs();

  Scheduler& scheduler_;
  std::size_t idle_core_count_;
  std::deque<Job> run_queue_;
};

}  // namespace pomona
