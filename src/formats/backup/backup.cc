#include "formats/backup/backup.h"

#include <fmt/format.h>

#include "core/model/field_checks.h"
#include "formats/backup/backup_directory.h"
#include "formats/backup/replacement_check.h"
#include "formats/csv/csv_table.h"
#include "formats/workload/workload_files.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

using Status = tl::expected<void, std::string>;

constexpr std::array kDrainColumns{CsvColumn{"kind", true}, CsvColumn{"name", true}};
constexpr std::array kMissingRouterColumns{CsvColumn{"router", true}, CsvColumn{"error"}};
constexpr std::array kPathColumns{CsvColumn{"head_end", true}, CsvColumn{"name", true},
                                  CsvColumn{"path", true}, CsvColumn{"standby_path"}};
// Release 0.1.0 wrote this file with the header "router".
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

std::string format_paths(const Backup& backup) {
  const bool has_standby_column = !backup.standby_paths.empty();
  std::string text = has_standby_column ? "head_end,name,path,standby_path\n" : "head_end,name,path\n";
  for (const auto& [tunnel, links] : backup.paths) {
    std::vector cells{tunnel.head_end, tunnel.name, fmt::to_string(fmt::join(links, " "))};
    if (const auto standby = backup.standby_paths.find(tunnel); has_standby_column) {
      cells.push_back(
          standby == backup.standby_paths.end() ? "" : fmt::to_string(fmt::join(standby->second, " ")));
    }
    text += format_csv_row(cells);
  }
  return text;
}

FileContents format_backup_files(const Backup& backup) {
  FileContents files{{kTopologyFileName, format_topology(backup.topology)},
                     {kTunnelsFileName, format_tunnel_columns(backup.tunnels, list_all_tunnel_columns())},
                     {kPathsFileName, format_paths(backup)},
                     {kDrainsFileName, format_drains(backup.drains)},
                     {kMissingRoutersFileName, format_missing_routers(backup.missing_routers)}};
  files.emplace(kChecksumsFileName, format_checksums(files));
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

Status add_paths(const CsvRow& row, BackupRequests& requests) {
  std::vector<std::string> links = split_csv_list(row.cells[2]);
  std::vector<std::string> standby_links = split_csv_list(row.cells[3]);
  if (const std::size_t link_count = std::max(links.size(), standby_links.size());
      link_count > kMaxHopCount) {
    return tl::unexpected(fmt::format("path has {} links; the limit is {}", link_count, kMaxHopCount));
  }
  requests.paths.emplace(TunnelName{row.cells[0], row.cells[1]}, std::move(links));
  if (!standby_links.empty()) {
    requests.standby_paths.emplace(TunnelName{row.cells[0], row.cells[1]}, std::move(standby_links));
  }
  return {};
}

Status read_files(const BackupDirectory& directory, std::initializer_list<std::string_view> names,
                  FileContents& files) {
  for (const std::string_view name : names) {
    auto content = read_file(directory.locate_file(name));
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

// An export of 0.1.0 leaves the checksums and paths of a replaced backup behind, so its exact header outranks
// them. With any other header, each trace of a later release requires the checksums.
bool requires_checksums(const BackupDirectory& directory, std::string_view missing_routers) {
  const std::string_view header = missing_routers.substr(0, missing_routers.find('\n'));
  return header != "router" && (normalize_column_name(header) != "router" ||
                                directory.has_file(kChecksumsFileName) || directory.has_file(kPathsFileName));
}

Status read_existing_files(const BackupDirectory& directory, std::initializer_list<std::string_view> names,
                           FileContents& files) {
  Status status;
  for (const std::string_view name : names) {
    if (status && directory.has_file(name)) {
      status = read_files(directory, {name}, files);
    }
  }
  return status;
}

tl::expected<FileContents, std::string> read_complete_files(const BackupDirectory& directory) {
  FileContents files;
  return read_files(directory, {kDrainsFileName, kMissingRoutersFileName, kTunnelsFileName}, files)
      .and_then([&] {
        if (!requires_checksums(directory, files.at(kMissingRoutersFileName))) {
          return check_last_rows(files).and_then(
              [&] { return read_existing_files(directory, {kTopologyFileName}, files); });
        }
        return read_files(directory, {kTopologyFileName, kPathsFileName}, files)
            .and_then([&] { return read_file(directory.locate_file(kChecksumsFileName)); })
            .and_then([&](const std::string& checksums) { return verify_checksums(checksums, files); });
      })
      .map([&] { return std::move(files); });
}

// A file that `files` lacks counts as empty.
tl::expected<BackupRequests, std::string> parse_backup_files(const FileContents& files,
                                                             const fs::path& directory) {
  BackupRequests requests{.is_verified = files.contains(kPathsFileName)};
  if (files.contains(kTopologyFileName)) {
    requests.topology = parse_topology(files.at(kTopologyFileName)).value_or(Topology());
  }
  const auto parse_named_file = [&](std::string_view name, const auto& parse) {
    return (files.contains(name) ? parse(files.at(name)) : Status()).map_error([&](const std::string& error) {
      return fmt::format("{}: {}", (directory / name).string(), error);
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
    return parse_csv_table(
               text, kPathColumns,
               [&](const CsvTable& /*table*/, const CsvRow& row) { return add_paths(row, requests); })
        .map([](const CsvTable& /*table*/) {});
  };
  const auto parse_tunnels = [&](std::string_view text) {
    return parse_tunnel_table(text).map([&](TunnelRequestTable table) {
      requests.tunnels = std::move(table);
      requests.tunnels.columns = list_all_tunnel_columns();  // Release 0.1.0 left out the unused columns.
    });
  };
  return parse_named_file(kDrainsFileName, parse_drains)
      .and_then([&] { return parse_named_file(kMissingRoutersFileName, parse_missing_routers); })
      .and_then([&] { return parse_named_file(kPathsFileName, parse_paths); })
      .and_then([&] { return parse_named_file(kTunnelsFileName, parse_tunnels); })
      .map([&] { return std::move(requests); });
}

std::string read_version(const BackupDirectory& directory) {
  return read_file(directory.locate_file(kChecksumsFileName)).value_or("");
}

// Also protects what is left of a damaged backup. Only a complete export with tunnels replaces an unreadable
// one.
Status check_replacement(const Backup& backup, const BackupDirectory& directory, const fs::path& path) {
  FileContents files;
  const auto previous =
      read_existing_files(
          directory, {kTopologyFileName, kTunnelsFileName, kDrainsFileName, kMissingRoutersFileName}, files)
          .and_then([&] { return parse_backup_files(files, path); });
  if (!previous) {
    return !backup.tunnels.empty() && backup.missing_routers.empty() ? Status()
                                                                     : tl::unexpected(previous.error());
  }
  const std::optional<std::string> loss = find_replacement_loss(*previous, backup);
  return loss ? tl::unexpected(fmt::format("{} has {}", path.string(), *loss)) : Status();
}

}  // namespace

bool has_directory_content(const fs::path& directory) {
  std::error_code ignored;
  return std::ranges::any_of(fs::directory_iterator(directory, ignored),
                             [](const fs::path& entry) { return entry.filename() != kLockFileName; });
}

std::string read_backup_version(const fs::path& directory) {
  return BackupDirectory::open_for_reading(directory).map(read_version).value_or("");
}

Status write_backup(const Backup& backup, const fs::path& directory,
                    const std::optional<std::string>& expected_version) {
  const FileContents files = format_backup_files(backup);
  return BackupDirectory::open_for_writing(directory).and_then([&](const BackupDirectory& locked) -> Status {
    if (const std::string version = read_version(locked);
        version != expected_version.value_or(version) && version != files.at(kChecksumsFileName)) {
      return tl::unexpected(
          fmt::format("another export has written {} meanwhile; its backup may be newer, and is kept",
                      directory.string()));
    }
    return check_replacement(backup, locked, directory)
        .map_error([](const std::string& error) {
          return error + "; the backup is kept, so export to another directory";
        })
        .and_then([&] { return locked.replace_files(files); });
  });
}

bool is_backup_table(const fs::path& path) {
  // A pipe could be read only once.
  std::error_code ignored;
  if (path.filename() != kTunnelsFileName || !fs::is_regular_file(path, ignored)) {
    return false;
  }
  return read_file(path.parent_path() / kChecksumsFileName)
      .and_then([&](const std::string& checksums) {
        return read_file(path).and_then([&](const std::string& table) {
          return verify_checksums(checksums, {{kTunnelsFileName, table}});
        });
      })
      .has_value();
}

tl::expected<BackupRequests, std::string> read_backup_requests(const fs::path& directory) {
  return BackupDirectory::open_for_reading(directory)
      .and_then(read_complete_files)
      .map_error([&](const std::string& error) {
        return fmt::format("{} is not a complete backup: {}", directory.string(), error);
      })
      .and_then([&](const FileContents& files) { return parse_backup_files(files, directory); });
}

}  // namespace pomona
