#include "daemon/storage/overwritten_entries.h"

#include "core/drains/drain_table.h"
#include "core/tunnels/saved_tunnel.h"
#include "formats/backup/backup.h"

namespace pomona {

tl::expected<void, std::string> write_overwritten_entries(const OverwrittenEntries& entries,
                                                          const std::filesystem::path& directory) {
  // `apply --prune` refuses a backup that has a missing router.
  Backup backup{.topology = {.name = "overwritten", .routers = {{.name = entries.owner}}},
                .missing_routers = {{"the other routers", "this backup has only the overwritten requests"}}};
  for (const auto& [key, value] : entries.values) {
    if (const std::optional<Drain> drain = parse_drain_key(key)) {
      backup.drains.insert(*drain);
    } else if (auto spec = key.starts_with(kTunnelKeyPrefix) ? decode_saved_tunnel(value) : std::nullopt) {
      backup.tunnels.push_back({key.substr(kTunnelKeyPrefix.size()), entries.owner, std::move(*spec)});
    }
  }
  return write_backup(backup, directory);
}

}  // namespace pomona
