#include "daemon/transport/time_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace pomona {

void request_time_slice(std::chrono::nanoseconds length) {
  // As in sched_setattr(2). The kernel's header conflicts with <sched.h>.
  struct {
    std::uint32_t size;
    std::uint32_t policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime_ns;
    std::uint64_t deadline_ns;
    std::uint64_t period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
      attributes.policy == SCHED_OTHER) {
    attributes.runtime_ns = length.count();
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace pomona
