#include "core/forwarding/switch_monitor.h"

#include "core/wire/handover.pb.h"

namespace pomona {
namespace {

constexpr const char* kSwitchTable = "switch";
constexpr const char* kPresenceKey = "is_present";

// The router notices a dead forwarder well before the switch's lease ends.
constexpr Duration kSwitchReportTimeout = 3 * kSwitchVerificationInterval;
// Also for the first report after a start. A switch that is later than this drops the packets of moved
// tunnels.
constexpr Duration kMaxSwitchLag = kEntryLingerTime;
// Head-ends look at the advertised gap every few seconds, so a new one this soon after it extends it.
constexpr Duration kMinGapDistance = std::chrono::seconds(10);

}  // namespace

SwitchMonitor::SwitchMonitor(Context& context, const StoredState& stored_state)
    : context_(context), unverified_since_(context.now.wall) {
  if (const auto table = stored_state.find(kSwitchTable);
      table != stored_state.end() && table->second.contains(kPresenceKey)) {
    switch_ = Switch{.report_deadline = context.now.monotonic + kMaxSwitchLag};
    // The previous process may have awaited a report for this long.
    unverified_since_ -= kSwitchReportTimeout;
  }
}

void SwitchMonitor::handle_report(std::string error) {
  if (!switch_) {
    switch_ = Switch{};
    unverified_since_ = context_.now.wall;
    context_.write_storage({{.table = kSwitchTable, .key = kPresenceKey, .value = ""}});
  }
  switch_->report_deadline = context_.now.monotonic + kSwitchReportTimeout;
  if (error.empty()) {
    switch_->verification_time = unverified_since_ = context_.now.wall;
  }
  set_error(std::move(error));
}

void SwitchMonitor::remove_switch() {
  if (switch_) {
    set_error({});
    switch_.reset();
    context_.write_storage({{.table = kSwitchTable}});
  }
}

void SwitchMonitor::record_versions(std::uint64_t table_version, std::uint64_t acknowledged_version) {
  if (switch_ &&
      (switch_->acknowledgment_deadline == kNever || switch_->awaited_version <= acknowledged_version)) {
    switch_->awaited_version = table_version;
    switch_->acknowledgment_deadline =
        acknowledged_version < table_version ? context_.now.monotonic + kMaxSwitchLag : kNever;
  }
}

void SwitchMonitor::run_due_work() {
  if (!switch_) {
    return;
  }
  if (switch_->report_deadline <= context_.now.monotonic) {
    switch_->report_deadline = kNever;
    set_error("the forwarder has stopped reporting; it is dead, or the switch does not answer");
  } else if (get_next_deadline() <= context_.now.monotonic) {
    set_error("the forwarder has not programmed a change of the table in time");
  }
}

// Only a report clears an error.
TimePoint SwitchMonitor::get_next_deadline() const {
  return switch_ ? std::min(switch_->report_deadline,
                            switch_->error.empty() ? switch_->acknowledgment_deadline : kNever)
                 : kNever;
}

void SwitchMonitor::set_error(std::string error) {
  if (!error.empty() && error != switch_->error) {
    context_.raise_alarm("switch_unverified", error);
  }
  if (error.empty() && gap_ && gap_->is_open()) {
    gap_->end = context_.now.wall;
  } else if (!error.empty()) {
    const bool extends_gap = gap_ && gap_->end > context_.now.wall - kMinGapDistance;
    gap_ = {extends_gap ? gap_->start : unverified_since_};
  }
  switch_->error = std::move(error);
}

void SwitchMonitor::fill_status(StatusView& status) const {
  if (switch_) {
    status.switch_error = switch_->error;
    status.switch_verified = switch_->verification_time;
  }
}

void SwitchMonitor::export_state(wire::Handover& handover) const {
  if (!switch_) {
    return;
  }
  wire::HandoverSwitch& state = *handover.mutable_switch_state();
  state.set_error(switch_->error);
  if (switch_->verification_time) {
    state.set_verification_unix_us(switch_->verification_time->time_since_epoch().count());
  }
  if (gap_) {
    state.set_gap_start_unix_us(gap_->start.time_since_epoch().count());
    state.set_gap_end_unix_us(gap_->end.time_since_epoch().count());
  }
  if (switch_->report_deadline != kNever) {
    state.set_report_timeout_us(static_cast<std::uint32_t>(
        std::max(switch_->report_deadline - context_.now.monotonic, Duration{}).count()));
  }
}

// The versions start again in each process, so the previous one's awaited version is not handed over.
void SwitchMonitor::import_state(const wire::Handover& handover) {
  if (!handover.has_switch_state()) {
    return;
  }
  const wire::HandoverSwitch& state = handover.switch_state();
  switch_ = Switch{.error = state.error()};
  if (state.has_verification_unix_us()) {
    switch_->verification_time = unverified_since_ = UnixTime(Duration(state.verification_unix_us()));
  }
  if (state.has_gap_start_unix_us()) {
    gap_ = {UnixTime(Duration(state.gap_start_unix_us())), UnixTime(Duration(state.gap_end_unix_us()))};
  }
  if (state.has_report_timeout_us()) {
    switch_->report_deadline = context_.now.monotonic + Duration(state.report_timeout_us());
  }
}

}  // namespace pomona
