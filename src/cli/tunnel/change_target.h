// The network that `apply` changes: the routers, or in a dry run a model of them.
#pragma once

#include "cli/common/router_query.h"
#include "prediction/request_model.h"

namespace pomona {

class ChangeTarget {
 public:
  ChangeTarget() = default;
  virtual ~ChangeTarget() = default;
  ChangeTarget(const ChangeTarget&) = delete;
  ChangeTarget& operator=(const ChangeTarget&) = delete;

  // Sends each request once, and returns when each has its reply.
  virtual void send_requests(std::span<RouterRequest* const> requests) = 0;

  virtual ApiResult<TunnelView> read_tunnel(const TunnelName& name) = 0;
  // These two add the routers that do not answer to `unanswered`.
  virtual std::vector<TunnelView> read_tunnels(const std::vector<std::string>& head_ends,
                                               RouterErrors& unanswered) = 0;
  virtual LinksByRouter read_links(const std::vector<std::string>& routers, RouterErrors& unanswered) = 0;
  virtual ReportedNetwork read_network() = 0;

  [[nodiscard]] virtual Duration get_elapsed_time() const = 0;
  virtual void sleep_for(Duration duration) = 0;
  // Returns when each of `tunnels` is up or has no path, or else after a timeout.
  virtual void wait_for_restorations(std::span<const TunnelName> tunnels);
  virtual void report_progress(std::size_t /*answered_count*/, std::size_t /*total_count*/) {}
};

}  // namespace pomona
