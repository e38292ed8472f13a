#include "core/forwarding/forwarding_table.h"

#include <fmt/core.h>

#include "core/wire/handover.pb.h"

namespace pomona {

ForwardingTable::ForwardingTable(Context& context, const RouterSettings& settings,
                                 const StoredState& stored_state, std::uint64_t boot_id, const Ledger& ledger,
                                 Signaling& signaling, TunnelTable& tunnels)
    : context_(context),
      settings_(settings),
      boot_id_(boot_id),
      start_time_(context.now.wall),
      ledger_(ledger),
      signaling_(signaling),
      hops_(signaling.get_hops()),
      tunnels_(tunnels),
      label_range_(context, stored_state, boot_id, hops_.get_allocator()),
      switch_monitor_(context, stored_state) {
  // Moves can arrive before the forwarder has connected again.
  if (switch_monitor_.has_switch()) {
    signaling_.set_forwarder_state(ForwarderState::kCurrent);
  }
}

void ForwardingTable::start_publishing() {
  has_current_prefixes_ |= tunnels_.is_publishing();
  for (const Label label : hops_.start_recording_changes()) {
    update_entry(label_entries_, label, make_label_entry(label));
  }
  for (const auto& [id, tunnel] : tunnels_.get_all()) {
    // A gap that is advertised later may have begun before a restart.
    record_route(id, std::min(tunnel->path_changed, context_.now.wall));
    update_tunnel_entry(id);
  }
  tunnels_.start_recording_changes();
  is_publishing_ = true;
}

ForwardingView ForwardingTable::get_view() {
  if (!is_publishing_) {
    start_publishing();
  }
  publish_changes();
  ForwardingView view{.boot_id = boot_id_, .version = version_};
  view.entries.reserve(tunnel_entries_.size() + label_entries_.size());
  const auto get_entry = [](const auto& element) { return element.second; };
  std::ranges::transform(tunnel_entries_, std::back_inserter(view.entries), get_entry);
  std::ranges::transform(label_entries_, std::back_inserter(view.entries), get_entry);
  return view;
}

void ForwardingTable::export_state(wire::Handover& handover) const {
  handover.set_is_table_published(is_publishing_);
  switch_monitor_.export_state(handover);
  unverified_time_.export_state(handover);
}

// The previous process had caught up. Resvs may wait for the forwarder before it has read the table again.
void ForwardingTable::import_state(const wire::Handover& handover) {
  has_current_prefixes_ = true;
  switch_monitor_.import_state(handover);
  unverified_time_.import_state(handover);
  label_range_.handle_import();
  label_range_.update_stored_end();
  if (handover.is_table_published()) {
    std::ignore = get_view();
  }
}

Reply ForwardingTable::handle_acknowledgment(const AcknowledgeForwarding& acknowledgment) {
  if (acknowledgment.boot_id != boot_id_ || !is_publishing_ || acknowledgment.version > version_) {
    return make_error(
        ErrorCode::kRefused,
        fmt::format("{} has not published version {} of boot {}; read its table again", settings_.name,
                    acknowledgment.version, format_hex(acknowledgment.boot_id)));
  }
  ++acknowledgment_count_;
  start_label_quarantine();
  acknowledged_version_ = std::max(acknowledged_version_, acknowledgment.version);
  if (acknowledgment.version >= overdue_version_) {
    signaling_.set_forwarder_state(ForwarderState::kCurrent);
  }
  release_resvs(acknowledgment.version);
  return Done{};
}

Reply ForwardingTable::handle_report(ReportSwitch report) {
  if (report.boot_id != boot_id_ || !is_publishing_) {
    return make_error(ErrorCode::kRefused,
                      fmt::format("{} has not published a table of boot {}; read it again", settings_.name,
                                  format_hex(report.boot_id)));
  }
  for (const LinkSettings& link : settings_.links) {
    if (report.error.empty() && report.links && hops_.get_incoming_mbps(make_link_id(link.name)) > 0 &&
        std::ranges::count(*report.links, link.name) == 0) {
      report.error =
          fmt::format("the switch has no working port for the link {}, so its traffic is dropped", link.name);
    }
  }
  switch_monitor_.handle_report(std::move(report.error));
  return Done{};
}

void ForwardingTable::remove_switch() {
  switch_monitor_.remove_switch();
  acknowledgment_count_ = 0;  // `pomona check` takes any other count for a forwarder.
  signaling_.set_forwarder_state(ForwarderState::kAbsent);
  if (is_publishing_) {
    publish_changes();
    release_resvs(version_);
  }
}

void ForwardingTable::run_due_work() {
  switch_monitor_.record_versions(version_, acknowledged_version_);
  switch_monitor_.run_due_work();
  release_resvs(acknowledged_version_);
  if (get_release_time() <= context_.now.monotonic) {
    ++timeout_count_;
    overdue_version_ = version_;
    signaling_.set_forwarder_state(ForwarderState::kOverdue);
    publish_changes();
    release_resvs(version_);
  }
}

void ForwardingTable::finish_slice() {
  if (!is_publishing_ && switch_monitor_.has_switch()) {
    start_publishing();
  }
  if (is_publishing_) {
    publish_changes();
    switch_monitor_.record_versions(version_, acknowledged_version_);
  }
  hops_.get_allocator().update_quarantine(context_.now.monotonic);
  label_range_.update_stored_end();
}

TimePoint ForwardingTable::get_next_deadline() const {
  return std::min({get_release_time(), delayed_resvs_.empty() ? kNever : delayed_resvs_.begin()->first,
                   switch_monitor_.get_next_deadline()});
}

TimePoint ForwardingTable::get_release_time() const {
  if (pending_changes_.empty()) {
    return kNever;
  }
  // A hop that has waited for its victims may have had its entry for long, so no acknowledgment follows.
  const PendingChange& first = pending_changes_.front();
  return first.version <= acknowledged_version_ ? context_.now.monotonic : first.deadline;
}

void ForwardingTable::fill_status(StatusView& status) const {
  status.counters["forwarder_acknowledgments"] = acknowledgment_count_;
  status.counters["forwarder_timeouts"] = timeout_count_;
  switch_monitor_.fill_status(status);
}

void ForwardingTable::publish_changes() {
  if (!has_current_prefixes_ && (tunnels_.is_publishing() || has_current_tunnels_())) {
    publish_prefixes();
  }
  std::vector<TunnelId> changed_tunnels = tunnels_.take_changes();
  bool is_urgent = false;
  for (const HopChange& change : hops_.take_changes()) {
    if (change.is_head_end) {
      changed_tunnels.push_back(change.tunnel);
    } else {
      is_urgent |= update_label_entry(change.in_label);
    }
  }
  for (const TunnelId id : changed_tunnels) {
    is_urgent |= update_tunnel_entry(id);
  }
  const TimePoint deadline = context_.now.monotonic + kForwarderTimeout;
  for (HeldResv& resv : signaling_.take_held_resvs()) {
    hold_resv(std::move(resv), deadline);
  }
  if (is_urgent && signaling_.get_forwarder_state() == ForwarderState::kCurrent) {
    pending_changes_.push_back({std::nullopt, version_, deadline});
  }
}

// The waits of a long path must not add up. So once they exceed one timeout, only the last hop before the
// head-end waits, and gives the switches of the others their time.
void ForwardingTable::hold_resv(HeldResv resv, TimePoint deadline) {
  const Hop* hop = hops_.find_by_label(resv.in_label);
  if (resv.message.forwarder_wait >= kForwarderTimeout && hop != nullptr && hop->path.hop_index > 1) {
    resv.message.has_unprogrammed_hop = true;
    delayed_resvs_.emplace(context_.now.monotonic, std::move(resv));
  } else if (resv.message.has_unprogrammed_hop) {
    delayed_resvs_.emplace(deadline, std::move(resv));
  } else {
    pending_changes_.push_back({std::move(resv), version_, deadline});
  }
}

// A forwarder can program any number of these events, so no prefix carries packets until all longer ones
// exist.
void ForwardingTable::publish_prefixes() {
  has_current_prefixes_ = true;
  for (const auto& [id, tunnel] : tunnels_.get_all()) {
    if (std::optional<ForwardingEntry> entry = make_tunnel_entry(id); entry && !entry->prefixes.empty()) {
      update_entry(tunnel_entries_, id,
                   ForwardingEntry{.tunnel = entry->tunnel, .prefixes = entry->prefixes});
      unverified_time_.record_withheld_prefixes(
          {tunnel->name, tunnels_.get_own_id(), start_time_, context_.now.wall});
    }
  }
  for (const auto& [id, tunnel] : tunnels_.get_all()) {
    update_entry(tunnel_entries_, id, make_tunnel_entry(id));
  }
}

bool ForwardingTable::update_label_entry(Label label) {
  std::optional<ForwardingEntry> entry = make_label_entry(label);
  const bool is_awaited =
      entry && !label_entries_.contains(label) && hops_.find_by_label(label)->path.awaits_forwarder;
  update_entry(label_entries_, label, std::move(entry));
  return is_awaited;
}

bool ForwardingTable::update_tunnel_entry(TunnelId id) {
  std::optional<ForwardingEntry> entry = make_tunnel_entry(id);
  const auto old_entry = tunnel_entries_.find(id);
  const bool has_moved = entry && entry->out_label != 0 && old_entry != tunnel_entries_.end() &&
                         old_entry->second.out_label != 0 &&
                         std::tie(entry->out_link, entry->out_label) !=
                             std::tie(old_entry->second.out_link, old_entry->second.out_label);
  update_entry(tunnel_entries_, id, std::move(entry));
  record_route(id, context_.now.wall);
  return has_moved;
}

void ForwardingTable::record_route(TunnelId id, UnixTime start) {
  if (const Tunnel* tunnel = tunnels_.find(id); tunnel != nullptr && tunnel->is_up()) {
    unverified_time_.record_route(id, tunnel->name, tunnel->active->route, start);
  } else {
    unverified_time_.record_route(id, {}, {}, start);
  }
}

std::optional<ForwardingEntry> ForwardingTable::make_label_entry(Label label) const {
  const Hop* hop = hops_.find_by_label(label);
  if (hop == nullptr || hop->has_state<upstream::HeadEnd>()) {
    return std::nullopt;
  }
  if (hop->has_state<downstream::TailEnd>()) {
    return ForwardingEntry{.action = ForwardingAction::kPop, .tunnel = hop->path.name, .in_label = label};
  }
  if (hop->get_out_label() == 0) {
    return std::nullopt;
  }
  return ForwardingEntry{.action = ForwardingAction::kSwap,
                         .tunnel = hop->path.name,
                         .in_label = label,
                         .out_link = get_link_name(hop->get_out_link()),
                         .out_label = hop->get_out_label()};
}

std::optional<ForwardingEntry> ForwardingTable::make_tunnel_entry(TunnelId id) const {
  const Tunnel* tunnel = tunnels_.find(id);
  if (tunnel == nullptr || !tunnel->saved) {
    return std::nullopt;
  }
  ForwardingEntry entry{.tunnel = {settings_.name, tunnel->name}};
  if (has_current_prefixes_) {
    entry.prefixes = tunnel->saved->spec.prefixes;
  }
  // An LSP that was signaled before catch-up can lead to the tail-end of an earlier request.
  const bool has_path = tunnel->active && tunnel->active->demand->tail_end == tunnel->saved->tail_end;
  const Hop* hop = has_path ? hops_.find(tunnel->active->id) : nullptr;
  if (hop != nullptr && hop->get_out_label() != 0) {
    entry.action = ForwardingAction::kPush;
    entry.out_link = get_link_name(hop->get_out_link());
    entry.out_label = hop->get_out_label();
    entry.is_unconfirmed = !entry.prefixes.empty() && !tunnel->is_up();
  } else if (entry.prefixes.empty()) {
    return std::nullopt;
  }
  return entry;
}

std::string ForwardingTable::get_link_name(LinkId link) const {
  return ledger_.get_link(link).get_name();
}

template <typename Key>
void ForwardingTable::update_entry(absl::btree_map<Key, ForwardingEntry>& entries, Key key,
                                   std::optional<ForwardingEntry> entry) {
  const auto old_entry = entries.find(key);
  if (old_entry == entries.end() ? !entry : entry == old_entry->second) {
    return;
  }
  if (is_publishing_) {
    context_.output.events.emplace_back(
        ForwardingEvent{++version_, !entry, entry ? *entry : old_entry->second});
  }
  if (entry) {
    entries.insert_or_assign(key, std::move(*entry));
  } else {
    entries.erase(old_entry);
  }
}

void ForwardingTable::release_resvs(std::uint64_t max_version) {
  for (; !pending_changes_.empty() && pending_changes_.front().version <= max_version;
       pending_changes_.pop_front()) {
    if (std::optional<HeldResv>& resv = pending_changes_.front().resv) {
      resv->message.forwarder_wait += std::chrono::ceil<std::chrono::milliseconds>(
          context_.now.monotonic - (pending_changes_.front().deadline - kForwarderTimeout));
      signaling_.release_resv(std::move(*resv));
    }
  }
  while (!delayed_resvs_.empty() && delayed_resvs_.begin()->first <= context_.now.monotonic) {
    signaling_.release_resv(std::move(delayed_resvs_.extract(delayed_resvs_.begin()).mapped()));
  }
  signaling_.resume_waiting_hops();
}

}  // namespace pomona
