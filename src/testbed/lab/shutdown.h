// Stopping a lab, also when the command that started it is interrupted.
#pragma once

#include "formats/deployment/lab_directory.h"

namespace pomona {

// Ends the processes of `routers`, paused ones included, and returns how many there were.
std::size_t stop_routers(const LabDirectory& directory, const std::vector<std::string>& routers);

// Does the same for every router that the lab has ever started, even if its files were deleted. It also stops
// the switches, and updates the inventory.
std::size_t stop_lab(const LabDirectory& directory);

// Stops the lab unless release() is called, however this process ends. A helper process does the work when a
// pipe from this process closes, so SIGKILL and crashes are covered. Construct it before any thread starts.
class CleanupGuard {
 public:
  explicit CleanupGuard(const LabDirectory& directory);
  // Waits until the lab has stopped.
  ~CleanupGuard();
  CleanupGuard(const CleanupGuard&) = delete;
  CleanupGuard& operator=(const CleanupGuard&) = delete;

  void release();

 private:
  FileDescriptor pipe_;
  pid_t helper_id_ = 0;
};

// From this call on, SIGINT, SIGTERM and SIGHUP only make is_interrupted() true.
void catch_interrupts();
bool is_interrupted();

}  // namespace pomona
