// Bringing a lab up: prepare_lab, start_lab, wait_for_convergence.
#pragma once

#include "testbed/lab/lab.h"
#include "testbed/lab/session_launcher.h"

namespace pomona {

// Extends the directory's plan to `topology`, and creates the missing secrets. A lab that spans machines
// needs the same result on each of them. Refuses a lab that is running. With `is_fresh`, a lab on one machine
// becomes a new network. Otherwise it needs `accepts_data_loss` to leave a data directory unused.
Lab prepare_lab(const LabDirectory& directory, Topology topology, const PlanOptions& options,
                LabSettings settings, bool is_fresh, bool accepts_data_loss);

// Starts the local routers from their data directories, with no cut or load in force. With `clears_data` it
// deletes those directories first. Returns as start_routers does.
std::unique_ptr<SessionLauncher> start_lab(Lab& lab, bool clears_data);

// Throws if a router of `directory` still runs although its lock file was deleted.
void require_no_deleted_locks(const LabDirectory& directory);

// Throws if another process listens on a port of `config`. Its answers would pass for those of the router.
void require_free_ports(const RouterConfig& config);

// Waits until each of `routers`, whose processes were just spawned, answers on its API, or until an
// interrupt. Throws, with the end of its log, if one exits.
void wait_until_started(const LabDirectory& directory, std::vector<std::string> routers);

// Checks that the ports of `configs` are free, writes the files, and starts the processes. They apply
// the files even if a reload has refused them. Returns their launcher, or null if `configs` is empty.
std::unique_ptr<SessionLauncher> start_routers(const Lab& lab, const RouterConfigs& configs,
                                               bool is_interruptible = false);

// Waits until the local routers are ready, their links are up, and their databases are complete and equal.
// A network that clients already write to has no equal bandwidth records, and may have faults. There it
// compares only the topology, and after 10 s no longer requires every link to be up.
// Throws, with the cause, after `timeout`, on an interrupt, and if a router exits.
void wait_for_convergence(const Lab& lab, Duration timeout);

}  // namespace pomona
