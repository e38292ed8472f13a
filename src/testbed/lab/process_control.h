// Kills, starts, pauses and resumes the routers of this machine, and keeps the inventory current.
#pragma once

#include <mutex>

#include "testbed/lab/lab.h"
#include "testbed/lab/lab_worker.h"
#include "testbed/lab/router_process.h"

namespace pomona {

// A signal leaves before the call returns, and the waiting happens on a worker. A call for a router must
// follow the handler of the previous one. A call without an effect, such as pausing a dead router, succeeds.
class ProcessControl {
 public:
  ProcessControl(boost::asio::io_context& io, const Lab& lab, LabWorker& worker);

  // The first form answers from memory if it can, so it misses what another process has done meanwhile.
  ProcessState get_state(const std::string& router);
  ProcessState probe_state(const std::string& router);

  // Sends SIGKILL at `time` from a thread that waits for nothing else. The router's next call must be
  // kill_router. The times of the calls must not decrease.
  void schedule_kill(const std::string& router, UnixTime time);
  void kill_router(const std::string& router, ActionHandler handler);
  void start_router(const std::string& router, DiskChoice disk, ActionHandler handler);
  void pause_router(const std::string& router, ActionHandler handler);
  void resume_router(const std::string& router, ActionHandler handler);
  void snapshot_disk(const std::string& router, ActionHandler handler);

  // These require that no call is unfinished.
  [[nodiscard]] ResourceUsage measure_resources() const;
  // Returns a message for each process that has ended although nobody killed it through the lab.
  [[nodiscard]] std::vector<std::string> list_unexpected_exits() const;

 private:
  struct Kill {
    explicit Kill(const RouterFiles& files) : process(RouterProcess::find(files)) {}
    // Only the first call, from any thread, has an effect.
    void send_signal();

    std::optional<RouterProcess> process;
    Duration cpu_time{};  // Valid after send_signal.
    std::once_flag signal_flag;
  };

  // Runs `job`, which returns the router's new process ID, and then updates the inventory.
  void change_process(const std::string& router, std::function<std::optional<std::int64_t>()> job,
                      ActionHandler handler);
  // May be called from any thread.
  void spawn_router(const std::string& router, ActionHandler handler);
  void record_unexpected_exit(const std::string& router);

  const Lab* lab_;
  LabWorker* worker_;
  std::map<std::string, ProcessState> states_;
  Duration killed_cpu_time_{};

  // Only worker_ uses these while a call is unfinished.
  ProcessIds process_ids_;
  ProcessIds unsaved_ids_;
  std::vector<std::string> unexpected_exits_;

  // Pauses and resumptions do not queue behind file writes, so a slow disk cannot lengthen a pause.
  LabWorker pause_worker_;
  LabWorker spawn_worker_;
  LabWorker kill_worker_;
  // After kill_worker_, so that the destructor cancels them before it waits for that.
  std::map<std::string, std::shared_ptr<Kill>> scheduled_kills_;
};

}  // namespace pomona
