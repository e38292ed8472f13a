#include "core/tunnels/change_query.h"

#include <set>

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
  std::set<std::string> names;
  wire::SavedChanges segment;
  for (const std::string& bytes : saved.segments) {
    segment.ParseFromString(bytes);
    for (const wire::SavedChange& change : segment.changes()) {
      const UnixTime time = get_change_time(change);
      if (time < session.start) {
        session.last_activity_time = std::max(session.last_activity_time, time);
      } else if (time <= batch.now.wall) {
        continue;  // The session's own. A later time is from before a step of the clock.
      }
      const std::string old_customer = decode_customer(change.before());
      std::string customer = decode_customer(change.after());
      if (!change.drain_kind().empty() ||
          (change.has_before() && change.has_after() && customer == old_customer)) {
        continue;
      }
      if (names.insert(change.name()).second && change.has_before()) {
        session.saved_periods.push_back({Kind::kLoaded, change.name(), old_customer, time});
      }
      session.saved_periods.push_back(
          {change.has_after() ? Kind::kStarted : Kind::kEnded, change.name(), std::move(customer), time});
    }
  }
}

}  // namespace pomona
