#include "daemon/pomonad/process_handover.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "core/model/units.h"
#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

// Names the descriptor of the handover. The arguments stay as the service manager has given them.
constexpr const char* kHandoverVariable = "POMONA_HANDOVER_DESCRIPTOR";
// Below the default timeout of a client's call.
constexpr std::chrono::milliseconds kRehearsalTimeout{8000};
constexpr std::size_t kMaxRehearsalOutputBytes = 2048;

FileDescriptor create_memory_file() {
  return FileDescriptor(memfd_create("pomonad-handover", MFD_CLOEXEC));
}

void encode_restart_path(const RestartPath& path, wire::RestartPath& encoded) {
  encoded.set_sending_secrets(&path.sending_secrets, sizeof(DatagramSecrets));
  encoded.set_receiving_secrets(&path.receiving_secrets, sizeof(DatagramSecrets));
  encoded.set_is_dialed(path.route.is_dialed);
  encoded.set_own_address(&path.route.own_address.storage, path.route.own_address.length);
  encoded.set_peer_address(&path.route.peer_address.storage, path.route.peer_address.length);
}

RestartPath decode_restart_path(const wire::RestartPath& encoded) {
  const auto copy_bytes = [](const std::string& bytes, auto& target) {
    return static_cast<socklen_t>(bytes.copy(reinterpret_cast<char*>(&target), sizeof(target)));
  };
  RestartPath path{.route = {.is_dialed = encoded.is_dialed()}};
  copy_bytes(encoded.sending_secrets(), path.sending_secrets);
  copy_bytes(encoded.receiving_secrets(), path.receiving_secrets);
  path.route.own_address.length = copy_bytes(encoded.own_address(), path.route.own_address.storage);
  path.route.peer_address.length = copy_bytes(encoded.peer_address(), path.route.peer_address.storage);
  return path;
}

// Returns a file that is positioned at its start, or none.
FileDescriptor write_handover(const ProcessHandover& handover) {
  wire::ProcessHandover encoded;
  encoded.set_router(handover.router);
  encoded.set_configuration(handover.configuration);
  encoded.set_program_path(handover.program_path);
  encoded.set_link_socket(handover.link_socket.get());
  encoded.set_api_socket(handover.api_socket.get());
  encoded.set_previous_program(handover.previous_program.get());
  encoded.set_start_error(handover.start_error);
  for (const auto& [link, state] : handover.emulation_states) {
    (*encoded.mutable_emulation_states())[link] = static_cast<std::uint32_t>(state);
  }
  encoded.set_datagram_socket(handover.datagram_socket.get());
  for (const auto& [link, path] : handover.restart_paths) {
    encode_restart_path(path, (*encoded.mutable_restart_paths())[to_integer(link)]);
  }
  FileDescriptor file = create_memory_file();
  const bool is_written =
      encoded.SerializeToFileDescriptor(file.get()) && lseek(file.get(), 0, SEEK_SET) == 0;
  return is_written ? std::move(file) : FileDescriptor();
}

ProcessHandover read_handover(int descriptor) {
  wire::ProcessHandover encoded;
  if (!encoded.ParseFromFileDescriptor(descriptor)) {
    throw std::runtime_error(fmt::format("the handover in the descriptor {} does not decode", descriptor));
  }
  ProcessHandover handover{std::move(*encoded.mutable_router()),
                           encoded.configuration(),
                           encoded.program_path(),
                           FileDescriptor(encoded.link_socket()),
                           FileDescriptor(encoded.api_socket()),
                           FileDescriptor(encoded.previous_program()),
                           encoded.start_error()};
  for (const auto& [link, state] : encoded.emulation_states()) {
    handover.emulation_states[link] = static_cast<EmulationState>(state);
  }
  handover.datagram_socket = FileDescriptor(encoded.datagram_socket());
  for (const auto& [link, path] : encoded.restart_paths()) {
    handover.restart_paths[LinkId{link}] = decode_restart_path(path);
  }
  return handover;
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

}  // namespace

std::filesystem::path get_program_path() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the value is an address.
  return std::filesystem::absolute(reinterpret_cast<const char*>(getauxval(AT_EXECFN)));
}

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment.
std::optional<ProcessHandover> take_inherited_handover() {
  const char* value = std::getenv(kHandoverVariable);
  if (value == nullptr) {
    return std::nullopt;
  }
  const FileDescriptor file(std::stoi(value));
  unsetenv(kHandoverVariable);
  return read_handover(file.get());
}

std::string execute_program(ProcessHandover& handover, char* const* arguments) {
  const bool is_fallback = !handover.start_error.empty();
  // The previous program may have been deleted since it started.
  const FileDescriptor previous_program = std::exchange(
      handover.previous_program, FileDescriptor(is_fallback ? -1 : open("/proc/self/exe", O_PATH)));
  if (const FileDescriptor file = write_handover(handover); file.is_open()) {
    for (const int descriptor : {file.get(), handover.link_socket.get(), handover.api_socket.get(),
                                 handover.datagram_socket.get()}) {
      fcntl(descriptor, F_SETFD, 0);
    }
    fcntl(previous_program.get(), F_SETFD, FD_CLOEXEC);
    setenv(kHandoverVariable, std::to_string(file.get()).c_str(), 1);
    is_fallback ? fexecve(previous_program.get(), arguments, environ)
                : execv(handover.program_path.c_str(), arguments);
  }
  std::string cause = fmt::format("cannot execute {}: {}",
                                  is_fallback ? "the previous program" : handover.program_path.string(),
                                  format_system_error());
  unsetenv(kHandoverVariable);
  return cause;
}
// NOLINTEND(concurrency-mt-unsafe)

ProcessHandover read_rehearsed_handover() {
  return read_handover(STDIN_FILENO);
}

tl::expected<void, std::string> rehearse_handover(const ProcessHandover& handover,
                                                  const std::filesystem::path& config_file) {
  const FileDescriptor input = write_handover(handover);
  const FileDescriptor output = create_memory_file();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  const char* program = handover.program_path.c_str();
  const std::array<const char*, 5> arguments{program, "--config", config_file.c_str(), kRehearsalOption};
  pid_t child = 0;
  const int error =
      posix_spawn(&child, program, &actions, nullptr, const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  const auto status = error == 0 ? wait_for_child(child) : tl::unexpected(format_system_error(error));
  return status.and_then([&](int value) { return judge_rehearsal(value, output); })
      .map_error(
          [&](const std::string& cause) { return fmt::format("{} cannot take over: {}", program, cause); });
}

}  // namespace pomona
