// The liveness thread of one router process in virtual time. It has a core whenever it needs one, unless a
// test stalls it. With an even seed no datagram wakes it, as on links within one machine.
#pragma once

#include <map>

#include "core/liveness/liveness_agent.h"
#include "testbed/sim/environment.h"

namespace pomona {

class LivenessActor : public std::enable_shared_from_this<LivenessActor> {
 public:
  struct Callbacks {
    std::function<LoopState()> get_loop_state;
    std::function<void(LivenessOutput&)> perform_output;
  };

  // The router's clock is `clock_offset` ahead of the virtual time.
  LivenessActor(Environment& environment, LivenessChannel& channel, Duration clock_offset,
                Callbacks callbacks)
      : environment_(environment),
        agent_(channel),
        clock_offset_(clock_offset),
        callbacks_(std::move(callbacks)) {}

  // `arrival_time` is a virtual time, and not in the past.
  void post_datagram(LivenessSessionId session, TimePoint arrival_time, std::string bytes);
  void wake_thread() { schedule_step(environment_.scheduler.get_time()); }
  void set_paused(bool is_paused);
  // The thread gets no core before the virtual time `time`.
  void stall_until(TimePoint time) { stall_end_ = time; }

 private:
  void schedule_step(TimePoint time);
  void schedule_read();
  void run_step();

  Environment& environment_;
  LivenessAgent agent_;
  Duration clock_offset_;
  Callbacks callbacks_;
  std::multimap<TimePoint, LivenessDatagram> datagrams_;
  TimePoint next_step_time_ = kNever;
  TimePoint stall_end_;
  bool is_paused_ = false;
};

}  // namespace pomona
