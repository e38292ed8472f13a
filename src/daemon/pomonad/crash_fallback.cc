#include "daemon/pomonad/crash_fallback.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <array>
#include <csignal>
#include <cstring>
#include <optional>
#include <vector>

#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

constexpr std::array kFatalSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};

// All that the signal handler needs, since it must not allocate.
struct CrashFallback {
  FileDescriptor handover_file;
  int previous_program = -1;
  char* const* arguments = nullptr;
  std::vector<char*> environment;
  // By index in kFatalSignals. The fields of a message that is appended to another replace those of the
  // first.
  std::array<std::string, kFatalSignals.size()> handover_suffixes;
  std::array<struct sigaction, kFatalSignals.size()> previous_actions{};
};

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): a signal handler has no argument for
// it.
std::optional<CrashFallback> crash_fallback;

void handle_fatal_signal(int number) {
  const int file = crash_fallback->handover_file.get();
  const std::string& suffix =
      crash_fallback->handover_suffixes[std::ranges::find(kFatalSignals, number) - kFatalSignals.begin()];
  if (lseek(file, 0, SEEK_END) > 0 && write(file, suffix.data(), suffix.size()) == std::ssize(suffix) &&
      lseek(file, 0, SEEK_SET) == 0) {
    fcntl(crash_fallback->previous_program, F_SETFD, FD_CLOEXEC);
    fexecve(crash_fallback->previous_program, crash_fallback->arguments, crash_fallback->environment.data());
  }
  raise(number);
}

}  // namespace

void enable_crash_fallback(FileDescriptor handover_file, int previous_program, char* const* arguments) {
  CrashFallback& fallback =
      crash_fallback.emplace(CrashFallback{std::move(handover_file), previous_program, arguments});
  for (char** variable = environ; fallback.environment.emplace_back(*variable) != nullptr;) {
    ++variable;
  }
  struct sigaction action{};
  action.sa_handler = handle_fatal_signal;
  action.sa_flags =
      static_cast<int>(SA_NODEFER | SA_RESETHAND);  // The next program inherits the signal mask.
  for (std::size_t index = 0; index < kFatalSignals.size(); ++index) {
    wire::ProcessHandover suffix;
    suffix.set_previous_program(-1);
    suffix.set_start_error(fmt::format("the new program could not start: it was ended by SIG{}",
                                       sigabbrev_np(kFatalSignals[index])));
    fallback.handover_suffixes[index] = suffix.SerializeAsString();
    sigaction(kFatalSignals[index], &action, &fallback.previous_actions[index]);
  }
}

void disable_crash_fallback() {
  for (std::size_t index = 0; crash_fallback && index < kFatalSignals.size(); ++index) {
    sigaction(kFatalSignals[index], &crash_fallback->previous_actions[index], nullptr);
  }
  crash_fallback.reset();
}

}  // namespace pomona
