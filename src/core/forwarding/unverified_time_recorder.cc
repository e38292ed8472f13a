#include "core/forwarding/unverified_time_recorder.h"

#include <algorithm>
#include <ranges>

namespace pomona {
namespace {

// Longer than the router of a switch takes to notice a gap, and the host to ask for the next batch.
constexpr Duration kPastRouteRetentionTime = kSwitchLeaseTime;

}  // namespace

void UnverifiedTimeRecorder::record_route(TunnelId id, const std::string& name, const Route& route,
                                          Instant now) {
  if (const auto current = current_routes_.find(id); current != current_routes_.end()) {
    if (current->second.route == route) {
      return;
    }
    RoutePeriod& past = past_routes_.emplace_back(std::move(current->second));
    past.end = now.wall;
    past.expiry = now.monotonic + kPastRouteRetentionTime;
    past.is_changed = true;
    current_routes_.erase(current);
  }
  if (!route.empty()) {
    current_routes_.emplace(id, RoutePeriod{name, route, now.wall});
  }
  for (; !past_routes_.empty() && past_routes_.front().expiry < now.monotonic; past_routes_.pop_front()) {
    has_lost_route_end_ |= past_routes_.front().is_changed;
  }
  has_changed_route_ = true;
}

// Without an earlier route, the tunnel's outage covers that time.
void UnverifiedTimeRecorder::record_withheld_prefixes(UnverifiedPeriod period) {
  if (!current_routes_.empty() || !past_routes_.empty()) {
    withheld_periods_.push_back(std::move(period));
  }
}

void UnverifiedTimeRecorder::fill_batch(const SwitchGaps& gaps, OutageBatch& batch) {
  std::ranges::move(std::exchange(withheld_periods_, {}), std::back_inserter(batch.unverified_periods));
  const bool includes_all = std::exchange(has_lost_route_end_, false) || batch.session || gaps != gaps_;
  if (!std::exchange(has_changed_route_, false) && !includes_all) {
    return;
  }
  if (includes_all) {
    batch.ends_unverified_periods = true;
    gaps_ = gaps;
    gaps_time_ = batch.now.wall;
  }
  const auto append_periods = [&](RoutePeriod& period) {
    if (!std::exchange(period.is_changed, false) && !includes_all) {
      return;
    }
    for (const auto& [router, advertised] : gaps_) {
      // The gap has begun, whatever its router's clock says.
      const UnixTime start = std::max(period.start, std::min(advertised.gap.start, gaps_time_));
      const UnixTime end = std::min(period.end, advertised.gap.end);
      // The end of an open period is needed even if the clock has stepped back.
      if ((start < end || (advertised.gap.is_open() && !includes_all)) &&
          std::ranges::find_first_of(period.route, advertised.links) != period.route.end()) {
        batch.unverified_periods.push_back({period.name, router, start, std::max(start, end)});
      }
    }
  };
  std::ranges::for_each(past_routes_, append_periods);
  std::ranges::for_each(current_routes_ | std::views::values, append_periods);
}

}  // namespace pomona
