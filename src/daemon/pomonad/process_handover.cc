#include "daemon/pomonad/process_handover.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "core/wire/handover.pb.h"
#include "daemon/pomonad/crash_fallback.h"

namespace pomona {
namespace {

template <typename Target>
socklen_t copy_bytes(const std::string& bytes, Target& target) {
  return static_cast<socklen_t>(bytes.copy(reinterpret_cast<char*>(&target), sizeof(target)));
}

std::string encode_address(const SocketAddress& address) {
  return {reinterpret_cast<const char*>(&address.storage), address.length};
}

SocketAddress decode_address(const std::string& bytes) {
  SocketAddress address;
  address.length = copy_bytes(bytes, address.storage);
  return address;
}

void encode_restart_path(const RestartPath& path, wire::RestartPath& encoded) {
  encoded.set_sending_secrets(&path.sending_secrets, sizeof(DatagramSecrets));
  encoded.set_receiving_secrets(&path.receiving_secrets, sizeof(DatagramSecrets));
  encoded.set_is_dialed(path.route.is_dialed);
  encoded.set_own_address(encode_address(path.route.own_address));
  encoded.set_peer_address(encode_address(path.route.peer_address));
}

RestartPath decode_restart_path(const wire::RestartPath& encoded) {
  RestartPath path{.route = {.is_dialed = encoded.is_dialed()}};
  copy_bytes(encoded.sending_secrets(), path.sending_secrets);
  copy_bytes(encoded.receiving_secrets(), path.receiving_secrets);
  path.route.own_address = decode_address(encoded.own_address());
  path.route.peer_address = decode_address(encoded.peer_address());
  return path;
}

}  // namespace

FileDescriptor create_memory_file() {
  return FileDescriptor(memfd_create("pomonad-handover", MFD_CLOEXEC));
}

bool write_handover(const ProcessHandover& handover, int descriptor) {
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
  for (const auto& [replica, address] : handover.replica_addresses) {
    (*encoded.mutable_replica_addresses())[replica] = encode_address(address);
  }
  if (handover.export_time) {
    encoded.set_export_time(handover.export_time->time_since_epoch().count());
  }
  return encoded.SerializeToFileDescriptor(descriptor) && lseek(descriptor, 0, SEEK_SET) == 0;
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
  for (const auto& [replica, address] : encoded.replica_addresses()) {
    handover.replica_addresses[replica] = decode_address(address);
  }
  if (encoded.has_export_time()) {
    handover.export_time = TimePoint(Duration(encoded.export_time()));
  }
  return handover;
}

std::filesystem::path get_program_path() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the value is an address.
  return std::filesystem::absolute(reinterpret_cast<const char*>(getauxval(AT_EXECFN)));
}

std::string read_file_identity(const std::filesystem::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) != 0
             ? ""
             : fmt::format("{} {} {} {} {}", status.st_dev, status.st_ino, status.st_size,
                           status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread reads the environment.
std::optional<ProcessHandover> take_inherited_handover(char* const* arguments) {
  const char* value = std::getenv(kHandoverVariable);
  if (value == nullptr) {
    return std::nullopt;
  }
  FileDescriptor file(std::stoi(value));
  ProcessHandover handover = read_handover(file.get());
  if (handover.start_error.empty()) {
    enable_crash_fallback(std::move(file), handover.previous_program.get(), arguments);
  }
  unsetenv(kHandoverVariable);
  return handover;
}

std::string execute_program(ProcessHandover& handover, char* const* arguments) {
  disable_crash_fallback();
  const bool is_fallback = !handover.start_error.empty();
  // The previous program may have been deleted since it started.
  const FileDescriptor previous_program = std::exchange(
      handover.previous_program, FileDescriptor(is_fallback ? -1 : open("/proc/self/exe", O_PATH)));
  if (const FileDescriptor file = create_memory_file(); write_handover(handover, file.get())) {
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

}  // namespace pomona
