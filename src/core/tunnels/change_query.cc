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
  return (change.before && matches_customer(customer, change.before->customer)) ||
         (change.after && matches_customer(customer, change.after->customer));
}

bool is_selected(const wire::SavedChange& change, const RecordQuery& query) {
  const UnixTime time = get_change_time(change);
  return time >= query.from && time < query.to &&
         (query.name.empty() || (query.name == change.name() && change.drain_kind().empty())) &&
         (query.customer.empty() || concerns_customer(make_change_view("", change), query.customer));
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

ChangeSelection select_changes(const std::string& router, ChangeSegments saved, const RecordQuery& query) {
  ChangeSelection selection;
  wire::SavedChanges segment;
  if (saved.has_dropped_segments && segment.ParseFromString(saved.segments.front()) &&
      !segment.changes().empty() && query.from <= get_change_time(segment.changes(0))) {
    selection.complete_since = get_change_time(segment.changes(0));
  }
  std::size_t remaining_count = query.limit == 0 ? SIZE_MAX : query.limit;
  for (std::string& bytes : saved.segments | std::views::reverse) {
    segment.ParseFromString(remaining_count > 0 ? bytes : "");
    for (int index = segment.changes_size() - 1; index >= 0; --index) {
      if (remaining_count > 0 && is_selected(segment.changes(index), query)) {
        --remaining_count;
      } else {
        segment.mutable_changes()->DeleteSubrange(index, 1);
      }
    }
    std::string selected_bytes = segment.changes().empty() ? "" : segment.SerializeAsString();
    bytes.swap(selected_bytes);
    selection.byte_count += bytes.size();
  }
  std::erase(saved.segments, "");
  selection.segment_count = saved.segments.size();
  selection.decode_segment = [router, segments = std::move(saved.segments)](std::size_t index) {
    std::vector<ChangeView> views;
    std::ranges::transform(decode_changes({{segments[index]}}), std::back_inserter(views),
                           std::bind_front(make_change_view, router));
    return views;
  };
  return selection;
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
