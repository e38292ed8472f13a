// RouterAccess over the routers' HTTP APIs, on the wall clock.
#pragma once

#include "client/api_client.h"
#include "testbed/interface/router_access.h"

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
  explicit ApiRouterAccess(ApiSession session) : session_(std::move(session)) {}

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
  ApiSession session_;
};

}  // namespace pomona
