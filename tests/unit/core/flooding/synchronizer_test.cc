#include "core/flooding/synchronizer.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr LinkId kFirstLink{1};
constexpr LinkId kSecondLink{2};
constexpr RecordKind kTopology = RecordKind::kTopology;

TopologyContent make_topology(const std::string& router, const std::string& neighbor,
                              Mbps reservable_mbps = 100) {
  return {.router = router,
          .links = {{.settings = {.name = "l",
                                  .neighbor = neighbor,
                                  .capacity_mbps = 100,
                                  .reservable_mbps = reservable_mbps},
                     .adjacency_id = 1}}};
}

struct TestRecord {
  RecordKind kind = kTopology;
  std::uint64_t incarnation = 1;
  std::uint64_t sequence = 1;
  std::string body;

  [[nodiscard]] RecordVersion get_version() const {
    return {incarnation, sequence, compute_content_hash(body)};
  }
};

// Router "a", with two neighbors that send it the records of router "b".
struct Receiver {
  Receiver() {
    EXPECT_TRUE(database.install_record(kTopology, make_router_id("a"), {.incarnation = 1},
                                        encode_topology(make_topology("a", "b")), {}));
    for (const LinkId link : {kFirstLink, kSecondLink}) {
      synchronizer.add_neighbor(link);
      take_batch(link);
    }
  }

  std::string send_batch(LinkId link, const wire::RecordBatch& batch, RecordKind kind = kTopology) {
    const auto result = synchronizer.handle_batch(*synchronizer.find_neighbor(link), kind, batch);
    return result ? "" : result.error();
  }

  std::string send_record(LinkId link, const TestRecord& record) {
    wire::RecordBatch batch;
    add_record(batch, make_router_id("b"), record.get_version(), record.body);
    return send_batch(link, batch, record.kind);
  }

  std::string send_announcement(LinkId link, const TestRecord& record) {
    wire::RecordBatch batch;
    add_announcement(batch, make_router_id("b"), record.get_version());
    return send_batch(link, batch);
  }

  wire::RecordBatch take_batch(LinkId link) {
    wire::RecordBatch batch;
    std::ptrdiff_t remaining_bytes = 10'000;
    synchronizer.find_neighbor(link)->queues.topology.fill_batch(database, kTopology, batch, remaining_bytes);
    return batch;
  }

  Context context;
  Database database{make_router_id("a")};
  Synchronizer synchronizer{context, database};
};

// Pitfall: the version order is not total.
TEST(SynchronizerTest, EveryArrivalOrderGivesSameDatabase) {
  const BandwidthContent bandwidth{.layout_hash = to_integer(make_link_id("l")),
                                   .links = {{.reserved_mbps = {0, 0, 5, 0, 0, 0, 0, 10}, .load_mbps = 7}}};
  const std::vector<TestRecord> records{
      {kTopology, 1, UINT64_MAX, encode_topology(make_topology("b", "c"))},
      {kTopology, UINT64_MAX, 1, encode_topology(make_topology("b", "a", 60))},
      {kTopology, UINT64_MAX, UINT64_MAX, encode_topology(make_topology("b", "a", 70))},
      {kTopology, UINT64_MAX, UINT64_MAX, encode_topology(make_topology("b", "a", 80))},
      {RecordKind::kBandwidth, 1, 1, encode_bandwidth({.layout_hash = 1, .links = {{.load_mbps = 99}}})},
      {RecordKind::kBandwidth, 1, 2, encode_bandwidth(bandwidth)}};
  const Mbps reservable_mbps =
      compute_content_hash(records[2].body) > compute_content_hash(records[3].body) ? 70 : 80;
  std::array order{0, 1, 2, 3, 4, 5};
  std::set<std::uint64_t> digests;
  do {
    Receiver receiver;
    for (const int index : order) {
      ASSERT_EQ(receiver.send_record(kFirstLink, records[index]), "");
    }
    const DatabaseView view = receiver.database.make_view();
    digests.insert(view.digest);
    ASSERT_EQ(view.links.at(1).unreserved_mbps[2], reservable_mbps - 5);
    ASSERT_EQ(view.links.at(1).unreserved_mbps[7], reservable_mbps - 15);
    ASSERT_EQ(view.links.at(1).load_mbps, 7);
  } while (std::ranges::next_permutation(order).found);
  EXPECT_EQ(digests.size(), 1);
}

class SynchronizerQueueTest : public testing::Test, protected Receiver {
 protected:
  const TestRecord first_version{.sequence = 1, .body = encode_topology(make_topology("b", "a"))};
  const TestRecord second_version{.sequence = 2, .body = first_version.body};
};

TEST_F(SynchronizerQueueTest, NewRecordGoesToEveryNeighborThatHasNotSentIt) {
  send_record(kFirstLink, first_version);
  EXPECT_EQ(take_batch(kFirstLink).body_sizes_size(), 0);
  EXPECT_EQ(take_batch(kSecondLink).body_sizes_size(), 1);
  send_record(kFirstLink, second_version);
  send_record(kSecondLink, second_version);
  EXPECT_EQ(take_batch(kSecondLink).body_sizes_size(), 0);
}

TEST_F(SynchronizerQueueTest, OlderRecordIsAnsweredWithNewer) {
  send_record(kFirstLink, second_version);
  send_record(kFirstLink, first_version);
  EXPECT_THAT(take_batch(kFirstLink).records().sequences(), ElementsAre(2));
}

TEST_F(SynchronizerQueueTest, AnnouncedRecordIsRequestedOnceAndAgainIfThatNeighborFails) {
  send_announcement(kFirstLink, first_version);
  send_announcement(kSecondLink, first_version);
  EXPECT_EQ(take_batch(kFirstLink).requested_origins_size(), 1);
  EXPECT_EQ(take_batch(kSecondLink).requested_origins_size(), 0);
  synchronizer.remove_neighbor(kFirstLink);
  EXPECT_TRUE(take_batch(kSecondLink).requests_summary());
  send_announcement(kSecondLink, first_version);
  EXPECT_EQ(take_batch(kSecondLink).requested_origins_size(), 1);
}

TEST_F(SynchronizerQueueTest, InvalidTopologyRecordChangesNothing) {
  const auto get_error = [this](const TopologyContent& content) {
    return send_record(kFirstLink, {.body = encode_topology(content)});
  };
  TopologyContent duplicated = make_topology("b", "a");
  duplicated.links.push_back(duplicated.links[0]);
  EXPECT_THAT(get_error(duplicated), HasSubstr("listed twice"));
  EXPECT_THAT(get_error(make_topology("c", "a")), HasSubstr("belongs to router c"));
  EXPECT_THAT(get_error(make_topology("b", "b")), HasSubstr("router itself"));
  EXPECT_THAT(get_error(make_topology("b", "a", kMaxMbps + 1)), HasSubstr("reservable_mbps"));
  EXPECT_THAT(send_record(kFirstLink, {.body = "\xff"}), HasSubstr("does not parse"));
  EXPECT_THAT(send_record(kFirstLink, {.incarnation = 0, .body = first_version.body}),
              HasSubstr("incarnation 0"));
  EXPECT_EQ(database.get_origins().size(), 1);
}

TEST_F(SynchronizerQueueTest, InvalidBandwidthRecordChangesNothing) {
  const auto get_error = [this](std::uint32_t mask, std::uint32_t value_mbps) {
    wire::BandwidthRecord message;
    message.add_field_masks(mask);
    message.add_values_mbps(value_mbps);
    return send_record(kFirstLink, {.kind = RecordKind::kBandwidth, .body = message.SerializeAsString()});
  };
  EXPECT_THAT(get_error(0x3, 1), HasSubstr("expected 2"));
  EXPECT_THAT(get_error(0x1, UINT32_MAX), HasSubstr("4294967295"));
  EXPECT_EQ(database.get_origins().size(), 1);
}

TEST_F(SynchronizerQueueTest, RefusesArraysOfDifferentLengths) {
  wire::RecordBatch batch;
  batch.set_bodies(first_version.body);
  batch.add_body_sizes(first_version.body.size());
  EXPECT_THAT(send_batch(kFirstLink, batch), HasSubstr("different lengths"));
}

TEST_F(SynchronizerQueueTest, RefusesBodySizesThatDoNotAddUpToTheBodies) {
  wire::RecordBatch batch;
  add_record(batch, make_router_id("b"), first_version.get_version(), first_version.body);
  for (const std::size_t size : {first_version.body.size() - 1, first_version.body.size() + 1}) {
    batch.set_body_sizes(0, size);
    EXPECT_THAT(send_batch(kFirstLink, batch), HasSubstr("different lengths"));
  }
}

TEST(SynchronizerBacklogTest, LargeBatchIsAppliedInOrderOverSeveralSlices) {
  constexpr std::uint64_t kVersionCount = 200;
  Receiver receiver;
  const std::string body = encode_topology(make_topology("b", "a"));
  wire::RecordBatch batch;
  batch.set_ends_summary(true);
  for (std::uint64_t sequence = 1; sequence <= kVersionCount; ++sequence) {
    add_record(batch, make_router_id("b"), {.incarnation = 1, .sequence = sequence}, body);
  }
  ASSERT_EQ(receiver.send_batch(kFirstLink, batch), "");
  ASSERT_EQ(receiver.send_record(kFirstLink, {.sequence = kVersionCount + 1, .body = "invalid"}), "");

  tl::expected<void, Synchronizer::BacklogError> result;
  EXPECT_FALSE(receiver.synchronizer.is_topology_loaded());
  while (receiver.synchronizer.has_backlog() && result) {
    ASSERT_LT(receiver.context.budget.get_spent_units(), 2 * WorkBudget::kSliceUnits);
    receiver.context.budget.begin_slice();
    result = receiver.synchronizer.process_backlog();
  }

  const OriginIndex origin = receiver.database.find_origin(make_router_id("b"));
  EXPECT_EQ(receiver.database.get_record(kTopology, origin).version.sequence, kVersionCount);
  EXPECT_TRUE(receiver.synchronizer.is_topology_loaded());
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().link, kFirstLink);
}

}  // namespace
}  // namespace pomona
