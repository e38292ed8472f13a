#include "testbed/lab/shutdown.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "daemon/transport/sockets.h"
#include "testbed/lab/lab.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/router_process.h"

namespace pomona {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(10);

std::atomic<bool> has_interrupt = false;

// Removes the processes that exit within kExitTimeout.
void remove_exited(std::vector<RouterProcess>& processes) {
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  std::erase_if(processes, [&](const RouterProcess& process) {
    return process.wait_for_exit(std::chrono::ceil<Duration>(deadline - std::chrono::steady_clock::now()));
  });
}

[[noreturn]] void run_cleanup_helper(const LabDirectory& directory, int pipe) {
  // A signal for the parent's process group must not reach the helper, and the parent's locks are not its
  // own.
  setsid();
  dup2(pipe, STDIN_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  char release_byte = 0;
  try {
    if (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &release_byte, 1)) != 1) {
      stop_lab(directory);
    }
  } catch (const std::exception& error) {
    std::fputs(fmt::format("cannot stop the lab: {}\n", error.what()).c_str(), stderr);
  }
  _exit(0);
}

std::vector<RouterProcess> find_processes(const LabDirectory& directory,
                                          const std::vector<std::string>& routers) {
  raise_descriptor_limit();
  std::vector<RouterProcess> processes;
  for (const std::string& router : routers) {
    if (auto process = RouterProcess::find(directory.get_router_files(router))) {
      processes.push_back(std::move(*process));
    }
  }
  return processes;
}

std::size_t stop_processes(std::vector<RouterProcess> processes) {
  const std::size_t process_count = processes.size();
  // All routers are paused first, or the survivors would restore the tunnels of those that have exited.
  for (const int signal_number : {SIGSTOP, SIGTERM, SIGCONT}) {
    std::ranges::for_each(processes,
                          [&](const RouterProcess& process) { process.send_signal(signal_number); });
  }
  remove_exited(processes);
  std::ranges::for_each(processes, [](const RouterProcess& process) { process.send_signal(SIGKILL); });
  remove_exited(processes);
  if (!processes.empty()) {
    throw LabError(fmt::format("the process {} did not exit after SIGKILL", processes.front().get_id()));
  }
  return process_count;
}

}  // namespace

std::size_t stop_routers(const LabDirectory& directory, const std::vector<std::string>& routers) {
  return stop_processes(find_processes(directory, routers));
}

std::size_t stop_lab(const LabDirectory& directory) {
  const std::vector<std::string> routers = directory.list_router_directories();
  std::vector<RouterProcess> processes = find_processes(directory, routers);
  std::ranges::move(RouterProcess::list_with_deleted_lock(directory), std::back_inserter(processes));
  const std::size_t process_count = stop_processes(std::move(processes));
  stop_processes(RouterProcess::list_switch_processes(directory));
  if (exists(directory.get_inventory_file())) {
    ProcessIds cleared_ids;
    for (const std::string& router : routers) {
      cleared_ids.emplace(router, std::nullopt);
    }
    record_process_ids(directory, cleared_ids);
  }
  return process_count;
}

CleanupGuard::CleanupGuard(const LabDirectory& directory) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create a pipe");
  }
  const FileDescriptor read_end(ends[0]);
  pipe_ = FileDescriptor(ends[1]);
  helper_id_ = fork();
  if (helper_id_ < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start the cleanup process");
  }
  if (helper_id_ == 0) {
    run_cleanup_helper(directory, read_end.get());
  }
}

CleanupGuard::~CleanupGuard() {
  pipe_ = FileDescriptor();
  TEMP_FAILURE_RETRY(waitpid(helper_id_, nullptr, 0));
  // The routers that the helper stopped are children of this process.
  while (waitpid(-1, nullptr, WNOHANG) > 0) {
  }
}

void CleanupGuard::release() {
  const char release_byte = 1;
  if (write(pipe_.get(), &release_byte, 1) != 1) {
    throw std::system_error(errno, std::generic_category(), "cannot release the cleanup process");
  }
}

void catch_interrupts() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { has_interrupt = true; };
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction previous{};
    sigaction(signal_number, &action, &previous);
    if (signal_number == SIGHUP && previous.sa_handler == SIG_IGN) {  // Under nohup.
      sigaction(signal_number, &previous, nullptr);
    }
  }
}

bool is_interrupted() {
  return has_interrupt;
}

}  // namespace pomona
