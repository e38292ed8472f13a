// RouterAccess over the routers' HTTP APIs, on the wall clock.
//
// Decoding a large answer takes milliseconds. On the event loop that time would be added to the measured
// latency of any reply that arrives meanwhile, so worker threads do it.
#pragma once

#include "client/api_client.h"
#include "verify/access/router_access.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace pomona {

// A client with the event loop on which it runs.
struct ApiSession {
  std::shared_ptr<boost::asio::io_context> io;
  std::unique_ptr<ApiClient> client;
};

tl::expected<ApiSession, std::string> create_api_session(const Inventory& inventory,
                                                         const ClientOptions& options);

class ApiRouterAccess : public virtual RouterAccess {
 public:
  explicit ApiRouterAccess(ApiSession session);
  ~ApiRouterAccess() override;

  // run_until calls `check` at least every 100 ms. If it throws, the event loop must not run again.
  void set_interrupt_check(std::function<void()> check) { check_interrupt_ = std::move(check); }

  [[nodiscard]] UnixTime get_time() const override;
  bool run_until(UnixTime deadline, const std::function<bool()>& is_done) override;
  void fetch_status(const std::string& router, QueryHandler<StatusView> handler) override;
  void fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) override;
  void fetch_tunnels(const std::string& router, QueryHandler<std::vector<TunnelView>> handler) override;
  void fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) override;
  void fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) override;
  void fetch_events(const std::string& router, std::uint64_t after_number,
                    QueryHandler<EventPage> handler) override;

 protected:
  [[nodiscard]] const ApiSession& get_session() const { return session_; }

 private:
  template <typename View>
  void fetch_view(const std::string& router, ApiCall<View> call, QueryHandler<View> handler);

  ApiSession session_;
  std::unique_ptr<boost::asio::thread_pool> decoders_;
  std::function<void()> check_interrupt_ = [] {};
};

}  // namespace pomona
