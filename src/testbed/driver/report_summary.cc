#include <fmt/core.h>

#include <span>

#include "testbed/driver/report.h"
#include "verify/checks/history.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxListedItems = 12;

std::string format_time(std::optional<Duration> duration) {
  return duration ? fmt::format("{:.1f} ms", to_milliseconds(*duration)) : "-";
}

std::string format_requests(const RequestReport& requests) {
  return fmt::format("{} sent, {} acknowledged, {} refused, {} failed; p50 {}, p99 {}", requests.sent,
                     requests.acknowledged, requests.refused, requests.failed,
                     format_time(requests.latency.p50), format_time(requests.latency.p99));
}

std::string format_burst(const BurstReport& burst) {
  std::string text =
      fmt::format("Burst at {:.1f} s: {}; done {} after the last request", to_seconds(burst.at),
                  format_requests(burst.requests), format_time(burst.duration));
  if (const auto frames = burst.cost.counters.find("flood_frames"); frames != burst.cost.counters.end()) {
    text += fmt::format(", {} flood frames", frames->second);
  }
  return text + "\n";
}

std::string format_cut(const CutReport& cut) {
  std::string text = fmt::format(
      "Cut at {:.1f} s, {} ({}): {} tunnels restored of {} restorable and {} affected", to_seconds(cut.at),
      cut.target, cut.mode, cut.restored_tunnels, cut.planner_tunnels, cut.affected_tunnels);
  text += cut.bandwidth_ratio
              ? fmt::format(", {:.1f}% of the planner's bandwidth", 100 * *cut.bandwidth_ratio)
              : fmt::format(", {:.1f} Gbit/s", static_cast<double>(cut.restored_mbps) / 1000);
  if (cut.bandwidth_ratio && cut.bandwidth_restored) {
    text += fmt::format(" (97% in {})", format_time(cut.bandwidth_restored));
  }
  const auto format_restore_time = [](Duration time) {
    return time < verify::kRerouteDeadline ? format_time(time) : "over 2,000 ms";
  };
  text += fmt::format("; p50 {}, p99 {}", format_restore_time(cut.restore.p50),
                      format_restore_time(cut.restore.p99));
  if (cut.floor.p99 > Duration::zero() && cut.restore.p99 < verify::kRerouteDeadline) {
    text += fmt::format(" = {:.2f}x the floor of {}", to_seconds(cut.restore.p99) / to_seconds(cut.floor.p99),
                        format_time(cut.floor.p99));
  }
  if (cut.victims.tunnel_count + cut.request_victims.tunnel_count > 0) {
    text += fmt::format("; {} victims, and {} of requests", cut.victims.tunnel_count,
                        cut.request_victims.tunnel_count);
  }
  return text + "\n";
}

std::string format_episode(const CongestionEpisode& episode) {
  return fmt::format(
      "Congestion at {:.1f} s: {} Mbit/s of excess on {} directions, {} left; relief in {}; {} moves of {} "
      "Mbit/s (planner: {}); {} tunnels went down\n",
      to_seconds(episode.at), episode.excess_mbps, episode.congested_directions,
      episode.remaining_excess_mbps, format_time(episode.relief), episode.moves, episode.moved_mbps,
      episode.planner_moved_mbps, episode.down_tunnels);
}

std::string format_drain(const DrainReport& report) {
  return fmt::format("Drain at {:.1f} s, {} {}: {} tunnels affected, {}; {} tunnels went down\n",
                     to_seconds(report.at), get_enum_name(report.drain.kind), report.drain.name,
                     report.affected_tunnels,
                     report.duration ? "all left in " + format_time(report.duration)
                                     : fmt::format("{} remained", report.remaining_tunnels),
                     report.down_tunnels);
}

std::string format_violation(const ReportedViolation& violation) {
  return fmt::format("  {}{}: {}\n", violation.promise,
                     violation.at ? fmt::format(" at {:.3f} s", to_seconds(*violation.at)) : "",
                     violation.message);
}

template <typename Item>
std::string format_list(const std::vector<Item>& items, std::string (*format_item)(const Item&)) {
  std::string text;
  for (const Item& item : std::span(items).first(std::min(items.size(), kMaxListedItems))) {
    text += format_item(item);
  }
  return items.size() > kMaxListedItems
             ? fmt::format("{}  (the report lists {} more)\n", text, items.size() - kMaxListedItems)
             : text;
}

}  // namespace

std::string format_report_summary(const Report& report) {
  std::string text = fmt::format(
      "{} routers, {} links, {}\n", report.routers, report.links,
      report.cores == 0 ? "simulated"
                        : fmt::format("{} {}cores", report.cores, report.is_simulated ? "simulated " : ""));
  text += fmt::format("Initial tunnels: {}\n", format_requests(report.initial));
  for (const auto& [code, count] : report.initial_retries) {
    text += fmt::format("  {} requests were repeated after the error {}\n", count, code);
  }
  text += fmt::format("Churn: {}\n", format_requests(report.churn.requests));
  text += format_list(report.bursts, format_burst);
  text += format_list(report.cuts, format_cut);
  text += format_list(report.congestion.episodes, format_episode);
  text += format_list(report.drains, format_drain);
  text += fmt::format("End: {} tunnels up, {} down; databases converged in {}\n", report.up_tunnels,
                      report.down_tunnels, format_time(report.converged));
  if (report.cpu_time > Duration::zero()) {
    text += fmt::format("Resources: {:.1f} s of CPU", to_seconds(report.cpu_time));
    text += report.pss_mb_per_router > 0
                ? fmt::format(", {:.1f} MB PSS per router\n", report.pss_mb_per_router)
                : "\n";
  }
  if (report.earlier_adjacency_losses > 0) {
    text += fmt::format("Before the run: {} adjacency ends were lost\n", report.earlier_adjacency_losses);
  }
  if (report.observation.gap_count > 0) {
    text += fmt::format("Not checked: {} events, lost in {} gaps\n", report.observation.missed_event_count,
                        report.observation.gap_count);
  }
  text += fmt::format("{} unexpected adjacency losses, {} needless refusals, {} violations\n",
                      report.unexpected_adjacency_losses.size(), report.needless_refusals.size(),
                      report.violation_count);
  return text + format_list(report.violations, format_violation);
}

}  // namespace pomona
