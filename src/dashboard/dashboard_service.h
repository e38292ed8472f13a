// The server side of the dashboard: the page's files, and read-only views of the routers' APIs.
//
// The API token stays in this process. The page presents a key of its own, which permits only these views and
// expires with the process, so that the machine's other users cannot read the network through loopback.
#pragma once

#include "dashboard/failure_timeline.h"
#include "dashboard/network_poller.h"
#include "formats/workload/topology.h"
#include "http/server/service.h"

namespace pomona {

class DashboardService : public HttpService {
 public:
  // The topology supplies the title, the coordinates, and the links of routers that never answer. It may be
  // empty, and is loaded for each request.
  DashboardService(boost::asio::io_context& io, NetworkPoller::ClientLoader load_client,
                   std::function<Topology()> load_topology, std::string key);

  [[nodiscard]] tl::expected<Access, HttpResponse> authorize(const Credentials& credentials) const override;
  void handle_request(const HttpRequest& request, const ResponseHandler& respond) override;

 private:
  void route_request(const HttpRequest& request, const ResponseHandler& respond);
  void serve_view(const std::vector<std::string>& path, const ResponseHandler& respond);

  NetworkPoller poller_;
  FailureTimeline timeline_;
  std::function<Topology()> load_topology_;
  std::string key_;
};

}  // namespace pomona
