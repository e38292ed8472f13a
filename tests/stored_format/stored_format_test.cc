// A router must read the data directories of earlier releases. Each fixture was written by a pomonad that was
// then killed. Never regenerate one: a new format gets a new version and its own fixture.
#include <gmock/gmock.h>

#include "../unit/daemon/storage/storage_fixture.h"
#include "core/request_log/copy_storage.h"
#include "core/router/router.h"
#include "core/tunnels/saved_tunnel.h"
#include "daemon/storage/snapshot.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::Key;

class StoredFormatTest : public StorageFixture {
 protected:
  StoredState load_fixture(const std::string& name) {
    EXPECT_TRUE(save_snapshot(std::filesystem::path(POMONA_SOURCE_DIRECTORY) / "tests/fixtures" / name,
                              data_directory));
    return load_directory(data_directory).value();
  }

  // The fixture's replica does not run, so the router starts from its own disk.
  static void recover_router(Router& router) {
    constexpr Duration kReplicaConnectTimeout = std::chrono::milliseconds(3400);
    router.begin_slice({});
    router.submit_command(RequestId{1}, RecoverRequestLog{});
    for (int slice = 0; slice < 4; ++slice) {
      const Output output = router.finish_slice();
      router.begin_slice({.monotonic = TimePoint() + kReplicaConnectTimeout});
      for (const StorageWrite& write : output.storage_writes) {
        router.handle_storage_synced(write.sequence);
      }
    }
  }
};

TEST_F(StoredFormatTest, Version1HoldsItsTunnelsAndDrains) {
  Router router({.name = "west", .replicas = {"east"}}, load_fixture("stored-format-1"), 1, {});
  recover_router(router);

  const std::vector<TunnelView> tunnels = router.get_tunnels().value();
  ASSERT_THAT(tunnels, testing::SizeIs(2));
  const TunnelView plain = router.get_tunnel("plain").value();
  EXPECT_EQ(plain.revision, 5U);
  EXPECT_EQ(plain.spec, (TunnelSpec{.tail_end = "east", .bandwidth_mbps = 250}));

  const TunnelView constrained = router.get_tunnel("constrained").value();
  const Constraints expected_constraints{.max_delay = Duration(5000),
                                         .max_hops = 4,
                                         .include_admin_groups = {"gold"},
                                         .exclude_admin_groups = {"satellite"},
                                         .exclude_srlgs = {"bridge"},
                                         .explicit_hops = {{"east", false}},
                                         .diverse_from = "plain"};
  EXPECT_EQ(constrained.revision, 3U);
  EXPECT_EQ(constrained.spec, (TunnelSpec{"east", 20'000, 2, expected_constraints, "Zürich \"backup\""}));

  EXPECT_THAT(router.get_status().drains,
              ElementsAre(Drain{DrainKind::kLink, "link-2"}, Drain{DrainKind::kSrlg, "conduit-2"}));
}

TEST_F(StoredFormatTest, Version1IsRefusedUnderAnotherName) {
  const StoredState state = load_fixture("stored-format-1");
  EXPECT_EQ(find_directory_conflict({.name = "west", .network_id = "production"}, state), std::nullopt);
  EXPECT_NE(find_directory_conflict({.name = "north"}, state), std::nullopt);
}

TEST_F(StoredFormatTest, InvalidSavedTunnelIsListedAsDownAndCanBeDeleted) {
  const TunnelSpec spec{.tail_end = "east", .bandwidth_mbps = 10, .priority = 99};
  const LogEntry entry{encode_saved_tunnel(spec), 1};
  Context context;
  CopyStorage(context, "west", "west")
      .write_changes({.promised_epoch = 1, .position = {1, 1}, .digest = hash_entry("tunnel/t", &entry)},
                     {{"tunnel/t", entry}});
  StoredState state;
  apply_storage_write(state, context.output.storage_writes.front());
  Router router({.name = "west"}, state, 1, {});
  recover_router(router);
  const TunnelView tunnel = router.get_tunnel("t").value();
  EXPECT_EQ(tunnel.spec, spec);
  EXPECT_EQ(tunnel.reason.value().code, ReasonCode::kInvalidSavedTunnel);

  router.submit_command(RequestId{2}, DeleteTunnel{"t"});
  recover_router(router);
  EXPECT_THAT(router.get_tunnels().value(), testing::IsEmpty());
}

TEST_F(StoredFormatTest, Version1HoldsTheCopyOfAnotherRouter) {
  Context context;
  const LogCopy copy = CopyStorage(context, "west", "east").load_copy(load_fixture("stored-format-1"));
  EXPECT_EQ(copy.header.position, (LogPosition{1'799'388'669'033, 1}));
  EXPECT_EQ(copy.header.promised_epoch, copy.header.position.epoch);
  EXPECT_THAT(copy.header.replicas, ElementsAre("west"));
  EXPECT_THAT(copy.entries, ElementsAre(Key("tunnel/reverse")));
}

TEST_F(StoredFormatTest, Version2MatchesItsDigestsAndNamesItsRouter) {
  const StoredState state = load_fixture("stored-format-2");
  Context context;
  EXPECT_THAT(CopyStorage(context, "west", "west").load_copy(state).entries,
              ElementsAre(Key("drain/link/east_west"), Key("path/plain"), Key("tunnel/plain")));
  EXPECT_TRUE(CopyStorage(context, "west", "east").load_copy(state).header.has_state());
  EXPECT_THAT(context.output.events, testing::IsEmpty());
  EXPECT_NE(find_directory_conflict({.name = "east"}, state), std::nullopt);

  Router router({.name = "west", .replicas = {"east"}}, state, 1, {});
  recover_router(router);
  EXPECT_EQ(router.get_tunnel("plain").value().revision, 1'799'440'011'982'436U);
  EXPECT_EQ(router.get_tunnel("plain").value().spec, (TunnelSpec{.tail_end = "east", .bandwidth_mbps = 250}));
}

}  // namespace
}  // namespace pomona
