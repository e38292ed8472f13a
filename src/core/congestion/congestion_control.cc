#include "core/congestion/congestion_control.h"

#include <algorithm>

#include "core/model/invariant.h"

namespace pomona {

Reply CongestionControl::set_loads(const SetLoads& command) {
  const auto changed_links = load_feed_.set_loads(command);
  if (!changed_links) {
    return tl::unexpected(changed_links.error());
  }
  for (const LinkId link : *changed_links) {
    relief_.handle_load_changed(link);
  }
  return Done{};
}

void CongestionControl::handle_move_declined(LinkId link, TunnelId tunnel) {
  ++decline_count_;
  relief_.handle_decline(link, tunnel);
  if (capacity_change_) {
    capacity_change_->handle_decline(link, tunnel);
  }
}

void CongestionControl::handle_external_trigger(bool has_link_returned) {
  load_feed_.remove_unknown_links();
  relief_.restart_rounds(has_link_returned);
}

void CongestionControl::begin_capacity_change(std::span<const LinkSettings> old_links,
                                              std::span<const LinkSettings> new_links,
                                              IncomingTunnels incoming) {
  POMONA_CHECK(!is_changing_capacity(), "a capacity change is already running");
  capacity_change_.emplace(context_, ledger_, old_links, new_links, std::move(incoming));
}

std::optional<CapacityChangeResult> CongestionControl::take_capacity_result() {
  return std::exchange(capacity_result_, std::nullopt);
}

std::vector<LinkMoveRequest> CongestionControl::run_timers() {
  std::vector<LinkMoveRequest> requests;
  for (const LinkId link : load_feed_.run_timers()) {
    relief_.handle_load_expired(link);
  }
  if (capacity_change_) {
    capacity_result_ = capacity_change_->run_timers(requests);
    if (capacity_result_) {
      capacity_change_.reset();
    }
  }
  relief_.run_timers(requests);
  request_count_ += requests.size();
  return requests;
}

TimePoint CongestionControl::get_next_deadline() const {
  return std::min({load_feed_.get_next_deadline(), relief_.get_next_deadline(),
                   capacity_change_ ? capacity_change_->get_next_deadline() : kNever});
}

void CongestionControl::fill_status(StatusView& status) const {
  status.has_pending_moves |= is_changing_capacity() || relief_.has_open_requests();
  status.has_pending_work |= status.has_pending_moves;
  status.counters["load_expirations"] = load_feed_.get_expiration_count();
  status.counters["move_requests"] = request_count_;
  status.counters["move_declines"] = decline_count_;
}

}  // namespace pomona
