// Decides when a router on an overloaded machine may do the work that can wait.
//
// A keepalive waits in the kernel's run queue behind every other runnable process. If all routers of a
// machine have work, that wait exceeds the hold time, and each lost adjacency causes more work. So a router
// that has waited long for a core starts such work only while the run queue is short, and sleeps otherwise.
// The queue then stays short, yet never empty while work remains. See journal/overload.md.
#pragma once

#include <functional>
#include <optional>
#include <random>

#include "core/model/units.h"

namespace pomona {

class OverloadControl {
 public:
  struct RunQueue {
    // The total time for which the event loop's thread has waited for a core.
    std::function<Duration()> read_wait_time;
    // The number of threads that wait for each core at this moment.
    std::function<double()> read_length;
  };

  OverloadControl(RunQueue run_queue, std::uint64_t seed) : run_queue_(std::move(run_queue)), random_(seed) {}

  // Returns whether work that can wait needs admission. `router_count` is the size of the network.
  bool detect_overload(TimePoint now, std::size_t router_count);

  // Returns how long the work has waited, or nothing if it must wait until get_retry_time().
  std::optional<Duration> admit_work(TimePoint now);
  // No work waits for admission.
  void cancel_wait() { waiting_since_.reset(); }

  [[nodiscard]] TimePoint get_retry_time() const { return retry_time_; }
  [[nodiscard]] std::uint64_t get_pause_count() const { return pause_count_; }

 private:
  using Seconds = std::chrono::duration<double>;

  [[nodiscard]] double compute_length_limit(Duration work_delay) const;

  RunQueue run_queue_;
  std::minstd_rand random_;
  TimePoint last_sample_time_{};
  Duration last_wait_time_{};
  Seconds queue_delay_{};  // Follows the longer waits, and decays with time.
  Duration tolerated_delay_{};
  TimePoint overloaded_until_{};

  std::optional<TimePoint> waiting_since_;
  TimePoint retry_time_{};
  TimePoint admitted_until_{};
  std::uint64_t pause_count_ = 0;
};

}  // namespace pomona
