#include "daemon/pomonad/rehearsal.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "core/request_log/copy_storage.h"
#include "core/router/router.h"
#include "daemon/pomonad/configuration.h"
#include "daemon/storage/snapshot.h"
#include "daemon/storage/store.h"
#include "daemon/transport/clock.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

// Below the default timeout of a client's call.
constexpr std::chrono::milliseconds kRehearsalTimeout{8000};
constexpr std::size_t kMaxRehearsalOutputBytes = 2048;
// In the data directory. It holds the copy of the database, which the running program has locked.
constexpr const char* kRehearsalDirectoryName = "rehearsal";
// The copy leaves this much for the running program's writes.
constexpr std::uintmax_t kMinFreeDiskBytes = std::uintmax_t{1} << 20U;

[[noreturn]] void execute_rehearsal(const fs::path& program, const fs::path& config_file, int output,
                                    const std::function<ProcessHandover()>& export_handover) noexcept {
  const FileDescriptor input = create_memory_file();
  dup2(input.get(), STDIN_FILENO);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);  // A socket that the parent closes must not stay open here.
  if (write_handover(export_handover(), STDIN_FILENO)) {
    execl(program.c_str(), program.c_str(), "--config", config_file.c_str(), kRehearsalOption, nullptr);
  }
  const std::string cause = format_system_error();
  std::ignore = write(STDERR_FILENO, cause.data(), cause.size());
  _exit(EXIT_FAILURE);
}

// Returns the wait status of `child`, which it kills after kRehearsalTimeout.
tl::expected<int, std::string> wait_for_child(pid_t child) {
  const FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  pollfd request{.fd = handle.get(), .events = POLLIN};
  const bool has_exited = TEMP_FAILURE_RETRY(poll(&request, 1, kRehearsalTimeout.count())) == 1;
  if (!has_exited) {
    kill(child, SIGKILL);
  }
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  if (!has_exited) {
    return tl::unexpected(fmt::format("it gave no verdict within {} ms", kRehearsalTimeout.count()));
  }
  return status;
}

tl::expected<void, std::string> judge_rehearsal(int status, const FileDescriptor& output_file) {
  std::string output(kMaxRehearsalOutputBytes, '\0');
  output.resize(std::max<ssize_t>(pread(output_file.get(), output.data(), output.size(), 0), 0));
  if (status == 0 && output.ends_with(kRehearsalSuccess)) {
    return {};
  }
  std::ranges::replace_if(output, [](char byte) { return !absl::ascii_isprint(byte); }, ' ');
  absl::StripAsciiWhitespace(&output);
  if (WIFSIGNALED(status)) {
    return tl::unexpected(fmt::format("it was ended by SIG{} {}", sigabbrev_np(WTERMSIG(status)), output));
  }
  return tl::unexpected(
      output.empty() ? fmt::format("it exited with status {}, and gave no verdict", WEXITSTATUS(status))
                     : output);
}

tl::expected<void, std::string> copy_database(const fs::path& data_directory,
                                              const fs::path& copy_directory) {
  const auto get_size = [](const fs::path& path) {
    std::error_code error;
    const std::uintmax_t size = fs::file_size(path, error);
    return error ? 0 : size;
  };
  const fs::path database = data_directory / kDatabaseFileName;
  const std::uintmax_t needed_bytes =
      get_size(database) + get_size(get_wal_path(database)) + kMinFreeDiskBytes;
  if (const std::uintmax_t free_bytes = fs::space(data_directory).available; free_bytes < needed_bytes) {
    return tl::unexpected(
        fmt::format("the disk of {} has {} KiB free, and a restart needs {} KiB; free space on it",
                    data_directory.string(), free_bytes >> 10U, needed_bytes >> 10U));
  }
  return save_snapshot(data_directory, copy_directory);
}

// The errors name the original.
tl::expected<StoredState, std::string> load_database_copy(const fs::path& data_directory,
                                                          const fs::path& copy_directory) {
  static auto store = Store::open(copy_directory);  // See rehearse_takeover.
  auto state = store.and_then(&Store::load_state).map_error([&](const std::string& error) {
    return absl::StrReplaceAll(error, {{copy_directory.string(), data_directory.string()}});
  });
  fs::remove_all(copy_directory);
  return state;
}

std::optional<std::string> find_api_error(const Configuration& configuration) {
  const ApiConfig& api = configuration.router.api;
  const auto error = find_listener_handshake_error(
      {.certificate_file = api.certificate_file, .private_key_file = api.private_key_file});
  return error ? "api: " + *error : find_certificate_error(configuration);
}

}  // namespace

Rehearsal::Rehearsal(fs::path program, const fs::path& config_file,
                     const std::function<ProcessHandover()>& export_handover)
    : program_(std::move(program)), child_(fork()) {
  if (*child_ == 0) {
    execute_rehearsal(program_, config_file, output_.get(), export_handover);
  } else if (*child_ < 0) {
    child_ = tl::unexpected("fork: " + format_system_error());
  }
}

tl::expected<void, std::string> Rehearsal::wait_for_verdict(const fs::path& data_directory) const {
  const auto status = child_.and_then(wait_for_child);
  std::error_code ignored;
  fs::remove_all(data_directory / kRehearsalDirectoryName, ignored);  // The child may have been killed.
  return status.and_then([&](int value) { return judge_rehearsal(value, output_); })
      .map_error([&](const std::string& cause) {
        return fmt::format("{} cannot take over: {}", program_.string(), cause);
      });
}

std::optional<std::string> rehearse_takeover(const fs::path& config_file) {
  const TimePoint start_time = read_monotonic_clock();
  const ProcessHandover handover = read_handover(STDIN_FILENO);
  // The API keeps its listener, and nothing here uses the address.
  const auto configuration = load_restart_configuration(handover.configuration, config_file, "127.0.0.1");
  if (!configuration) {
    return configuration.error();
  }
  const RouterConfig& config = configuration->initial.router;
  const fs::path copy_directory = config.data_directory / kRehearsalDirectoryName;
  const TimePoint copy_time = read_monotonic_clock();
  if (const auto result = copy_database(config.data_directory, copy_directory); !result) {
    return result.error();
  }
  const TimePoint load_time = read_monotonic_clock();
  const auto stored_state = load_database_copy(config.data_directory, copy_directory);
  if (!stored_state) {
    return stored_state.error();
  }
  if (const auto conflict = find_directory_conflict(config.settings, *stored_state)) {
    return fmt::format("the data directory {} {}", config.data_directory.string(), *conflict);
  }
  const Duration load_duration = read_monotonic_clock() - load_time;

  Router router(config.settings, *stored_state, /*seed=*/0, read_clocks());
  if (const auto result = router.import_handover(handover.router); !result) {
    return result.error();
  }
  router.begin_slice(read_clocks());
  std::ignore = router.finish_slice();
  Duration silence =
      read_monotonic_clock() - handover.export_time.value_or(start_time) - (load_time - copy_time);
  // Such a sender has passed only a sample. Its tunnels cost about twice as much as their rows.
  silence += handover.export_time ? Duration{} : 2 * load_duration;

  const Configuration& next = configuration->next ? *configuration->next : configuration->initial;
  const auto error = find_api_error(next);
  return error ? error : router.find_takeover_error(handover.router, next.router.settings, silence);
}

}  // namespace pomona
