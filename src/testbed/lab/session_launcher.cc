#include "testbed/lab/session_launcher.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

namespace pomona {
namespace {

constexpr pid_t kFailedSpawn = -1;
constexpr int kSpawnPollIntervalMs = 1;
constexpr Duration kSpawnTimeout =
    std::chrono::seconds(60);  // Only a worker that was killed takes this long.

// Only the parent can learn how a router has exited.
bool is_own_child(pid_t id) {
  siginfo_t status{};
  return waitid(P_PID, id, &status, WEXITED | WNOHANG | WNOWAIT) == 0;
}

}  // namespace

SessionLauncher::SessionLauncher(std::filesystem::path daemon, std::vector<RouterFiles> routers,
                                 ProcessGrouping grouping)
    : daemon_(std::move(daemon)), routers_(std::move(routers)), grouping_(grouping) {
  const auto require_success = [this](bool has_succeeded) {
    if (!has_succeeded) {
      throw std::system_error(errno, std::generic_category(), "cannot start " + daemon_.string());
    }
  };
  std::array<int, 2> ends{};
  require_success(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) == 0);
  const FileDescriptor launcher_end(ends[0]);
  socket_ = FileDescriptor(ends[1]);
  void* memory = mmap(nullptr, routers_.size() * sizeof(std::atomic<pid_t>), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require_success(memory != MAP_FAILED);
  shared_ids_ = {static_cast<std::atomic<pid_t>*>(memory), routers_.size()};
  // A router becomes a child of this process when its worker exits.
  require_success(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0);
  id_ = fork();
  require_success(id_ >= 0);
  if (id_ == 0) {
    socket_ = FileDescriptor();
    serve_requests(launcher_end.get());
  }
}

SessionLauncher::~SessionLauncher() {
  socket_ = FileDescriptor();
  TEMP_FAILURE_RETRY(waitpid(id_, nullptr, 0));
  munmap(shared_ids_.data(), shared_ids_.size_bytes());
}

std::vector<pid_t> SessionLauncher::spawn_all_routers() {
  for (std::size_t index = 0; index < std::min(kSpawnThreadCount, routers_.size()); ++index) {
    send_request({.first_index = index, .stride = kSpawnThreadCount});
  }
  std::vector<pid_t> ids;
  ids.reserve(routers_.size());
  for (const RouterFiles& files : routers_) {
    const std::optional<pid_t> id = wait_for_router(ids.size());
    // If the launcher failed, this reports the cause.
    ids.push_back(id ? *id : RouterProcess::spawn(daemon_, files, grouping_));
  }
  return ids;
}

std::optional<pid_t> SessionLauncher::spawn_router(const RouterFiles& files) {
  const auto match = std::ranges::find(routers_, files.config, &RouterFiles::config);
  if (match == routers_.end()) {
    return std::nullopt;
  }
  const auto index = static_cast<std::size_t>(match - routers_.begin());
  shared_ids_[index] = 0;
  send_request({.first_index = index, .stride = routers_.size()});
  return wait_for_router(index);
}

// It fails only if the launcher has exited, which wait_for_router notices.
void SessionLauncher::send_request(Request request) {
  TEMP_FAILURE_RETRY(send(socket_.get(), &request, sizeof(request), MSG_NOSIGNAL));
}

std::optional<pid_t> SessionLauncher::wait_for_router(std::size_t index) {
  const auto is_finished = [&] {
    const pid_t id = shared_ids_[index];
    return id == kFailedSpawn || (id > 0 && is_own_child(id));
  };
  const auto deadline = std::chrono::steady_clock::now() + kSpawnTimeout;
  pollfd hangup{.fd = socket_.get()};
  while (!is_finished() && std::chrono::steady_clock::now() < deadline &&
         poll(&hangup, 1, kSpawnPollIntervalMs) <= 0) {
  }
  const pid_t id = shared_ids_[index];
  return id > 0 ? std::optional(id) : std::nullopt;
}

void SessionLauncher::serve_requests(int socket) {
  start_lab_session();
  // As one of hundreds of busy processes, the launcher would need a second for each fork.
  const int nice_value = getpriority(PRIO_PROCESS, 0);
  setpriority(PRIO_PROCESS, 0, PRIO_MIN);
  for (Request request; TEMP_FAILURE_RETRY(recv(socket, &request, sizeof(request), 0)) > 0;) {
    while (waitpid(-1, nullptr, WNOHANG) > 0) {
    }
    const pid_t worker = fork();
    if (worker == 0) {
      run_worker(request, nice_value);
    } else if (worker < 0) {
      break;
    }
  }
  while (wait(nullptr) > 0 || errno == EINTR) {
  }
  _exit(0);
}

void SessionLauncher::run_worker(Request request, int nice_value) {
  setpriority(PRIO_PROCESS, 0, nice_value);
  for (std::size_t index = request.first_index; index < routers_.size(); index += request.stride) {
    try {
      shared_ids_[index] = RouterProcess::spawn(daemon_, routers_[index], grouping_);
    } catch (const std::exception&) {
      shared_ids_[index] = kFailedSpawn;
    }
  }
  _exit(0);
}

}  // namespace pomona
