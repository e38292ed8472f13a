#include "reports/failures.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "core/model/evidence_limits.h"

namespace pomona {
namespace {

// The routers of one failure bound its time by their last keepalives, which are this far apart.
constexpr Duration kMaxStartGap = std::chrono::milliseconds(300);
constexpr std::size_t kMaxCurvePointCount = 64;

using OutageGroup = std::vector<const OutageView*>;

bool is_same_failure(const OutageGroup& group, const OutageView& outage) {
  return outage.start - group.back()->start <= kMaxStartGap &&
         outage.start - group.front()->start <= kFailureReportDeadline;
}

Json encode_end(const OutageView& outage, UnixTime origin) {
  return outage.end ? Json((*outage.end - origin).count()) : Json();
}

// `group` is ordered by the ends.
Json compute_curve(const OutageGroup& group, UnixTime start, Mbps down_mbps) {
  const auto ended_count = static_cast<std::size_t>(
      std::ranges::count_if(group, [](const OutageView* outage) { return outage->end.has_value(); }));
  Json curve =
      Json::array({{{"elapsed_us", 0}, {"down_tunnel_count", group.size()}, {"down_mbps", down_mbps}}});
  for (std::size_t count = 1; count <= ended_count; ++count) {
    down_mbps -= group[count - 1]->bandwidth_mbps;
    if (count * kMaxCurvePointCount / ended_count != (count - 1) * kMaxCurvePointCount / ended_count) {
      curve.push_back({{"elapsed_us", encode_end(*group[count - 1], start)},
                       {"down_tunnel_count", group.size() - count},
                       {"down_mbps", down_mbps}});
    }
  }
  return curve;
}

Json summarize_failure(OutageGroup& group) {
  const OutageView& first = *group.front();
  std::set<std::string> links;
  std::set<std::string> srlgs;
  std::set<std::string> head_ends;
  Mbps bandwidth_mbps = 0;
  for (const OutageView* outage : group) {
    if (links.empty()) {
      srlgs.insert(outage->srlgs.begin(), outage->srlgs.end());
    } else if (!outage->links.empty()) {
      std::erase_if(srlgs,
                    [&](const std::string& srlg) { return std::ranges::count(outage->srlgs, srlg) == 0; });
    }
    links.insert(outage->links.begin(), outage->links.end());
    head_ends.insert(outage->head_end);
    bandwidth_mbps += outage->bandwidth_mbps;
  }
  std::ranges::sort(group, {},
                    [](const OutageView* outage) { return outage->end.value_or(UnixTime::max()); });
  const auto encode_percentile = [&](std::size_t percent) {
    return encode_end(*group[((group.size() * percent) + 99) / 100 - 1], first.start);
  };
  Json curve = compute_curve(group, first.start, bandwidth_mbps);
  return {{"start_unix_us", first.start.time_since_epoch().count()},
          {"end_unix_us", encode_end(*group.back(), UnixTime())},
          {"cause", links.empty() ? first.cause : "link_failure"},
          {"links", links},
          {"srlgs", srlgs},
          {"head_ends", head_ends},
          {"tunnel_count", group.size()},
          {"bandwidth_mbps", bandwidth_mbps},
          {"down_tunnel_count", curve.back()["down_tunnel_count"]},
          {"median_us", encode_percentile(50)},
          {"p99_us", encode_percentile(99)},
          {"curve", std::move(curve)}};
}

}  // namespace

Json summarize_failures(std::span<const OutageView> outages) {
  OutageGroup sorted;
  std::ranges::transform(outages, std::back_inserter(sorted),
                         [](const OutageView& outage) { return &outage; });
  std::ranges::stable_sort(sorted, {}, &OutageView::start);
  std::vector<OutageGroup> groups;
  std::map<std::string_view, std::size_t> last_groups;  // By cause.
  for (const OutageView* outage : sorted) {
    // Expired evidence is usually the first notice of a failed link.
    const std::string_view cause =
        outage->cause == "unconfirmed" ? std::string_view("link_failure") : outage->cause;
    if (const auto last = last_groups.find(cause);
        last == last_groups.end() || !is_same_failure(groups[last->second], *outage)) {
      last_groups[cause] = groups.size();
      groups.emplace_back();
    }
    groups[last_groups.at(cause)].push_back(outage);
  }
  Json failures = Json::array();
  std::ranges::transform(groups, std::back_inserter(failures), summarize_failure);
  return failures;
}

}  // namespace pomona
