// The routers of an application's inventory, as the target of `apply`.
#pragma once

#include "cli/tunnel/change_target.h"

namespace pomona {

class LiveTarget : public ChangeTarget {
 public:
  explicit LiveTarget(Application& application) : application_(application) {}

  // The tunnels of a head-end share one batch.
  void send_requests(std::span<RouterRequest* const> requests) override;
  ApiResult<TunnelView> read_tunnel(const TunnelName& name) override;
  std::vector<TunnelView> read_tunnels(const std::vector<std::string>& head_ends,
                                       RouterErrors& unanswered) override;
  LinksByRouter read_links(const std::vector<std::string>& routers, RouterErrors& unanswered) override;
  // One router's database supplies the links of the routers that do not answer.
  ReportedNetwork read_network() override;
  [[nodiscard]] Duration get_elapsed_time() const override;
  void sleep_for(Duration duration) override;
  // Prints to standard error.
  void report_progress(std::size_t answered_count, std::size_t total_count) override;

 private:
  void submit_requests(std::span<RouterRequest* const> requests);

  Application& application_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  Duration last_report_time_{};
};

}  // namespace pomona
