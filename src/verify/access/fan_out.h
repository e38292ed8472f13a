// Sends one query to many routers.
#pragma once

#include <span>

#include "verify/access/router_access.h"

namespace pomona {

template <typename View>
using Query = void (RouterAccess::*)(const std::string&, QueryHandler<View>);

// Bounds the sockets, and the memory for answers in transit, of one fan-out.
inline constexpr std::size_t kMaxConcurrentQueries = 64;

// Runs the event loop until each of `routers` has answered or failed. The results are in the order of
// `routers`.
template <typename View>
std::vector<QueryResult<View>> query_routers(RouterAccess& access, Query<View> query,
                                             std::span<const std::string> routers) {
  std::vector<QueryResult<View>> results(routers.size());
  std::size_t pending_count = 0;
  for (std::size_t index = 0; index < routers.size(); ++index) {
    ++pending_count;
    (access.*query)(routers[index], [&results, &pending_count, index](QueryResult<View> result) {
      results[index] = std::move(result);
      --pending_count;
    });
    run_until_done(access, [&] { return pending_count < kMaxConcurrentQueries; });
  }
  run_until_done(access, [&] { return pending_count == 0; });
  return results;
}

}  // namespace pomona
