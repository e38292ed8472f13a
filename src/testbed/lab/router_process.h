// The pomonad process of one router.
//
// The process holds a POSIX lock on its RouterFiles::process_lock, taken before exec. So the kernel tells
// which process belongs to a router, and no recorded ID can go stale: neither ID reuse, a reboot nor a copied
// lab directory can direct a signal at a stranger. See journal/lab-processes.md.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/model/units.h"
#include "formats/deployment/lab_directory.h"

namespace pomona {

// RouterProcess::spawn blocks until the child has had a core and called exec, so many routers start in
// parallel.
constexpr std::size_t kSpawnThreadCount = 8;

// A real switch and its router share no core. A lab with switches approximates that with a session for each
// process, which is a scheduler group (sched(7)). See journal/forwarding.md.
enum class ProcessGrouping : std::uint8_t {
  kOwnGroup,
  kDataPlaneSession,
  kControlPlaneSession,  // It has three times the weight, because it runs only briefly.
};

inline ProcessGrouping get_router_grouping(bool has_switches) {
  return has_switches ? ProcessGrouping::kControlPlaneSession : ProcessGrouping::kOwnGroup;
}

class RouterProcess {
 public:
  static std::optional<RouterProcess> find(const RouterFiles& files);
  // Returns the routers of `directory` whose lock files were deleted while they ran, which find() misses.
  static std::vector<RouterProcess> list_with_deleted_lock(const LabDirectory& directory);
  // Returns the processes that spawn_program has started for the switches of `directory`, even if it was
  // deleted.
  static std::vector<RouterProcess> list_switch_processes(const LabDirectory& directory);

  // Starts `daemon` in a process group of its own, and returns its ID once it holds the lock. No other thread
  // may call find() with `files` meanwhile: the child would inherit that descriptor, and unlock by closing
  // it.
  static pid_t spawn(const std::filesystem::path& daemon, const RouterFiles& files, ProcessGrouping grouping);
  // The same for a router that returns to a lab of `router_count`, whose SessionLauncher has exited. It gets
  // a session of its own, with a corresponding part of the others' weight.
  static pid_t respawn(const std::filesystem::path& daemon, const RouterFiles& files,
                       ProcessGrouping grouping, std::size_t router_count);
  // The same for any program, whose path is the first of `arguments`.
  static pid_t spawn_program(const std::vector<std::string>& arguments, const RouterFiles& files,
                             ProcessGrouping grouping, std::string_view session_nice_value = {});

  [[nodiscard]] pid_t get_id() const { return id_; }
  [[nodiscard]] bool is_paused() const;

  // These return 0 once the process has exited.
  [[nodiscard]] Duration read_cpu_time() const;
  [[nodiscard]] std::uint64_t read_pss_bytes() const;

  void send_signal(int signal_number) const;
  // Returns whether the process has exited within `timeout`, and reaps it if it is a child.
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;

 private:
  static std::vector<RouterProcess> list_matching_processes(const std::function<bool(pid_t)>& is_match);
  RouterProcess(pid_t id, FileDescriptor handle) : id_(id), handle_(std::move(handle)) {}

  pid_t id_;
  FileDescriptor handle_;  // A pidfd, which refers to this process even after `id_` is reused.
};

// Makes the calling process a session with the scheduler weight of a lab.
void start_lab_session();

// Returns the pomonad beside the running executable.
std::filesystem::path find_daemon_executable();

// Returns a message about `router`, whose process `id` ended although the lab did not stop it, with the last
// lines of its log.
std::string describe_unexpected_exit(const std::string& router, pid_t id, const RouterFiles& files);

}  // namespace pomona
