// The part of Router that serves its records.
#include "core/router/router_modules.h"

namespace pomona {

void Router::set_clock_id(std::uint64_t clock_id) {
  modules_->context.clock_id = static_cast<std::uint32_t>(clock_id);
}

std::optional<CommandError> Router::find_read_error() const {
  return modules_->find_read_error();
}

tl::expected<OutageBatch, CommandError> Router::take_outage_batch(bool restarts_session) {
  modules_->report_evidence();
  if (auto error = modules_->find_read_error()) {
    return tl::unexpected(std::move(*error));
  }
  OutageRecorder& outages = modules_->head_end.get_outages();
  if (restarts_session) {
    outages.restart_session();
  }
  const TimePoint now = modules_->context.now.monotonic;
  OutageBatch batch = outages.take_batch(
      {.get_topology_record = std::bind_front(&LinkState::get_topology_body, &modules_->link_state),
       .is_reachable = std::bind_front(&LinkState::is_reachable, &modules_->link_state),
       .oldest_evidence =
           std::max(modules_->signaling.get_evidence().get_change_time(), now) - kMaxEvidenceAge,
       .was_disk_outdated = modules_->log.was_disk_outdated()});
  modules_->forwarding.get_unverified_time().fill_batch(modules_->link_state.get_switch_gaps(), batch);
  return batch;
}

tl::expected<ChangeSegments, CommandError> Router::get_change_segments() const {
  if (auto error = modules_->find_read_error()) {
    return tl::unexpected(std::move(*error));
  }
  return copy_change_segments(modules_->log.get_entries());
}

DrainView Router::describe_drain(const Drain& drain) const {
  return modules_->drains.describe_drain(drain);
}

void Router::record_signal_loss(LinkId link, TimePoint time) {
  modules_->link_state.record_signal_loss(link, time);
}

TimePoint Router::get_last_failure_time() const {
  return std::max({modules_->context.overload.get_repair_window_end(), modules_->ted.get_last_failure_time(),
                   get_last_outage_time()});
}

TimePoint Router::get_outage_end_deadline() const {
  // The tunnels that return together share one pass.
  constexpr Duration kMaxStorageDelay = std::chrono::milliseconds(100);
  const TimePoint end_time = modules_->head_end.get_outages().get_unstored_end_time();
  return end_time == kNever ? kNever : end_time + kMaxStorageDelay;
}

TimePoint Router::get_last_outage_time() const {
  return modules_->head_end.get_outages().get_last_detection_time();
}

}  // namespace pomona
