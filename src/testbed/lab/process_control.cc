#include "testbed/lab/process_control.h"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "daemon/storage/snapshot.h"
#include "testbed/lab/lab_error.h"
#include "testbed/lab/session_launcher.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSignalTimeout = 30s;

void replace_data_directory(const std::string& router, const RouterFiles& files, DiskChoice disk) {
  if (disk == DiskChoice::kSnapshot && !exists(files.snapshot)) {
    throw LabError(fmt::format("the router {} has no snapshot; save one with snapshot_disk", router));
  }
  if (disk != DiskChoice::kKept) {
    remove_all(files.data);
    create_directories(files.data);
  }
  if (disk == DiskChoice::kSnapshot) {
    get_or_throw(save_snapshot(files.snapshot, files.data));
  }
}

std::uint64_t measure_directory_bytes(const std::filesystem::path& directory) {
  std::uint64_t byte_count = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::uintmax_t size = entry.file_size(error);
    byte_count += error ? 0 : size;
  }
  return byte_count;
}

}  // namespace

ProcessControl::ProcessControl(boost::asio::io_context& io, const Lab& lab, LabWorker& worker)
    : lab_(&lab),
      worker_(&worker),
      pause_worker_(io),
      spawn_worker_(io, kSpawnThreadCount),
      kill_worker_(io) {
  for (const InventoryRouter& router : lab.inventory.routers) {
    process_ids_.emplace(router.name, router.pid);
  }
}

ProcessState ProcessControl::get_state(const std::string& router) {
  const auto known = states_.find(router);
  return known == states_.end() ? probe_state(router) : known->second;
}

ProcessState ProcessControl::probe_state(const std::string& router) {
  return states_[router] = probe_process_state(*lab_, router);
}

void ProcessControl::Kill::send_signal() {
  std::call_once(signal_flag, [this] {
    if (process) {
      cpu_time = process->read_cpu_time();
      process->send_signal(SIGKILL);
    }
  });
}

void ProcessControl::schedule_kill(const std::string& router, UnixTime time) {
  const std::weak_ptr<Kill> scheduled = scheduled_kills_[router] =
      std::make_shared<Kill>(lab_->directory.get_router_files(router));
  const auto wait_and_kill = [scheduled, time] {
    std::this_thread::sleep_until(time);
    if (const auto kill = scheduled.lock()) {
      kill->send_signal();
    }
  };
  // After an error, kill_router tries again.
  kill_worker_.submit_job(wait_and_kill, [](const auto& /*result*/) {});
}

void ProcessControl::kill_router(const std::string& router, ActionHandler handler) {
  const auto scheduled = scheduled_kills_.extract(router);
  const auto kill =
      scheduled ? scheduled.mapped() : std::make_shared<Kill>(lab_->directory.get_router_files(router));
  kill->send_signal();
  killed_cpu_time_ += kill->cpu_time;
  states_[router] = ProcessState::kDead;
  const auto wait_for_exit = [this, router, kill] {
    if (!kill->process) {
      record_unexpected_exit(router);
    } else if (!kill->process->wait_for_exit(kSignalTimeout)) {
      throw LabError(fmt::format("the router {} did not exit after SIGKILL", router));
    }
    return std::nullopt;
  };
  change_process(router, wait_for_exit, std::move(handler));
}

void ProcessControl::start_router(const std::string& router, DiskChoice disk, ActionHandler handler) {
  states_.erase(router);
  const auto prepare_and_spawn = [this, router, disk, handler] {
    if (const RouterFiles files = lab_->directory.get_router_files(router); !RouterProcess::find(files)) {
      record_unexpected_exit(router);
      replace_data_directory(router, files, disk);
    }
    spawn_router(router, handler);
  };
  worker_->submit_job(prepare_and_spawn, [handler = std::move(handler)](const auto& result) {
    if (!result) {
      handler(result);
    }
  });
}

void ProcessControl::spawn_router(const std::string& router, ActionHandler handler) {
  const auto id = std::make_shared<pid_t>();
  const auto spawn = [files = lab_->directory.get_router_files(router),
                      grouping = get_router_grouping(lab_->settings.has_switches),
                      router_count = lab_->inventory.routers.size(), launcher = lab_->launcher, id] {
    if (const auto process = RouterProcess::find(files)) {
      *id = process->get_id();
    } else if (const auto launched_id = launcher != nullptr ? launcher->spawn_router(files) : std::nullopt) {
      *id = *launched_id;
    } else {
      *id = RouterProcess::respawn(find_daemon_executable(), files, grouping, router_count);
    }
  };
  spawn_worker_.submit_job(spawn, [this, router, id, handler = std::move(handler)](const auto& result) {
    if (result) {
      change_process(router, [id] { return *id; }, handler);
    } else {
      handler(result);
    }
  });
}

void ProcessControl::pause_router(const std::string& router, ActionHandler handler) {
  const auto process = std::make_shared<std::optional<RouterProcess>>(
      RouterProcess::find(lab_->directory.get_router_files(router)));
  if (*process) {
    (*process)->send_signal(SIGSTOP);
  }
  states_[router] = *process ? ProcessState::kPaused : ProcessState::kDead;
  const auto wait_for_pause = [router, process] {
    const auto deadline = std::chrono::steady_clock::now() + kSignalTimeout;
    while (*process && !(*process)->is_paused() && !(*process)->wait_for_exit(1ms)) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw LabError(fmt::format("the router {} did not pause after SIGSTOP", router));
      }
    }
  };
  pause_worker_.submit_job(wait_for_pause, std::move(handler));
}

void ProcessControl::resume_router(const std::string& router, ActionHandler handler) {
  const auto process = RouterProcess::find(lab_->directory.get_router_files(router));
  if (process) {
    process->send_signal(SIGCONT);
  }
  states_[router] = process ? ProcessState::kRunning : ProcessState::kDead;
  pause_worker_.submit_job([] {}, std::move(handler));
}

void ProcessControl::snapshot_disk(const std::string& router, ActionHandler handler) {
  const RouterFiles files = lab_->directory.get_router_files(router);
  worker_->submit_job([files] { get_or_throw(save_snapshot(files.data, files.snapshot)); },
                      std::move(handler));
}

ResourceUsage ProcessControl::measure_resources() const {
  ResourceUsage usage{.cpu_time = killed_cpu_time_};
  for (const std::string& router : list_local_routers(*lab_)) {
    const RouterFiles files = lab_->directory.get_router_files(router);
    usage.disk_bytes += measure_directory_bytes(files.data);
    if (const auto process = RouterProcess::find(files)) {
      ++usage.process_count;
      usage.cpu_time += process->read_cpu_time();
      usage.pss_bytes += process->read_pss_bytes();
    }
  }
  return usage;
}

std::vector<std::string> ProcessControl::list_unexpected_exits() const {
  const Inventory inventory = get_or_throw(read_inventory(lab_->directory.get_inventory_file()));
  std::vector<std::string> messages = find_unexpected_exits(lab_->directory, inventory);
  messages.insert(messages.begin(), unexpected_exits_.begin(), unexpected_exits_.end());
  return messages;
}

void ProcessControl::change_process(const std::string& router,
                                    std::function<std::optional<std::int64_t>()> job, ActionHandler handler) {
  const auto save_ids = [this] {
    if (!unsaved_ids_.empty()) {
      record_process_ids(lab_->directory, std::exchange(unsaved_ids_, {}));
    }
  };
  // The second job queues behind the other routers' first jobs, so a mass restart writes the inventory once.
  worker_->submit_job(
      [this, router, job = std::move(job)] {
        const std::optional<std::int64_t> id = job();
        process_ids_[router] = unsaved_ids_[router] = id;
      },
      [this, save_ids, handler = std::move(handler)](const auto& result) {
        if (result) {
          worker_->submit_job(save_ids, handler);
        } else {
          handler(result);
        }
      });
}

void ProcessControl::record_unexpected_exit(const std::string& router) {
  const auto recorded = process_ids_.find(router);
  if (recorded != process_ids_.end() && recorded->second) {
    unexpected_exits_.push_back(describe_unexpected_exit(router, static_cast<pid_t>(*recorded->second),
                                                         lab_->directory.get_router_files(router)));
  }
}

}  // namespace pomona
