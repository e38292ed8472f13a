#include "testbed/driver/cut_evaluation.h"

namespace pomona {
namespace {

using Floors = std::vector<std::optional<Duration>>;

// The bandwidth-weighted mean of path metrics.
class MetricMean {
 public:
  void add_path(std::uint64_t metric, Mbps bandwidth_mbps) {
    weighted_sum_ += static_cast<double>(metric) * static_cast<double>(bandwidth_mbps);
    total_mbps_ += bandwidth_mbps;
  }
  [[nodiscard]] Mbps get_total_bandwidth() const { return total_mbps_; }
  [[nodiscard]] double get_mean() const { return weighted_sum_ / static_cast<double>(total_mbps_); }

 private:
  double weighted_sum_ = 0;
  Mbps total_mbps_ = 0;
};

RestorationBreakdown compute_breakdown(const CutRecord& record, const Floors& floors,
                                       std::span<const std::size_t> indices) {
  RestorationBreakdown mean{.tunnel_count = indices.size()};
  if (indices.empty()) {
    return mean;
  }
  for (const std::size_t index : indices) {
    const SetupTrace& setup = record.outcomes[index].setup;
    mean.notice += *record.outcomes[index].restore_time - setup.queueing - setup.retrying - setup.signaling;
    mean.queueing += setup.queueing;
    mean.retrying += setup.retrying;
    mean.signaling += setup.signaling;
    mean.floor += floors[index].value_or(Duration());
    mean.attempts += setup.attempt_count;
    mean.searches += setup.search_count;
    mean.detours += setup.crankback_count;
    mean.plan_share += setup.used_plan ? 1 : 0;
  }
  for (Duration* sum : {&mean.notice, &mean.queueing, &mean.retrying, &mean.signaling, &mean.floor}) {
    *sum /= std::ssize(indices);
  }
  for (double* sum : {&mean.attempts, &mean.searches, &mean.detours, &mean.plan_share}) {
    *sum /= static_cast<double>(indices.size());
  }
  return mean;
}

MetricMean run_planner(const verify::NetworkGraph& graph, const CutRecord& record, CutReport& report) {
  verify::LinkUsage usage = record.usage;
  MetricMean metrics;
  for (const verify::Reroute& reroute : verify::plan_restoration(graph, record.tunnels, usage)) {
    if (reroute.path && record.outcomes[reroute.tunnel_index].is_affected) {
      ++report.planner_tunnels;
      metrics.add_path(graph.compute_metric(*reroute.path),
                       record.tunnels[reroute.tunnel_index].bandwidth_mbps);
    }
  }
  report.planner_mbps = metrics.get_total_bandwidth();
  return metrics;
}

// `restored` holds indices into the record's tunnels.
void add_restoration_times(const CutRecord& record, const Floors& floors, std::vector<std::size_t> restored,
                           CutReport& report) {
  std::ranges::stable_sort(restored, {},
                           [&](std::size_t index) { return record.outcomes[index].restore_time; });
  std::vector<Duration> times;
  std::vector<std::pair<Duration, Mbps>> weighted_times;
  for (const std::size_t index : restored) {
    times.push_back(*record.outcomes[index].restore_time);
    weighted_times.emplace_back(times.back(), record.tunnels[index].bandwidth_mbps);
  }
  report.restored_curve = compute_cumulative_curve(times);
  times.resize(std::max(times.size(), report.planner_tunnels), verify::kRerouteDeadline);
  report.restore = compute_percentiles(std::move(times));
  report.weighted_p99 = compute_weighted_p99(std::move(weighted_times));
  report.all_restored = compute_breakdown(record, floors, restored);
  report.slowest_percent =
      compute_breakdown(record, floors, std::span(restored).last((restored.size() + 99) / 100));
}

}  // namespace

CutReport evaluate_cut(const verify::NetworkGraph& graph, const CutRecord& record, bool has_link_delay) {
  CutReport report{.at = record.at,
                   .target = record.target,
                   .mode = record.mode,
                   .link_count = record.failed_links.size(),
                   .preempted_tunnels = record.preempted.size(),
                   .has_event_gaps = record.has_event_gaps};
  const Floors floors = has_link_delay ? verify::compute_floors(graph, record.tunnels, record.usage.is_live,
                                                                record.failed_links)
                                       : Floors(record.tunnels.size());
  std::vector<Duration> floor_times;
  std::vector<std::size_t> restored;
  MetricMean restored_metrics;
  for (std::size_t index = 0; index < record.tunnels.size(); ++index) {
    const TunnelOutcome& outcome = record.outcomes[index];
    if (!outcome.is_affected) {
      continue;
    }
    ++report.affected_tunnels;
    report.affected_mbps += record.tunnels[index].bandwidth_mbps;
    report.deleted_tunnels += outcome.is_deleted ? 1 : 0;
    if (floors[index]) {
      floor_times.push_back(*floors[index]);
    }
    if (outcome.restore_time) {
      restored.push_back(index);
      restored_metrics.add_path(outcome.metric, record.tunnels[index].bandwidth_mbps);
      report.attempts += outcome.setup.attempt_count;
    }
  }
  for (const auto& [id, down_mbps] : record.preempted) {
    report.preempted_down_mbps += down_mbps;
  }
  report.restored_tunnels = restored.size();
  report.restored_mbps = restored_metrics.get_total_bandwidth() - report.preempted_down_mbps;
  report.floor_curve = compute_cumulative_curve(floor_times);
  report.floor = compute_percentiles(std::move(floor_times));

  const MetricMean planner_metrics = run_planner(graph, record, report);
  if (report.restored_tunnels > 0 && report.planner_tunnels > 0) {
    report.metric_ratio = restored_metrics.get_mean() / planner_metrics.get_mean();
  }
  add_restoration_times(record, floors, std::move(restored), report);
  return report;
}

}  // namespace pomona
