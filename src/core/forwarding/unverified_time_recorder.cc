#include "core/forwarding/unverified_time_recorder.h"

#include <algorithm>
#include <ranges>

#include "core/model/evidence_limits.h"
#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

// Longer than the router of a switch takes to notice a gap, and the host to ask for the next batch.
constexpr Duration kPastRouteRetentionTime = kSwitchLeaseTime;

// Keeps the sums of times that another process has sent from overflowing.
UnixTime clamp_gap_time(UnixTime time) {
  return std::clamp(time, UnixTime(), UnixTime(Duration(INT64_MAX / 8)));
}

}  // namespace

void UnverifiedTimeRecorder::record_route(TunnelId id, const std::string& name, const Route& route,
                                          UnixTime start) {
  follow_clock();
  const Instant now = context_.now;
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
    current_routes_.emplace(id, RoutePeriod{name, route, start});
  }
  for (; !past_routes_.empty() && past_routes_.front().expiry < now.monotonic; past_routes_.pop_front()) {
    has_lost_route_end_ |= past_routes_.front().is_changed;
  }
  has_changed_route_ = true;
}

// Without an earlier route, the tunnel's outage covers that time.
void UnverifiedTimeRecorder::record_withheld_prefixes(UnverifiedPeriod period) {
  follow_clock();
  if (!current_routes_.empty() || !past_routes_.empty()) {
    withheld_periods_.push_back(std::move(period));
  }
}

void UnverifiedTimeRecorder::follow_clock() {
  const Duration step = get_clock_offset(context_.now) - clock_offset_;
  if (std::chrono::abs(step) < kMinClockStep) {
    return;
  }
  clock_offset_ += step;
  last_batch_time_ += step;
  const auto shift_period = [step](auto& period) {
    period.start += step;
    period.end += period.end == UnixTime::max() ? Duration{} : step;
  };
  std::ranges::for_each(current_routes_ | std::views::values, shift_period);
  std::ranges::for_each(past_routes_, shift_period);
  std::ranges::for_each(withheld_periods_, shift_period);
  std::ranges::for_each(dated_gaps_ | std::views::values, shift_period, &DatedGap::time);
}

void UnverifiedTimeRecorder::date_gap(RouterId router, const SwitchGap& advertised) {
  const UnixTime now = context_.now.wall;
  const UnixTime start = clamp_gap_time(advertised.start);
  DatedGap& dated = dated_gaps_[router];
  const bool is_new =
      dated.advertised_start != advertised.start || (advertised.is_open() && !dated.time.is_open());
  if (is_new) {
    // The gap has begun, whatever its router's clock says.
    dated = {advertised.start, {std::min(start, now)}};
  }
  if (dated.time.is_open() && !advertised.is_open()) {
    const Duration length = std::max(clamp_gap_time(advertised.end) - start, Duration{});
    const UnixTime earliest_end = is_new ? UnixTime() : last_batch_time_ - kFailureReportDeadline;
    dated.time.end = std::min(std::max(dated.time.start + length, earliest_end), now);
    dated.time.start = std::min(dated.time.start, dated.time.end - length);
  }
}

void UnverifiedTimeRecorder::fill_batch(const SwitchGaps& gaps, OutageBatch& batch) {
  follow_clock();
  for (const auto& [router, advertised] : gaps) {
    date_gap(router, advertised.gap);
  }
  last_batch_time_ = batch.now.wall;
  std::ranges::move(std::exchange(withheld_periods_, {}), std::back_inserter(batch.unverified_periods));
  const bool includes_all = std::exchange(has_lost_route_end_, false) || batch.session || gaps != gaps_;
  if (!std::exchange(has_changed_route_, false) && !includes_all) {
    return;
  }
  if (includes_all) {
    batch.ends_unverified_periods = true;
    gaps_ = gaps;
  }
  const auto append_periods = [&](RoutePeriod& period) {
    if (!std::exchange(period.is_changed, false) && !includes_all) {
      return;
    }
    for (const auto& [router, advertised] : gaps_) {
      const SwitchGap& gap = dated_gaps_.at(router).time;
      const UnixTime start = std::max(period.start, gap.start);
      const UnixTime end = std::min(period.end, gap.end);
      // The end of an open period is needed even if the clock has stepped back.
      if ((start < end || (gap.is_open() && !includes_all)) &&
          std::ranges::find_first_of(period.route, advertised.links) != period.route.end()) {
        batch.unverified_periods.push_back({period.name, router, start, std::max(start, end)});
      }
    }
  };
  std::ranges::for_each(past_routes_, append_periods);
  std::ranges::for_each(current_routes_ | std::views::values, append_periods);
}

void UnverifiedTimeRecorder::export_state(wire::Handover& handover) const {
  if (dated_gaps_.empty() && (past_routes_.empty() || past_routes_.back().expiry < context_.now.monotonic)) {
    return;
  }
  wire::HandoverUnverifiedTime& state = *handover.mutable_unverified_time();
  const auto encode_period = [](const auto& period, auto& encoded) {
    encoded.set_start_unix_us(period.start.time_since_epoch().count());
    encoded.set_end_unix_us(period.end.time_since_epoch().count());
  };
  state.set_clock_offset_us(clock_offset_.count());
  for (const auto& [router, dated] : dated_gaps_) {
    wire::HandoverUnverifiedTime::Gap& encoded = *state.add_gaps();
    encoded.set_router(to_integer(router));
    encoded.set_advertised_start_unix_us(dated.advertised_start.time_since_epoch().count());
    encode_period(dated.time, encoded);
  }
  for (const RoutePeriod& past : past_routes_) {
    if (past.expiry >= context_.now.monotonic) {
      wire::HandoverUnverifiedTime::PastRoute& encoded = *state.add_past_routes();
      encoded.set_name(past.name);
      std::ranges::for_each(past.route, [&](LinkId link) { encoded.add_links(to_integer(link)); });
      encode_period(past, encoded);
    }
  }
}

void UnverifiedTimeRecorder::import_state(const wire::Handover& handover) {
  if (!handover.has_unverified_time()) {
    return;
  }
  const wire::HandoverUnverifiedTime& state = handover.unverified_time();
  const auto decode_period = [](const auto& encoded) {
    const UnixTime end{Duration(encoded.end_unix_us())};
    return SwitchGap{clamp_gap_time(UnixTime(Duration(encoded.start_unix_us()))),
                     end == UnixTime::max() ? end : clamp_gap_time(end)};
  };
  clock_offset_ = Duration(std::clamp(state.clock_offset_us(), INT64_MIN / 8, INT64_MAX / 8));
  for (const wire::HandoverUnverifiedTime::Gap& encoded : state.gaps()) {
    dated_gaps_[RouterId{encoded.router()}] = {UnixTime(Duration(encoded.advertised_start_unix_us())),
                                               decode_period(encoded)};
  }
  for (const wire::HandoverUnverifiedTime::PastRoute& encoded : state.past_routes()) {
    const auto [start, end] = decode_period(encoded);
    const TimePoint end_time(clamp_gap_time(end).time_since_epoch() - clock_offset_);
    RoutePeriod& past = past_routes_.emplace_back(
        RoutePeriod{encoded.name(), {}, start, end, end_time + kPastRouteRetentionTime});
    std::ranges::for_each(encoded.links(), [&](std::uint64_t link) { past.route.push_back(LinkId{link}); });
  }
}

}  // namespace pomona
