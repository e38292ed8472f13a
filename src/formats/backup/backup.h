// A backup: the files of a workload without events, and drains.csv (docs/import-export.md).
#pragma once

#include <set>

#include "formats/workload/workload.h"

namespace pomona {

struct Backup {
  Topology topology;
  std::vector<TunnelRequest> tunnels;
  std::set<Drain> drains;
  std::set<std::string> missing_routers;  // They did not answer, so their tunnels are not in the backup.
};

// What `apply` restores from a backup. Routers take the topology from their configuration files.
struct BackupRequests {
  TunnelRequestTable tunnels;
  std::set<Drain> drains;
  std::set<std::string> missing_routers;
};

// Creates `directory`, and returns once the files are synced to the disk.
tl::expected<void, std::string> write_backup(const Backup& backup, const std::filesystem::path& directory);

tl::expected<BackupRequests, std::string> read_backup_requests(const std::filesystem::path& directory);

}  // namespace pomona
