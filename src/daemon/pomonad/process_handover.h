// Replaces the program of the running process, which keeps its ID and its listening sockets. So a service
// manager sees no restart, and no connection is refused. See journal/restart.md.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <tl/expected.hpp>

#include "core/model/emulation_state.h"
#include "daemon/transport/restart_datagrams.h"
#include "formats/files/file_descriptor.h"

namespace pomona {

// Names the descriptor of the handover. The arguments stay as the service manager has given them.
inline constexpr const char* kHandoverVariable = "POMONA_HANDOVER_DESCRIPTOR";

// core/wire/handover.proto describes the fields.
struct ProcessHandover {
  std::string router;
  std::string configuration;
  std::filesystem::path program_path;
  FileDescriptor link_socket{-1};
  FileDescriptor api_socket{-1};
  FileDescriptor previous_program{-1};
  std::string start_error;
  std::map<std::string, EmulationState> emulation_states;
  FileDescriptor datagram_socket{-1};
  std::map<LinkId, RestartPath> restart_paths;
  std::map<std::string, SocketAddress> replica_addresses;
  std::optional<TimePoint> export_time;
};

// The path by which this process was started. Unlike /proc/self/exe, it keeps its symbolic links.
std::filesystem::path get_program_path();

// Changes whenever the file at `path` is replaced or rewritten. It is empty if there is none.
std::string read_file_identity(const std::filesystem::path& path);

FileDescriptor create_memory_file();
// Leaves `descriptor` at its start. Returns false and sets errno on a failure.
bool write_handover(const ProcessHandover& handover, int descriptor);
// Throws if the handover is unreadable.
ProcessHandover read_handover(int descriptor);

// Returns nullopt unless execute_program has started this program. Unless the handover has a start_error, it
// calls enable_crash_fallback.
std::optional<ProcessHandover> take_inherited_handover(char* const* arguments);

// Executes handover.program_path, or after a start_error the previous program. Returns only if that fails,
// with the cause.
std::string execute_program(ProcessHandover& handover, char* const* arguments);

}  // namespace pomona
