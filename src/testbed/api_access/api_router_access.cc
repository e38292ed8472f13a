#include "testbed/api_access/api_router_access.h"

#include <utility>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>

namespace pomona {

tl::expected<ApiSession, std::string> create_api_session(const Inventory& inventory,
                                                         const ClientOptions& options) {
  auto io = std::make_shared<boost::asio::io_context>();
  return ApiClient::create(*io, inventory, options).map([&](std::unique_ptr<ApiClient> client) {
    return ApiSession{io, std::move(client)};
  });
}

UnixTime ApiRouterAccess::get_time() const {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now());
}

bool ApiRouterAccess::run_until(UnixTime deadline, const std::function<bool()>& is_done) {
  // Without outstanding work the loop would return at once, instead of waiting for the deadline.
  const auto work = boost::asio::make_work_guard(*session_.io);
  session_.io->restart();
  while (!is_done()) {
    const Duration remaining = deadline - get_time();
    if (remaining <= Duration::zero()) {
      return false;
    }
    // `is_done` may depend on a signal.
    session_.io->run_one_for(std::min<Duration>(remaining, std::chrono::milliseconds(100)));
  }
  return true;
}

void ApiRouterAccess::fetch_status(const std::string& router, QueryHandler<StatusView> handler) {
  session_.client->send_call(router, make_status_call(), std::move(handler));
}

void ApiRouterAccess::fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) {
  session_.client->send_call(router, make_links_call(), std::move(handler));
}

void ApiRouterAccess::fetch_tunnels(const std::string& router,
                                    QueryHandler<std::vector<TunnelView>> handler) {
  session_.client->send_call(router, make_tunnels_call(), std::move(handler));
}

void ApiRouterAccess::fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) {
  session_.client->send_call(router, make_database_call(), std::move(handler));
}

void ApiRouterAccess::fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) {
  session_.client->send_call(router, make_routes_call(), std::move(handler));
}

void ApiRouterAccess::fetch_events(const std::string& router, std::uint64_t after_number,
                                   QueryHandler<EventPage> handler) {
  session_.client->send_call(router, make_events_call({.after = after_number}), std::move(handler));
}

}  // namespace pomona
