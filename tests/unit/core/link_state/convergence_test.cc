#include <gmock/gmock.h>

#include "core/database/record_codec.h"
#include "test_network.h"

namespace pomona {
namespace {

using testing::Contains;
using testing::Field;

Mbps get_seen_free_mbps(TestNetwork& network, int observer, int owner, LinkId link) {
  return network.get_link_state(observer)
      .get_graph()
      .get_edge(network.find_edge(observer, owner, link))
      .free_mbps;
}

// Six routers. Link N joins routers N and N + 1, so links 2 and 5 separate routers 0 to 2 from 3 to 5.
class RingTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(network.run_until_converged(1s)); }

  void start_partition() {
    network.cut_link(get_test_link(2));
    network.cut_link(get_test_link(5));
    network.run_for(100ms);
  }

  void end_partition() {
    network.repair_link(get_test_link(2));
    network.repair_link(get_test_link(5));
  }

  void restart_with_empty_disk(int router, Duration clock_offset) {
    network.stop_router(router);
    network.get_router(router).disk.clear();
    network.get_router(router).clock_offset = clock_offset;
    network.start_router(router);
  }

  void set_max_age(int router, Duration max_age) {
    network.get_router(router).settings.timers.record_max_age = max_age;
    apply_settings(router);
  }

  void apply_settings(int router) {
    network.call_router(
        router, [&](LinkState& link_state) { link_state.reconfigure(network.get_router(router).settings); });
  }

  TestNetwork network{TestTopology::make_ring(6)};
};

TEST_F(RingTest, ColdStartOriginatesNoBandwidthRecords) {
  const DatabaseView database = network.get_link_state(0).get_database();
  EXPECT_EQ(database.records.size(), 6);
  ASSERT_EQ(database.links.size(), 12);
  EXPECT_EQ(database.links[0].unreserved_mbps[kLowestPriority], kTestCapacityMbps);
}

// Pitfall: a restart with lost storage and an earlier clock.
TEST_F(RingTest, RestartWithEmptyDiskAndEarlierClockReplacesOldRecords) {
  network.set_free_bandwidth(1, get_test_link(1), 500);
  ASSERT_TRUE(network.run_until_converged(2s));
  restart_with_empty_disk(1, -1h);
  ASSERT_TRUE(network.run_until_converged(1s));
  EXPECT_EQ(network.get_status(4).reachable_router_count, 6);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 1, get_test_link(1)), kTestCapacityMbps);
  EXPECT_EQ(network.sum_counter("version_jumps"), 1);
  EXPECT_TRUE(network.get_router(1).alarms.empty());
}

// The others no longer announce the old records of router 2, and receive only announcements of the new ones.
TEST_F(RingTest, AgedRecordReachesItsRebootedOriginAfterAPartition) {
  network.cut_link(get_test_link(0));
  network.cut_link(get_test_link(3));
  for (const int router : {1, 2, 3}) {
    network.stop_router(router);
  }
  network.run_for(Timers{}.record_max_age * 3 / 4);
  network.get_router(2).disk = {};
  network.get_router(2).clock_offset = -1h;
  for (const int router : {1, 2, 3}) {
    network.start_router(router);
  }
  network.run_for(5s);

  network.repair_link(get_test_link(0));

  EXPECT_TRUE(network.run_until_converged(5s));
  EXPECT_EQ(network.get_status(0).reachable_router_count, 6);
}

TEST_F(RingTest, ReturningRouterFloodsOneRecordAfterItHasLoadedTheDatabase) {
  std::vector<std::size_t> node_counts;  // Of router 1, whenever it sends or announces its own record.
  std::set<std::uint64_t> sequences;
  network.frame_hook = [&](int router, LinkId /*link*/, wire::Frame& frame) {
    const wire::RecordBatch& batch = frame.flooding().topology();
    for (const wire::RecordHeaders* headers : {&batch.records(), &batch.announcements()}) {
      for (int index = 0; router == 1 && index < headers->origins_size(); ++index) {
        if (RouterId{headers->origins(index)} == make_router_id("r1")) {
          node_counts.push_back(network.get_link_state(1).get_graph().get_nodes().size());
          sequences.insert(headers->sequences(index));
        }
      }
    }
  };
  network.stop_router(1);
  network.run_for(1s);
  network.start_router(1);
  ASSERT_TRUE(network.run_until_converged(1s));
  EXPECT_EQ(sequences.size(), 1);
  EXPECT_THAT(node_counts, testing::Each(6));
}

TEST_F(RingTest, RestartWithKeptDiskAndEarlierClockNeedsNoJump) {
  network.stop_router(1);
  network.get_router(1).clock_offset = -1h;
  network.start_router(1);
  ASSERT_TRUE(network.run_until_converged(1s));
  EXPECT_EQ(network.sum_counter("version_jumps"), 0);
}

TEST_F(RingTest, RecordsOfEarlierBootAreReplacedAfterPartitionHeals) {
  network.set_free_bandwidth(1, get_test_link(1), 500);
  ASSERT_TRUE(network.run_until_converged(2s));
  start_partition();
  for (const int router : {0, 1, 2}) {
    network.stop_router(router);
  }
  for (const int router : {0, 1, 2}) {
    restart_with_empty_disk(router, -1h);
  }
  network.run_for(2s);
  end_partition();
  ASSERT_TRUE(network.run_until_converged(2s));
  EXPECT_EQ(network.get_link_state(4).get_database().links.size(), 12);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 1, get_test_link(1)), kTestCapacityMbps);
}

// Pitfall: local expiry makes databases differ.
TEST_F(RingTest, DatabasesAgreeWhetherOrNotUnreachableRecordsHaveAgedOut) {
  set_max_age(0, 10s);
  start_partition();
  network.run_for(11s);
  EXPECT_EQ(network.find_edge(0, 4, get_test_link(4)), kNoEdge);
  EXPECT_NE(network.find_edge(1, 4, get_test_link(4)), kNoEdge);
  EXPECT_EQ(network.get_status(0).database_digest, network.get_status(1).database_digest);
  EXPECT_EQ(network.get_link_state(1).get_database().records.size(), 3);
  EXPECT_EQ(network.sum_counter("resynchronizations"), 0);
}

// Router 2 still holds the record of router 4, so it has no reason to flood it when the partition heals.
TEST_F(RingTest, RecordThatAgedOutOnSomeRoutersReturnsWithItsOrigin) {
  set_max_age(0, 10s);
  set_max_age(1, 10s);
  start_partition();
  network.run_for(11s);
  network.repair_link(get_test_link(2));
  ASSERT_TRUE(network.run_until_converged(3s));
  EXPECT_EQ(network.get_status(0).reachable_router_count, 6);
  EXPECT_EQ(network.sum_counter("resynchronizations"), 0);
}

TEST_F(RingTest, RouterThatRestartedLateInPartitionGetsBandwidthRecordsUnderChurn) {
  set_max_age(1, 20s);
  network.set_free_bandwidth(4, get_test_link(4), 500);
  ASSERT_TRUE(network.run_until_converged(2s));
  start_partition();
  network.run_for(11s);
  restart_with_empty_disk(0, {});
  network.run_for(1s);
  network.repair_link(get_test_link(2));
  for (int step = 0; step < 12; ++step) {
    network.set_free_bandwidth(1, get_test_link(1), step % 2 == 0 ? 10 : 5000);
    network.run_for(250ms);
  }
  ASSERT_NE(network.find_edge(0, 4, get_test_link(4)), kNoEdge);
  EXPECT_EQ(get_seen_free_mbps(network, 0, 4, get_test_link(4)), 500);
}

TEST(RecordCodecTest, FieldsOfLaterVersionsAreSkipped) {
  const std::string unknown_field = "\xf8\x07\x01";  // The varint 1 in field 127.
  RecordDecoder decoder;
  EXPECT_TRUE(decoder.decode_topology(encode_topology({.router = "r0"}) + unknown_field));

  wire::BandwidthRecord record;
  record.add_field_masks((1U << 20U) | 1U);
  record.add_field_masks(1U << kPriorityCount);
  for (const std::uint32_t value : {10U, UINT32_MAX, 30U}) {
    record.add_values_mbps(value);
  }
  const auto content = decoder.decode_bandwidth(record.SerializeAsString() + unknown_field);
  ASSERT_TRUE(content);
  EXPECT_EQ((*content)->links, (std::vector<LinkUsage>{{.reserved_mbps = {10}}, {.load_mbps = 30}}));
}

// Pitfall: a rejoining router reinstalls what has been withdrawn.
TEST_F(RingTest, RejoiningRouterDoesNotReviveWithdrawnRouter) {
  for (const int router : {0, 2, 3, 5}) {
    set_max_age(router, 10s);
  }
  network.set_paused(4, true);
  network.stop_router(1);
  network.run_for(12s);
  network.set_paused(4, false);
  ASSERT_TRUE(network.run_until_converged(4s));
  EXPECT_EQ(network.get_status(0).reachable_router_count, 5);
  EXPECT_EQ(network.get_link_state(0).get_database().links.size(), 8);
}

// Pitfall: a rate limiter drops the last update.
TEST_F(RingTest, SmallestChangeAfterManyIsAdvertised) {
  for (Mbps free_mbps = 90'300; free_mbps >= 90'000; --free_mbps) {
    network.set_free_bandwidth(1, get_test_link(1), free_mbps);
    network.run_for(10ms);
  }
  network.run_for(1200ms);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 1, get_test_link(1)), 90'000);
  EXPECT_LE(network.get_status(1).counters.at("records_originated"), 2 + 4);
}

TEST_F(RingTest, NearlyFullLinkIsAdvertisedBeforePacingTick) {
  network.run_for(1s - network.get_time().time_since_epoch() % 1s + 10ms);
  network.set_free_bandwidth(1, get_test_link(1), 100);
  network.set_free_bandwidth(2, get_test_link(2), 50'000);
  network.run_for(400ms);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 1, get_test_link(1)), 100);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 2, get_test_link(2)), kTestCapacityMbps);
}

TEST_F(RingTest, NearlyFullLinkWaitsForEndOfContentionOrPacingTick) {
  network.run_for(1s - network.get_time().time_since_epoch() % 1s + 10ms);
  network.get_link_state(1).set_contention_end_time(network.get_time() + 500ms);
  network.get_link_state(2).set_contention_end_time(kNever);
  network.set_free_bandwidth(1, get_test_link(1), 100);
  network.set_free_bandwidth(2, get_test_link(2), 100);
  network.run_for(400ms);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 1, get_test_link(1)), kTestCapacityMbps);
  network.run_for(400ms);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 1, get_test_link(1)), 100);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 2, get_test_link(2)), kTestCapacityMbps);
  network.run_for(400ms);
  EXPECT_EQ(get_seen_free_mbps(network, 4, 2, get_test_link(2)), 100);
}

TEST_F(RingTest, BandwidthChangeLeavesRouteChangeTime) {
  const UnixTime routes_changed = network.get_status(4).routes_changed;
  network.set_free_bandwidth(1, get_test_link(1), 100);
  ASSERT_TRUE(network.run_until_converged(2s));
  EXPECT_EQ(network.get_status(4).routes_changed, routes_changed);
  EXPECT_GT(network.get_status(4).database_changed, routes_changed);
}

// Pitfall: an update during the initial synchronization is lost.
TEST_F(RingTest, UpdateDuringSynchronizationArrives) {
  for (int offset_us = 0; offset_us < 20'000; offset_us += 700) {
    network.stop_router(0);
    network.run_for(11s);
    network.start_router(0);
    network.run_for(Duration(offset_us));
    network.get_router(2).settings.links[0].metric += 1;
    apply_settings(2);
    ASSERT_TRUE(network.run_until_converged(200ms)) << "offset_us " << offset_us;
  }
  EXPECT_EQ(network.sum_counter("resynchronizations"), 0);
}

// Pitfall: updates merged from two neighbors are not sent to one of them.
TEST_F(RingTest, UpdatesFromBothNeighborsCrossRouter) {
  network.cut_link(get_test_link(4));
  ASSERT_TRUE(network.run_until_converged(100ms));
  network.set_paused(1, true);
  for (const int router : {0, 2}) {
    network.call_router(router, [](LinkState& link_state) { link_state.set_drain_state(true, {}); });
  }
  network.run_for(50ms);
  network.set_paused(1, false);
  EXPECT_TRUE(network.run_until_converged(50ms));
}

// Pitfall: a stalled peer grows a queue or loses its adjacency.
TEST_F(RingTest, UnwritableLinkCarriesKeepalivesAndThenOnlyNewestVersion) {
  network.cut_link(get_test_link(5));
  network.call_router(0, [](LinkState& link_state) { link_state.set_writable(get_test_link(0), false); });
  network.run_for(100ms);
  const std::uint64_t copy_count = network.get_status(0).counters.at("record_copies");
  for (int change = 0; change < 1000; ++change) {
    network.get_router(0).settings.links[0].metric += 1;
    apply_settings(0);
    network.run_for(5ms);
  }
  EXPECT_EQ(network.get_status(0).counters.at("record_copies"), copy_count);
  network.call_router(0, [](LinkState& link_state) { link_state.set_writable(get_test_link(0), true); });
  ASSERT_TRUE(network.run_until_converged(100ms));
  EXPECT_EQ(network.get_status(0).counters.at("record_copies"), copy_count + 1);
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 2);
}

TEST_F(RingTest, DigestsRepairRecordLostInTransit) {
  network.frame_hook = [](int /*router*/, LinkId /*link*/, wire::Frame& frame) { frame.clear_flooding(); };
  network.set_free_bandwidth(1, get_test_link(1), 100);
  network.run_for(2s);
  network.frame_hook = nullptr;
  ASSERT_TRUE(network.run_until_converged(2s));
  EXPECT_EQ(get_seen_free_mbps(network, 4, 1, get_test_link(1)), 100);
}

TEST_F(RingTest, ReconfigurationKeepsUnchangedAdjacencies) {
  network.set_free_bandwidth(1, get_test_link(1), 700);
  std::vector<LinkSettings>& links = network.get_router(1).settings.links;
  links.erase(links.begin());
  links[0].metric = 77;
  links[0].capacity_mbps = links[0].reservable_mbps = 4000;
  apply_settings(1);
  network.cut_link(get_test_link(0));
  ASSERT_TRUE(network.run_until_converged(2s));
  EXPECT_EQ(network.sum_counter("adjacency_losses"), 2);
  EXPECT_EQ(network.find_edge(4, 1, get_test_link(0)), kNoEdge);
  const Edge& edge =
      network.get_link_state(4).get_graph().get_edge(network.find_edge(4, 1, get_test_link(1)));
  EXPECT_TRUE(edge.is_usable);
  EXPECT_EQ(edge.metric, 77);
  EXPECT_EQ(edge.free_mbps, 700);
}

TEST(DuplicateNameTest, RaisesAlarmAndLimitsOrigination) {
  TestTopology topology = TestTopology::make_line(4);
  topology.routers[3].name = topology.routers[2].links[1].neighbor = "r0";
  TestNetwork network(topology);
  network.run_for(10s);
  EXPECT_THAT(network.get_router(0).alarms, Contains(Field(&AlarmEvent::code, "duplicate_router_name")));
  EXPECT_LT(network.sum_counter("records_originated"), 40);
}

TEST(DuplicateNameTest, CopiesThatReplaceEachOthersConnectionRaiseOneAlarm) {
  TestNetwork network(TestTopology::make_line(2));
  TestRouter& router = network.get_router(0);
  const auto count_alarms = [&] {
    return std::ranges::count(network.get_router(1).alarms, "duplicate_router_name", &AlarmEvent::code);
  };
  std::unique_ptr<LinkState> other_copy;
  for (int restart = 0; restart < 4; ++restart) {
    network.run_for(1s);
    other_copy = std::move(router.link_state);
    network.stop_router(0);
    network.start_router(0);
  }
  network.run_for(1s);
  EXPECT_EQ(count_alarms(), 0);

  for (int turn = 0; turn < 4; ++turn) {
    network.cut_link(get_test_link(0));
    network.run_for(10ms);
    std::swap(other_copy, router.link_state);
    network.repair_link(get_test_link(0));
    network.run_for(1s);
  }
  EXPECT_EQ(count_alarms(), 1);
}

TEST(OldRecordTest, RecordOfAnEarlierBootWithAHigherIncarnationWithdrawsNoLink) {
  TestTopology topology(4);  // Router 1 restarts, and router 3 keeps its old record.
  topology.add_link(0, 1);
  topology.add_link(1, 2);
  topology.add_link(1, 3);
  topology.add_link(0, 3);
  TestNetwork network(topology);
  for (const int link : {0, 1, 3}) {
    network.cut_link(get_test_link(link));
  }
  network.run_for(5s);
  network.cut_link(get_test_link(2));
  network.stop_router(1);
  network.get_router(1).disk.clear();
  network.get_router(1).clock_offset = -10min;
  network.repair_link(get_test_link(0));
  network.repair_link(get_test_link(1));
  network.start_router(1);
  network.run_for(5s);

  network.repair_link(get_test_link(3));
  for (int step = 0; step < 10'000; ++step) {
    network.run_for(200us);
    ASSERT_GE(network.get_link_state(0).get_database().links.size(), 4);
  }
  EXPECT_TRUE(network.is_converged());
  EXPECT_EQ(network.sum_counter("version_jumps"), 1);
}

TEST(OldRecordTest, DeadNeighborConfirmsNoRecordOfAnEarlierBoot) {
  TestTopology topology(5);  // Routers 1 and 4 die together, and router 3 keeps their records.
  for (const auto& [first, second] : {std::pair(0, 1), {1, 2}, {0, 3}, {1, 3}, {3, 4}, {1, 4}}) {
    topology.add_link(first, second);
  }
  TestNetwork network(topology);
  for (const int link : {0, 1, 2}) {
    network.cut_link(get_test_link(link));
  }
  network.run_for(5s);
  for (const int link : {3, 4}) {
    network.cut_link(get_test_link(link));
  }
  network.stop_router(1);
  network.stop_router(4);
  network.get_router(1).disk.clear();
  network.get_router(1).clock_offset = -10min;
  network.repair_link(get_test_link(0));
  network.repair_link(get_test_link(1));
  network.start_router(1);
  network.run_for(5s);

  network.repair_link(get_test_link(2));
  for (int step = 0; step < 10'000; ++step) {
    network.run_for(200us);
    ASSERT_GE(network.get_link_state(0).get_database().links.size(), 4);
  }
  EXPECT_EQ(network.get_link_state(0).get_database().links.size(), 6);
}

TEST(CorruptionTest, NetworkRecoversFromDamagedFrames) {
  const TestTopology topology = TestTopology::make_ring(6);
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    TestNetwork network(topology);
    network.frame_hook = [&random](int /*router*/, LinkId /*link*/, wire::Frame& frame) {
      std::string bytes = frame.SerializeAsString();
      bytes[random() % bytes.size()] = static_cast<char>(random());
      if (wire::Frame damaged; random() % 8 == 0 && damaged.ParseFromString(bytes)) {
        frame = damaged;
      }
    };
    for (int step = 0; step < 100; ++step) {
      network.set_free_bandwidth(step % 6, get_test_link(step % 6), static_cast<Mbps>(random() % 30'000));
      network.run_for(100ms);
    }
    network.frame_hook = nullptr;
    network.run_for(10s);
    ASSERT_TRUE(network.is_converged()) << "seed " << seed;
    EXPECT_EQ(network.get_link_state(0).get_database().links.size(), 12) << "seed " << seed;
  }
}

// The second parameter is max_small_network_size.
class RandomFaultTest : public testing::TestWithParam<std::tuple<FloodingPolicy, std::size_t>> {
 protected:
  static constexpr int kRouterCount = 30;

  static void apply_random_fault(TestNetwork& network, std::mt19937_64& random) {
    const int index = static_cast<int>(random() % kRouterCount);
    TestRouter& router = network.get_router(index);
    const LinkId link = make_link_id(router.settings.links[random() % router.settings.links.size()].name);
    const std::uint64_t choice = random() % 10;
    if (!router.link_state) {
      router.disk.clear();
      router.clock_offset = Duration(random() % 2'000'000'000) - 1000s;
      network.start_router(index);
    } else if (choice == 0) {
      network.stop_router(index, random() % 2 == 0);
    } else if (choice == 1) {
      network.set_paused(index, !router.is_paused);
    } else if (choice == 2) {
      network.cut_link(link);
    } else if (choice == 3) {
      network.silence_link(link, index);
    } else if (choice == 4) {
      network.repair_link(link);
    } else {
      network.set_free_bandwidth(index, link, static_cast<Mbps>(random() % kTestCapacityMbps));
    }
  }

  static void clear_faults(TestNetwork& network, int link_count) {
    for (int link = 0; link < link_count; ++link) {
      network.repair_link(get_test_link(link));
    }
    for (int router = 0; router < kRouterCount; ++router) {
      network.get_router(router).link_state ? network.set_paused(router, false)
                                            : network.start_router(router);
    }
  }
};

TEST_P(RandomFaultTest, DatabasesBecomeExactWithoutSummaryExchange) {
  TestTopology topology = TestTopology::make_mesh(6, 5);
  for (RouterSettings& settings : topology.routers) {
    std::tie(settings.flooding, settings.max_small_network_size) = GetParam();
  }
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937_64 random(seed);
    TestNetwork network(topology, 300ms);
    // Without digests, only the queues can make the databases agree.
    network.frame_hook = [](int /*router*/, LinkId /*link*/, wire::Frame& frame) {
      frame.mutable_flooding()->clear_digests();
    };
    for (int step = 0; step < 400; ++step) {
      apply_random_fault(network, random);
      network.run_for(Duration(random() % 30'000));
    }
    clear_faults(network, topology.link_count);
    network.run_for(6s);
    ASSERT_TRUE(network.is_converged());
    EXPECT_EQ(network.unaccepted_payload_count, 0);
    for (int owner = 0; owner < kRouterCount; ++owner) {
      for (const auto& [link, bandwidth] : network.get_router(owner).bandwidths) {
        ASSERT_EQ(get_seen_free_mbps(network, (owner + 7) % kRouterCount, owner, link),
                  bandwidth.unreserved_mbps[kLowestPriority]);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Policies, RandomFaultTest,
                         testing::Combine(testing::Values(FloodingPolicy::kTree, FloodingPolicy::kBiconnected,
                                                          FloodingPolicy::kAllLinks),
                                          testing::Values(0, 15, RouterSettings{}.max_small_network_size)),
                         [](const auto& parameter) {
                           return std::string(get_enum_name(std::get<0>(parameter.param))) + "_up_to_" +
                                  std::to_string(std::get<1>(parameter.param));
                         });

TEST(RecordSizeTest, NoticeThatOverflowsTheRecordIsOmittedWithAnAlarm) {
  TestNetwork network(TestTopology::make_line(2));
  network.run_for(1s);
  network.call_router(0, [](LinkState& link_state) {
    link_state.set_replica_set_notice(std::string(kMaxTopologyRecordBytes, 'x'));
  });
  EXPECT_TRUE(network.run_until_converged(2s));
  EXPECT_THAT(network.get_router(0).alarms, Contains(Field(&AlarmEvent::code, "record_truncated")));
}

}  // namespace
}  // namespace pomona
