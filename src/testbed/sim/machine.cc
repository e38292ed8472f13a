#include "testbed/sim/machine.h"

namespace pomona {

void Machine::submit_job(Job job) {
  run_queue_.push_back(std::move(job));
  run_jobs();
}

void Machine::run_jobs() {
  while (idle_core_count_ > 0 && !run_queue_.empty()) {
    --idle_core_count_;
    const Job job = std::move(run_queue_.front());
    run_queue_.pop_front();
    scheduler_.schedule_after(job(), [this] {
      ++idle_core_count_;
      run_jobs();
    });
  }
}

}  // namespace pomona
