#include "verify/api_access/api_router_access.h"

#include <utility>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace pomona {
namespace {

constexpr std::size_t kDecoderThreadCount = 4;
// A smaller answer decodes in about the time that two thread switches take.
constexpr std::size_t kMaxInlineDecodeBytes = 2048;
constexpr Duration kMaxOverrun = std::chrono::milliseconds(1);

}  // namespace

tl::expected<ApiSession, std::string> create_api_session(const Inventory& inventory,
                                                         const ClientOptions& options) {
  auto io = std::make_shared<boost::asio::io_context>();
  return ApiClient::create(*io, inventory, options).map([&](std::unique_ptr<ApiClient> client) {
    return ApiSession{io, std::move(client)};
  });
}

ApiRouterAccess::ApiRouterAccess(ApiSession session)
    : session_(std::move(session)),
      decoders_(std::make_unique<boost::asio::thread_pool>(kDecoderThreadCount)) {}

ApiRouterAccess::~ApiRouterAccess() = default;

template <typename View>
void ApiRouterAccess::fetch_view(const std::string& router, ApiCall<View> call, QueryHandler<View> handler) {
  auto handle_response = [this, decode = call.decode_response,
                          handler = std::move(handler)](ApiResult<ApiResponse> response) mutable {
    if (!response || response->body.size() <= kMaxInlineDecodeBytes) {
      handler(response.and_then(decode));
      return;
    }
    boost::asio::post(*decoders_, [&io = *session_.io, decode, response = std::move(*response),
                                   handler = std::move(handler)]() mutable {
      boost::asio::post(io, [view = decode(response), handler = std::move(handler)]() mutable {
        handler(std::move(view));
      });
    });
  };
  session_.client->send_request(router, std::move(call.request), std::move(handle_response));
}

UnixTime ApiRouterAccess::get_time() const {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now());
}

bool ApiRouterAccess::run_until(UnixTime deadline, const std::function<bool()>& is_done) {
  // Without outstanding work the loop would return at once, instead of waiting for the deadline.
  const auto work = boost::asio::make_work_guard(*session_.io);
  session_.io->restart();
  // A caller that has fallen behind passes only deadlines in the past, and must not starve the handlers.
  if (const UnixTime start = get_time(); deadline <= start) {
    while (session_.io->poll_one() > 0 && get_time() < start + kMaxOverrun) {
    }
  }
  while (!is_done()) {
    check_interrupt_();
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
  fetch_view(router, make_status_call(), std::move(handler));
}

void ApiRouterAccess::fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) {
  fetch_view(router, make_links_call(), std::move(handler));
}

void ApiRouterAccess::fetch_tunnels(const std::string& router,
                                    QueryHandler<std::vector<TunnelView>> handler) {
  fetch_view(router, make_tunnels_call(), std::move(handler));
}

void ApiRouterAccess::fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) {
  fetch_view(router, make_database_call(), std::move(handler));
}

void ApiRouterAccess::fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) {
  fetch_view(router, make_routes_call(), std::move(handler));
}

void ApiRouterAccess::fetch_events(const std::string& router, std::uint64_t after_number,
                                   QueryHandler<EventPage> handler) {
  fetch_view(router, make_events_call({.after = after_number}), std::move(handler));
}

}  // namespace pomona
