#pragma once

#include <sys/resource.h>
#include <unistd.h>

namespace pomona {

// Between the nice values of an urgent event loop and of the liveness thread.
inline constexpr int kWriterNiceValue = -15;

// Lets the calling thread, which writes files, run before the event loops of a saturated machine. It sleeps
// several times in each sync, and holds locks of the file system that all other writers need. This needs
// CAP_SYS_NICE or a raised RLIMIT_NICE. See journal/bugs/starved_writers_report_failed_disks.md.
inline void raise_writer_priority() {
  setpriority(PRIO_PROCESS, gettid(), kWriterNiceValue);
}

}  // namespace pomona
