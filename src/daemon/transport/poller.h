// A level-triggered epoll set. A wait for its descriptors and for a deadline is one system call.
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <vector>

#include "core/model/units.h"
#include "formats/files/file_descriptor.h"

namespace pomona {

class Poller {
 public:
  // The registration of one descriptor. A handler may disable any watch, but must not destroy one.
  class Watch {
   public:
    using Handler = std::function<void(std::uint32_t events)>;

    Watch(Poller& poller, int descriptor, Handler handler);
    ~Watch() { set_events(0); }
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;

    // `events` is a mask of EPOLLIN and EPOLLOUT. 0 disables the watch.
    void set_events(std::uint32_t events);

   private:
    friend Poller;

    Poller& poller_;
    int descriptor_;
    Handler handler_;
    std::uint32_t events_ = 0;
  };

  Poller();

  // Runs the handler of each ready descriptor once, and never blocks.
  void run_ready_handlers() { wait_and_run_handlers(Duration::zero()); }

  // The same, but first blocks until a descriptor is ready, `timeout` has passed, or the process is resumed
  // after a stop or a suspension. The kernel may extend `timeout` by 0.1%, or by the thread's timer slack.
  void wait_and_run_handlers(Duration timeout);

  // Blocks until `time`, whichever descriptors are ready.
  void sleep_until(TimePoint time);
  // When the calling thread of the above last entered or left one of them. Any thread may call it.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_.load(std::memory_order_relaxed); }
  // The same, or when its wait is to end.
  [[nodiscard]] TimePoint get_due_time() const { return due_time_.load(std::memory_order_relaxed); }

 private:
  void record_progress(Duration timeout = {});
  // Returns the number of entries that it has filled in `ready_events_`, or -1.
  int wait_for_events(Duration timeout);

  FileDescriptor epoll_;
  std::atomic<TimePoint> progress_time_;
  std::atomic<TimePoint> due_time_;
  bool has_epoll_pwait2_ = true;
  std::size_t watch_count_ = 0;
  std::vector<epoll_event> ready_events_;
};

}  // namespace pomona
