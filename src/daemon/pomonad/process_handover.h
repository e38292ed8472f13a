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

// The option with which a program rehearses the handover on its standard input, and its output if that works.
inline constexpr const char* kRehearsalOption = "--check-handover";
inline constexpr std::string_view kRehearsalSuccess = "the handover is valid\n";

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
};

// The path by which this process was started. Unlike /proc/self/exe, it keeps its symbolic links.
std::filesystem::path get_program_path();

// Returns nullopt unless execute_program has started this program. Throws if the handover is unreadable.
std::optional<ProcessHandover> take_inherited_handover();
// The result has no descriptors.
ProcessHandover read_rehearsed_handover();

// Runs handover.program_path as a child, which validates `config_file` and imports the handover, and waits
// for it. It blocks for up to a few seconds. The error has the child's output.
tl::expected<void, std::string> rehearse_handover(const ProcessHandover& handover,
                                                  const std::filesystem::path& config_file);

// Executes handover.program_path, or after a start_error the previous program. Returns only if that fails,
// with the cause.
std::string execute_program(ProcessHandover& handover, char* const* arguments);

}  // namespace pomona
