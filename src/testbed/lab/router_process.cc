#include "testbed/lab/router_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cmath>
#include <csignal>
#include <cstring>
#include <fstream>
#include <span>

#include "formats/files/files.h"
#include "testbed/lab/lab_error.h"

namespace pomona {
namespace {

// Returns the process that holds the lock on `file`, or 0.
pid_t get_lock_holder(const FileDescriptor& file) {
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  return fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK ? lock.l_pid : 0;
}

// Returns the word that follows `key` in /proc/ID/`file`, or an empty string.
std::string read_process_field(pid_t id, std::string_view file, std::string_view key) {
  std::ifstream input(fmt::format("/proc/{}/{}", id, file));
  std::string word;
  while (input >> word && word != key) {
  }
  return input >> word ? word : std::string();
}

// The process may exit at any time, so no step throws.
bool has_open_file(pid_t id, const std::function<bool(const std::string& path)>& is_match) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", id), error); entry != end(entry);
       entry.increment(error)) {
    if (is_match(read_symlink(entry->path(), error))) {
      return true;
    }
  }
  return false;
}

// Returns whether the process `id` was started for a router of `directory`, and has that router's deleted
// lock file open. Only the lab passes that descriptor.
bool holds_deleted_lock(pid_t id, const LabDirectory& directory) {
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", id));
  std::string last_argument;
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    last_argument = argument;
  }
  const RouterFiles files =
      directory.get_router_files(std::filesystem::path(last_argument).parent_path().filename());
  return last_argument == files.config.string() && has_open_file(id, [&](const std::string& path) {
           return path == files.process_lock.string() + " (deleted)";
         });
}

constexpr int kLabNiceValue = -15;

// Makes this process a scheduler group with a high weight, which needs CAP_SYS_NICE or a raised RLIMIT_NICE.
void start_weighted_session(std::string_view nice_value) {
  setsid();
  std::ignore = write(FileDescriptor(open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC)).get(),
                      nice_value.data(), nice_value.size());
}

// Runs in the child of vfork, which shares the parent's memory, so it makes system calls only.
[[noreturn]] void execute_daemon(const char* const* arguments, int null_device, int log,
                                 const char* lock_path, ProcessGrouping grouping,
                                 std::string_view session_nice_value) {
  if (grouping == ProcessGrouping::kControlPlaneSession) {
    start_weighted_session("-20");
  } else if (grouping == ProcessGrouping::kDataPlaneSession) {
    start_weighted_session("-15");
  } else if (!session_nice_value.empty()) {
    start_weighted_session(session_nice_value);
  } else {
    setpgid(0, 0);
  }
  // A reload that arrives before the daemon handles SIGHUP must not end it.
  signal(SIGHUP, SIG_IGN);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  // The other descriptors close at exec and not before, so a CleanupGuard's pipe outlasts the locking.
  if (dup2(null_device, STDIN_FILENO) >= 0 && dup2(log, STDOUT_FILENO) >= 0 &&
      dup2(log, STDERR_FILENO) >= 0 && close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) == 0 &&
      fcntl(open(lock_path, O_RDWR | O_CREAT, S_IRUSR | S_IWUSR), F_SETLK, &lock) == 0) {
    execv(arguments[0], const_cast<char* const*>(arguments));
  }
  constexpr int kCannotExecute = 127;
  _exit(kCannotExecute);
}

// Only the parent can learn how a process ended.
std::string describe_exit_status(pid_t id) {
  int status = 0;
  if (waitpid(id, &status, WNOHANG) != id) {
    return "exited by itself";
  }
  return WIFSIGNALED(status) ? fmt::format("was ended by SIG{}", sigabbrev_np(WTERMSIG(status)))
                             : fmt::format("exited by itself with status {}", WEXITSTATUS(status));
}

}  // namespace

std::optional<RouterProcess> RouterProcess::find(const RouterFiles& files) {
  const FileDescriptor file(open(files.process_lock.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() && errno != ENOENT && errno != ENOTDIR) {
    throw std::system_error(errno, std::generic_category(), files.process_lock.string());
  }
  const pid_t id = get_lock_holder(file);
  if (id <= 0) {
    return std::nullopt;
  }
  FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, id, 0)));
  const int open_error = errno;
  // If `id` still holds the lock, it did when the handle was opened.
  if (get_lock_holder(file) != id) {
    return std::nullopt;
  }
  if (!handle.is_open()) {
    throw std::system_error(open_error, std::generic_category(),
                            fmt::format("cannot open the process {}", id));
  }
  return RouterProcess(id, std::move(handle));
}

std::vector<RouterProcess> RouterProcess::list_matching_processes(
    const std::function<bool(pid_t)>& is_match) {
  std::vector<RouterProcess> processes;
  for (const std::filesystem::path& entry : std::filesystem::directory_iterator("/proc")) {
    if (pid_t id = 0; absl::SimpleAtoi(entry.filename().string(), &id) && is_match(id)) {
      FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, id, 0)));
      // If `id` still matches, it did when the handle was opened.
      if (handle.is_open() && is_match(id)) {
        processes.push_back(RouterProcess(id, std::move(handle)));
      }
    }
  }
  return processes;
}

std::vector<RouterProcess> RouterProcess::list_with_deleted_lock(const LabDirectory& directory) {
  return list_matching_processes([&](pid_t id) { return holds_deleted_lock(id, directory); });
}

// An operator's shell in a switch's directory has no lock file open.
std::vector<RouterProcess> RouterProcess::list_switch_processes(const LabDirectory& directory) {
  const std::string root = weakly_canonical(directory.get_forwarding_directory());
  const auto is_lock = [&](const std::string& path) {
    return path.starts_with(root + '/') && (path.ends_with(".lock") || path.ends_with(".lock (deleted)"));
  };
  return list_matching_processes([&](pid_t id) {
    std::error_code error;
    return std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", id), error).string().starts_with(root) &&
           has_open_file(id, is_lock);
  });
}

pid_t RouterProcess::spawn(const std::filesystem::path& daemon, const RouterFiles& files,
                           ProcessGrouping grouping) {
  return spawn_program({daemon, "--config", files.config}, files, grouping);
}

// Only root has raised the weight of the others. Otherwise the caller's session weighs as much as theirs.
pid_t RouterProcess::respawn(const std::filesystem::path& daemon, const RouterFiles& files,
                             ProcessGrouping grouping, std::size_t router_count) {
  // A group that has used its share delays its liveness thread too, and a router that starts is busy.
  constexpr double kShareCount = 4;
  constexpr double kWeightPerNiceLevel = 1.25;
  const long level_count =
      std::lround(std::log(static_cast<double>(router_count) / kShareCount) / std::log(kWeightPerNiceLevel));
  const long nice_value = std::clamp<long>(kLabNiceValue + level_count, kLabNiceValue, PRIO_MAX - 1);
  return spawn_program({daemon, "--config", files.config}, files, grouping,
                       geteuid() == 0 ? std::to_string(nice_value) : "");
}

pid_t RouterProcess::spawn_program(const std::vector<std::string>& arguments, const RouterFiles& files,
                                   ProcessGrouping grouping, std::string_view session_nice_value) {
  const FileDescriptor null_device(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const FileDescriptor log(open(files.log.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, DEFFILEMODE));
  if (!null_device.is_open() || !log.is_open()) {
    throw std::system_error(errno, std::generic_category(), files.log.string());
  }
  std::vector<const char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), &std::string::c_str);
  // posix_spawn cannot take a lock in the child, and fork would copy the page tables of a large workload.
  const pid_t id = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (id == 0) {
    execute_daemon(pointers.data(), null_device.get(), log.get(), files.process_lock.c_str(), grouping,
                   session_nice_value);
  }
  if (id < 0) {
    throw std::system_error(errno, std::generic_category(), "cannot start " + arguments.front());
  }
  return id;
}

bool RouterProcess::is_paused() const {
  return read_process_field(id_, "status", "State:") == "T";
}

Duration RouterProcess::read_cpu_time() const {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(id_, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return {};
  }
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

std::uint64_t RouterProcess::read_pss_bytes() const {
  constexpr std::uint64_t kBytesPerKibibyte = 1024;
  const std::string kibibytes = read_process_field(id_, "smaps_rollup", "Pss:");
  return kibibytes.empty() ? 0 : std::stoull(kibibytes) * kBytesPerKibibyte;
}

void RouterProcess::send_signal(int signal_number) const {
  if (syscall(SYS_pidfd_send_signal, handle_.get(), signal_number, nullptr, 0) != 0 && errno != ESRCH) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot signal the process {}", id_));
  }
}

bool RouterProcess::wait_for_exit(Duration timeout) const {
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout, Duration{})).count();
  pollfd request{.fd = handle_.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(timeout_ms))) != 1) {
    return false;
  }
  siginfo_t status{};
  waitid(P_PIDFD, handle_.get(), &status, WEXITED | WNOHANG);
  return true;
}

// All routers together would otherwise weigh as much as one busy process.
void start_lab_session() {
  start_weighted_session(std::to_string(kLabNiceValue));
}

std::filesystem::path find_daemon_executable() {
  std::filesystem::path daemon = std::filesystem::read_symlink("/proc/self/exe").replace_filename("pomonad");
  if (access(daemon.c_str(), X_OK) != 0) {
    throw LabError(fmt::format("{} is missing or not executable; it belongs beside pomona", daemon.string()));
  }
  return daemon;
}

std::string describe_unexpected_exit(const std::string& router, pid_t id, const RouterFiles& files) {
  constexpr std::size_t kTailLineCount = 20;
  const std::string log = read_file(files.log).value_or("");
  const std::vector<std::string> lines = absl::StrSplit(log, '\n', absl::SkipEmpty());
  return fmt::format("the router {} {}; {} ends with:\n  {}", router, describe_exit_status(id),
                     files.log.string(),
                     fmt::join(std::span(lines).last(std::min(lines.size(), kTailLineCount)), "\n  "));
}

}  // namespace pomona
