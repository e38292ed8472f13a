#include "formats/backup/backup.h"

#include <fmt/format.h>

#include "core/model/field_checks.h"
#include "formats/backup/checksums.h"
#include "formats/csv/csv_table.h"
#include "formats/workload/workload_files.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

using Status = tl::expected<void, std::string>;

constexpr std::string_view kDrainsFileName = "drains.csv";
constexpr std::string_view kMissingRoutersFileName = "missing-routers.csv";
constexpr std::string_view kPathsFileName = "paths.csv";
constexpr std::string_view kStagingDirectoryName = ".pomona-export";
constexpr std::array kDrainColumns{CsvColumn{"kind", true}, CsvColumn{"name", true}};
constexpr std::array kMissingRouterColumns{CsvColumn{"router", true}, CsvColumn{"error"}};
constexpr std::array kPathColumns{CsvColumn{"head_end", true}, CsvColumn{"name", true},
                                  CsvColumn{"path", true}};
// Release 0.1.0 wrote this file with the header "router". So the header shows that a backup must have
// checksums, even if they are lost, and 0.1.0 still reads the file.
constexpr std::string_view kMissingRoutersHeader = "router,error";

std::string format_drains(const std::set<Drain>& drains) {
  std::string text = "kind,name\n";
  for (const Drain& drain : drains) {
    text += format_csv_row(std::array{std::string(get_enum_name(drain.kind)), drain.name});
  }
  return text;
}

std::string format_missing_routers(const MissingRouters& routers) {
  std::string text = fmt::format("{}\n", kMissingRoutersHeader);
  for (const auto& [router, error] : routers) {
    text += format_csv_row(std::array{router, error});
  }
  return text;
}

std::string format_paths(const TunnelPaths& paths) {
  std::string text = "head_end,name,path\n";
  for (const auto& [tunnel, links] : paths) {
    text += format_csv_row(std::array{tunnel.head_end, tunnel.name, fmt::to_string(fmt::join(links, " "))});
  }
  return text;
}

FileContents format_backup_files(const Backup& backup) {
  FileContents files{{kTopologyFileName, format_topology(backup.topology)},
                     {kTunnelsFileName, format_tunnel_columns(backup.tunnels, list_all_tunnel_columns())},
                     {kPathsFileName, format_paths(backup.paths)},
                     {kDrainsFileName, format_drains(backup.drains)},
                     {kMissingRoutersFileName, format_missing_routers(backup.missing_routers)}};
  files.emplace(kChecksumsFileName, format_checksums(files));
  files.emplace(kEventsFileName, "");  // It has no checksum, so that a user can add events.
  return files;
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

Status write_files(const FileContents& files, const fs::path& directory) {
  Status status = create_directory_tree(directory);
  for (const auto& file : files) {
    status = status.and_then([&] { return write_file(directory / file.first, file.second); });
  }
  return status.and_then([&] { return sync_directory(directory); });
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
Status move_files(const FileContents& files, const fs::path& source_directory, const fs::path& directory) {
  std::error_code ignored;
  remove(directory / kDrainsFileName, ignored);
  Status status = sync_directory(directory);
  for (const auto& file : files) {
    if (file.first != kDrainsFileName) {
      status = status.and_then([&] { return move_file(source_directory, directory, file.first); });
    }
  }
  return status.and_then([&] { return sync_directory(directory); })
      .and_then([&] { return move_file(source_directory, directory, kDrainsFileName); })
      .and_then([&] { return sync_directory(directory); });
}

// An export from a network that has lost its tunnels must not destroy the backup that can restore them.
Status check_replacement(const Backup& backup, const fs::path& directory) {
  if (!backup.tunnels.empty() && backup.missing_routers.empty()) {
    return {};
  }
  const auto path = find_workload_file(directory, kTunnelsFileName);
  if (!path) {
    return {};
  }
  return read_tunnel_table(*path)
      .and_then([&](const TunnelRequestTable& previous) -> Status {
        for (const TunnelRow& row : previous.rows) {
          if (backup.missing_routers.contains(row.request.head_end)) {
            return tl::unexpected(fmt::format("{} has tunnels of {}, which did not answer", path->string(),
                                              row.request.head_end));
          }
          if (backup.tunnels.empty()) {
            return tl::unexpected(fmt::format("{} has {} tunnels, and the network has none", path->string(),
                                              previous.rows.size()));
          }
        }
        return {};
      })
      .map_error([](const std::string& error) {
        return error + "; the backup is kept, so export to another directory";
      });
}

Status read_files(const fs::path& directory, std::initializer_list<std::string_view> names,
                  FileContents& files) {
  for (const std::string_view name : names) {
    auto content = read_file(find_workload_file(directory, name).value_or(directory / name));
    if (!content) {
      return tl::unexpected(content.error());
    }
    files.emplace(name, std::move(*content));
  }
  return {};
}

// Without checksums, only a truncation inside a row can be detected.
Status check_last_rows(const FileContents& files) {
  for (const auto& [name, content] : files) {
    if (!content.ends_with('\n')) {
      return tl::unexpected(fmt::format("{} is truncated: its last row has no line feed", name));
    }
  }
  return {};
}

tl::expected<FileContents, std::string> read_complete_files(const fs::path& directory) {
  FileContents files;
  return read_files(directory, {kDrainsFileName, kMissingRoutersFileName, kTunnelsFileName}, files)
      .and_then([&] {
        if (!files.at(kMissingRoutersFileName).starts_with(kMissingRoutersHeader)) {
          return check_last_rows(files);
        }
        return read_files(directory, {kTopologyFileName, kPathsFileName}, files)
            .and_then([&] { return read_file(directory / kChecksumsFileName); })
            .and_then([&](const std::string& checksums) { return verify_checksums(checksums, files); });
      })
      .map([&] { return std::move(files); })
      .map_error([&](const std::string& error) {
        return fmt::format("{} is not a complete backup: {}", directory.string(), error);
      });
}

tl::expected<BackupRequests, std::string> parse_backup_files(const FileContents& files) {
  BackupRequests requests{.is_verified = files.contains(kPathsFileName)};
  const auto parse_named_file = [&](std::string_view name, const auto& parse) {
    return parse(files.at(name)).map_error([&](const std::string& error) {
      return fmt::format("{}: {}", name, error);
    });
  };
  const auto parse_drains = [&](std::string_view text) {
    return parse_csv_table(text, kDrainColumns).and_then([&](const CsvTable& table) {
      return add_drains(table, requests.drains);
    });
  };
  const auto parse_missing_routers = [&](std::string_view text) {
    return parse_csv_table(text, kMissingRouterColumns).map([&](const CsvTable& table) {
      for (const CsvRow& row : table.rows) {
        requests.missing_routers.emplace(row.cells[0], row.cells[1]);
      }
    });
  };
  const auto parse_paths = [&](std::string_view text) {
    return parse_csv_table(text, kPathColumns).map([&](const CsvTable& table) {
      for (const CsvRow& row : table.rows) {
        requests.paths.emplace(TunnelName{row.cells[0], row.cells[1]}, split_csv_list(row.cells[2]));
      }
    });
  };
  const auto parse_tunnels = [&](std::string_view text) {
    return parse_tunnel_table(text).map([&](TunnelRequestTable table) {
      requests.tunnels = std::move(table);
      requests.tunnels.columns = list_all_tunnel_columns();  // Release 0.1.0 left out the unused columns.
    });
  };
  return parse_named_file(kDrainsFileName, parse_drains)
      .and_then([&] { return parse_named_file(kMissingRoutersFileName, parse_missing_routers); })
      .and_then(
          [&] { return requests.is_verified ? parse_named_file(kPathsFileName, parse_paths) : Status(); })
      .and_then([&] { return parse_named_file(kTunnelsFileName, parse_tunnels); })
      .map([&] { return std::move(requests); });
}

}  // namespace

// The new backup is complete on disk before it replaces anything, so a full disk leaves the old one intact.
Status write_backup(const Backup& backup, const fs::path& directory) {
  if (Status allowed = check_replacement(backup, directory); !allowed) {
    return allowed;
  }
  const fs::path staging_directory = directory / kStagingDirectoryName;
  const FileContents files = format_backup_files(backup);
  std::error_code ignored;
  if (Status written = write_files(files, staging_directory); !written) {
    remove_all(staging_directory, ignored);
    return written;
  }
  return move_files(files, staging_directory, directory).map([&] { remove_all(staging_directory, ignored); });
}

tl::expected<BackupRequests, std::string> read_backup_requests(const fs::path& directory) {
  return read_complete_files(directory).and_then([&](const FileContents& files) {
    return parse_backup_files(files).map_error(
        [&](const std::string& error) { return (directory / "").string() + error; });
  });
}

}  // namespace pomona
