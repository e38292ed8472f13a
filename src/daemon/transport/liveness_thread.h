// Runs a router's LivenessAgent on a thread and on sockets of its own. The thread uses little CPU time, and
// asks for the highest priority, so it runs at once on a saturated machine. It shares no lock with the event
// loop. See docs/protocol/liveness.md.
#pragma once

#include <thread>

#include "daemon/transport/liveness_path.h"
#include "daemon/transport/loop_monitor.h"

namespace pomona {

// Its functions are for the thread that runs `poller`.
class LivenessThread {
 public:
  // `channel`, `socket` and the sockets of all paths outlive the thread.
  LivenessThread(Poller& poller, LivenessChannel& channel, int socket);
  ~LivenessThread();
  LivenessThread(const LivenessThread&) = delete;
  LivenessThread& operator=(const LivenessThread&) = delete;

  // wake_thread must follow.
  void add_path(std::shared_ptr<LivenessPath> path);
  void wake_thread() const;
  // Whether the thread has asked for a slice. Poller::run_ready_handlers updates it.
  [[nodiscard]] bool has_woken_loop() const { return has_woken_loop_; }
  bool take_loop_wakeup() { return std::exchange(has_woken_loop_, false); }
  void add_counters(TransportCounters& counters) const;

 private:
  class Worker;

  static constexpr std::array kCounters{
      &TransportCounters::read_calls,      &TransportCounters::write_calls,
      &TransportCounters::frames_received, &TransportCounters::frames_sent,
      &TransportCounters::datagrams_sent,  &TransportCounters::datagrams_rejected,
      &TransportCounters::bytes_received,  &TransportCounters::bytes_sent};

  FileDescriptor thread_signal_;
  FileDescriptor loop_signal_;
  Poller::Watch loop_watch_;
  bool has_woken_loop_ = false;
  std::vector<std::shared_ptr<LivenessPath>> paths_;  // Until the thread has released them.
  SpscQueue<LivenessPath*> new_paths_;
  std::array<std::atomic<std::uint64_t>, kCounters.size()> counts_{};
  LoopMonitor monitor_;  // For the thread.
  std::jthread thread_;
};

}  // namespace pomona
