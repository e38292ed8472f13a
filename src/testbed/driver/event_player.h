// Issues a workload's events open-loop: each at its time, whether or not earlier ones have finished.
#pragma once

#include "testbed/driver/observer.h"
#include "testbed/driver/request_client.h"
#include "testbed/interface/action_commands.h"

namespace pomona {

class EventPlayer {
 public:
  // All arguments must outlive the player and its handlers.
  EventPlayer(Testbed& testbed, const Workload& workload, const DriverOptions& options, Observer& observer,
              RequestClient& client);

  // Returns once every event has finished and every measurement has ended.
  void play_events();

  // Adds the churn, the bursts and the time series.
  void fill_report(Report& report);

  // Summarizes the requests that were outstanding at some time from `start` to `end`.
  [[nodiscard]] RequestReport summarize_overlapping_requests(UnixTime start, UnixTime end) const;

 private:
  struct Burst {
    std::vector<RequestSample> samples;
    std::size_t unanswered_count = 0;  // Includes the requests not yet sent.
    UnixTime first_sent = verify::kEndOfTime;
    UnixTime last_sent;
    UnixTime last_acknowledged;
  };

  // A request that got a 503.
  struct Retry {
    std::size_t event_index = 0;
    RequestSample sample;  // Of all its attempts so far.
  };

  void wait_for_event(Duration at);
  // Announces the actions whose lead time has begun. Returns when the next one's begins.
  UnixTime announce_actions();
  [[nodiscard]] UnixTime get_next_armed_time() const;
  // Like Observer::run_until, and sends the retries and the announcements that become due.
  void run_until(UnixTime deadline, const std::function<bool()>& is_done);
  void send_request(std::size_t event_index, const std::optional<RequestSample>& earlier = std::nullopt);
  void handle_sample(std::size_t event_index, const RequestSample& sample);
  [[nodiscard]] bool is_superseded(std::size_t event_index) const;

  // These take the events of one time, and return how many they issued.
  std::size_t issue_tunnel_adds(std::size_t first_index);
  std::size_t issue_actions(std::size_t first_index);

  void issue_action(const WorkloadAction& action, UnixTime issued);
  void issue_drain(const WorkloadAction& action);
  [[nodiscard]] std::vector<RouterCommand> make_commands(const WorkloadAction& action) const;
  void record_sample(std::size_t event_index, const RequestSample& sample);
  void sample_resources();
  [[nodiscard]] ChurnReport summarize_churn() const;

  Testbed& testbed_;
  const Workload& workload_;
  TopologyIndex topology_index_{workload_.topology};
  const DriverOptions& options_;
  Observer& observer_;
  RequestClient& client_;
  std::vector<RequestSample> churn_;
  std::vector<Burst> bursts_;
  std::multimap<UnixTime, Retry> retries_;  // By the time at which they are due.
  std::size_t issued_count_ = 0;
  std::size_t next_announced_index_ = 0;
  std::set<std::size_t> armed_indices_;  // Of the events that are not yet issued.
  std::size_t unarmed_failure_count_ = 0;
  std::uint64_t drain_call_count_ = 0;
  std::size_t pending_burst_request_count_ = 0;
  std::size_t pending_action_count_ = 0;
  Duration max_issue_lag_{};
  Duration max_cut_time_{};
  Duration max_process_action_time_{};
  Duration next_sample_at_;
  std::vector<ResourceSample> time_series_;
  std::size_t sampled_churn_count_ = 0;
};

ResourceSample make_resource_sample(const ResourceUsage& usage);

}  // namespace pomona
