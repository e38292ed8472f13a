// Read access to the routers of a network, and the event loop on which the answers arrive.
//
// Everything runs on the caller's thread. A call that takes a handler returns at once, and the handler runs
// exactly once, inside a later run_until. A handler may start further calls, but must not call run_until.
// A router that is dead, or does not answer within the implementation's timeout, yields kUnavailable.
#pragma once

#include <functional>

#include "core/model/commands.h"
#include "core/model/events.h"

namespace pomona {

template <typename View>
using QueryResult = tl::expected<View, CommandError>;

template <typename View>
using QueryHandler = std::function<void(QueryResult<View>)>;

class RouterAccess {
 public:
  RouterAccess() = default;
  virtual ~RouterAccess() = default;
  RouterAccess(const RouterAccess&) = delete;
  RouterAccess& operator=(const RouterAccess&) = delete;

  // The observer's clock. RecordedEvent::time is on this clock too, apart from the skew between machines.
  [[nodiscard]] virtual UnixTime get_time() const = 0;

  // Runs handlers until `is_done` holds or `deadline` has passed. It evaluates `is_done` on entry and after
  // each handler, and returns its last value.
  virtual bool run_until(UnixTime deadline, const std::function<bool()>& is_done) = 0;

  virtual void fetch_status(const std::string& router, QueryHandler<StatusView> handler) = 0;
  virtual void fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) = 0;
  virtual void fetch_tunnels(const std::string& router, QueryHandler<std::vector<TunnelView>> handler) = 0;
  virtual void fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) = 0;
  virtual void fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) = 0;

  // Fetches all buffered events of the router's current boot whose number exceeds `after_number`. Callers
  // never ask for an event twice, so an implementation may discard the events up to `after_number`.
  virtual void fetch_events(const std::string& router, std::uint64_t after_number,
                            QueryHandler<EventPage> handler) = 0;
};

// Runs handlers until `is_done` holds. It must depend only on outstanding handlers, which always run.
inline void run_until_done(RouterAccess& access, const std::function<bool()>& is_done) {
  while (!access.run_until(access.get_time() + std::chrono::seconds(1), is_done)) {
  }
}

inline void run_for(RouterAccess& access, Duration duration) {
  access.run_until(access.get_time() + duration, [] { return false; });
}

}  // namespace pomona
