// The link owner's side of traffic steering: the load feed, relief of congested links, and making room for a
// capacity change. It only asks tunnels to move; their head-ends move them.
//
// In each slice the router reports its inputs, then calls run_timers() and signals the requests it returns.
#pragma once

#include "core/congestion/capacity_change.h"
#include "core/congestion/congestion_relief.h"
#include "core/congestion/load_feed.h"

namespace pomona {

class CongestionControl {
 public:
  CongestionControl(Context& context, Ledger& ledger)
      : context_(context), ledger_(ledger), load_feed_(context, ledger), relief_(context, ledger) {}

  [[nodiscard]] Reply set_loads(const SetLoads& command);
  [[nodiscard]] std::optional<Duration> get_load_age(LinkId link) const {
    return load_feed_.get_sample_age(link);
  }
  // For a restart.
  [[nodiscard]] LoadFeed& get_load_feed() { return load_feed_; }
  [[nodiscard]] CongestionRelief& get_relief() { return relief_; }

  // For each link of Ledger::take_changed_links().
  void handle_link_changed(LinkId link) { relief_.handle_link_changed(link); }
  // For GraphChanges::has_bandwidth_increase.
  void handle_bandwidth_increase() { relief_.handle_bandwidth_increase(); }
  void handle_move_declined(LinkId link, TunnelId tunnel);
  // For an external event that may have made room elsewhere: a repair, an undrain, a large load drop or an
  // operator's request. It must also follow each Ledger::configure.
  void handle_external_trigger(bool has_link_returned = false);

  // Requires that no change is running. Once take_capacity_result() gives a success, `new_links` fit the
  // ledger.
  void begin_capacity_change(std::span<const LinkSettings> old_links, std::span<const LinkSettings> new_links,
                             IncomingTunnels incoming);
  [[nodiscard]] bool is_changing_capacity() const { return capacity_change_ || capacity_result_; }
  // run_timers() produces the result, at its first call if the reservations already fit.
  [[nodiscard]] std::optional<CapacityChangeResult> take_capacity_result();

  [[nodiscard]] std::vector<LinkMoveRequest> run_timers();
  [[nodiscard]] TimePoint get_next_deadline() const;
  void fill_status(StatusView& status) const;

 private:
  Context& context_;
  Ledger& ledger_;
  LoadFeed load_feed_;
  CongestionRelief relief_;
  std::optional<CapacityChange> capacity_change_;
  std::optional<CapacityChangeResult> capacity_result_;
  std::uint64_t request_count_ = 0;
  std::uint64_t decline_count_ = 0;
};

}  // namespace pomona
