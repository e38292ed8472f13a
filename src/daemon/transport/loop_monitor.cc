#include "daemon/transport/loop_monitor.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>

#include "daemon/transport/clock.h"

namespace pomona {
namespace {

// Beyond the lateness of the loop's timers. It spares a punctual loop the read of its state.
constexpr Duration kToleratedLoopDelay = std::chrono::milliseconds(20);
// Between those of the loops and of the liveness threads.
constexpr int kUrgentNiceValue = -10;

}  // namespace

LoopMonitor::LoopMonitor(const Poller& poller)
    : poller_(poller),
      stat_file_(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)),
      thread_id_(gettid()),
      nice_value_(getpriority(PRIO_PROCESS, thread_id_)) {
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
}

LoopState LoopMonitor::sample_state(TimePoint now) {
  const Duration previous_cpu_time = std::exchange(last_cpu_time_, read_clock(cpu_clock_));
  const TimePoint due_time = poller_.get_due_time();
  if (std::exchange(due_time_, due_time) != due_time) {
    start_cpu_time_ = previous_cpu_time;
  }
  if (now > due_time + kToleratedLoopDelay && last_cpu_time_ - start_cpu_time_ < kMaxSliceCpuTime &&
      is_loop_runnable()) {
    healthy_time_ = now;
    return {.due_time = due_time};
  }
  return {.due_time = due_time,
          .hung_since = std::max(healthy_time_, poller_.get_progress_time() + kMaxSliceCpuTime)};
}

void LoopMonitor::set_loop_urgent(bool is_urgent) {
  if (std::exchange(is_urgent_, is_urgent) != is_urgent) {
    setpriority(PRIO_PROCESS, thread_id_, is_urgent ? std::min(kUrgentNiceValue, nice_value_) : nice_value_);
  }
}

// The state follows the thread's name, which is in parentheses. See proc_pid_stat(5).
bool LoopMonitor::is_loop_runnable() const {
  std::array<char, 64> buffer{};
  const std::string_view text(buffer.data(),
                              std::max<ssize_t>(pread(stat_file_.get(), buffer.data(), buffer.size(), 0), 0));
  return text.substr(text.rfind(')') + 1).starts_with(" R");
}

}  // namespace pomona
