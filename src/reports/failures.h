// Groups the outages of many head-ends by the failure that caused them.
#pragma once

#include <deque>
#include <functional>
#include <set>

#include "core/model/records.h"
#include "formats/api/json.h"

namespace pomona {

// It holds only the outages of the last few seconds.
class FailureSummarizer {
 public:
  // Receives {"start_unix_us", "end_unix_us", "cause", "links", "srlgs", "routers", "head_ends",
  // "tunnel_count", "bandwidth_mbps", "down_tunnel_count", "deleted_tunnel_count", "median_us", "p99_us",
  // "curve"}, oldest first. The durations are each tunnel's own downtime. The end and the percentiles are
  // null while the tunnels that they need are down. Each point of the curve is {"elapsed_us",
  // "down_tunnel_count", "down_mbps"}, after the tunnels that had returned by then, which a deleted one never
  // does. The SRLGs are those that explain every outage, unless routers have failed.
  using FailureHandler = std::function<void(Json)>;

  explicit FailureSummarizer(FailureHandler handle_failure) : handle_failure_(std::move(handle_failure)) {}

  // In the order of their starts.
  void add_outage(OutageView outage);
  void finish_failures() { finish_failures_before(UnixTime::max()); }

 private:
  struct Failure {
    [[nodiscard]] bool is_joinable(const OutageView& outage) const;
    [[nodiscard]] bool shares_element(const OutageView& outage) const;
    void add_outage(OutageView outage);
    [[nodiscard]] Json summarize_outages() const;

    std::string cause;
    UnixTime start;
    UnixTime last_start;
    UnixTime first_end = UnixTime::max();
    std::set<std::string> links;
    std::set<std::string> srlgs;
    std::set<std::string> routers;
    std::vector<OutageView> outages;
  };

  void move_own_outages(Failure& own, const std::function<bool(const Failure&)>& is_final);
  void finish_failures_before(UnixTime time);

  FailureHandler handle_failure_;
  std::deque<Failure> failures_;
};

// Returns the array of the failures of `outages`, which may have any order.
Json summarize_failures(std::vector<OutageView> outages);

}  // namespace pomona
