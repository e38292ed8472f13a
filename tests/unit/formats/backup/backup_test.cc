#include "formats/backup/backup.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <sys/fsuid.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "formats/files/files.h"
#include "tests/support/diamond_topology.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

using testing::HasSubstr;

TEST(Backup, RestoresEveryDescriptionExactly) {
  Backup backup{.topology = make_diamond_topology(),
                .paths = {{{"a", "t0"}, {"ab", "bd"}}},
                .drains = {{DrainKind::kSrlg, "north"}, {DrainKind::kRouter, "b"}},
                .missing_routers = {{"c", "no answer"}}};
  for (const char* description : {"", " ", "'", "' '", "=1+1", "'=1", " =1", "\t@x", "-a ", "'a '",
                                  "a\r\nb\n", "\"a\"", "a|b;c,d", "Zürich"}) {
    backup.tunnels.push_back({"t" + std::to_string(backup.tunnels.size()),
                              "a",
                              {.tail_end = "d", .bandwidth_mbps = 1, .description = description}});
  }
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_backup(backup, directory.get_path()));
  const BackupRequests requests = read_backup_requests(directory.get_path()).value();
  EXPECT_TRUE(requests.is_verified);
  EXPECT_EQ(requests.paths, backup.paths);
  EXPECT_EQ(requests.drains, backup.drains);
  EXPECT_EQ(requests.missing_routers, backup.missing_routers);
  ASSERT_EQ(requests.tunnels.rows.size(), backup.tunnels.size());
  for (std::size_t index = 0; index < backup.tunnels.size(); ++index) {
    EXPECT_EQ(requests.tunnels.rows[index].request.spec.description, backup.tunnels[index].spec.description);
  }
}

tl::expected<void, std::string> write_to_full_disk(const Backup& backup,
                                                   const std::filesystem::path& directory) {
  rlimit original_limit{};
  ::getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit low_limit{.rlim_cur = 16, .rlim_max = original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &low_limit);
  auto status = write_backup(backup, directory);
  ::setrlimit(RLIMIT_FSIZE, &original_limit);
  return status;
}

TEST(Backup, AFailedWriteKeepsThePreviousBackup) {
  const TemporaryDirectory directory;
  const Backup backup{.topology = make_diamond_topology(), .drains = {{DrainKind::kSrlg, "north"}}};
  ASSERT_TRUE(write_backup(backup, directory.get_path()));
  const auto status = write_to_full_disk({.topology = backup.topology}, directory.get_path());
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error(), HasSubstr("File too large"));
  EXPECT_EQ(read_backup_requests(directory.get_path()).value().drains, backup.drains);
}

TEST(Backup, NeedsNoWriteAccessToTheLockFile) {
  namespace fs = std::filesystem;
  const TemporaryDirectory directory;
  const Backup backup{.topology = make_diamond_topology()};
  ASSERT_TRUE(write_backup(backup, directory.get_path()));
  permissions(directory.get_path(), fs::perms::all);
  permissions(directory.get_path() / ".pomona-lock", fs::perms::owner_write, fs::perm_options::remove);
  // Root gives up its access to all files, including the parent directories. Other users keep their ID.
  const fs::path previous_directory = fs::current_path();
  fs::current_path(directory.get_path());
  const auto previous_user = static_cast<uid_t>(::setfsuid(65'534));
  const auto status = write_backup(backup, ".");
  ::setfsuid(previous_user);
  fs::current_path(previous_directory);
  EXPECT_TRUE(status) << status.error();
}

Backup make_backup_with_tunnels() {
  return {.topology = make_diamond_topology(),
          .tunnels = {{"first", "a", {"d", 100}}, {"second", "b", {"d", 100}}},
          .drains = {{DrainKind::kSrlg, "north"}}};
}

// Writes a backup as release 0.1.0 exported it.
void write_unverified_backup(const std::filesystem::path& directory, std::string_view rows,
                             std::string_view drains) {
  ASSERT_TRUE(
      write_file(directory / "tunnels.csv", "name,head_end,tail_end,bandwidth_mbps\n" + std::string(rows)));
  ASSERT_TRUE(write_file(directory / "missing-routers.csv", "router\n"));
  ASSERT_TRUE(write_file(directory / "drains.csv", "kind,name\n" + std::string(drains)));
}

TEST(Backup, RefusesEveryTruncatedOrMissingFile) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_backup(make_backup_with_tunnels(), directory.get_path()));
  for (const char* name :
       {"tunnels.csv", "drains.csv", "missing-routers.csv", "paths.csv", "topology.json", "SHA256SUMS"}) {
    const std::filesystem::path path = directory.get_path() / name;
    const std::string content = read_file(path).value();
    // Without their last line feed, the checksums are complete.
    for (std::size_t size = name == std::string("SHA256SUMS") ? 1 : 0; size < content.size(); ++size) {
      std::filesystem::resize_file(path, content.size() - size - 1);
      ASSERT_FALSE(read_backup_requests(directory.get_path())) << name << " without " << size + 1 << " bytes";
    }
    remove(path);
    EXPECT_THAT(read_backup_requests(directory.get_path()).error(), HasSubstr("not a complete backup"));
    ASSERT_TRUE(write_file(path, content));
    ASSERT_TRUE(read_backup_requests(directory.get_path()));
  }
}

TEST(Backup, ReadsChecksumsAsWindowsWritesThem) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_backup(make_backup_with_tunnels(), directory.get_path()));
  const std::filesystem::path path = directory.get_path() / "SHA256SUMS";
  std::string checksums = absl::StrReplaceAll(read_file(path).value(), {{"  ", " *"}, {"\n", "\r\n"}});
  checksums.replace(0, 64, absl::AsciiStrToUpper(checksums.substr(0, 64)));
  ASSERT_TRUE(write_file(path, "\xEF\xBB\xBF" + checksums.substr(0, checksums.size() - 2)));
  EXPECT_TRUE(read_backup_requests(directory.get_path()).value().is_verified);
}

TEST(Backup, ReadsABackupWithoutChecksumsEvenIfItReplacedOneWithThem) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_backup(make_backup_with_tunnels(), directory.get_path()));
  write_unverified_backup(directory.get_path(), "t,a,d,100\n", "SRLG,north\n");
  const BackupRequests requests = read_backup_requests(directory.get_path()).value();
  EXPECT_FALSE(requests.is_verified);
  EXPECT_EQ(requests.tunnels.rows.size(), 1);
  EXPECT_EQ(requests.tunnels.columns, list_all_tunnel_columns());

  write_unverified_backup(directory.get_path(), "t,a,d,10", "");
  EXPECT_THAT(read_backup_requests(directory.get_path()).error(), HasSubstr("tunnels.csv is truncated"));
  write_unverified_backup(directory.get_path(), "", "SRLG,north\nsite,x\n");
  EXPECT_THAT(read_backup_requests(directory.get_path()).error(), HasSubstr("row 3: kind is \"site\""));
}

TEST(Backup, KeepsTunnelsThatTheNewBackupCouldNotRead) {
  const TemporaryDirectory directory;
  Backup backup = make_backup_with_tunnels();
  ASSERT_TRUE(write_backup(backup, directory.get_path()));
  backup.tunnels.pop_back();
  backup.missing_routers = {{"b", "no answer"}};
  EXPECT_THAT(write_backup(backup, directory.get_path()).error(),
              HasSubstr("tunnels of b, which did not answer"));
  EXPECT_THAT(write_backup({.topology = backup.topology}, directory.get_path()).error(),
              HasSubstr("the network has none"));
  EXPECT_EQ(read_backup_requests(directory.get_path()).value().tunnels.rows.size(), 2);
}

TEST(Backup, KeepsTheDataOfEveryRouterThatWasNotRead) {
  const TemporaryDirectory directory;
  Backup complete = make_backup_with_tunnels();
  complete.drains.insert({DrainKind::kRouter, "c"});
  ASSERT_TRUE(write_backup(complete, directory.get_path()));
  const auto get_refusal = [&](const Backup& backup) {
    const auto status = write_backup(backup, directory.get_path());
    return status ? "" : status.error();
  };
  Backup backup{.topology = {.routers = {{"a"}, {"d"}}},
                .tunnels = {complete.tunnels.front()},
                .missing_routers = {{"d", "no answer"}}};
  EXPECT_THAT(get_refusal(backup), HasSubstr("tunnels of b, which is not in the inventory"));
  EXPECT_THAT(get_refusal({.topology = {.routers = {{"x"}, {"y"}}}, .tunnels = {{"other", "x", {"y", 1}}}}),
              HasSubstr("tunnels of a"));

  backup = complete;
  backup.missing_routers = {{"c", "no answer"}, {"d", "no answer"}};
  std::erase_if(backup.topology.links, [](const TopologyLink& link) { return link.name == "cd"; });
  EXPECT_THAT(get_refusal(backup), HasSubstr("the link cd"));
  backup.topology = complete.topology;
  backup.drains.erase({DrainKind::kRouter, "c"});
  EXPECT_THAT(get_refusal(backup), HasSubstr("the drain router/c"));
  backup.drains = complete.drains;
  EXPECT_EQ(get_refusal(backup), "");
}

TEST(Backup, ReadsAndKeepsAReplacementThatWasInterruptedAfterAnyFile) {
  const std::array names{"topology.json",       "tunnels.csv", "paths.csv",
                         "missing-routers.csv", "SHA256SUMS",  "drains.csv"};
  for (std::size_t moved_count = 0; moved_count <= names.size(); ++moved_count) {
    const TemporaryDirectory directory;
    const std::filesystem::path& root = directory.get_path();
    ASSERT_TRUE(write_backup({.topology = make_diamond_topology()}, root));
    ASSERT_TRUE(write_backup(make_backup_with_tunnels(), root / ".pomona-export"));
    remove(root / "drains.csv");
    for (const char* name : std::span(names).first(moved_count)) {
      rename(root / ".pomona-export" / name, root / name);
    }
    EXPECT_EQ(read_backup_requests(root).value().tunnels.rows.size(), 2);
    EXPECT_FALSE(write_backup({.topology = make_diamond_topology()}, root));
    EXPECT_FALSE(write_to_full_disk(make_backup_with_tunnels(), root));
    EXPECT_EQ(read_backup_requests(root).value().tunnels.rows.size(), 2);
  }
}

TEST(Backup, StaysCompleteUnderConcurrentWriters) {
  const TemporaryDirectory directory;
  const auto write_and_read = [&](Mbps bandwidth_mbps) {
    Backup backup = make_backup_with_tunnels();
    backup.tunnels.front().spec.bandwidth_mbps = bandwidth_mbps;
    for (int round = 0; round < 10; ++round) {
      EXPECT_TRUE(write_backup(backup, directory.get_path()));
      EXPECT_TRUE(read_backup_requests(directory.get_path()));
    }
  };
  const std::jthread other_writer(write_and_read, 1);
  write_and_read(2);
}

TEST(Backup, KeepsABackupThatWasWrittenWhileTheNetworkWasRead) {
  const TemporaryDirectory directory;
  const std::string version = read_backup_version(directory.get_path());
  Backup backup = make_backup_with_tunnels();
  ASSERT_TRUE(write_backup(backup, directory.get_path(), version));
  EXPECT_TRUE(write_backup(backup, directory.get_path(), version));
  backup.tunnels.pop_back();
  EXPECT_FALSE(write_backup(backup, directory.get_path(), version));
}

TEST(Backup, KeepsTheUsersEvents) {
  for (const char* name : {"events.jsonl", "events.jsonl.gz"}) {
    const TemporaryDirectory directory;
    ASSERT_TRUE(write_file(directory.get_path() / name, "{}\n"));
    ASSERT_TRUE(write_backup(make_backup_with_tunnels(), directory.get_path()));
    EXPECT_EQ(read_file(directory.get_path() / name).value(), "{}\n");
  }
}

TEST(Backup, VerifiesTheChecksumsAlsoIfTheHeaderOfMissingRoutersHasChanged) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_backup(make_backup_with_tunnels(), directory.get_path()));
  for (const char* header :
       {"\xEF\xBB\xBFrouter,error\n", "router;error\n", "error,router\n", "router\r\n"}) {
    ASSERT_TRUE(write_file(directory.get_path() / "missing-routers.csv", header));
    EXPECT_FALSE(read_backup_requests(directory.get_path())) << header;
  }
}

}  // namespace
}  // namespace pomona
