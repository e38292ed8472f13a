// The modes of CatchUp, and the choice of a source by its StateFetcher.
#include "owner_component_fixture.h"

namespace pomona {
namespace {

using std::chrono::hours;
using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using Mode = CatchUp::Mode;

class CatchUpTest : public OwnerComponentTest {
 protected:
  CatchUpTest() { context.now.wall = UnixTime(hours(3)); }

  // Completes every write, and enough round trips with the replicas `names` for any transfer.
  void run_rounds(const Names& names) {
    constexpr int kRoundTripCount = 20;
    for (int count = 0; count < kRoundTripCount; ++count) {
      own_copy.handle_storage_synced(context.last_storage_sequence);
      catch_up.advance_rounds();
      std::ranges::for_each(names, [this](const std::string& name) { exchange_frames(name); });
    }
  }

  void advance_time(Duration duration) {
    context.now.monotonic += duration;
    catch_up.advance_rounds();
  }

  Names list_fetching_replicas() {
    Names names = membership.get_active_replicas();
    std::erase_if(names, [this](const std::string& name) { return !get_session(name).is_fetching(); });
    return names;
  }

  CatchUp catch_up{context, settings, own_copy, membership};
};

TEST_F(CatchUpTest, StartEndsOnlyWithAReadQuorum) {
  connect_replica("a");
  connect_replica("b");
  advance_time(hours(1));
  run_rounds({"a", "b"});
  EXPECT_EQ(catch_up.get_mode(), Mode::kStart);

  connect_replica("c");
  run_rounds({"a", "b", "c"});
  EXPECT_EQ(catch_up.get_mode(), Mode::kReconfiguration);
  EXPECT_TRUE(catch_up.is_established());
}

TEST_F(CatchUpTest, ReadyOwnerKeepsItsModeThroughFurtherRounds) {
  std::ranges::for_each(settings.replicas, [this](const std::string& name) { connect_replica(name); });
  run_rounds({"a", "b", "c"});
  const std::uint64_t first_epoch = catch_up.get_epoch();
  catch_up.restart_rounds();
  catch_up.begin_recovery();
  EXPECT_EQ(catch_up.get_mode(), Mode::kReconfiguration);
  EXPECT_THAT(context.output.events, IsEmpty());

  run_rounds({"a", "b"});
  EXPECT_TRUE(catch_up.is_established());
  EXPECT_EQ(catch_up.get_epoch(), first_epoch + 1);
}

TEST_F(CatchUpTest, RecoveryEndsWithoutAQuorumButEstablishesNoEpoch) {
  connect_replica("a", make_replica_disk(hours(1), 1));
  catch_up.begin_recovery();
  run_rounds({"a"});
  EXPECT_EQ(catch_up.get_mode(), Mode::kRecovery);

  advance_time(catch_up.get_next_deadline() - context.now.monotonic);
  run_rounds({"a"});
  EXPECT_EQ(catch_up.get_mode(), Mode::kReconfiguration);
  EXPECT_FALSE(catch_up.is_established());
  EXPECT_THAT(own_copy.get_content().entries, SizeIs(1));

  connect_replica("b");
  run_rounds({"a", "b"});
  EXPECT_TRUE(catch_up.is_established());
  EXPECT_GT(catch_up.get_epoch(), kRecoveryEpochOffset);
}

TEST_F(CatchUpTest, TiedLogsReturnARecoveryToStart) {
  connect_replica("a", make_replica_disk(hours(1), 1));
  connect_replica("b", make_replica_disk(hours(2), 1));
  connect_replica("c");
  catch_up.begin_recovery();
  run_rounds({"a", "b", "c"});
  EXPECT_EQ(catch_up.get_mode(), Mode::kStart);
  EXPECT_THAT(catch_up.describe_wait(), HasSubstr("one log has the copy on a"));
}

class StateFetcherTest : public CatchUpTest {
 protected:
  static constexpr int kEntryCount = 40;

  // Begins a fetch from "a". The copy on "b" is equal, and that on "c" is empty.
  StateFetcherTest() {
    const StoredState disk = make_replica_disk(hours(1), kEntryCount);
    connect_replica("a", disk);
    connect_replica("b", disk);
    connect_replica("c");
    catch_up.advance_rounds();
  }
};

TEST_F(StateFetcherTest, SlowFetchRacesOnceAgainstEqualCopiesAndTheFastestContinues) {
  advance_time(milliseconds(499));
  EXPECT_THAT(list_fetching_replicas(), ElementsAre("a"));
  advance_time(milliseconds(1));
  EXPECT_THAT(list_fetching_replicas(), ElementsAre("a", "b"));

  while (get_session("b").get_fetched_chunk_count() < 8) {
    EXPECT_THAT(list_fetching_replicas(), ElementsAre("a", "b"));
    ASSERT_TRUE(get_session("b").is_fetching());
    exchange_frames("b");
    catch_up.advance_rounds();
  }
  advance_time(milliseconds(500));
  EXPECT_THAT(list_fetching_replicas(), ElementsAre("b"));
  run_rounds({"b"});
  EXPECT_THAT(own_copy.get_content().entries, SizeIs(kEntryCount));
}

TEST_F(StateFetcherTest, ClosedSourceIsReplacedAtOnce) {
  get_session("a").handle_closed();
  catch_up.advance_rounds();
  EXPECT_THAT(list_fetching_replicas(), ElementsAre("b"));
}

TEST_F(StateFetcherTest, BetterCopyCancelsTheFetch) {
  connect_replica("c", make_replica_disk(hours(2), 1));
  catch_up.advance_rounds();
  EXPECT_THAT(list_fetching_replicas(), ElementsAre("c"));
}

TEST_F(StateFetcherTest, StagedStateOutlivesItsSessionButNotTheLogOfItsSource) {
  get_session("b").handle_closed();
  run_rounds({"a"});
  get_session("a").handle_closed();
  catch_up.advance_rounds();
  EXPECT_THAT(own_copy.get_content().entries, SizeIs(kEntryCount));
  EXPECT_FALSE(own_copy.get_stored_header().has_state());

  connect_replica("a");
  catch_up.advance_rounds();
  EXPECT_THAT(own_copy.get_content().entries, IsEmpty());
}

}  // namespace
}  // namespace pomona
