// The result of a workload. docs/report.md defines each field. Times named `at` count from the workload's
// time 0.
#pragma once

#include "core/model/views.h"
#include "testbed/driver/percentiles.h"

namespace pomona {

struct RequestReport {
  std::size_t sent = 0;
  std::size_t acknowledged = 0;
  std::size_t refused = 0;
  std::size_t failed = 0;
  std::size_t retries = 0;
  Percentiles latency;  // Of acknowledged requests.
  Percentiles refusal_latency;
  std::map<std::string, std::size_t> errors;  // Refusals by reason code, and failures by error code.
};

// What the head-ends of one host finished in a phase.
struct HostCompletion {
  std::size_t tunnel_count = 0;
  Duration last{};  // From the start of the phase.
};

using HostCompletions = std::map<std::string, HostCompletion>;  // By host. Empty in a lab on one machine.

struct ChurnReport {
  RequestReport requests;
  Percentiles over_round_trip;  // Latency less the round trip of the tunnel's path, outside cuts and bursts.
  RequestReport during_cuts;
  RequestReport undisturbed;  // Clear of every burst and failure, and of the 2 s that follow it.
};

// What the routers' counters gained between two sweeps, summed over all routers.
struct CounterDelta {
  Duration window{};
  Counters counters;
};

struct BurstReport {
  Duration at{};
  RequestReport requests;
  Duration duration{};   // From the last request to the last acknowledgment.
  Duration send_time{};  // From the first request to the last.
  HostCompletions hosts;
  CounterDelta cost;
};

// Means over a set of restored tunnels.
struct RestorationBreakdown {
  std::size_t tunnel_count = 0;
  Duration notice{};
  Duration queueing{};
  Duration retrying{};
  Duration signaling{};
  Duration floor{};
  double attempts = 0;
  double searches = 0;
  double detours = 0;
  double plan_share = 0;
};

struct VictimReport {
  std::size_t tunnel_count = 0;
  Mbps down_mbps = 0;  // At the end of the cut's 2 s.
  Percentiles outage;  // Within those 2 s.
};

// Of the affected tunnels whose standby path the cut has spared.
struct StandbyReport {
  std::size_t tunnel_count = 0;
  Percentiles restore;
  Percentiles over_notice;
  Percentiles others_restore;  // Of the other restored tunnels.
};

struct CutReport {
  Duration at{};
  std::string target;
  std::string mode;
  std::size_t link_count = 0;
  std::size_t affected_tunnels = 0;
  Mbps affected_mbps = 0;
  std::size_t restored_tunnels = 0;
  Mbps restored_mbps = 0;
  std::size_t planner_tunnels = 0;
  Mbps planner_mbps = 0;
  std::size_t deleted_tunnels = 0;
  VictimReport victims;          // Of the affected tunnels, and of their victims.
  VictimReport request_victims;  // All others.
  std::optional<double> bandwidth_ratio;
  std::optional<Duration> bandwidth_restored;
  Percentiles restore;
  Duration weighted_p99{};
  Percentiles floor;
  StandbyReport standby;
  std::optional<double> metric_ratio;
  std::optional<double> settled_metric_ratio;
  std::optional<double> return_ratio;
  std::optional<double> short_path_ratio;
  RequestReport requests;  // Outstanding at some time of the restoration window.
  std::uint64_t attempts = 0;
  std::optional<Duration> routes_converged;
  RestorationBreakdown all_restored;
  RestorationBreakdown slowest_percent;
  HostCompletions hosts;
  CounterDelta cost;
  std::vector<CurvePoint> restored_curve;
  std::vector<CurvePoint> floor_curve;
  bool has_event_gaps = false;
};

// One rise of the background load that added congestion, and the response to it.
struct CongestionEpisode {
  Duration at{};
  std::size_t congested_directions = 0;
  Mbps excess_mbps = 0;
  Mbps planner_removed_mbps = 0;
  Mbps planner_moved_mbps = 0;
  std::size_t planner_moves = 0;
  std::optional<Duration> relief;  // Until 95% of planner_removed_mbps was gone.
  Mbps excess_after_1s_mbps = 0;
  Mbps remaining_excess_mbps = 0;
  std::size_t moves = 0;
  Mbps moved_mbps = 0;
  std::optional<Duration> last_move;
  std::size_t down_tunnels = 0;
};

struct CongestionReport {
  std::vector<CongestionEpisode> episodes;
  std::size_t moves = 0;         // Away from congestion.
  std::size_t return_moves = 0;  // By reoptimization.
  Mbps moved_mbps = 0;
  std::size_t max_moves_per_tunnel = 0;
  std::size_t max_moves_under_load = 0;  // The same without the moves while no link has a load.
  Mbps remaining_excess_mbps = 0;
  std::size_t drain_moves = 0;
};

struct DrainReport {
  Duration at{};
  Drain drain;
  std::size_t link_count = 0;
  std::size_t affected_tunnels = 0;
  std::size_t remaining_tunnels = 0;  // At the undrain.
  std::optional<Duration> duration;   // Until the last tunnel had left.
  std::size_t down_tunnels = 0;
};

struct ResourceSample {
  Duration at{};
  Duration cpu_time{};
  double pss_mb_per_router = 0;
  double disk_mb_per_router = 0;
  RequestReport requests;  // Sent since the previous sample.
};

struct ReportedViolation {
  std::string promise;
  std::string message;
  std::optional<Duration> at;
};

struct ObservationReport {
  std::uint64_t event_count = 0;
  std::uint64_t missed_event_count = 0;
  std::size_t gap_count = 0;
  Duration max_issue_lag{};            // The most by which the driver issued an event late.
  Duration max_client_delay{};         // The longest that a request or its reply waited for the driver.
  Duration max_cut_time{};             // The longest that a cut or a repair took to reach all its link ends.
  Duration max_process_action_time{};  // The same for a kill, start, pause, resumption or snapshot.
  std::size_t unarmed_failure_count = 0;  // Cuts and kills of which a part may have struck late.
};

struct Report {
  std::string workload;
  bool is_simulated = false;
  std::size_t routers = 0;
  std::size_t links = 0;
  std::size_t cores = 0;
  RequestReport initial;
  std::map<std::string, std::size_t> initial_retries;  // By the error code of the attempt that was repeated.
  UnixTime origin;                                     // Time 0.
  Duration initial_at{};                               // Negative.
  Duration initial_duration{};
  HostCompletions initial_hosts;
  ChurnReport churn;
  std::vector<BurstReport> bursts;
  std::vector<CutReport> cuts;
  CongestionReport congestion;
  std::vector<DrainReport> drains;
  std::optional<Duration> converged;
  std::optional<Duration> settled;
  std::size_t up_tunnels = 0;
  std::size_t down_tunnels = 0;
  std::size_t tunnel_outages = 0;
  std::uint64_t earlier_adjacency_losses = 0;
  std::vector<std::string> unexpected_adjacency_losses;
  std::vector<std::string> needless_refusals;
  std::map<std::string, std::size_t> alarms;
  Duration cpu_time{};
  Duration initial_cpu_time{};
  double pss_mb_per_router = 0;
  Counters counters;
  std::vector<ResourceSample> time_series;
  ObservationReport observation;
  std::vector<ReportedViolation> violations;  // The first few of each kind.
  std::size_t violation_count = 0;
};

std::string format_report_json(const Report& report);

// Returns a few lines for a terminal, each with its line feed.
std::string format_report_summary(const Report& report);

inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace pomona
