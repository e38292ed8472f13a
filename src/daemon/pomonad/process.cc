#include "daemon/pomonad/process.h"

#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "core/model/invariant.h"
#include "daemon/transport/time_slice.h"

namespace pomona {

SignalReceiver::SignalReceiver() {
  sigset_t signals;
  sigemptyset(&signals);
  // Linux queues a blocked signal even if the parent left it ignored.
  for (const int number : {SIGHUP, SIGINT, SIGTERM}) {
    sigaddset(&signals, number);
  }
  descriptor_ = FileDescriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  POMONA_CHECK(descriptor_.is_open(), "signalfd: {}", format_system_error());
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

ReceivedSignal SignalReceiver::take_signal() const {
  signalfd_siginfo info{};
  return read(descriptor_.get(), &info, sizeof(info)) > 0
             ? ReceivedSignal{static_cast<int>(info.ssi_signo), static_cast<pid_t>(info.ssi_pid)}
             : ReceivedSignal();
}

void request_short_time_slice() {
  request_time_slice(std::chrono::milliseconds(2));
}

void request_precise_timeouts() {
  prctl(PR_SET_TIMERSLACK, 1UL);  // In ns. The default of 50 µs would add to the delay of every link.
}

void limit_exit_time(int exit_status) {
  static constexpr std::chrono::seconds kExitTimeout{5};
  std::thread([exit_status] {
    std::this_thread::sleep_for(kExitTimeout);
    std::_Exit(exit_status);
  }).detach();
}

void notify_readiness() {
  std::thread([] { sd_notify(0, "READY=1"); }).detach();
}

void notify_stopping() {
  sd_notify(0, "STOPPING=1");
}

}  // namespace pomona
