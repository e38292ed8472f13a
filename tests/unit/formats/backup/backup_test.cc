#include "formats/backup/backup.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "formats/files/files.h"
#include "tests/support/diamond_topology.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

using testing::HasSubstr;

TEST(Backup, RestoresEveryDescriptionExactly) {
  Backup backup{.topology = make_diamond_topology(),
                .drains = {{DrainKind::kSrlg, "north"}, {DrainKind::kRouter, "b"}},
                .missing_routers = {"c"}};
  for (const char* description : {"", " ", "'", "' '", "=1+1", "'=1", " =1", "\t@x", "-a ", "'a '",
                                  "a\r\nb\n", "\"a\"", "a|b;c,d", "Zürich"}) {
    backup.tunnels.push_back({"t" + std::to_string(backup.tunnels.size()),
                              "a",
                              {.tail_end = "d", .bandwidth_mbps = 1, .description = description}});
  }
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_backup(backup, directory.get_path()));
  const BackupRequests requests = read_backup_requests(directory.get_path()).value();
  EXPECT_EQ(requests.drains, backup.drains);
  EXPECT_EQ(requests.missing_routers, backup.missing_routers);
  ASSERT_EQ(requests.tunnels.rows.size(), backup.tunnels.size());
  for (std::size_t index = 0; index < backup.tunnels.size(); ++index) {
    EXPECT_EQ(requests.tunnels.rows[index].request.spec.description, backup.tunnels[index].spec.description);
  }
}

TEST(Backup, AFailedWriteKeepsThePreviousBackup) {
  const TemporaryDirectory directory;
  Backup backup{.topology = make_diamond_topology(), .drains = {{DrainKind::kSrlg, "north"}}};
  ASSERT_TRUE(write_backup(backup, directory.get_path()));

  rlimit original_limit{};
  ::getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit low_limit{.rlim_cur = 16, .rlim_max = original_limit.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &low_limit);
  const auto status = write_backup({.topology = backup.topology}, directory.get_path());
  ::setrlimit(RLIMIT_FSIZE, &original_limit);

  ASSERT_FALSE(status);
  EXPECT_THAT(status.error(), HasSubstr("File too large"));
  EXPECT_EQ(read_backup_requests(directory.get_path()).value().drains, backup.drains);
}

TEST(Backup, RefusesMissingOrInvalidDrains) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_backup({.topology = make_diamond_topology()}, directory.get_path()));
  ASSERT_TRUE(write_file(directory.get_path() / "drains.csv", "kind,name\nSRLG,north\nsite,x\n"));
  EXPECT_THAT(read_backup_requests(directory.get_path()).error(), HasSubstr("row 3: kind is \"site\""));
  remove(directory.get_path() / "drains.csv");
  EXPECT_THAT(read_backup_requests(directory.get_path()).error(), HasSubstr("not a complete backup"));
}

}  // namespace
}  // namespace pomona
