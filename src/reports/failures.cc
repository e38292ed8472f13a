#include "reports/failures.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <utility>

#include "core/model/evidence_limits.h"

namespace pomona {
namespace {

// The routers of one failure bound its time by their last keepalives, which are this far apart.
constexpr Duration kMaxStartGap = std::chrono::milliseconds(300);
// A head-end may date its own failure by its heartbeats, and so differ from the others by this much.
constexpr Duration kMaxHeadEndOffset = std::chrono::milliseconds(5500);
constexpr std::size_t kMaxCurvePointCount = 64;

// Expired evidence is usually the first notice of a failed link.
std::string_view get_failure_cause(const OutageView& outage) {
  return outage.cause == "unconfirmed" ? std::string_view("link_failure") : outage.cause;
}

bool contains_any(const std::set<std::string>& names, const std::vector<std::string>& candidates) {
  return std::ranges::any_of(candidates, [&](const std::string& name) { return names.contains(name); });
}

// The outages of one tunnel in one failure.
struct TunnelDowntime {
  enum class Outcome : std::uint8_t { kRestored, kDown, kDeleted };

  Outcome outcome = Outcome::kRestored;
  Duration duration{};
  Mbps bandwidth_mbps = 0;

  auto operator<=>(const TunnelDowntime&) const = default;
};

// `restored` is ordered by the durations.
Json compute_curve(std::span<const TunnelDowntime> restored, std::size_t tunnel_count, Mbps down_mbps) {
  Json curve =
      Json::array({{{"elapsed_us", 0}, {"down_tunnel_count", tunnel_count}, {"down_mbps", down_mbps}}});
  for (std::size_t count = 1; count <= restored.size(); ++count) {
    down_mbps -= restored[count - 1].bandwidth_mbps;
    if (count * kMaxCurvePointCount / restored.size() !=
        (count - 1) * kMaxCurvePointCount / restored.size()) {
      curve.push_back({{"elapsed_us", restored[count - 1].duration.count()},
                       {"down_tunnel_count", tunnel_count - count},
                       {"down_mbps", down_mbps}});
    }
  }
  return curve;
}

}  // namespace

bool FailureSummarizer::Failure::is_joinable(const OutageView& outage) const {
  if (cause != get_failure_cause(outage) || outage.start - start > kFailureReportDeadline) {
    return false;
  }
  const bool is_close = outage.start - last_start <= kMaxStartGap;
  // One link of a conduit may be dated by its last keepalive, and the others by their loss of signal.
  return links.empty() || outage.links.empty()
             ? is_close
             : shares_element(outage) && (is_close || outage.start < first_end);
}

// Routers that fail together are one failure, such as that of a site.
bool FailureSummarizer::Failure::shares_element(const OutageView& outage) const {
  return contains_any(links, outage.links) ||
         (routers.empty() ? contains_any(srlgs, outage.srlgs) : !outage.routers.empty());
}

void FailureSummarizer::Failure::add_outage(OutageView outage) {
  if (links.empty()) {
    srlgs.insert(outage.srlgs.begin(), outage.srlgs.end());
  } else if (!outage.links.empty()) {
    std::erase_if(srlgs,
                  [&](const std::string& srlg) { return std::ranges::count(outage.srlgs, srlg) == 0; });
  }
  links.insert(outage.links.begin(), outage.links.end());
  routers.insert(outage.routers.begin(), outage.routers.end());
  last_start = std::max(last_start, outage.start);
  first_end = std::min(first_end, outage.end.value_or(UnixTime::max()));
  outages.push_back(std::move(outage));
}

Json FailureSummarizer::Failure::summarize_outages() const {
  using Outcome = TunnelDowntime::Outcome;
  std::map<std::pair<std::string_view, std::string_view>, TunnelDowntime> downtimes_by_tunnel;
  std::set<std::string> head_ends;
  UnixTime end = start;
  for (const OutageView& outage : outages) {
    TunnelDowntime& downtime = downtimes_by_tunnel[{outage.head_end, outage.name}];
    downtime.outcome = std::max(downtime.outcome, !outage.end                 ? Outcome::kDown
                                                  : outage.ends_with_deletion ? Outcome::kDeleted
                                                                              : Outcome::kRestored);
    downtime.duration += std::max(outage.end.value_or(start) - std::max(outage.start, start), Duration{});
    downtime.bandwidth_mbps = std::max(downtime.bandwidth_mbps, outage.bandwidth_mbps);
    end = std::max(end, outage.end.value_or(UnixTime::max()));
    head_ends.insert(outage.head_end);
  }
  std::vector<TunnelDowntime> downtimes;
  Mbps bandwidth_mbps = 0;
  for (const auto& [tunnel, downtime] : downtimes_by_tunnel) {
    downtimes.push_back(downtime);
    bandwidth_mbps += downtime.bandwidth_mbps;
  }
  std::ranges::sort(downtimes);
  const auto count_tunnels = [&](Outcome outcome) {
    return static_cast<std::size_t>(std::ranges::count(downtimes, outcome, &TunnelDowntime::outcome));
  };
  const std::span restored(downtimes.data(), count_tunnels(Outcome::kRestored));
  const std::size_t down_count = count_tunnels(Outcome::kDown);
  const auto encode_percentile = [&](std::size_t percent) {
    const std::size_t rank = (((restored.size() + down_count) * percent) + 99) / 100;
    return rank == 0 || rank > restored.size() ? Json() : Json(restored[rank - 1].duration.count());
  };
  return {{"start_unix_us", start.time_since_epoch().count()},
          {"end_unix_us", down_count > 0 ? Json() : Json(end.time_since_epoch().count())},
          {"cause", links.empty() ? outages.front().cause : "link_failure"},
          {"links", links},
          {"srlgs", routers.empty() ? Json(srlgs) : Json::array()},
          {"routers", routers},
          {"head_ends", head_ends},
          {"tunnel_count", downtimes.size()},
          {"bandwidth_mbps", bandwidth_mbps},
          {"down_tunnel_count", down_count},
          {"deleted_tunnel_count", count_tunnels(Outcome::kDeleted)},
          {"median_us", encode_percentile(50)},
          {"p99_us", encode_percentile(99)},
          {"curve", compute_curve(restored, downtimes.size(), bandwidth_mbps)}};
}

void FailureSummarizer::add_outage(OutageView outage) {
  finish_failures_before(outage.start - kMaxHeadEndOffset - (2 * kFailureReportDeadline));
  auto failure = std::find_if(failures_.rbegin(), failures_.rend(),
                              [&](const Failure& candidate) { return candidate.is_joinable(outage); });
  if (failure == failures_.rend()) {
    failures_.push_back({std::string(get_failure_cause(outage)), outage.start});
    failure = failures_.rbegin();
  }
  failure->add_outage(std::move(outage));
}

// A dead router's own tunnels belong to the nearest failure of that router which other head-ends have seen.
void FailureSummarizer::move_own_outages(Failure& own, const std::function<bool(const Failure&)>& is_final) {
  for (OutageView& outage : std::exchange(own.outages, {})) {
    const auto measure_offset = [&](const Failure& other) {
      return other.routers.contains(outage.head_end) ? std::chrono::abs(other.start - outage.start)
                                                     : Duration::max();
    };
    Failure& nearest = *std::ranges::min_element(failures_, {}, measure_offset);
    (measure_offset(nearest) <= kMaxHeadEndOffset && is_final(nearest) ? nearest : own)
        .outages.push_back(std::move(outage));
  }
}

void FailureSummarizer::finish_failures_before(UnixTime time) {
  for (; !failures_.empty() && failures_.front().start < time; failures_.pop_front()) {
    Failure& oldest = failures_.front();
    for (Failure& own : failures_) {
      if (own.cause == "head_end_down" && (&own == &oldest || !oldest.routers.empty())) {
        move_own_outages(own, [&](const Failure& nearest) { return &own == &oldest || &nearest == &oldest; });
      }
    }
    if (!oldest.outages.empty()) {
      handle_failure_(oldest.summarize_outages());
    }
  }
}

Json summarize_failures(std::vector<OutageView> outages) {
  Json failures = Json::array();
  FailureSummarizer summarizer([&](Json failure) { failures.push_back(std::move(failure)); });
  std::ranges::stable_sort(outages, {}, &OutageView::start);
  for (OutageView& outage : outages) {
    summarizer.add_outage(std::move(outage));
  }
  summarizer.finish_failures();
  return failures;
}

}  // namespace pomona
