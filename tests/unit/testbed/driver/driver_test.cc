#include "testbed/driver/driver.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "formats/placement/router_settings.h"
#include "testbed/sim/simulator.h"
#include "tests/support/diamond_topology.h"

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Contains;
using testing::Field;
using testing::Ge;
using testing::Le;

// A simulator that is observed as real processes are: a dead router answers nothing, and buffers are bounded.
class ImperfectTestbed final : public Testbed {
 public:
  explicit ImperfectTestbed(const Topology& topology)
      : simulator_(topology, make_router_settings(topology)) {}

  void set_buffer_size(std::size_t event_count) { buffer_size_ = event_count; }
  void set_silent_router(std::string router) { silent_router_ = std::move(router); }
  void set_properties(const TestbedProperties& properties) { properties_ = properties; }
  void set_falsifies_deletions() { falsifies_deletions_ = true; }
  void set_timed_out_batch_count(std::size_t count) { timed_out_batch_count_ = count; }
  [[nodiscard]] const std::vector<std::size_t>& get_batch_sizes() const { return batch_sizes_; }
  Simulator& get_simulator() { return simulator_; }
  [[nodiscard]] const std::vector<UnixTime>& get_fetch_times() const { return fetch_times_; }

  [[nodiscard]] UnixTime get_time() const override { return simulator_.get_time(); }
  bool run_until(UnixTime deadline, const std::function<bool()>& is_done) override {
    return simulator_.run_until(deadline, is_done);
  }
  void fetch_status(const std::string& router, QueryHandler<StatusView> handler) override {
    simulator_.fetch_status(router, handler);
  }
  void fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) override {
    simulator_.fetch_links(router, handler);
  }
  void fetch_tunnels(const std::string& router, QueryHandler<std::vector<TunnelView>> handler) override {
    simulator_.fetch_tunnels(router, handler);
  }
  void fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) override {
    simulator_.fetch_database(router, handler);
  }
  void fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) override {
    simulator_.fetch_routes(router, handler);
  }
  void fetch_events(const std::string& router, std::uint64_t after_number,
                    QueryHandler<EventPage> handler) override {
    fetch_times_.push_back(get_time());
    const FaultState& faults = simulator_.get_faults();
    const bool is_running =
        router != silent_router_ &&
        faults.get_process_state(*faults.get_index().find_router(router)) == ProcessState::kRunning;
    simulator_.fetch_events(router, after_number, [this, is_running, handler](QueryResult<EventPage> page) {
      page->missed_count = page->events.size() - std::min(page->events.size(), buffer_size_);
      page->events.erase(page->events.begin(),
                         page->events.begin() + static_cast<std::ptrdiff_t>(page->missed_count));
      handler(is_running ? page : make_error(ErrorCode::kUnavailable, "no answer"));
    });
  }

  [[nodiscard]] TestbedProperties get_properties() const override { return properties_; }
  void submit_command(const std::string& router, Command command, ReplyHandler handler) override {
    if (falsifies_deletions_ && std::holds_alternative<DeleteTunnel>(command)) {
      simulator_.schedule_handler(1ms, [handler] { handler(Done{}); });
    } else {
      simulator_.submit_command(router, std::move(command), std::move(handler));
    }
  }
  void submit_batch(const std::string& router, std::vector<PutTunnel> requests,
                    BatchReplyHandler handler) override {
    batch_sizes_.push_back(requests.size());
    if (batch_sizes_.size() > timed_out_batch_count_) {
      simulator_.submit_batch(router, std::move(requests), std::move(handler));
      return;
    }
    for (std::size_t index = 0; index < requests.size(); ++index) {
      simulator_.schedule_handler(
          5s, [handler, index] { handler(index, make_error(ErrorCode::kTimeout, "no verdict")); });
    }
  }
  void apply_action(const WorkloadAction& action, ActionHandler handler) override {
    action_times_.push_back(get_time());
    simulator_.apply_action(action, std::move(handler));
  }
  [[nodiscard]] ResourceUsage measure_resources() override {
    return {.process_count = 4, .pss_bytes = 20'000'000};
  }
  [[nodiscard]] const std::vector<UnixTime>& get_action_times() const { return action_times_; }

 private:
  Simulator simulator_;
  std::size_t buffer_size_ = std::numeric_limits<std::size_t>::max();
  TestbedProperties properties_{.max_clock_skew = 1ms};
  bool falsifies_deletions_ = false;
  std::string silent_router_;  // It gives no events.
  std::size_t timed_out_batch_count_ = 0;
  std::vector<std::size_t> batch_sizes_;
  std::vector<UnixTime> fetch_times_;
  std::vector<UnixTime> action_times_;
};

// Eight tunnels of 100 Mbit/s from a to d start on the upper path.
class DriverTest : public testing::Test {
 protected:
  DriverTest() {
    for (int index = 0; index < 8; ++index) {
      workload.tunnels.push_back(make_request("t" + std::to_string(index), 100));
    }
  }

  static TunnelRequest make_request(const std::string& name, Mbps bandwidth_mbps) {
    return {name, "a", {.tail_end = "d", .bandwidth_mbps = bandwidth_mbps}};
  }

  Report run_events(std::vector<WorkloadEvent> events) {
    workload.events = std::move(events);
    return run_workload(testbed, workload, options).value();
  }

  // Runs `handler` when the driver issues its first repair.
  void run_at_repair(const std::function<void()>& handler) {
    options.report_progress = [handler](std::string_view line) {
      if (line.find("repair") != std::string_view::npos) {
        handler();
      }
    };
  }

  void apply_hidden_action(Duration delay, const WorkloadAction& action) {
    testbed.get_simulator().schedule_handler(
        delay, [=, this] { testbed.get_simulator().apply_action(action, [](const auto&) {}); });
  }

  // Cuts the router off for 6 s from the first repair on, which the driver hears of as a kill and a start.
  void partition_host(const std::string& router) {
    options.take_external_faults = [this] { return std::exchange(external_faults, {}); };
    run_at_repair([=, this] {
      for (const TopologyLink& link : workload.topology.links) {
        if (link.a == router || link.b == router) {
          apply_hidden_action(0s, CutAction{{CutTargetKind::kLink, link.name}, CutMode::kSilent});
          apply_hidden_action(6s, RepairAction{{CutTargetKind::kLink, link.name}});
        }
      }
      testbed.set_silent_router(router);
      const UnixTime start = testbed.get_time();
      Simulator& simulator = testbed.get_simulator();
      simulator.schedule_handler(1s,
                                 [=, this] { external_faults.push_back({start, KillRouterAction{router}}); });
      simulator.schedule_handler(7s, [=, this] {
        testbed.set_silent_router("");
        external_faults.push_back({start + 5s, StartRouterAction{router}});
      });
    });
  }

  Report run_without_violation(std::vector<WorkloadEvent> events) {
    Report report = run_events(std::move(events));
    EXPECT_EQ(report.violation_count, 0) << format_report_summary(report);
    EXPECT_THAT(report.unexpected_adjacency_losses, testing::IsEmpty());
    return report;
  }

  const CutTarget target{CutTargetKind::kLink, "bd"};
  Workload workload{.topology = make_diamond_topology()};
  ImperfectTestbed testbed{workload.topology};
  DriverOptions options;
  std::vector<ExternalFault> external_faults;
};

TEST_F(DriverTest, MeasuresACutAndFetchesNoEventsMeanwhile) {
  const Report report = run_without_violation({{1s, CutAction{target}}, {4s, RepairAction{target}}});
  const CutReport& cut = report.cuts.at(0);
  EXPECT_EQ(cut.affected_mbps, 800);
  EXPECT_EQ(cut.restored_mbps, 800);
  EXPECT_EQ(cut.planner_mbps, 800);
  EXPECT_EQ(cut.floor.p99, 6ms);
  EXPECT_THAT(cut.restore.p50, AllOf(Ge(6ms), Le(20ms)));
  EXPECT_THAT(cut.routes_converged, AllOf(Ge(2ms), Le(100ms)));
  EXPECT_EQ(cut.cost.counters.at("adjacency_losses"), 2);
  EXPECT_EQ(report.up_tunnels, 8);
  const UnixTime cut_time = testbed.get_action_times().at(0);
  EXPECT_THAT(testbed.get_fetch_times(), testing::Not(Contains(AllOf(Ge(cut_time), Le(cut_time + 450ms)))));
}

TEST_F(DriverTest, MeasuresKillsAndPausesLikeCuts) {
  const Report report = run_without_violation({{1s, KillRouterAction{"b"}},
                                               {4s, StartRouterAction{"b", DiskChoice::kEmpty}},
                                               {15s, PauseRouterAction{"b"}},
                                               {55s, ResumeRouterAction{"b"}},
                                               {65s, KillRouterAction{"a"}},
                                               {65s, StartRouterAction{"a", DiskChoice::kEmpty}}});
  ASSERT_EQ(report.cuts.size(), 3);
  EXPECT_EQ(report.cuts[0].mode, "kill");
  EXPECT_EQ(report.cuts[0].restored_tunnels, 8);
  EXPECT_EQ(report.cuts[1].mode, "pause");
  EXPECT_THAT(report.cuts[1].restore.max, AllOf(Ge(500ms), Le(1100ms)));
  EXPECT_EQ(report.cuts[2].planner_tunnels, 0);
  EXPECT_EQ(report.up_tunnels, 8);
  EXPECT_EQ(report.time_series.at(0).pss_mb_per_router, 5);
}

TEST_F(DriverTest, SeparatesBurstsFromChurnAndRefusalsFromFailures) {
  std::vector<WorkloadEvent> events{{0s, AddTunnelAction{make_request("large", 5000)}},
                                    {1s, DeleteTunnelAction{"large", "a"}},
                                    {1s, ResizeTunnelAction{"t0", "a", 50}}};
  for (int index = 0; index < 100; ++index) {
    events.push_back({2s + (index * 1ms), AddTunnelAction{make_request("burst" + std::to_string(index), 1)}});
  }
  const auto document = nlohmann::json::parse(format_report_json(run_without_violation(events)));
  for (const char* outcome : {"acknowledged", "refused", "failed"}) {
    EXPECT_EQ(document["churn"][outcome], 1) << outcome;
  }
  const auto& burst = document["bursts"].at(0);
  EXPECT_EQ(burst["at_ms"], 2000);
  EXPECT_EQ(burst["acknowledged"], 100);
  EXPECT_THAT(burst["duration_ms"].get<double>(), AllOf(Ge(12), Le(20)));
  EXPECT_GT(burst["record_copies"], 0);
  EXPECT_EQ(document["violations"], nlohmann::json::array());
}

TEST_F(DriverTest, ReportsWhenTheHeadEndsOfEachHostFinished) {
  options.router_hosts = {{"a", "west"}, {"b", "west"}, {"c", "east"}, {"d", "east"}};
  workload.tunnels.push_back({"back", "d", {.tail_end = "c", .bandwidth_mbps = 1}});
  const Report report = run_without_violation({{1s, CutAction{target}}, {4s, RepairAction{target}}});
  const auto document = nlohmann::json::parse(format_report_json(report));
  EXPECT_EQ(document["initial"]["hosts"]["east"]["tunnels"], 1);
  EXPECT_EQ(document["initial"]["hosts"]["west"]["last_ms"], document["initial"]["latency_ms"]["max"]);
  const auto& cut = document["cuts"].at(0);
  EXPECT_EQ(cut["hosts"],
            (nlohmann::json{{"west", {{"tunnels", 8}, {"last_ms", cut["restore_ms"]["max"]}}}}));
  EXPECT_EQ(report.origin + 1s, testbed.get_action_times().at(0));
  EXPECT_LE(report.initial_at, -report.initial_duration);
}

TEST_F(DriverTest, ReportsProgressDuringASlowInitialLoad) {
  for (int index = 8; index < 100; ++index) {
    workload.tunnels.push_back(make_request("t" + std::to_string(index), 1));
  }
  testbed.set_timed_out_batch_count(3);
  std::vector<std::string> lines;
  options.report_progress = [&](std::string_view line) { lines.emplace_back(line); };
  // The replay of a simulation has no thread, so its progress does not depend on real time.
  testbed.set_properties({.is_simulated = true});
  run_events({});
  // No fault explains the timeouts of the first wave.
  EXPECT_THAT(lines, Contains(testing::MatchesRegex(
                         "64 initial requests remain, 24 violations, [0-9]+ history entries to check")));
}

TEST_F(DriverTest, ComparesCongestionReliefWithThePlanner) {
  const Report report =
      run_without_violation({{1s, SetLoadAction{"ab", "a", 300}}, {1010ms, SetLoadAction{"bd", "b", 500}}});
  ASSERT_EQ(report.congestion.episodes.size(), 1);
  const CongestionEpisode& episode = report.congestion.episodes[0];
  EXPECT_EQ(episode.excess_mbps, 400);
  EXPECT_EQ(episode.planner_moved_mbps, 300);
  EXPECT_GE(episode.moved_mbps, 300);
  EXPECT_THAT(episode.relief, AllOf(Ge(10ms), Le(1s)));
  EXPECT_EQ(episode.remaining_excess_mbps, 0);
  EXPECT_THAT(episode.last_move, AllOf(Ge(1ms), Le(1s)));
}

TEST_F(DriverTest, CountsTheReturnAfterTheLastLoadSeparately) {
  const Report report =
      run_without_violation({{1s, SetLoadAction{"ab", "a", 300}}, {3s, SetLoadAction{"ab", "a", 0}}});
  EXPECT_EQ(report.congestion.max_moves_per_tunnel, 2);
  EXPECT_EQ(report.congestion.max_moves_under_load, 1);
}

TEST_F(DriverTest, MeasuresADrainUntilItsLastTunnelHasLeft) {
  workload.tunnels.push_back({"ends", "a", {.tail_end = "b", .bandwidth_mbps = 10}});
  const Drain drain{DrainKind::kRouter, "b"};
  const Report report =
      run_without_violation({{1s, DrainAction{drain, true}}, {3s, DrainAction{drain, false}}});
  ASSERT_EQ(report.drains.size(), 1);
  EXPECT_EQ(report.drains[0].affected_tunnels, 8);
  EXPECT_EQ(report.drains[0].remaining_tunnels, 0);
  EXPECT_THAT(report.drains[0].duration, AllOf(Ge(1ms), Le(1s)));
  EXPECT_EQ(report.drains[0].down_tunnels, 0);
  EXPECT_EQ(report.tunnel_outages, 0);
}

TEST_F(DriverTest, ReportsOutagesDuringADrainThatTheFinalStateHides) {
  const Drain drain{DrainKind::kLink, "bd"};
  const Report report = run_without_violation({{1s, DrainAction{drain, true}},
                                               {2s, CutAction{{CutTargetKind::kLink, "cd"}}},
                                               {5s, DrainAction{drain, false}}});
  const auto document = nlohmann::json::parse(format_report_json(report));
  EXPECT_EQ(document["down_tunnels"], 0);
  EXPECT_EQ(document["tunnel_outages"], 8);
  EXPECT_EQ(document["drains"].at(0)["down_tunnels"], 8);
  EXPECT_EQ(document["drains"].at(0)["remaining_tunnels"], 8);
  EXPECT_EQ(document["drains"].at(0)["duration_ms"], nullptr);
}

TEST_F(DriverTest, ReportsLostEventsAndStillMeasures) {
  testbed.set_buffer_size(3);
  const Report report = run_without_violation({{1s, CutAction{target}}});
  EXPECT_GT(report.observation.missed_event_count, 0);
  EXPECT_TRUE(report.cuts.at(0).has_event_gaps);
  EXPECT_EQ(report.cuts.at(0).restored_tunnels, 8);
}

TEST_F(DriverTest, ReportsAnAcknowledgmentWithoutEffect) {
  testbed.set_falsifies_deletions();
  EXPECT_THAT(run_events({{1s, DeleteTunnelAction{"t0", "a"}}}).violations,
              testing::ElementsAre(Field(&ReportedViolation::promise, "P2")));
}

TEST_F(DriverTest, ReportsOutagesThatNoFaultExplains) {
  run_at_repair([&] {
    apply_hidden_action(0s, CutAction{{CutTargetKind::kLink, "ab"}});
    apply_hidden_action(1s, RepairAction{{CutTargetKind::kLink, "ab"}});
  });
  EXPECT_THAT(
      run_events({{1s, RepairAction{target}}}).violations,
      Contains(Field(&ReportedViolation::message, testing::HasSubstr("no fault explains the loss of ab"))));
}

TEST_F(DriverTest, ReportsALostDrain) {
  workload.tunnels.clear();
  std::vector<WorkloadEvent> events{{100ms, DrainAction{{DrainKind::kRouter, "a"}, true}}};
  for (const char* router : {"a", "b", "c", "d"}) {
    events.insert(events.begin() + 1, {2s, KillRouterAction{router}});
    events.push_back({3s, StartRouterAction{router, DiskChoice::kEmpty}});
  }
  EXPECT_THAT(run_events(events).violations,
              Contains(Field(&ReportedViolation::message, "a has lost the acknowledged drain of a")));
}

TEST_F(DriverTest, RequestThatGets503CountsUntilItsRetryIsAcknowledged) {
  const Report report =
      run_without_violation({{1s, PauseRouterAction{"b"}},
                             {1s, PauseRouterAction{"d"}},
                             {3s, AddTunnelAction{{"late", "a", {.tail_end = "c", .bandwidth_mbps = 1}}}},
                             {8500ms, ResumeRouterAction{"b"}},
                             {8500ms, ResumeRouterAction{"d"}}});
  EXPECT_EQ(report.churn.requests.acknowledged, 1);
  EXPECT_GE(report.churn.requests.retries, 1);
  EXPECT_GE(report.churn.requests.latency.max, 5500ms);
}

TEST_F(DriverTest, AcceptsAnExternalKillOnlyIfItIsReported) {
  std::vector<ExternalFault> faults;
  options.report_progress = [&](std::string_view line) {
    if (line.find("repair") != std::string_view::npos) {
      Simulator& simulator = testbed.get_simulator();
      simulator.apply_action(KillRouterAction{"b"}, [](const auto&) {});
      simulator.schedule_handler(
          1s, [&, time = simulator.get_time()] { faults.push_back({time, KillRouterAction{"b"}}); });
    }
  };
  options.take_external_faults = [&] { return std::exchange(faults, {}); };
  const std::vector<WorkloadEvent> events{{1s, RepairAction{target}}, {5s, DeleteTunnelAction{"t0", "a"}}};
  EXPECT_EQ(run_without_violation(events).cuts.at(0).restored_tunnels, 8);
  options = {};
  EXPECT_THAT(run_workload(testbed, workload, options).error(), testing::HasSubstr("not ready"));
}

TEST_F(DriverTest, HostThatReturnsWithoutARestartIsCheckedAgain) {
  partition_host("a");
  const Report report = run_without_violation({{1s, RepairAction{target}}, {15s, CutAction{target}}});
  EXPECT_EQ(report.cuts.at(0).mode, "host_loss");
  EXPECT_EQ(report.cuts.at(1).restored_tunnels, 8);
  EXPECT_EQ(report.observation.missed_event_count, 0);
}

TEST_F(DriverTest, RouterWhoseEventsCannotBeReadMakesTheRunIncomplete) {
  run_at_repair([&] { testbed.set_silent_router("c"); });
  EXPECT_THAT(
      run_events({{1s, RepairAction{target}}}).violations,
      Contains(Field(&ReportedViolation::message, testing::HasSubstr("the events of c were not read"))));
}

TEST_F(DriverTest, AnotherClientMayWriteFromBeforeTheStartToAfterTheEnd) {
  std::function<void(Mbps)> write_tunnel = [&](Mbps count) {
    testbed.get_simulator().submit_command(
        "b", PutTunnel{"other", {.tail_end = "c", .bandwidth_mbps = 1 + (count % 50)}},
        [&, count](const Reply&) {
          testbed.get_simulator().schedule_handler(5ms, [&, count] { write_tunnel(count + 1); });
        });
  };
  write_tunnel(0);
  workload.tunnels.clear();
  options.other_client_prefix = "other";
  EXPECT_EQ(run_without_violation({{1s, CutAction{target}}}).up_tunnels, 1);
}

TEST_F(DriverTest, ReportsTheAdjacenciesThatWereLostBeforeTheRun) {
  apply_hidden_action(2s, CutAction{target});
  apply_hidden_action(3s, RepairAction{target});
  run_for(testbed, 5s);
  EXPECT_EQ(run_without_violation({}).earlier_adjacency_losses, 2);
}

TEST_F(DriverTest, SlowRoutersGetSmallerWavesAndTheReportCountsTheRetries) {
  for (int index = 0; index < 42; ++index) {
    workload.tunnels.push_back(make_request("small" + std::to_string(index), 1));
  }
  testbed.set_timed_out_batch_count(2);
  const Report report = run_events({});
  EXPECT_EQ(report.violation_count, 36);  // No fault explains the timeouts.
  EXPECT_THAT(testbed.get_batch_sizes(), testing::ElementsAre(24, 12, 6, 8, 10, 12, 14));
  EXPECT_EQ(report.initial.acknowledged, 50);
  EXPECT_EQ(nlohmann::json::parse(format_report_json(report))["initial"]["retries"],
            (nlohmann::json{{"timeout", 36}}));
  EXPECT_THAT(format_report_summary(report), testing::HasSubstr("36 requests were repeated"));
}

TEST_F(DriverTest, AnInitialTunnelFailsAfterItsLastAttempt) {
  testbed.set_timed_out_batch_count(std::numeric_limits<std::size_t>::max());
  const Report report = run_events({});
  EXPECT_EQ(report.violation_count, 5 * 8);
  EXPECT_EQ(report.initial.failed, 8);
  EXPECT_EQ(report.initial_retries.at("timeout"), 4 * 8);
}

TEST_F(DriverTest, RequestsAChainOfDiverseTunnelsFromItsStart) {
  workload.tunnels.clear();
  for (int index = 40; index >= 0; --index) {
    TunnelRequest& request = workload.tunnels.emplace_back(make_request("t" + std::to_string(index), 1));
    request.spec.constraints.diverse_from = index == 0 ? "" : "t" + std::to_string(index - 1);
  }
  EXPECT_EQ(run_without_violation({}).initial.acknowledged, 41);
}

TEST_F(DriverTest, StopsWhenInterrupted) {
  options.is_interrupted = [] { return true; };
  EXPECT_EQ(run_workload(testbed, workload, options).error(), "the run was interrupted");
}

}  // namespace
}  // namespace pomona
