// A level-triggered epoll set with one precise timer.
//
// Links have their own set, apart from the API's sockets, so that the event loop can read them at any moment
// instead of waiting for their turn behind API clients. See journal/event-loop.md.
#pragma once

#include <sys/epoll.h>

#include <functional>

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
  void run_ready_handlers();

  // Replaces the time at which get_descriptor() becomes readable by itself. kNever disables the timer.
  void set_wakeup_time(TimePoint time);

  // Readable while a watched descriptor is ready, or once the wake-up time has passed.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

 private:
  FileDescriptor epoll_;
  FileDescriptor timer_;
  Watch timer_watch_;
  TimePoint wakeup_time_ = kNever;
  std::size_t watch_count_ = 0;
  std::vector<epoll_event> ready_events_;
};

}  // namespace pomona
