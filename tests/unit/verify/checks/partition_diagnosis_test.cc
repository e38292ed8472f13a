#include "verify/checks/partition_diagnosis.h"

#include <gtest/gtest.h>

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;

TEST(PartitionDiagnosis, ComparesWithTheMostCommonDigestsAndNamesExamples) {
  const UnixTime now(100s);
  const std::vector<QueryResult<StatusView>> statuses{
      StatusView{.name = "a", .database_digest = 7, .topology_digest = 2, .has_pending_work = true},
      StatusView{.name = "b", .database_digest = 8, .topology_digest = 1, .has_pending_work = true},
      StatusView{.name = "c",
                 .database_digest = 9,
                 .topology_digest = 1,
                 .routes_changed = now - 9s,
                 .has_pending_work = true},
      StatusView{.name = "d",
                 .database_digest = 9,
                 .topology_digest = 1,
                 .database_changed = now - 40ms,
                 .has_pending_work = true},
      make_error(ErrorCode::kUnavailable, "no answer")};
  EXPECT_EQ(diagnose_partition(statuses, now),
            "4 of the partition's 5 routers answered: 1 with another topology (a), 1 with only other "
            "bandwidth records (b), 0 with unadvertised changes, 4 with pending work (a, b, c, ...); the "
            "last database change was 40 ms ago on d, and the last route change 9000 ms ago on c");
  EXPECT_EQ(diagnose_partition(std::span(statuses).last(1), now), "0 of the partition's 1 routers answered");
  EXPECT_TRUE(diagnose_partition(std::span(statuses).first(1), now)
                  .ends_with("the last database change was never, and the last route change never"));
}

}  // namespace
}  // namespace pomona::verify
