// A request meets a stalled disk, a rolled-back disk or a crash.
#include "scenario.h"

namespace pomona {
namespace {

using testing::IsEmpty;

using Durability = Scenario;

TEST_F(Durability, AcknowledgmentWaitsForTheSync) {
  start_network(make_diamond());
  get_network().set_disk_health("a", DiskHealth::kStalled);

  const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  run_for(1s);
  EXPECT_FALSE(reply->has_value());
  EXPECT_EQ(find_tunnel("a/t").error().code, ErrorCode::kNotFound);

  get_network().set_disk_health("a", DiskHealth::kHealthy);
  EXPECT_EQ(get_outcome(wait_for_reply(reply)), "ok");
}

TEST_F(Durability, DeletedTunnelDoesNotReturnFromAnOldDisk) {
  start_network(make_diamond());
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});
  apply_action(SnapshotDiskAction{"a"});
  ASSERT_EQ(get_outcome(delete_tunnel("a/t")), "ok");

  restart_router("a", DiskChoice::kSnapshot);
  wait_for_convergence();

  EXPECT_EQ(find_tunnel("a/t").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(get_link("ab").reserved_mbps, 0);
}

class CrashDuringSetup : public Scenario, public testing::WithParamInterface<const char*> {};

TEST_P(CrashDuringSetup, LeaksNoReservation) {
  start_network({{.name = "ab"}, {.name = "bc"}, {.name = "cd"}}, {}, {.power_loss_probability = 0.5});
  // A setup takes 6 ms, and saving it 1 ms more.
  for (Duration crash_time = 0ms; crash_time < 9ms; crash_time += 500us) {
    const PendingReply reply = submit_put("a/t", {.tail_end = "d", .bandwidth_mbps = 1000});
    run_for(crash_time);
    restart_router(GetParam());
    wait_for_convergence();
    EXPECT_TRUE(reply->has_value());

    EXPECT_THAT(get_outcome(delete_tunnel("a/t")), testing::AnyOf("ok", "not_found"));
    run_for(100ms);
    for (const char* link : {"ab", "bc", "cd"}) {
      EXPECT_THAT(get_link(link).reservations, IsEmpty())
          << link << " after a crash at " << crash_time.count() << " us";
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Routers, CrashDuringSetup, testing::Values("a", "b", "c", "d"),
                         [](const auto& lsp) { return std::string(lsp.param); });

}  // namespace
}  // namespace pomona
