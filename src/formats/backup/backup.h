// A backup: the files of a workload without events, the drains, the paths and their checksums
// (docs/import-export.md).
#pragma once

#include <map>
#include <set>

#include "core/model/identifiers.h"
#include "formats/workload/workload.h"

namespace pomona {

// The routers that did not answer, each with its error. Their tunnels are not in the backup.
using MissingRouters = std::map<std::string, std::string>;
// The link names of each tunnel that was up.
using TunnelPaths = std::map<TunnelName, std::vector<std::string>>;

struct Backup {
  Topology topology;
  std::vector<TunnelRequest> tunnels;
  TunnelPaths paths;
  std::set<Drain> drains;
  MissingRouters missing_routers;
  TunnelPaths standby_paths;
};

// What `apply` restores from a backup. Routers take the topology from their configuration files.
struct BackupRequests {
  Topology topology;  // Tells which routers a link joined. Empty if topology.json is invalid.
  TunnelRequestTable tunnels;
  TunnelPaths paths;
  std::set<Drain> drains;
  MissingRouters missing_routers;
  bool is_verified = false;  // A backup of 0.1.0 has no checksums.
  TunnelPaths standby_paths;
};

// Returns whether `directory` has any entry but the lock file that a failed export leaves.
bool has_directory_content(const std::filesystem::path& directory);

// Returns a value that changes with the content of the backup in `directory`, which need not exist.
std::string read_backup_version(const std::filesystem::path& directory);

// Creates `directory`, and returns once the files are synced to the disk. It refuses to replace tunnels with
// no tunnels, the data of a router that was not read, and a backup that no longer has `expected_version`.
tl::expected<void, std::string> write_backup(
    const Backup& backup, const std::filesystem::path& directory,
    const std::optional<std::string>& expected_version = std::nullopt);

// Returns whether `path` is the table of tunnels of a backup, and still has its checksum.
bool is_backup_table(const std::filesystem::path& path);

// Refuses a backup with a missing, truncated or changed file.
tl::expected<BackupRequests, std::string> read_backup_requests(const std::filesystem::path& directory);

}  // namespace pomona
