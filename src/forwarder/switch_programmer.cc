#include "forwarder/switch_programmer.h"

#include <fmt/format.h>

#include "core/model/overloaded.h"

namespace pomona {
namespace {

// Deletions can wait, so they delay the other changes of a round only briefly.
constexpr std::size_t kMaxExpiriesPerRound = FlowReconciler::kMaxBundleSize / 2;
constexpr Duration kMinLeaseDelayAllowance = std::chrono::milliseconds(500);
// After a cut, the router removes the entries of the link, and they linger, within this time.
constexpr Duration kPortDownTimeout = std::chrono::seconds(5);
// The precision of the outage records.
constexpr Duration kMinReportedDropTime = std::chrono::milliseconds(200);
// Beyond this number between two confirmations, another program undoes each correction, so rounds are paced.
constexpr std::size_t kMaxCorrectionCount = 100;
constexpr Duration kPacedRoundInterval = std::chrono::milliseconds(100);

}  // namespace

void SwitchProgrammer::confirm_table(TimePoint time) {
  confirmation_time_ = std::max(confirmation_time_, time);
  needs_lease_ = true;
  previous_correction_count_ = std::exchange(correction_count_, 0);
}

void SwitchProgrammer::handle_connected() {
  state_ = State::kListing;
  output_ = openflow::encode_greeting();
  reconciler_.clear_actual_flows();
  needs_all_flows_ = needs_lease_ = true;
}

void SwitchProgrammer::handle_disconnected() {
  state_ = State::kDisconnected;
  round_.reset();
  programmed_version_.reset();
  output_.clear();
  port_names_.clear();
  ports_.clear();
  port_down_times_.clear();
  drop_start_times_.clear();
  returned_ports_.clear();
}

std::string SwitchProgrammer::take_output(TimePoint now) {
  if (state_ == State::kDisconnected) {
    table_.expire_entries(now);
  }
  if (state_ == State::kIdle && !(round_ && start_step(now)) && version_ && next_round_time_ <= now) {
    start_round(now);
    start_step(now);
  }
  return std::exchange(output_, {});
}

void SwitchProgrammer::start_round(TimePoint now) {
  if (std::exchange(has_foreign_changes_, false) && ++correction_count_ > kMaxCorrectionCount) {
    next_round_time_ = now + kPacedRoundInterval;
  }
  const bool includes_all = std::exchange(needs_all_flows_, false);
  table_.expire_entries(now, includes_all ? SIZE_MAX : kMaxExpiriesPerRound);
  reconciler_.expect_changes(table_.take_changes(ports_, includes_all), includes_all);
  round_ = Round{.version = *version_, .bundles = reconciler_.plan_bundles()};
  const TimePoint lease_end = confirmation_time_ + kSwitchLeaseTime;
  if (std::exchange(needs_lease_, false)) {
    round_->lease_end = lease_end;
  }
  // Another program may have restored a saved lease.
  if (openflow::FlowChange lease = make_lease_flow({});
      lease_end <= now && reconciler_.has_flow(lease.make_key())) {
    lease.instructions.reset();
    round_->bundles.push_front({lease});
  }
}

// Open vSwitch counts a hard timeout from the moment at which it adds the flow to the open bundle. So the
// answer to a request behind that flow bounds the end of the lease, however late the commit is.
bool SwitchProgrammer::start_step(TimePoint now) {
  step_start_time_ = now;
  if (!round_->bundles.empty()) {
    state_ = State::kCommitting;
    output_ += openflow::encode_bundle(round_->bundles.front()) + openflow::encode_bundle_commit();
    return true;
  }
  if (const std::optional<TimePoint> lease_end = std::exchange(round_->lease_end, std::nullopt)) {
    const Duration allowance = std::clamp(2 * lease_delay_, kMinLeaseDelayAllowance, kSwitchLeaseTime / 3);
    if (const auto duration = std::chrono::floor<std::chrono::seconds>(*lease_end - now - allowance);
        duration.count() > 0) {
      state_ = State::kPreparingLease;
      lease_send_time_ = now;
      lease_commit_deadline_ = *lease_end - duration;
      round_->bundles.push_back({make_lease_flow(duration)});
      output_ += openflow::encode_bundle(round_->bundles.front()) + openflow::encode_flow_count_request();
      return true;
    }
  }
  has_deferred_flows_ = reconciler_.has_deferred_flows();
  if (round_->renews_lease) {
    has_verification_ = true;
    reconciler_.clear_limits();
  }
  programmed_version_ = round_->version;
  round_.reset();
  return false;
}

// The counts are a second witness beside the flow monitor.
tl::expected<void, std::string> SwitchProgrammer::finish_lease(const openflow::FlowCounts& message,
                                                               TimePoint now) {
  if (message.counts != reconciler_.get_actual_counts().counts) {
    for (std::uint8_t table = 0; table < openflow::kTableCount; ++table) {
      if (message.counts.at(table) != reconciler_.get_actual_counts().counts.at(table)) {
        reconciler_.rewrite_table(table);
      }
    }
    return tl::unexpected(fmt::format("the switch's tables have {} flows, but it has reported {}",
                                      fmt::join(message.counts, ", "),
                                      fmt::join(reconciler_.get_actual_counts().counts, ", ")));
  }
  lease_delay_ = now - lease_send_time_;
  if (now <= lease_commit_deadline_) {
    state_ = State::kCommitting;
    round_->renews_lease = true;
    output_ += openflow::encode_bundle_commit();
  } else {
    state_ = State::kIdle;
    round_.reset();
    needs_lease_ = true;
    output_ += openflow::encode_bundle_discard();
  }
  return {};
}

tl::expected<void, std::string> SwitchProgrammer::handle_message(const openflow::Message& message,
                                                                 TimePoint now) {
  tl::expected<void, std::string> result;
  std::visit(
      Overloaded{
          [](const openflow::IgnoredMessage& /*message*/) {},
          [&](const openflow::EchoRequest& request) {
            output_ += openflow::encode_echo_reply(request.transaction_id, request.payload);
          },
          [&](const openflow::PortList& list) {
            for (const openflow::Port& port : list.ports) {
              update_port(port, /*is_deleted=*/false, now);
            }
          },
          [&](const openflow::PortStatus& status) { update_port(status.port, status.is_deleted, now); },
          [&](const openflow::FlowUpdates& updates) { result = handle_updates(updates); },
          [&](const openflow::FlowCounts& counts) {
            if (state_ == State::kPreparingLease) {
              result = finish_lease(counts, now);
            }
          },
          [&](const openflow::TableFull& error) { result = handle_full_table(error.change_index); },
          [&](const openflow::BundleCommitted& /*message*/) {
            if (state_ == State::kCommitting) {
              state_ = State::kIdle;
              reconciler_.record_commit(round_->bundles.front());
              round_->bundles.pop_front();
            }
          }},
      message);
  return result;
}

// A port that only goes down or up keeps its flows. Truncated names can be equal, and then name no port.
void SwitchProgrammer::update_port(const openflow::Port& port, bool is_deleted, TimePoint now) {
  const std::string old_name = std::exchange(port_names_[port.number], port.name);
  if (port.is_down && !is_deleted) {
    // A port that is down from the start, as is the bridge's own, has carried no traffic.
    if (port_down_times_.try_emplace(port.number, now).second && !old_name.empty()) {
      port_failure_time_ = now;
    }
    track_drops(port.number, now);
  } else {
    const auto down = port_down_times_.extract(port.number);
    if (const auto drop = drop_start_times_.extract(port.number);
        drop && drop.mapped() + kMinReportedDropTime <= now &&
        table_.needs_port(port.name, /*includes_lingering=*/false)) {
      flapped_port_ = {port.name, now};
    } else if (down && !is_deleted && down.mapped() + kMinReportedDropTime <= now &&
               now < down.mapped() + 2 * kPortDownTimeout) {
      // After a longer failure, a report has already omitted the port. This one must precede the tunnels that
      // return after a cut.
      returned_ports_.insert(port.number);
      needs_lease_ |= !has_verification_;
    }
  }
  if (is_deleted) {
    port_names_.erase(port.number);
  } else if (old_name == port.name) {
    return;
  }
  needs_all_flows_ = true;
  for (const std::string& name : {old_name, port.name}) {
    const auto has_name = [&](const auto& element) { return element.second == name; };
    if (std::ranges::count_if(port_names_, has_name) == 1) {
      ports_[name] = std::ranges::find_if(port_names_, has_name)->first;
    } else {
      ports_.erase(name);
    }
  }
}

void SwitchProgrammer::track_drops(openflow::PortNumber port, TimePoint now) {
  if (table_.needs_port(port_names_.at(port), /*includes_lingering=*/false)) {
    drop_start_times_.try_emplace(port, now);
  } else {
    drop_start_times_.erase(port);
  }
}

tl::expected<void, std::string> SwitchProgrammer::handle_updates(const openflow::FlowUpdates& message) {
  if (message.has_gap) {
    return tl::make_unexpected("the switch has paused its reports of changed flows");
  }
  const openflow::FlowKey lease_key = make_lease_flow({}).make_key();
  for (const openflow::FlowUpdate& update : message.updates) {
    const bool differs = reconciler_.record_update(update);
    if (state_ != State::kListing) {
      // The counts of a renewal show whether the correction has worked.
      needs_lease_ |= differs || update.key == lease_key;
      has_foreign_changes_ |= differs || update.key == lease_key;
      foreign_change_count_ += differs ? 1 : 0;
    }
  }
  if (message.ends_listing && state_ == State::kListing) {
    state_ = State::kIdle;
  }
  return {};
}

tl::expected<void, std::string> SwitchProgrammer::handle_full_table(std::size_t change_index) {
  if (state_ != State::kCommitting || round_->renews_lease ||
      change_index >= round_->bundles.front().size()) {
    return tl::make_unexpected("a flow table of the switch is full");
  }
  reconciler_.record_full_table(round_->bundles, change_index);
  needs_lease_ |= round_->lease_end.has_value();
  round_.reset();
  state_ = State::kIdle;
  return {};
}

bool SwitchProgrammer::take_verification(TimePoint now) {
  return drop_start_times_.empty() &&
         (!returned_ports_.empty() || port_failure_time_ + kPortDownTimeout <= now) &&
         std::exchange(has_verification_, false);
}

std::vector<std::string> SwitchProgrammer::take_working_links(TimePoint now) {
  std::vector<std::string> links;
  for (const auto& [name, number] : ports_) {
    const auto down_time = port_down_times_.find(number);
    if (std::optional<std::string> link = table_.find_link(name);
        link && !returned_ports_.contains(number) &&
        (down_time == port_down_times_.end() || now < down_time->second + kPortDownTimeout)) {
      links.push_back(std::move(*link));
    }
  }
  returned_ports_.clear();
  return links;
}

std::string SwitchProgrammer::find_error(TimePoint now) {
  if (state_ == State::kDisconnected || state_ == State::kListing) {
    return {};
  }
  if (state_ != State::kIdle && step_start_time_ + kEntryLingerTime < now) {
    return "the switch does not answer in time";
  }
  for (const auto& [number, down_time] : port_down_times_) {
    track_drops(number, now);
  }
  if (const std::set<std::string>& ports = table_.update_missing_ports(ports_); !ports.empty()) {
    const std::string& port = *ports.begin();
    return fmt::format("the bridge has no port {}, so its traffic is dropped{}", port,
                       port.size() < openflow::kMaxPortNameBytes
                           ? ""
                           : fmt::format("; OpenFlow limits a port's name to {} bytes, so give the port a "
                                         "shorter name, and pass it with --port",
                                         openflow::kMaxPortNameBytes));
  }
  for (const auto& [number, down_time] : port_down_times_) {
    if (const std::string& name = port_names_.at(number);
        down_time + kPortDownTimeout <= now && table_.needs_port(name)) {
      drop_start_times_.erase(number);
      return fmt::format("the port {} is down, so its traffic is dropped", name);
    }
  }
  if (flapped_port_ && now < flapped_port_->second + kPortDownTimeout) {
    return fmt::format("the port {} was down, and dropped its traffic", flapped_port_->first);
  }
  if (has_deferred_flows_) {
    return "a flow table of the switch is full, so the traffic of some tunnels is dropped; raise its "
           "flow_limit";
  }
  return std::max(correction_count_, previous_correction_count_) > kMaxCorrectionCount
             ? "another program keeps changing the flows of the switch"
             : "";
}

}  // namespace pomona
