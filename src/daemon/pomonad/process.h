// What the daemon needs from the operating system and the service manager.
#pragma once

#include "core/model/units.h"
#include "formats/files/file_descriptor.h"

namespace pomona {

struct ReceivedSignal {
  int number = 0;
  pid_t sender = 0;
};

// Delivers SIGHUP, SIGINT and SIGTERM through a descriptor, and ignores SIGPIPE and SIGXFSZ.
// Create it before any thread, and before the first read of the configuration, so that no reload request is
// lost.
class SignalReceiver {
 public:
  SignalReceiver();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // Returns a pending signal, or one with the number 0. It never blocks.
  [[nodiscard]] ReceivedSignal take_signal() const;

 private:
  FileDescriptor descriptor_;
};

// Asks for a kernel time slice of 2 ms, which Linux 6.12 or later honors. A slice of the router's work fits
// in it with its frames, so the router waits for a core before the slice, where it measures its lag, and not
// within it. It is below the usual default of 3 ms, so a router preempts other programs. Call it before any
// thread starts.
void request_short_time_slice();

// Removes the timer slack of the calling thread.
void request_precise_timeouts();

// Ends the process with `exit_status` if it still runs after 5 s. Destructors join threads, which a stalled
// log or disk blocks without limit. No acknowledged write depends on a destructor.
void limit_exit_time(int exit_status);

// These tell systemd, if it started this process. sd_notify blocks while systemd's queue is full, so the
// first waits in a thread of its own, and the second must follow limit_exit_time.
void notify_readiness();
void notify_stopping();

}  // namespace pomona
