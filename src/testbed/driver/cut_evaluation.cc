#include "testbed/driver/cut_evaluation.h"

#include "verify/checks/priority_planner.h"

namespace pomona {
namespace {

using Floors = std::vector<std::optional<Duration>>;

constexpr Mbps kRestoredPercent = 97;
// Below this share of the affected bandwidth, a ratio to the planner's says little.
constexpr Mbps kMinPlannerPercent = 10;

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
    mean.detours += setup.detour_count;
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

// Where priorities force preemption, the routers must obey them, and may restore less than without it.
verify::RestorationPlan run_planner(const verify::NetworkGraph& graph, const CutRecord& record) {
  verify::RestorationPlan plain =
      verify::plan_by_priority(graph, record.tunnels, record.usage, /*may_preempt=*/false);
  if (std::ranges::all_of(plain.reroutes,
                          [](const verify::Reroute& reroute) { return reroute.path.has_value(); })) {
    return plain;
  }
  verify::RestorationPlan preempting =
      verify::plan_by_priority(graph, record.tunnels, record.usage, /*may_preempt=*/true);
  return preempting.net_mbps < plain.net_mbps ? preempting : plain;
}

// Compares the restored tunnels that the planner has placed too, and for which `get_metric` has a value.
std::optional<double> compute_metric_ratio(const verify::NetworkGraph& graph, const CutRecord& record,
                                           const verify::RestorationPlan& plan, const auto& get_metric) {
  double restored_metric_sum = 0;
  double planner_metric_sum = 0;
  for (const verify::Reroute& reroute : plan.reroutes) {
    const TunnelOutcome& outcome = record.outcomes[reroute.tunnel_index];
    const std::optional<std::uint64_t> metric = get_metric(outcome);
    if (reroute.path && outcome.restore_time && metric) {
      const auto weight = static_cast<double>(record.tunnels[reroute.tunnel_index].bandwidth_mbps);
      restored_metric_sum += weight * static_cast<double>(*metric);
      planner_metric_sum += weight * static_cast<double>(graph.compute_metric(*reroute.path));
    }
  }
  return planner_metric_sum > 0 ? std::optional(restored_metric_sum / planner_metric_sum) : std::nullopt;
}

void compare_with_planner(const verify::NetworkGraph& graph, const CutRecord& record, CutReport& report) {
  const verify::RestorationPlan plan = run_planner(graph, record);
  report.planner_tunnels = std::ranges::count_if(plan.reroutes, [&](const verify::Reroute& reroute) {
    return reroute.path && record.outcomes[reroute.tunnel_index].is_affected;
  });
  report.planner_mbps = plan.net_mbps;
  report.metric_ratio = compute_metric_ratio(graph, record, plan, std::mem_fn(&TunnelOutcome::metric));
  report.settled_metric_ratio =
      compute_metric_ratio(graph, record, plan, std::mem_fn(&TunnelOutcome::settled_metric));
  if (plan.net_mbps > 0 && 100 * plan.net_mbps >= kMinPlannerPercent * report.affected_mbps) {
    report.bandwidth_ratio = static_cast<double>(report.restored_mbps) / static_cast<double>(plan.net_mbps);
  }
}

std::optional<Duration> find_bandwidth_restored_time(const CutRecord& record, Mbps planner_mbps) {
  std::map<Duration, Mbps> changes{{Duration(), 0}};
  for (const auto& [elapsed, change_mbps] : record.net_changes) {
    changes[elapsed] += change_mbps;
  }
  std::optional<Duration> restored_since;
  Mbps net_mbps = 0;
  for (const auto& [elapsed, change_mbps] : changes) {
    net_mbps += change_mbps;
    const bool is_restored = 100 * net_mbps >= kRestoredPercent * planner_mbps;
    restored_since = is_restored ? std::optional(restored_since.value_or(elapsed)) : std::nullopt;
  }
  return restored_since;
}

VictimReport summarize_victims(const std::map<TunnelId, CutVictim>& victims) {
  VictimReport report{.tunnel_count = victims.size()};
  std::vector<Duration> outages;
  for (const auto& [id, victim] : victims) {
    report.down_mbps += victim.down_mbps;
    outages.push_back(victim.outage + verify::kRerouteDeadline -
                      victim.down_since.value_or(verify::kRerouteDeadline));
  }
  report.outage = compute_percentiles(std::move(outages));
  return report;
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
  if (report.planner_mbps > report.restored_mbps) {
    weighted_times.emplace_back(verify::kRerouteDeadline, report.planner_mbps - report.restored_mbps);
  }
  report.weighted_p99 = compute_weighted_p99(std::move(weighted_times));
  report.all_restored = compute_breakdown(record, floors, restored);
  report.slowest_percent =
      compute_breakdown(record, floors, std::span(restored).last((restored.size() + 99) / 100));
}

// The notice of a tunnel needs at least the delay from the nearest end of a failed link to its head-end.
void add_switch_times(const verify::NetworkGraph& graph, const CutRecord& record, bool has_link_delay,
                      CutReport& report) {
  const auto is_live = [&](verify::DirectionIndex direction) -> bool {
    return record.usage.is_live[verify::get_link_index(direction)];
  };
  std::vector<verify::RouterIndex> link_ends;
  for (const verify::LinkIndex link : record.failed_links) {
    link_ends.insert(link_ends.end(), {graph.get_direction(2 * link).from, graph.get_direction(2 * link).to});
  }
  const std::vector<std::int64_t> notice_us =
      compute_distances(graph, link_ends, verify::Weight::kDelayUs, is_live);
  std::vector<Duration> switch_times;
  std::vector<Duration> excess_times;
  std::vector<Duration> other_times;
  for (std::size_t index = 0; index < record.tunnels.size(); ++index) {
    const verify::RoutedTunnel& tunnel = record.tunnels[index];
    const TunnelOutcome& outcome = record.outcomes[index];
    if (!outcome.is_affected || outcome.is_deleted) {
      continue;
    }
    if (!tunnel.standby_path.empty() && std::ranges::all_of(tunnel.standby_path, is_live)) {
      switch_times.push_back(outcome.restore_time.value_or(verify::kRerouteDeadline));
      excess_times.push_back(switch_times.back() - Duration(has_link_delay ? notice_us[tunnel.head_end] : 0));
    } else if (outcome.restore_time) {
      other_times.push_back(*outcome.restore_time);
    }
  }
  report.standby = {switch_times.size(), compute_percentiles(switch_times),
                    compute_percentiles(std::move(excess_times)),
                    compute_percentiles(std::move(other_times))};
}

}  // namespace

CutReport evaluate_cut(const verify::NetworkGraph& graph, const CutRecord& record, bool has_link_delay) {
  CutReport report{.at = record.at,
                   .target = record.target,
                   .mode = record.mode,
                   .link_count = record.failed_links.size(),
                   .victims = summarize_victims(record.victims),
                   .request_victims = summarize_victims(record.request_victims),
                   .return_ratio = record.return_ratio,
                   .short_path_ratio = record.short_path_ratio,
                   .has_event_gaps = record.has_event_gaps};
  // The possible victims come last, and need no floor.
  const auto affected_count = static_cast<std::size_t>(
      std::find_if(record.outcomes.rbegin(), record.outcomes.rend(), std::mem_fn(&TunnelOutcome::is_affected))
          .base() -
      record.outcomes.begin());
  const Floors floors = has_link_delay
                            ? verify::compute_floors(graph, std::span(record.tunnels).first(affected_count),
                                                     record.usage.is_live, record.failed_links)
                            : Floors(record.tunnels.size());
  std::vector<Duration> floor_times;
  std::vector<std::size_t> restored;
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
      report.restored_mbps += record.tunnels[index].bandwidth_mbps;
      report.attempts += outcome.setup.attempt_count;
    }
  }
  report.restored_tunnels = restored.size();
  report.restored_mbps -= report.victims.down_mbps;
  report.floor_curve = compute_cumulative_curve(floor_times);
  report.floor = compute_percentiles(std::move(floor_times));

  compare_with_planner(graph, record, report);
  add_switch_times(graph, record, has_link_delay, report);
  report.bandwidth_restored = find_bandwidth_restored_time(record, report.planner_mbps);
  add_restoration_times(record, floors, std::move(restored), report);
  return report;
}

}  // namespace pomona
