#include "formats/backup/backup.h"

#include "core/model/field_checks.h"
#include "formats/csv/csv_table.h"
#include "formats/workload/workload_files.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

using Status = tl::expected<void, std::string>;

constexpr std::string_view kDrainsFileName = "drains.csv";
constexpr std::string_view kMissingRoutersFileName = "missing-routers.csv";
constexpr std::string_view kStagingDirectoryName = ".pomona-export";
constexpr std::array kDrainColumns{CsvColumn{"kind", true}, CsvColumn{"name", true}};
constexpr std::array kMissingRouterColumns{CsvColumn{"router", true}};

std::string format_drains(const std::set<Drain>& drains) {
  std::string text = "kind,name\n";
  for (const Drain& drain : drains) {
    text += format_csv_row(std::array{std::string(get_enum_name(drain.kind)), drain.name});
  }
  return text;
}

std::string format_missing_routers(const std::set<std::string>& routers) {
  std::string text = "router\n";
  for (const std::string& router : routers) {
    text += format_csv_row({&router, 1});
  }
  return text;
}

Status add_drains(const CsvTable& table, std::set<Drain>& drains) {
  for (const CsvRow& row : table.rows) {
    const auto kind = parse_enum<DrainKind>(normalize_column_name(row.cells[0]));
    const ErrorMessage error =
        kind ? find_name_error("name", row.cells[1])
             : fmt::format("kind is \"{:.80}\"; expected link, router or srlg", row.cells[0]);
    if (error) {
      return tl::unexpected(fmt::format("row {}: {}", row.number, *error));
    }
    drains.insert({*kind, row.cells[1]});
  }
  return {};
}

Status write_files(const Backup& backup, const fs::path& directory) {
  return write_workload({.topology = backup.topology, .tunnels = backup.tunnels}, directory,
                        /*is_compressed=*/false)
      .and_then([&] {
        return write_file(directory / kMissingRoutersFileName,
                          format_missing_routers(backup.missing_routers));
      })
      .and_then([&] { return write_file(directory / kDrainsFileName, format_drains(backup.drains)); })
      .and_then([&] { return sync_directory(directory); });
}

Status move_file(const fs::path& source_directory, const fs::path& directory, std::string_view name) {
  std::error_code error;
  // A reader refuses a directory that also has the compressed form.
  remove(directory / fmt::format("{}.gz", name), error);
  rename(source_directory / name, directory / name, error);
  if (error) {
    return tl::unexpected(fmt::format("{}: {}", (directory / name).string(), error.message()));
  }
  return {};
}

// A reader requires the drains. They go first and return last, so that it refuses a mix of two backups.
Status move_files(const fs::path& source_directory, const fs::path& directory) {
  std::error_code ignored;
  remove(directory / kDrainsFileName, ignored);
  Status status = sync_directory(directory);
  for (const std::string_view name :
       {kTopologyFileName, kTunnelsFileName, kEventsFileName, kMissingRoutersFileName}) {
    status = status.and_then([&] { return move_file(source_directory, directory, name); });
  }
  return status.and_then([&] { return sync_directory(directory); })
      .and_then([&] { return move_file(source_directory, directory, kDrainsFileName); })
      .and_then([&] { return sync_directory(directory); });
}

}  // namespace

// The new backup is complete on disk before it replaces anything, so a full disk leaves the old one intact.
Status write_backup(const Backup& backup, const fs::path& directory) {
  const fs::path staging_directory = directory / kStagingDirectoryName;
  std::error_code ignored;
  if (Status written = write_files(backup, staging_directory); !written) {
    remove_all(staging_directory, ignored);
    return written;
  }
  return move_files(staging_directory, directory).map([&] { remove_all(staging_directory, ignored); });
}

tl::expected<BackupRequests, std::string> read_backup_requests(const fs::path& directory) {
  BackupRequests requests;
  const auto parse_drains = [&](std::string_view text) {
    return parse_csv_table(text, kDrainColumns).and_then([&](const CsvTable& table) {
      return add_drains(table, requests.drains);
    });
  };
  const auto parse_missing_routers = [&](std::string_view text) {
    return parse_csv_table(text, kMissingRouterColumns).map([&](const CsvTable& table) {
      for (const CsvRow& row : table.rows) {
        requests.missing_routers.insert(row.cells[0]);
      }
    });
  };
  return parse_file(directory / kDrainsFileName, parse_drains)
      .and_then([&] { return parse_file(directory / kMissingRoutersFileName, parse_missing_routers); })
      .map_error([](const std::string& error) { return "not a complete backup: " + error; })
      .and_then([&] { return find_workload_file(directory, kTunnelsFileName); })
      .and_then([](const std::filesystem::path& path) { return read_tunnel_table(path); })
      .map([&](TunnelRequestTable table) {
        requests.tunnels = std::move(table);
        return std::move(requests);
      });
}

}  // namespace pomona
