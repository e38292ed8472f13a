#include "daemon/pomonad/process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <charconv>
#include <csignal>

#include "core/model/invariant.h"

namespace pomona {
namespace {

// Returns the integer that starts field `index` of a one-line file in /proc, or 0.
std::int64_t read_field(const FileDescriptor& file, int index) {
  std::array<char, 128> buffer;
  const ssize_t size = pread(file.get(), buffer.data(), buffer.size(), 0);
  std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  for (int field = 0; field < index; ++field) {
    text.remove_prefix(text.find(' ') + 1);
  }
  std::int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

}  // namespace

SignalReceiver::SignalReceiver() {
  sigset_t signals;
  sigemptyset(&signals);
  // Linux queues a blocked signal even if the parent left it ignored.
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) {
    sigaddset(&signals, number);
  }
  descriptor_ = FileDescriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  POMONA_CHECK(descriptor_.is_open(), "signalfd: {}", format_system_error());
  sigaddset(&signals, SIGURG);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

std::optional<int> SignalReceiver::take_signal() const {
  signalfd_siginfo info{};
  return read(descriptor_.get(), &info, sizeof(info)) > 0 ? std::optional<int>(info.ssi_signo) : std::nullopt;
}

void notify_service_manager(std::string_view state) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) {
    return;
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t path_size = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') {
    address.sun_path[0] = '\0';  // An abstract socket.
  }
  const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(sender.get(), state.data(), state.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address),
         offsetof(sockaddr_un, sun_path) + path_size);
}

Duration read_process_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::floor<Duration>(std::chrono::seconds(time.tv_sec) +
                                      std::chrono::nanoseconds(time.tv_nsec));
}

RunQueueMonitor::RunQueueMonitor()
    : schedstat_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      loadavg_(open("/proc/loadavg", O_RDONLY | O_CLOEXEC)) {}

// The second field is that time in nanoseconds (Documentation/scheduler/sched-stats.rst).
Duration RunQueueMonitor::read_wait_time() const {
  return std::chrono::floor<Duration>(std::chrono::nanoseconds(read_field(schedstat_, 1)));
}

// The fourth field starts with the number of runnable threads on all cores (proc_loadavg(5)). Threads on
// cores that this one may not use count too, which errs toward pausing.
double RunQueueMonitor::read_length() const {
  cpu_set_t cores;
  const auto core_count =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : sysconf(_SC_NPROCESSORS_ONLN);
  return static_cast<double>(read_field(loadavg_, 3) - core_count) / static_cast<double>(core_count);
}

}  // namespace pomona
