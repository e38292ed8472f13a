#include <cmath>
#include <nlohmann/json.hpp>

#include "testbed/driver/report.h"

namespace pomona {
namespace {

using Document = nlohmann::ordered_json;

double round_to_thousandths(double value) {
  return std::round(value * 1000) / 1000;
}

// A resource of which nothing was used was not measured.
Document encode_measurement(double value) {
  return value > 0 ? Document(round_to_thousandths(value)) : Document();
}

Document encode_time(std::optional<Duration> duration) {
  return duration ? Document(to_milliseconds(*duration)) : Document();
}

Document encode_ratio(Duration numerator, Duration denominator) {
  return denominator > Duration::zero()
             ? Document(round_to_thousandths(to_seconds(numerator) / to_seconds(denominator)))
             : Document();
}

Document encode_ratio(std::optional<double> ratio) {
  return ratio ? Document(round_to_thousandths(*ratio)) : Document();
}

template <typename Item, typename Encoder>
Document encode_list(const std::vector<Item>& items, Encoder encode_item) {
  Document list = Document::array();
  for (const Item& item : items) {
    list.push_back(encode_item(item));
  }
  return list;
}

Document encode_examples(const std::vector<std::string>& messages) {
  constexpr std::ptrdiff_t kMaxExamples = 20;
  return std::vector(messages.begin(), messages.begin() + std::min(kMaxExamples, std::ssize(messages)));
}

Document encode_percentiles(const Percentiles& value) {
  return {{"p50", encode_time(value.p50)}, {"p99", encode_time(value.p99)}, {"max", encode_time(value.max)}};
}

Document encode_requests(const RequestReport& requests) {
  return {{"sent", requests.sent},
          {"acknowledged", requests.acknowledged},
          {"refused", requests.refused},
          {"failed", requests.failed},
          {"repeated", requests.retries},
          {"latency_ms", encode_percentiles(requests.latency)},
          {"refusal_latency_ms", encode_percentiles(requests.refusal_latency)},
          {"errors", requests.errors}};
}

Document encode_counter(const CounterDelta& cost, const std::string& name) {
  const auto match = cost.counters.find(name);
  return match == cost.counters.end() ? Document() : Document(match->second);
}

Document encode_cost(const CounterDelta& cost) {
  return {{"window_ms", encode_time(cost.window)}, {"counters", cost.counters}};
}

Document encode_hosts(const HostCompletions& hosts) {
  Document document = Document::object();
  for (const auto& [host, completion] : hosts) {
    document[host] = {{"tunnels", completion.tunnel_count}, {"last_ms", encode_time(completion.last)}};
  }
  return document;
}

Document encode_churn(const ChurnReport& churn) {
  Document document = encode_requests(churn.requests);
  document["over_round_trip_ms"] = encode_percentiles(churn.over_round_trip);
  document["during_cuts"] = encode_requests(churn.during_cuts);
  document["undisturbed"] = encode_requests(churn.undisturbed);
  return document;
}

Document encode_burst(const BurstReport& burst) {
  Document document{{"at_ms", encode_time(burst.at)}};
  document.update(encode_requests(burst.requests));
  document.update({{"duration_ms", encode_time(burst.duration)},
                   {"send_ms", encode_time(burst.send_time)},
                   {"flood_frames", encode_counter(burst.cost, "flood_frames")},
                   {"record_copies", encode_counter(burst.cost, "record_copies")},
                   {"hosts", encode_hosts(burst.hosts)},
                   {"cost", encode_cost(burst.cost)}});
  return document;
}

Document encode_breakdown(const RestorationBreakdown& breakdown) {
  return {{"tunnels", breakdown.tunnel_count},
          {"notice_ms", encode_time(breakdown.notice)},
          {"queueing_ms", encode_time(breakdown.queueing)},
          {"retrying_ms", encode_time(breakdown.retrying)},
          {"signaling_ms", encode_time(breakdown.signaling)},
          {"floor_ms", encode_time(breakdown.floor)},
          {"attempts", round_to_thousandths(breakdown.attempts)},
          {"searches", round_to_thousandths(breakdown.searches)},
          {"detours", round_to_thousandths(breakdown.detours)},
          {"plan_share", round_to_thousandths(breakdown.plan_share)}};
}

Document encode_curve(const std::vector<CurvePoint>& curve) {
  return {{"ms", encode_list(curve, [](const CurvePoint& point) { return encode_time(point.time); })},
          {"tunnels", encode_list(curve, [](const CurvePoint& point) { return point.count; })}};
}

Document encode_cut(const CutReport& cut) {
  Document restore = encode_percentiles(cut.restore);
  restore["weighted_p99"] = encode_time(cut.weighted_p99);
  return {{"at_ms", encode_time(cut.at)},
          {"target", cut.target},
          {"mode", cut.mode},
          {"links", cut.link_count},
          {"affected_tunnels", cut.affected_tunnels},
          {"affected_mbps", cut.affected_mbps},
          {"restored_tunnels", cut.restored_tunnels},
          {"restored_mbps", cut.restored_mbps},
          {"planner_tunnels", cut.planner_tunnels},
          {"planner_mbps", cut.planner_mbps},
          {"deleted_tunnels", cut.deleted_tunnels},
          {"preempted_tunnels", cut.victims.tunnel_count},
          {"preempted_down_mbps", cut.victims.down_mbps},
          {"preempted_outage_ms", encode_percentiles(cut.victims.outage)},
          {"request_victim_tunnels", cut.request_victims.tunnel_count},
          {"request_victim_down_mbps", cut.request_victims.down_mbps},
          {"request_victim_outage_ms", encode_percentiles(cut.request_victims.outage)},
          {"bandwidth_ratio", encode_ratio(cut.bandwidth_ratio)},
          {"bandwidth_restored_ms", encode_time(cut.bandwidth_restored)},
          {"restore_ms", restore},
          {"floor_ms", encode_percentiles(cut.floor)},
          {"standby",
           {{"tunnels", cut.standby.tunnel_count},
            {"restore_ms", encode_percentiles(cut.standby.restore)},
            {"over_notice_ms", encode_percentiles(cut.standby.over_notice)},
            {"others_restore_ms", encode_percentiles(cut.standby.others_restore)}}},
          {"floor_ratio", encode_ratio(cut.restore.p99, cut.floor.p99)},
          {"metric_ratio", encode_ratio(cut.metric_ratio)},
          {"settled_metric_ratio", encode_ratio(cut.settled_metric_ratio)},
          {"return_ratio", encode_ratio(cut.return_ratio)},
          {"short_path_ratio", encode_ratio(cut.short_path_ratio)},
          {"requests", encode_requests(cut.requests)},
          {"attempts", cut.attempts},
          {"routes_converged_ms", encode_time(cut.routes_converged)},
          {"has_event_gaps", cut.has_event_gaps},
          {"all_restored", encode_breakdown(cut.all_restored)},
          {"slowest_percent", encode_breakdown(cut.slowest_percent)},
          {"hosts", encode_hosts(cut.hosts)},
          {"cost", encode_cost(cut.cost)},
          {"restored_curve", encode_curve(cut.restored_curve)},
          {"floor_curve", encode_curve(cut.floor_curve)}};
}

Document encode_episode(const CongestionEpisode& episode) {
  return {{"at_ms", encode_time(episode.at)},
          {"congested_directions", episode.congested_directions},
          {"excess_mbps", episode.excess_mbps},
          {"relief_ms", encode_time(episode.relief)},
          {"excess_after_1s_mbps", episode.excess_after_1s_mbps},
          {"remaining_excess_mbps", episode.remaining_excess_mbps},
          {"moves", episode.moves},
          {"moved_mbps", episode.moved_mbps},
          {"last_move_ms", encode_time(episode.last_move)},
          {"down_tunnels", episode.down_tunnels},
          {"planner_removed_mbps", episode.planner_removed_mbps},
          {"planner_moves", episode.planner_moves},
          {"planner_moved_mbps", episode.planner_moved_mbps}};
}

Document encode_congestion(const CongestionReport& congestion) {
  return {{"moves", congestion.moves},
          {"moved_mbps", congestion.moved_mbps},
          {"return_moves", congestion.return_moves},
          {"drain_moves", congestion.drain_moves},
          {"max_moves_per_tunnel", congestion.max_moves_per_tunnel},
          {"max_moves_under_load", congestion.max_moves_under_load},
          {"remaining_excess_mbps", congestion.remaining_excess_mbps},
          {"episodes", encode_list(congestion.episodes, encode_episode)}};
}

Document encode_drain(const DrainReport& report) {
  return {{"at_ms", encode_time(report.at)},
          {"kind", get_enum_name(report.drain.kind)},
          {"target", report.drain.name},
          {"links", report.link_count},
          {"affected_tunnels", report.affected_tunnels},
          {"remaining_tunnels", report.remaining_tunnels},
          {"duration_ms", encode_time(report.duration)},
          {"down_tunnels", report.down_tunnels}};
}

Document encode_sample(const ResourceSample& sample) {
  return {{"at_ms", encode_time(sample.at)},
          {"cpu_s", encode_measurement(to_seconds(sample.cpu_time))},
          {"pss_mb_per_router", encode_measurement(sample.pss_mb_per_router)},
          {"disk_mb_per_router", encode_measurement(sample.disk_mb_per_router)},
          {"requests", encode_requests(sample.requests)}};
}

Document encode_observation(const ObservationReport& observation) {
  return {{"events", observation.event_count},
          {"missed_events", observation.missed_event_count},
          {"gaps", observation.gap_count},
          {"max_issue_lag_ms", encode_time(observation.max_issue_lag)},
          {"max_client_delay_ms", encode_time(observation.max_client_delay)},
          {"max_cut_ms", encode_time(observation.max_cut_time)},
          {"max_process_action_ms", encode_time(observation.max_process_action_time)},
          {"unarmed_failures", observation.unarmed_failure_count}};
}

Document encode_violation(const ReportedViolation& violation) {
  return {
      {"promise", violation.promise}, {"message", violation.message}, {"at_ms", encode_time(violation.at)}};
}

}  // namespace

std::string format_report_json(const Report& report) {
  Document initial = encode_requests(report.initial);
  initial["retries"] = report.initial_retries;
  initial["at_ms"] = encode_time(report.initial_at);
  initial["duration_ms"] = encode_time(report.initial_duration);
  initial["hosts"] = encode_hosts(report.initial_hosts);
  initial["cpu_s"] = encode_measurement(to_seconds(report.initial_cpu_time));
  const Document document{{"workload", report.workload},
                          {"testbed", report.is_simulated ? "sim" : "lab"},
                          {"routers", report.routers},
                          {"links", report.links},
                          {"cores", report.cores},
                          {"time_0_unix_us", report.origin.time_since_epoch().count()},
                          {"initial", initial},
                          {"churn", encode_churn(report.churn)},
                          {"bursts", encode_list(report.bursts, encode_burst)},
                          {"cuts", encode_list(report.cuts, encode_cut)},
                          {"congestion", encode_congestion(report.congestion)},
                          {"drains", encode_list(report.drains, encode_drain)},
                          {"converged_ms", encode_time(report.converged)},
                          {"settled_ms", encode_time(report.settled)},
                          {"up_tunnels", report.up_tunnels},
                          {"down_tunnels", report.down_tunnels},
                          {"tunnel_outages", report.tunnel_outages},
                          {"unexpected_adjacency_losses", report.unexpected_adjacency_losses.size()},
                          {"earlier_adjacency_losses", report.earlier_adjacency_losses},
                          {"adjacency_loss_examples", encode_examples(report.unexpected_adjacency_losses)},
                          {"needless_refusals", report.needless_refusals.size()},
                          {"needless_refusal_examples", encode_examples(report.needless_refusals)},
                          {"alarms", report.alarms},
                          {"cpu_s", encode_measurement(to_seconds(report.cpu_time))},
                          {"pss_mb_per_router", encode_measurement(report.pss_mb_per_router)},
                          {"counters", report.counters},
                          {"time_series", encode_list(report.time_series, encode_sample)},
                          {"observation", encode_observation(report.observation)},
                          {"violation_count", report.violation_count},
                          {"violations", encode_list(report.violations, encode_violation)}};
  return document.dump(2, ' ', false, Document::error_handler_t::replace) + "\n";
}

}  // namespace pomona
