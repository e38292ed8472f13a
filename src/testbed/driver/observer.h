// Everything that watches a run. It works in the background while the driver waits, and stays silent while a
// measurement is under way, because each query costs a router a wake-up.
#pragma once

#include "testbed/driver/driver.h"
#include "testbed/driver/event_collector.h"
#include "testbed/driver/schedule.h"
#include "testbed/driver/status_sampler.h"

namespace pomona {

bool stops_process(const WorkloadAction& action);

class Observer {
 public:
  // All arguments must outlive the observer and its handlers.
  Observer(Testbed& testbed, const Workload& workload, const DriverOptions& options);

  // Like RouterAccess::run_until, with the background work.
  bool run_until(UnixTime deadline, const std::function<bool()>& is_done);
  void run_until_time(UnixTime deadline);
  void run_until_done(const std::function<bool()>& is_done);

  // Reads the counters, fetches all events, and replays the history up to now. It blocks the event loop, so
  // no request may be outstanding.
  void catch_up();

  // Learns the replicas of each router, which must all be ready.
  void record_replicas();

  // Makes now the workload's time 0.
  void start_schedule();

  // Call it just before the actions are sent, or with the time at which they happened.
  void record_actions(UnixTime time, verify::InjectedActions entry);

  // The history is incomplete from `time` on, since an armed action strikes then, and may be recorded late.
  void set_replay_limit(UnixTime time) { replay_limit_ = time; }

  void set_burst_active(bool is_active) { is_burst_active_ = is_active; }

  // Whether the last status line, or time 0, is long enough ago for another.
  [[nodiscard]] bool is_progress_due() const;
  // Reports `text` with the state of the checks, and then the latest violation if it is new.
  void report_status(std::string_view text);

  [[nodiscard]] UnixTime get_time() const { return testbed_.get_time(); }
  [[nodiscard]] UnixTime get_origin() const { return origin_.value(); }
  [[nodiscard]] UnixTime get_last_action_time() const { return last_action_time_; }
  [[nodiscard]] const verify::NetworkGraph& get_graph() const { return graph_; }
  [[nodiscard]] const Schedule& get_schedule() const { return schedule_; }
  [[nodiscard]] const FaultState& get_faults() const { return faults_; }
  [[nodiscard]] const EventCollector& get_collector() const { return collector_; }
  [[nodiscard]] StatusSampler& get_sampler() { return sampler_; }
  [[nodiscard]] ReplayWorker& get_replay_worker() { return replay_worker_; }
  [[nodiscard]] verify::ViolationLog& get_log() { return log_; }

 private:
  // Returns when it must run next.
  UnixTime run_background_work();
  void record_external_faults();
  void fetch_before_process_faults(UnixTime now);

  Testbed& testbed_;
  const Workload& workload_;
  const DriverOptions& options_;
  TestbedProperties properties_;
  verify::NetworkGraph graph_;
  FaultState faults_;
  Schedule schedule_;
  std::map<std::string, RouterSettings> settings_;  // By router, without links.
  verify::ViolationLog log_;
  HistoryReplay replay_;
  ReplayWorker replay_worker_;
  EventCollector collector_;
  StatusSampler sampler_;
  std::optional<UnixTime> origin_;
  UnixTime last_action_time_;
  UnixTime next_work_time_;
  UnixTime last_replay_time_;  // When the last job of the replay started.
  UnixTime replay_limit_ = verify::kEndOfTime;
  UnixTime last_status_time_;
  std::size_t shown_violation_count_ = 0;
  std::size_t next_prefetch_index_ = 0;
  bool is_burst_active_ = false;
  std::set<verify::RouterIndex> lost_routers_;  // Those of the hosts that do not answer.
};

}  // namespace pomona
