// The part of EvidenceTable that shares its entries with the liveness thread.
#include "core/signaling/evidence_table.h"

namespace pomona {

// No signaling is in flight when a connection resumes an adjacency. So both ends can forget the tags of its
// labels, which a restarted end has lost.
void EvidenceTable::set_session(LinkId link, LivenessSessionId session) {
  const auto match = links_.find(link);
  if (match == links_.end() || std::exchange(match->second.session, session) == session) {
    return;
  }
  set_relayed(link, false);
  match->second.bindings.for_each_binding(
      [&](Label out_label, Label label) { set_source(label, {session, out_label}); });
  for (const Label label : match->second.labels) {
    entries_[label].in_session = session;
    entries_[label].is_inherited = true;
    publish_entry(label);
  }
}

void EvidenceTable::remove_link(LinkId link) {
  set_session(link, {});
  links_.erase(link);
}

void EvidenceTable::set_relayed(LinkId in_link, bool is_relayed) {
  const auto match = links_.find(in_link);
  if (match == links_.end() || std::exchange(match->second.is_relayed, is_relayed) == is_relayed) {
    return;
  }
  match->second.tick_time = kNever;
  match->second.unlisted_count = 0;
  match->second.is_list_partial = false;
}

void EvidenceTable::handle_thread_notification() {
  has_late_evidence_ = true;
  if (has_expired_hop_ || !old_route_evidence_.empty()) {
    change_time_ = TimePoint::min();
  }
}

TimePoint EvidenceTable::read_evidence(const Entry& entry) const {
  return entry.source.session == LivenessSessionId{}
             ? entry.confirmed_at
             : std::max(entry.confirmed_at, channel_->find_evidence(entry.source));
}

void EvidenceTable::prefetch_entry(Label label) const {
  if (entries_.contains(label)) {
    prefetch_value(entries_[label]);
  }
}

void EvidenceTable::prefetch_source(LinkId out_link, Label out_label, LabelTag out_tag) const {
  const LinkEntries& link = links_.at(out_link);
  link.bindings.prefetch_label(out_label);
  if (link.session != LivenessSessionId{}) {
    channel_->prefetch_evidence({link.session, out_label, out_tag});
  }
}

void EvidenceTable::prefetch_binding(Label label, LinkId out_link) const {
  if (entries_.contains(label)) {
    prefetch_source(out_link, entries_[label].source.label, entries_[label].source.tag);
  }
}

void EvidenceTable::set_source(Label label, const EvidenceSource& source) {
  Entry& entry = entries_[label];
  entry.confirmed_at = read_evidence(entry);
  entry.source = source;
  // No age becomes due earlier. `listed_evidence` is old while the thread lists it, and would wake the
  // thread.
  copy_entry(label);
}

void EvidenceTable::publish_entry(Label label) {
  copy_entry(label);
  if (const Entry& entry = entries_[label]; entry.is_published) {
    channel_->request_pass(std::max(entry.listed_evidence, TimePoint()) + get_limit(label).age);
  }
}

void EvidenceTable::copy_entry(Label label) {
  Entry& entry = entries_[label];
  const bool was_published = entry.is_published;
  entry.is_published = entry.list_index != kNotListed && (entry.in_session != LivenessSessionId{} ||
                                                          entry.source.session != LivenessSessionId{});
  if (entry.is_published) {
    channel_->set_listing({.label = label,
                           .tag = entry.is_inherited ? LabelTag{} : entry.tag,
                           .is_head_end = entry.is_watched,
                           .in_session = entry.in_session,
                           .source = entry.source,
                           .confirmed_at = entry.confirmed_at,
                           .listed_evidence = std::max(entry.listed_evidence, TimePoint()),
                           .limit = get_limit(label)});
  } else if (was_published) {
    channel_->remove_listing(label);
  }
}

}  // namespace pomona
