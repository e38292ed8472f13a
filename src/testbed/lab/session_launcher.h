// A process that starts a lab's routers in one new session. Linux may make that a scheduler group: the
// routers then yield the core to each other, and together cannot starve the caller. No process can join a
// session later, so the launcher also starts the routers that return. See journal/lab-processes.md.
#pragma once

#include <atomic>
#include <span>

#include "testbed/lab/router_process.h"

namespace pomona {

class SessionLauncher {
 public:
  // The launcher shares the caller's descriptors, so a CleanupGuard waits for it. It exits with this object,
  // or with the calling process. The routers become children of that process.
  SessionLauncher(std::filesystem::path daemon, std::vector<RouterFiles> routers, ProcessGrouping grouping);
  ~SessionLauncher();
  SessionLauncher(const SessionLauncher&) = delete;
  SessionLauncher& operator=(const SessionLauncher&) = delete;

  // Returns the process IDs in the order of `routers`.
  std::vector<pid_t> spawn_all_routers();
  // Returns nullopt if `files` is not among `routers`, or if the launcher has failed. Calls for different
  // routers may overlap.
  std::optional<pid_t> spawn_router(const RouterFiles& files);

 private:
  // The routers at `first_index`, `first_index + stride`, and so on.
  struct Request {
    std::size_t first_index = 0;
    std::size_t stride = 0;
  };

  void send_request(Request request);
  std::optional<pid_t> wait_for_router(std::size_t index);
  // These run in a child of fork.
  [[noreturn]] void serve_requests(int socket);
  [[noreturn]] void run_worker(Request request, int nice_value);

  std::filesystem::path daemon_;
  std::vector<RouterFiles> routers_;
  ProcessGrouping grouping_;
  std::span<std::atomic<pid_t>>
      shared_ids_;  // By router: 0 while it is being started, and -1 after an error.
  FileDescriptor socket_;
  pid_t id_ = 0;
};

}  // namespace pomona
