// The options and the steps that `lab prepare`, `lab up` and `lab run` share.
#pragma once

#include "cli/deployment/plan_options.h"
#include "testbed/lab/shutdown.h"
#include "testbed/lab/startup.h"

namespace pomona {

struct LaunchOptions {
  PlanOptions plan;
  LabSettings settings;
  bool clears_data = false;
  bool accepts_data_loss = false;
  double timeout_s = 300;
};

// `options` must outlive `command`.
void add_data_loss_option(CLI::App& command, LaunchOptions& options);
void add_launch_options(CLI::App& command, LaunchOptions& options);

// `lab run` without a report file: starts the lab, runs the workload, prints the result, and stops the lab.
ExitStatus run_workload_once(const Application& application, const LabDirectory& directory,
                             const std::filesystem::path& workload_directory, const LaunchOptions& options);

// Starts a lab and waits for its convergence. The lab stops with this object, unless keep_running is called.
class LabLaunch {
 public:
  LabLaunch(const LabDirectory& directory, Topology topology, const LaunchOptions& options);

  [[nodiscard]] const Lab& get_lab() const { return *lab_; }
  [[nodiscard]] double get_duration_s() const { return duration_.count(); }
  void keep_running() { guard_->release(); }

 private:
  std::optional<Lab> lab_;
  std::optional<CleanupGuard> guard_;
  std::unique_ptr<SessionLauncher> launcher_;  // After `guard_`, whose destructor would wait for it.
  std::chrono::duration<double> duration_{};
};

}  // namespace pomona
