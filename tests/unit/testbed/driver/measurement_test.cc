#include <gmock/gmock.h>

#include "testbed/driver/cut_evaluation.h"
#include "testbed/driver/replay_worker.h"
#include "testbed/driver/schedule.h"
#include "tests/support/diamond_topology.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;

TEST(PercentilesTest, UsesTheNearestRank) {
  std::vector<Duration> samples;
  for (int value = 200; value > 0; --value) {
    samples.emplace_back(value);
  }
  EXPECT_EQ(compute_percentiles(samples), (Percentiles{100us, 198us, 200us}));
  EXPECT_EQ(compute_percentiles({7us}), (Percentiles{7us, 7us, 7us}));
  EXPECT_EQ(compute_weighted_p99({{1ms, 990}, {9ms, 10}}), 1ms);
  EXPECT_EQ(compute_weighted_p99({{1ms, 989}, {9ms, 11}}), 9ms);
}

TEST(ScheduleTest, BurstIsAHundredAddsAtMostFiveMillisecondsApart) {
  std::vector<WorkloadEvent> events;
  for (const auto& [count, gap] : {std::pair(99, 0ms), std::pair(100, 6ms), std::pair(100, 5ms)}) {
    Duration at = events.empty() ? 0s : events.back().at + 1s;
    for (int index = 0; index < count; ++index, at += gap) {
      events.insert(events.end(), {{at, AddTunnelAction{}}, {at, DeleteTunnelAction{}}});
    }
  }
  const Schedule schedule(events, {}, 100ms);
  EXPECT_EQ(schedule.get_burst_count(), 1);
  EXPECT_EQ(schedule.find_burst(396), std::nullopt);
  EXPECT_EQ(schedule.find_burst(398), 0);
  EXPECT_EQ(schedule.find_burst(399), std::nullopt);
}

TEST(ScheduleTest, SilentCutIsMeasuredBeyondTheHoldTime) {
  const std::vector<WorkloadEvent> events{{1s, CutAction{}}, {5s, CutAction{.mode = CutMode::kSilent}}};
  const Schedule schedule(events, {}, 100ms);
  EXPECT_TRUE(schedule.is_restoring(1400ms));
  EXPECT_FALSE(schedule.is_restoring(2s));
  EXPECT_TRUE(schedule.is_restoring(6s));
  EXPECT_TRUE(schedule.is_measuring(4s, 4990ms));
  EXPECT_FALSE(schedule.is_measuring(2s, 4s));
}

// The tunnels t0, t1 and t2 of 100 Mbit/s are up on the upper path when the link bd is cut.
class CutMeasurementTest : public testing::Test {
 protected:
  CutMeasurementTest() {
    for (const char* name : {"t0", "t1", "t2"}) {
      report_tunnel(-1s, name, {"ab", "bd"}, ChangeCause::kRequest);
    }
    for (const char* name : {"victim", "rerouted"}) {
      report_tunnel(-1s, name, lower_path, ChangeCause::kRequest);
    }
    replay.add_item(cut_time, verify::InjectedActions{.actions = {CutAction{target}}});
  }

  // An empty path reports the tunnel down.
  void report_tunnel(Duration after_cut, const std::string& name, const std::vector<std::string>& path,
                     ChangeCause cause = ChangeCause::kRestoration) {
    const TunnelState state = path.empty() ? TunnelState::kDown : TunnelState::kUp;
    replay.add_item(
        cut_time + after_cut,
        verify::RouterEvent{
            0,
            TunnelEvent{.name = name, .state = state, .cause = cause, .bandwidth_mbps = 100, .path = path}});
  }

  void report_preemption(Duration after_cut, const std::string& victim, const std::string& preemptor) {
    replay.add_item(cut_time + after_cut,
                    verify::RouterEvent{0, TunnelEvent{.name = victim,
                                                       .cause = ChangeCause::kPreemption,
                                                       .bandwidth_mbps = 100,
                                                       .preemptor = TunnelName{"a", preemptor}}});
  }

  void restore_all(Duration after_cut) {
    for (const char* name : {"t0", "t1", "t2"}) {
      report_tunnel(after_cut, name, lower_path);
    }
  }

  CutReport measure_cut() {
    replay.finish_history(cut_time + 10s);
    return evaluate_cut(graph, replay.get_cuts().get_records().at(0), true);
  }

  const verify::NetworkGraph graph{make_diamond_topology()};
  const CutTarget target{CutTargetKind::kLink, "bd"};
  const std::vector<std::string> lower_path{"ac", "cd"};
  const UnixTime cut_time{1000s};
  verify::ViolationLog log;
  HistoryReplay replay{graph, {}, {}, log};
};

TEST_F(CutMeasurementTest, TunnelThatOnlyThePlannerRestoresInTimeCountsAsTwoSeconds) {
  report_tunnel(2001ms, "t2", lower_path);
  report_tunnel(30ms, "t1", lower_path);
  report_tunnel(10ms, "t0", lower_path);
  report_tunnel(5ms, "t1", {"ab", "bd"});
  const CutReport cut = measure_cut();
  EXPECT_EQ(cut.affected_tunnels, 3);
  EXPECT_EQ(cut.restored_mbps, 200);
  EXPECT_EQ(cut.planner_mbps, 300);
  EXPECT_EQ(cut.restore, (Percentiles{30ms, 2s, 2s}));
  EXPECT_EQ(cut.weighted_p99, 2s);
  EXPECT_EQ(cut.bandwidth_restored, std::nullopt);
  EXPECT_EQ(cut.floor.p99, 6ms);
  EXPECT_EQ(cut.metric_ratio, 1.0);
}

TEST_F(CutMeasurementTest, RestoredBandwidthIsNetOfVictimsThatStayDown) {
  restore_all(10ms);
  report_preemption(20ms, "t2", "t0");
  report_preemption(20ms, "rerouted", "t0");
  report_preemption(30ms, "victim", "rerouted");
  report_tunnel(50ms, "rerouted", lower_path);
  const CutReport cut = measure_cut();
  EXPECT_EQ(cut.restored_tunnels, 2);
  EXPECT_EQ(cut.victims.tunnel_count, 3);
  EXPECT_EQ(cut.victims.outage, (Percentiles{1970ms, 1980ms, 1980ms}));
  EXPECT_EQ(cut.restored_mbps, 100);
}

TEST_F(CutMeasurementTest, VictimThatReturnsDelaysTheRestoredBandwidth) {
  restore_all(10ms);
  report_preemption(20ms, "victim", "t0");
  report_tunnel(70ms, "victim", lower_path);
  const CutReport cut = measure_cut();
  EXPECT_EQ(cut.weighted_p99, 10ms);
  EXPECT_EQ(cut.bandwidth_restored, 70ms);
  EXPECT_EQ(cut.victims.outage.max, 50ms);
}

TEST_F(CutMeasurementTest, VictimsOfRequestsAreReportedApart) {
  restore_all(10ms);
  report_preemption(20ms, "rerouted", "new");
  report_preemption(20ms, "t2", "new");
  report_preemption(30ms, "victim", "rerouted");
  const CutReport cut = measure_cut();
  EXPECT_EQ(cut.restored_mbps, 300);
  EXPECT_EQ(cut.bandwidth_restored, 10ms);
  EXPECT_EQ(cut.victims.tunnel_count, 0);
  EXPECT_EQ(cut.request_victims.tunnel_count, 3);
  EXPECT_EQ(cut.request_victims.down_mbps, 300);
}

TEST_F(CutMeasurementTest, TunnelThatLosesItsPathAgainCountsWithItsLastTime) {
  restore_all(10ms);
  report_tunnel(20ms, "t0", {}, ChangeCause::kLinkFailure);
  report_tunnel(40ms, "t0", lower_path);
  report_tunnel(60ms, "t1", lower_path);  // Without a report of the loss.
  report_tunnel(90ms, "t2", lower_path, ChangeCause::kReoptimization);
  const CutReport cut = measure_cut();
  EXPECT_EQ(cut.restore, (Percentiles{40ms, 60ms, 60ms}));
  EXPECT_EQ(cut.bandwidth_restored, 60ms);
}

TEST_F(CutMeasurementTest, SecondFailureTimesOnlyTheTunnelsThatWereUpAgain) {
  const auto cut_link = [&](Duration after_cut, const std::string& link) {
    replay.add_item(cut_time + after_cut,
                    verify::InjectedActions{.actions = {CutAction{{CutTargetKind::kLink, link}}}});
  };
  report_tunnel(10ms, "t0", lower_path);
  report_tunnel(20ms, "t1", lower_path);
  cut_link(50ms, "cd");
  cut_link(55ms, "ab");  // t2 is still reported up over it.
  replay.add_item(
      cut_time + 60ms,
      verify::InjectedActions{.actions = {RepairAction{{CutTargetKind::kLink, "ab"}}, RepairAction{target}}});
  report_tunnel(58ms, "t2", {});
  report_tunnel(80ms, "t0", {"ab", "bd"});
  report_tunnel(90ms, "t1", {"ab", "bd"});
  report_tunnel(100ms, "t2", {"ab", "bd"});
  EXPECT_EQ(measure_cut().restore, (Percentiles{20ms, 100ms, 100ms}));
  const std::vector<CutRecord>& records = replay.get_cuts().get_records();
  EXPECT_EQ(evaluate_cut(graph, records.at(1), true).restore, (Percentiles{30ms, 40ms, 40ms}));
  EXPECT_EQ(evaluate_cut(graph, records.at(2), true).affected_tunnels, 0);
}

TEST_F(CutMeasurementTest, LastingFailureHasASettledMetricAndItsRepairAReturnRatio) {
  restore_all(10ms);
  replay.add_item(cut_time + 11s, verify::InjectedActions{.actions = {RepairAction{target}}});
  report_tunnel(15s, "t0", {"ab", "bd"}, ChangeCause::kReoptimization);
  report_tunnel(17s, "t1", {"ab", "bd"}, ChangeCause::kReoptimization);
  const CutReport cut = measure_cut();
  EXPECT_EQ(cut.settled_metric_ratio, 1.0);
  EXPECT_EQ(cut.return_ratio, 1.0 / 3);
  EXPECT_EQ(cut.short_path_ratio, 1.0 / 3);
}

TEST_F(CutMeasurementTest, ReturnRatioLeavesOutOnlyTheTunnelsOfAnUnstableLink) {
  const auto lose_adjacency = [&](Duration after_cut, const std::string& link) {
    replay.add_item(cut_time + after_cut, verify::RouterEvent{0, AdjacencyEvent{.link = link}});
  };
  restore_all(10ms);
  report_tunnel(3s, "t0", {"ab", "bd"});
  // The second loss of ab makes it unstable, while ac is lost only once.
  lose_adjacency(4s, "ab");
  lose_adjacency(5s, "ab");
  lose_adjacency(5s, "ac");
  replay.add_item(cut_time + 6s, verify::InjectedActions{.actions = {RepairAction{target}}});
  const CutTarget second_target{CutTargetKind::kLink, "cd"};
  replay.add_item(cut_time + 7s,
                  verify::InjectedActions{.actions = {CutAction{target}, CutAction{second_target}}});
  replay.add_item(cut_time + 10s,
                  verify::InjectedActions{.actions = {RepairAction{target}, RepairAction{second_target}}});
  report_tunnel(11s, "t1", {});
  report_tunnel(16s, "t1", lower_path);
  std::ignore = measure_cut();
  const CutRecord& record = replay.get_cuts().get_records().at(1);
  EXPECT_EQ(record.return_ratio, 3.0 / 4);
  EXPECT_EQ(record.short_path_ratio, 3.0 / 4);
}

TEST_F(CutMeasurementTest, EarlyChangeOfTheTopologyLeavesNoSettledMetricOrReturnRatio) {
  restore_all(10ms);
  replay.add_item(cut_time + 4s, verify::InjectedActions{.actions = {RepairAction{target}}});
  replay.add_item(cut_time + 8s, verify::InjectedActions{.actions = {CutAction{target}}});
  report_tunnel(20s, "t0", lower_path, ChangeCause::kRequest);
  const CutReport cut = measure_cut();
  EXPECT_EQ(cut.settled_metric_ratio, std::nullopt);
  EXPECT_EQ(cut.return_ratio, std::nullopt);
}

TEST_F(CutMeasurementTest, PlannerIgnoresOnlyTheSetupsInFlightThatNeverCameUp) {
  Mbps total_mbps = 0;
  for (const auto& [name, bandwidth_mbps] : {std::pair("refused", 200), std::pair("new", 800)}) {
    total_mbps += bandwidth_mbps;
    replay.add_item(cut_time - 1ms,
                    verify::RouterEvent{0, LedgerEvent{make_link_id("ac"), graph.get_tunnel_id(0, name),
                                                       bandwidth_mbps, total_mbps, 1000}});
  }
  report_tunnel(1ms, "new", lower_path, ChangeCause::kRequest);
  EXPECT_EQ(measure_cut().planner_mbps, 200);
}

TEST(CutEvaluationTest, ForcedPreemptionLowersThePlannerAndMetricsCompareTheSameTunnels) {
  const verify::NetworkGraph graph{make_diamond_topology()};
  const auto make_tunnel = [&](Mbps bandwidth_mbps, Priority priority,
                               const std::vector<std::string>& links) {
    return verify::RoutedTunnel{
        "t", 0, 3, bandwidth_mbps, priority, {}, graph.resolve_path(0, links).value()};
  };
  CutRecord record{.usage = verify::NetworkMirror(graph).get_usage(),
                   .tunnels = {make_tunnel(600, 0, {"ab", "bd"}), make_tunnel(400, 7, {"ab", "bd"}),
                               make_tunnel(550, 4, {"ac", "cd"})}};
  for (const verify::RoutedTunnel& tunnel : record.tunnels) {
    record.usage.add_reservation(tunnel.path, tunnel.bandwidth_mbps);
  }
  record.usage.is_live[verify::get_link_index(record.tunnels[0].path.back())] = false;
  record.outcomes = {
      {.is_affected = true, .restore_time = 5ms, .metric = graph.compute_metric(record.tunnels[2].path)},
      {.is_affected = true},
      {}};
  EXPECT_EQ(evaluate_cut(graph, record, false).planner_mbps, 400);  // With preemption: 600 + 400 - 550.
  EXPECT_EQ(evaluate_cut(graph, record, false).metric_ratio, std::nullopt);

  record.tunnels[2].bandwidth_mbps += 50;
  record.usage.add_reservation(record.tunnels[2].path, 50);
  record.tunnels[0].bandwidth_mbps -= 50;
  EXPECT_EQ(evaluate_cut(graph, record, false).planner_mbps, 350);  // 550 + 400 - 600.
  EXPECT_EQ(evaluate_cut(graph, record, false).metric_ratio, 1.0);
}

TEST_F(CutMeasurementTest, WorkerOrdersEntriesAcrossJobsAndStopsAtTheWatermark) {
  ReplayWorker worker(replay, /*uses_thread=*/true);
  const auto report_restored = [&](Duration after_cut, const std::string& name) {
    const TunnelEvent event{
        .name = name, .state = TunnelState::kUp, .bandwidth_mbps = 100, .path = lower_path};
    worker.add_item(cut_time + after_cut, verify::RouterEvent{0, event});
  };
  report_restored(30ms, "t0");
  worker.start_job(cut_time + 10ms);
  report_restored(20ms, "t1");
  report_restored(40ms, "t2");
  worker.start_job(cut_time + 40ms);
  EXPECT_EQ(worker.wait_for_replay().get_checker().get_findings().event_count, 7);
  EXPECT_FALSE(worker.is_busy());
  EXPECT_EQ(measure_cut().restore, (Percentiles{30ms, 40ms, 40ms}));
}

TEST_F(CutMeasurementTest, EarlyRepairRestoresOnlyTunnelsThatStayUp) {
  replay.add_item(cut_time + 100ms, verify::InjectedActions{.actions = {RepairAction{target}}});
  report_tunnel(800ms, "t2", {});
  const CutReport cut = measure_cut();
  EXPECT_EQ(cut.restored_tunnels, 2);
  EXPECT_EQ(cut.restore, (Percentiles{100ms, 2s, 2s}));
}

}  // namespace
}  // namespace pomona
