#include "testbed/sim/liveness_actor.h"

namespace pomona {

void LivenessActor::post_datagram(LivenessSessionId session, TimePoint arrival_time, std::string bytes) {
  datagrams_.emplace(arrival_time, LivenessDatagram{session, std::move(bytes)});
  schedule_read();
}

void LivenessActor::schedule_read() {
  if (environment_.options.seed % 2 == 1 && !datagrams_.empty()) {
    schedule_step(datagrams_.begin()->first);
  }
}

// After a resumption the thread runs before the loop, since it has the higher priority.
void LivenessActor::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  run_step();
}

void LivenessActor::schedule_step(TimePoint time) {
  if (time >= next_step_time_) {
    return;
  }
  next_step_time_ = time;
  const Duration latency = environment_.draw_latency(environment_.options.wakeup_latency);
  environment_.scheduler.schedule_at(time + latency, [weak_actor = weak_from_this(), time] {
    // An earlier step, or the end of the process, makes this task obsolete.
    if (const auto actor = weak_actor.lock(); actor && actor->next_step_time_ == time) {
      actor->run_step();
    }
  });
}

void LivenessActor::run_step() {
  next_step_time_ = kNever;
  if (is_paused_) {
    return;
  }
  const TimePoint time = environment_.scheduler.get_time();
  if (time < stall_end_) {
    schedule_step(stall_end_);
    return;
  }
  for (auto entry = datagrams_.begin(); entry != datagrams_.end() && entry->first <= time;
       entry = datagrams_.erase(entry)) {
    agent_.handle_datagram(entry->second.session, entry->second.bytes, entry->first + clock_offset_);
  }
  if (agent_.update_deadline() <= time + clock_offset_) {
    LivenessOutput output = agent_.run_pass(time + clock_offset_, callbacks_.get_loop_state());
    callbacks_.perform_output(output);
  }
  if (const TimePoint deadline = agent_.update_deadline(); deadline != kNever) {
    schedule_step(std::max(deadline - clock_offset_, time));
  }
  schedule_read();
}

}  // namespace pomona
