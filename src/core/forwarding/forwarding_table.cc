#include "core/forwarding/forwarding_table.h"

#include <fmt/core.h>

namespace pomona {

ForwardingTable::ForwardingTable(Context& context, const RouterSettings& settings,
                                 const StoredState& stored_state, std::uint64_t boot_id, const Ledger& ledger,
                                 Signaling& signaling, TunnelTable& tunnels)
    : context_(context),
      settings_(settings),
      boot_id_(boot_id),
      ledger_(ledger),
      signaling_(signaling),
      hops_(signaling.get_hops()),
      tunnels_(tunnels),
      label_range_(context, stored_state, boot_id, hops_.get_allocator()) {}

ForwardingView ForwardingTable::get_view() {
  if (!is_publishing_) {
    for (const Label label : hops_.start_recording_changes()) {
      update_entry(label_entries_, label, make_label_entry(label));
    }
    for (const auto& [id, tunnel] : tunnels_.get_all()) {
      update_entry(tunnel_entries_, id, make_tunnel_entry(id));
    }
    tunnels_.start_recording_changes();
    hops_.get_allocator().enter_range();
    label_range_.update_stored_end();
    is_publishing_ = true;
  }
  publish_changes();
  ForwardingView view{.boot_id = boot_id_, .version = version_};
  view.entries.reserve(tunnel_entries_.size() + label_entries_.size());
  const auto get_entry = [](const auto& element) { return element.second; };
  std::ranges::transform(tunnel_entries_, std::back_inserter(view.entries), get_entry);
  std::ranges::transform(label_entries_, std::back_inserter(view.entries), get_entry);
  return view;
}

// Resvs may wait for the forwarder before it has read the table again.
void ForwardingTable::finish_import(bool was_publishing) {
  label_range_.handle_import();
  label_range_.update_stored_end();
  if (was_publishing) {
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
  acknowledged_version_ = std::max(acknowledged_version_, acknowledgment.version);
  if (acknowledgment.version >= overdue_version_) {
    signaling_.set_forwarder_state(ForwarderState::kCurrent);
  }
  release_resvs(acknowledgment.version);
  return Done{};
}

void ForwardingTable::run_due_work() {
  release_resvs(acknowledged_version_);
  if (get_next_deadline() <= context_.now.monotonic) {
    ++timeout_count_;
    overdue_version_ = version_;
    signaling_.set_forwarder_state(ForwarderState::kOverdue);
    publish_changes();
    release_resvs(version_);
  }
}

void ForwardingTable::finish_slice() {
  if (is_publishing_) {
    publish_changes();
  }
  hops_.get_allocator().update_quarantine(context_.now.monotonic);
  label_range_.update_stored_end();
}

TimePoint ForwardingTable::get_next_deadline() const {
  if (pending_resvs_.empty()) {
    return kNever;
  }
  // A hop that has waited for its victims may have had its entry for long, so no acknowledgment follows.
  const PendingResv& first = pending_resvs_.front();
  return first.version <= acknowledged_version_ ? context_.now.monotonic : first.deadline;
}

void ForwardingTable::fill_status(StatusView& status) const {
  status.counters["forwarder_acknowledgments"] = acknowledgment_count_;
  status.counters["forwarder_timeouts"] = timeout_count_;
}

void ForwardingTable::publish_changes() {
  std::vector<TunnelId> changed_tunnels = tunnels_.take_changes();
  for (const HopChange& change : hops_.take_changes()) {
    if (change.is_head_end) {
      changed_tunnels.push_back(change.tunnel);
    } else {
      update_entry(label_entries_, change.in_label, make_label_entry(change.in_label));
    }
  }
  for (const TunnelId id : changed_tunnels) {
    update_entry(tunnel_entries_, id, make_tunnel_entry(id));
  }
  for (HeldResv& resv : signaling_.take_held_resvs()) {
    pending_resvs_.push_back({std::move(resv), version_, context_.now.monotonic + kForwarderTimeout});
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
  ForwardingEntry entry{.tunnel = {settings_.name, tunnel->name}, .prefixes = tunnel->saved->spec.prefixes};
  const Hop* hop = tunnel->active ? hops_.find(tunnel->active->id) : nullptr;
  if (hop != nullptr && hop->get_out_label() != 0) {
    entry.action = ForwardingAction::kPush;
    entry.out_link = get_link_name(hop->get_out_link());
    entry.out_label = hop->get_out_label();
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
  for (; !pending_resvs_.empty() && pending_resvs_.front().version <= max_version;
       pending_resvs_.pop_front()) {
    signaling_.release_resv(std::move(pending_resvs_.front().resv));
  }
  signaling_.resume_waiting_hops();
}

}  // namespace pomona
