#include "core/tunnels/change_query.h"

#include <ranges>
#include <set>
#include <span>

#include "core/tunnels/saved_tunnel.h"
#include "core/wire/saved_requests.pb.h"

namespace pomona {
namespace {

UnixTime get_change_time(const wire::SavedChange& change) {
  return UnixTime(Duration(change.time_unix_us()));
}

ChangeView make_change_view(const std::string& router, const wire::SavedChange& change) {
  ChangeView view{.time = get_change_time(change),
                  .user = change.user(),
                  .head_end = router,
                  .name = change.name(),
                  .drain_kind = parse_enum<DrainKind>(change.drain_kind()),
                  .reason = change.reason()};
  if (view.drain_kind) {
    view.action = change.has_after() ? ChangeAction::kDrain : ChangeAction::kUndrain;
    return view;
  }
  view.action = !change.has_before() ? ChangeAction::kCreate
                : change.has_after() ? ChangeAction::kUpdate
                                     : ChangeAction::kDelete;
  view.before = change.has_before() ? decode_saved_tunnel(change.before()) : std::nullopt;
  view.after = change.has_after() ? decode_saved_tunnel(change.after()) : std::nullopt;
  return view;
}

bool concerns_customer(const ChangeView& change, const std::string& customer) {
  return customer.empty() || (change.before && matches_customer(customer, change.before->customer)) ||
         (change.after && matches_customer(customer, change.after->customer));
}

std::vector<wire::SavedChange> decode_changes(const ChangeSegments& saved) {
  std::vector<wire::SavedChange> changes;
  wire::SavedChanges segment;
  for (const std::string& bytes : saved.segments) {
    segment.ParseFromString(bytes);
    std::ranges::move(*segment.mutable_changes(), std::back_inserter(changes));
  }
  return changes;
}

ChangeTime decode_change_time(const wire::SavedChange& change) {
  constexpr std::int64_t kMaxMilliseconds = INT64_MAX / 4000;
  return {get_change_time(change), change.clock_id(),
          TimePoint(std::chrono::milliseconds(
              std::clamp(change.monotonic_time_ms(), -kMaxMilliseconds, kMaxMilliseconds)))};
}

// Returns the offset of the wall clock that dates all `times`, which have one monotonic clock. It is the
// latest one that keeps them within `bounds`, since a step is usually a correction.
Duration choose_clock_offset(std::span<const ChangeTime> times, UnixInterval bounds) {
  const auto get_offset = [](const ChangeTime& time) {
    return get_clock_offset({time.monotonic, time.wall});
  };
  for (const ChangeTime& time : times | std::views::reverse) {
    if (times.front().apply_offset(get_offset(time)) >= bounds.start &&
        times.back().apply_offset(get_offset(time)) <= bounds.end) {
      return get_offset(time);
    }
  }
  return get_offset(times.back());
}

// The changes of one monotonic clock get the intervals that it has measured.
void remove_clock_steps(std::span<ChangeTime> times, const OutageBatch& batch) {
  for (UnixTime earliest_time; !times.empty();) {
    const std::uint32_t clock_id = times.front().clock_id;
    const std::span boot_times(times.begin(), std::ranges::find_if(times, [&](const ChangeTime& time) {
                                 return time.clock_id != clock_id;
                               }));
    if (clock_id != 0) {
      const Duration offset = clock_id == batch.clock_id
                                  ? get_clock_offset(batch.now)
                                  : choose_clock_offset(boot_times, {earliest_time, batch.session->start});
      for (ChangeTime& time : boot_times) {
        time.wall = time.apply_offset(offset);
      }
    }
    earliest_time = boot_times.back().wall;
    times = times.subspan(boot_times.size());
  }
}

}  // namespace

ChangeList select_changes(const std::string& router, const ChangeSegments& saved, const RecordQuery& query) {
  ChangeList list;
  bool follows_dropped_changes = saved.has_dropped_segments;
  wire::SavedChanges segment;
  for (const std::string& bytes : saved.segments) {
    segment.ParseFromString(bytes);
    for (const wire::SavedChange& change : segment.changes()) {
      const UnixTime time = get_change_time(change);
      if (std::exchange(follows_dropped_changes, false) && query.from <= time) {
        list.complete_since = time;
      }
      if (time < query.from || time >= query.to ||
          (!query.name.empty() && (query.name != change.name() || !change.drain_kind().empty()))) {
        continue;
      }
      if (ChangeView view = make_change_view(router, change); concerns_customer(view, query.customer)) {
        list.changes.push_back(std::move(view));
      }
    }
  }
  if (query.limit != 0 && list.changes.size() > query.limit) {
    list.changes.erase(list.changes.begin(), list.changes.end() - static_cast<std::ptrdiff_t>(query.limit));
  }
  return list;
}

void add_saved_changes(OutageBatch& batch, const ChangeSegments& saved) {
  OutageSession& session = *batch.session;
  using Kind = TunnelPeriodUpdate::Kind;
  const auto decode_customer = [](const std::string& bytes) {
    return decode_saved_tunnel(bytes).value_or(TunnelSpec()).customer;
  };
  const std::vector<wire::SavedChange> changes = decode_changes(saved);
  std::vector<ChangeTime> times;
  std::ranges::transform(changes, std::back_inserter(times), decode_change_time);
  remove_clock_steps(times, batch);
  std::set<std::string> names;
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const wire::SavedChange& change = changes[index];
    const ChangeTime& time = times[index];
    // Without a clock ID, a time after the present is from before a step of the clock.
    if (time.clock_id == batch.clock_id && time.wall >= session.start && time.wall <= batch.now.wall) {
      continue;  // The session's own.
    }
    session.last_change_time = time;
    const std::string old_customer = decode_customer(change.before());
    std::string customer = decode_customer(change.after());
    if (!change.drain_kind().empty() ||
        (change.has_before() && change.has_after() && customer == old_customer)) {
      continue;
    }
    if (names.insert(change.name()).second && change.has_before()) {
      session.saved_periods.push_back(
          {Kind::kLoaded, change.name(), old_customer, time, get_change_time(change)});
    }
    const Kind start_kind = change.is_restore() ? Kind::kRestored : Kind::kStarted;
    session.saved_periods.push_back({change.has_after() ? start_kind : Kind::kEnded, change.name(),
                                     std::move(customer), time, get_change_time(change)});
  }
}

}  // namespace pomona
