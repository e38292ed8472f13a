// What the daemon needs from the operating system and the service manager.
#pragma once

#include <optional>
#include <string_view>

#include "core/model/units.h"
#include "formats/files/file_descriptor.h"

namespace pomona {

// Delivers SIGHUP, SIGINT and SIGTERM through a descriptor, blocks SIGURG, and ignores SIGPIPE and SIGXFSZ.
// Create it before any thread, and before the first read of the configuration, so that no reload request is
// lost.
class SignalReceiver {
 public:
  SignalReceiver();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // Returns the number of a pending signal. It never blocks.
  [[nodiscard]] std::optional<int> take_signal() const;

 private:
  FileDescriptor descriptor_;
};

// Sends a state such as "READY=1" as in sd_notify(3), if systemd started this process.
void notify_service_manager(std::string_view state);

Duration read_process_cpu_time();

// Reads how the kernel's run queues affect the thread that created it.
class RunQueueMonitor {
 public:
  RunQueueMonitor();

  // The total time for which the thread was runnable, but had no core. It is 0 without CONFIG_SCHED_INFO.
  [[nodiscard]] Duration read_wait_time() const;
  // The threads that now wait for a core, for each core that this thread may use.
  [[nodiscard]] double read_length() const;

 private:
  FileDescriptor schedstat_;
  FileDescriptor loadavg_;
};

}  // namespace pomona
