// Runs a restart's export and import on a copy of the process and of its database, before the restart begins.
// See docs/protocol/restart.md.
#pragma once

#include <functional>

#include "daemon/pomonad/process_handover.h"

namespace pomona {

// The option with which a program rehearses the handover on its standard input, and its output if that works.
inline constexpr const char* kRehearsalOption = "--check-handover";
inline constexpr std::string_view kRehearsalSuccess = "the handover is valid\n";

// The running program's side.
class Rehearsal {
 public:
  // Forks a child that calls `export_handover` and executes `program`, so the caller does not wait for the
  // export. `export_handover` must take no lock that another thread may hold.
  Rehearsal(std::filesystem::path program, const std::filesystem::path& config_file,
            const std::function<ProcessHandover()>& export_handover);

  // Call it once. It blocks for up to a few seconds. The error has the child's output.
  [[nodiscard]] tl::expected<void, std::string> wait_for_verdict(
      const std::filesystem::path& data_directory) const;

 private:
  std::filesystem::path program_;
  FileDescriptor output_ = create_memory_file();
  tl::expected<pid_t, std::string> child_;
};

// The next program's side: takes over the handover on the standard input, without connections. Returns why
// the real restart would fail, interrupt a tunnel, or apply a file that a reload refuses. The caller then
// exits without destructors, since that of the database would wait for the disk.
std::optional<std::string> rehearse_takeover(const std::filesystem::path& config_file);

}  // namespace pomona
