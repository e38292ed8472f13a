#include "core/signaling/evidence_table.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace pomona {
namespace {

using std::chrono::milliseconds;

// With kMaxWakeupDelay, it covers the longest wait for a core during repairs. See journal/region-loss.md.
constexpr milliseconds kSuspectExpiryLead{400};

// A list that takes several keepalives is complete within half of the time that the path has.
constexpr Duration kMaxListingTime = kPathAgeBudget / 2;
// A link whose window admits this many ages has the capacity for a pass in each keepalive interval. Slower
// passes would add up along a path of such links.
constexpr std::size_t kMinFastPartSize = 16'384;
constexpr Duration kFastListingTime = milliseconds(200);
// From the first lost datagram until its ages are repeated on the stream.
constexpr milliseconds kDatagramFallbackTime{500};

}  // namespace

void EvidenceTable::confirm_tail_end(Label label, const AgeLimit& limit) {
  set_entry(label, kNever, limit);
}

void EvidenceTable::confirm_hop(Label label, LinkId out_link, Label out_label, std::uint32_t age_ms,
                                const AgeLimit& downstream_limit, LabelTag out_tag) {
  LinkEntries& link = links_.at(out_link);
  link.bindings.bind_label(out_label, label, link.timing.signaling_count);
  const Entry old_entry = entries_.contains(label) ? entries_[label] : Entry{};
  set_entry(label, compute_confirmation_time(link.timing.echoed_at, age_ms),
            downstream_limit.extend(link.timing.round_trip));
  entries_[label].source = {link.session, out_label, out_tag};
  if (old_entry.list_index != kNotListed) {
    old_route_evidence_.try_emplace(label, read_evidence(old_entry));
    entries_[label].list_index = old_entry.list_index;
    entries_[label].is_expired = old_entry.is_expired;
    entries_[label].is_suspect = old_entry.is_suspect;
    entries_[label].is_watched = old_entry.is_watched;
    entries_[label].is_published = old_entry.is_published;
    publish_entry(label);
  }
}

// Evidence that met the old limits may barely survive a long bypass. Newer evidence follows it.
std::optional<TimePoint> EvidenceTable::take_repair(Label label, TimePoint now) {
  const auto old_evidence = old_route_evidence_.find(label);
  const TimePoint confirmed_at = read_evidence(entries_[label]);
  if (old_evidence == old_route_evidence_.end() || confirmed_at + kMaxEvidenceAge <= now ||
      confirmed_at < std::min(old_evidence->second, now - kTargetEvidenceAge)) {
    return std::nullopt;
  }
  start_watching(label, now);
  return old_route_evidence_.extract(old_evidence).mapped();
}

std::vector<std::pair<Label, TimePoint>> EvidenceTable::take_repairs(TimePoint now) {
  std::vector<std::pair<Label, TimePoint>> repairs;
  for (std::size_t index = 0; !old_route_evidence_.empty() && index < watched_labels_.size(); ++index) {
    if (const std::optional<TimePoint> evidence_time = take_repair(watched_labels_[index], now)) {
      repairs.emplace_back(watched_labels_[index], *evidence_time);
    }
  }
  return repairs;
}

TimePoint EvidenceTable::get_evidence_time(Label label) const {
  const auto old_evidence = old_route_evidence_.find(label);
  return old_evidence == old_route_evidence_.end() ? read_evidence(entries_[label]) : old_evidence->second;
}

void EvidenceTable::set_limit(Label label, const AgeLimit& limit) {
  entries_[label].age_limit_ms =
      static_cast<std::uint16_t>(std::clamp(limit.age, Duration{}, kMaxEvidenceAge) / milliseconds(1));
  entries_[label].hop_allowance_ms = static_cast<std::uint8_t>(limit.hop_allowance / milliseconds(1));
  publish_entry(label);
}

void EvidenceTable::update_limit(Label label, LinkId in_link, const AgeLimit& limit, TimePoint now) {
  set_limit(label, limit);
  if (entries_[label].list_index != kNotListed) {
    schedule_tick(entries_[label], links_.at(in_link), now);
  }
}

void EvidenceTable::unbind_label(LinkId out_link, Label out_label) {
  links_.at(out_link).bindings.unbind_label(out_label);
}

void EvidenceTable::unbind_hop(Label label, LinkId out_link, Label out_label) {
  if (const auto link = links_.find(out_link);
      link != links_.end() && link->second.bindings.find_label(out_label) == label) {
    link->second.bindings.unbind_label(out_label);
    set_source(label, {});
  }
}

void EvidenceTable::stop_listing(Label label, LinkId in_link) {
  std::uint32_t index = entries_.contains(label) ? entries_[label].list_index : kNotListed;
  if (index != kNotListed) {
    LinkEntries* link = in_link == kNoLink ? nullptr : &links_.at(in_link);
    std::vector<Label>& labels = link == nullptr ? watched_labels_ : link->labels;
    const auto fill_gap = [&](std::size_t source_index) {
      labels[index] = labels[source_index];
      entries_[labels[index]].list_index = std::exchange(index, static_cast<std::uint32_t>(source_index));
    };
    // The last label awaits its turn in this pass, so it must not move behind the cursor.
    if (link != nullptr && index < link->next_list_index && link->next_list_index < labels.size()) {
      fill_gap(--link->next_list_index);
    }
    if (index + 1 < labels.size()) {
      fill_gap(labels.size() - 1);
    }
    labels.pop_back();
    --listed_count_;
    entries_[label].list_index = kNotListed;
    old_route_evidence_.erase(label);
    publish_entry(label);
  }
}

std::uint32_t EvidenceTable::start_listing(Label label, LinkId in_link, TimePoint now) {
  LinkEntries& link = links_.at(in_link);
  add_to_list(link.labels, label);
  Entry& entry = entries_[label];
  entry.tag = static_cast<LabelTag>((entry.tag % std::numeric_limits<LabelTag>::max()) + 1);
  entry.is_inherited = false;
  entry.in_session = link.session;
  const std::uint32_t age_ms = take_age_ms(entry, link, now);
  publish_entry(label);
  return age_ms;
}

bool EvidenceTable::start_watching(Label label, TimePoint now) {
  add_to_list(watched_labels_, label);
  Entry& entry = entries_[label];
  entry.listed_evidence = read_evidence(entry);
  const TimePoint expiry = entry.listed_evidence + kMaxEvidenceAge;
  entry.is_expired = expiry <= now;
  entry.is_suspect = false;
  entry.is_watched = true;
  has_expired_hop_ |= entry.is_expired;
  publish_entry(label);
  change_time_ = std::min(change_time_, expiry);
  return expiry > now;
}

void EvidenceTable::set_suspect(Label label, bool is_suspect) {
  entries_[label].is_suspect = is_suspect;
  change_time_ = std::min(change_time_, get_expiry(label));
}

TimePoint EvidenceTable::get_expiry(Label label) const {
  return get_evidence_time(label) +
         (kMaxEvidenceAge - (entries_[label].is_suspect ? kSuspectExpiryLead : Duration{}));
}

AgeLimit EvidenceTable::get_limit(Label label) const {
  return {milliseconds(entries_[label].age_limit_ms), milliseconds(entries_[label].hop_allowance_ms)};
}

// The allowance shrinks if the remaining links would leave the tail-end less than a keepalive interval.
AgeLimit EvidenceTable::compute_next_limit(Label label, LinkId out_link, std::size_t link_count) const {
  AgeLimit limit = get_limit(label);
  const Duration round_trip = get_round_trip(out_link);
  const Duration budget = limit.age - round_trip - (kTargetEvidenceAge - kPathAgeBudget);
  limit.hop_allowance =
      std::clamp(budget / static_cast<Duration::rep>(link_count), kMinHopAllowance, limit.hop_allowance);
  return limit.extend(-round_trip, -1);
}

bool EvidenceTable::is_pacing_list(LinkId in_link, TimePoint now) const {
  const auto match = links_.find(in_link);
  return match != links_.end() && match->second.is_list_partial && match->second.tick_time != kNever &&
         now < match->second.tick_time;
}

std::vector<std::uint32_t> EvidenceTable::list_ages(LinkId in_link, std::size_t max_count, TimePoint now) {
  const auto match = links_.find(in_link);
  if (match == links_.end() || match->second.is_relayed) {
    return {};
  }
  LinkEntries& link = match->second;
  std::vector<std::uint32_t> ages(std::min(max_count, link.labels.size()));
  link.tick_time = kNever;
  // A working router never pauses this long within a pass, so the link is not the cause.
  if (const TimePoint previous = std::exchange(link.listed_at, now);
      link.unlisted_count == 0 || now > previous + kMaxListingTime) {
    link.unlisted_count = link.labels.size();
    link.pass_start = now;
  }
  link.unlisted_count = std::min(link.unlisted_count, link.labels.size());
  link.unlisted_count -= std::min(link.unlisted_count, ages.size());
  link.is_list_urgent = false;
  for (std::uint32_t& age : ages) {
    link.next_list_index = link.next_list_index < link.labels.size() ? link.next_list_index : 0;
    const Label label = link.labels[link.next_list_index++];
    link.is_list_urgent |= get_due_time(entries_[label]) < now + kDatagramFallbackTime;
    age = label << kAgeBitCount | take_age_ms(entries_[label], link, now);
  }
  // A list that keeps growing although less than half of it fits the window is about to fill the link.
  if (std::exchange(link.list_size, link.labels.size()) < link.labels.size() &&
      2 * ages.size() < link.labels.size()) {
    record_postponement(in_link, now);
  }
  link.is_list_partial = ages.size() < link.labels.size();
  if (link.is_list_partial) {
    const Duration pass_time = ages.size() >= kMinFastPartSize ? kFastListingTime : kMaxListingTime;
    const Duration interval = pass_time * std::ssize(ages) / std::ssize(link.labels);
    // A long path has less time to spare, so the next part is also due once any age has reached its limit.
    link.tick_time = now + interval;
    for (const Label label : link.labels) {
      schedule_tick(entries_[label], link, now);
    }
    link.tick_time = std::max(link.tick_time, now + kMinAgeRetryInterval);
  }
  return ages;
}

bool EvidenceTable::take_overdue_list(LinkId in_link, TimePoint now) {
  const auto match = links_.find(in_link);
  if (match == links_.end() || match->second.unlisted_count == 0) {
    return false;
  }
  // Setups get only what the ages leave of the window, so a saturated link may still end each pass in time.
  const LinkEntries& link = match->second;
  const bool is_saturated = now <= link.postponed_at + kMaxListingTime &&
                            link.postponed_at >= link.saturated_since + kFailureReportDeadline;
  if (!is_saturated && now < link.pass_start + kMaxListingTime + kMaxWakeupDelay) {
    return false;
  }
  ++overdue_list_count_;
  return std::exchange(match->second.quiet_until, now + std::chrono::minutes(1)) <= now;
}

void EvidenceTable::handle_ages(LinkId out_link, std::span<const std::uint32_t> ages,
                                std::optional<AgeOrigin> origin) {
  LinkEntries& link = links_.at(out_link);
  const auto [echoed_at, signaling_count] =
      origin.value_or(AgeOrigin{link.timing.echoed_at, link.timing.signaling_count});
  for (const std::uint32_t age : ages) {
    const Label label = link.bindings.find_listed_label(age >> kAgeBitCount, signaling_count);
    if (label == LabelBindings::kUnbound) {
      continue;
    }
    Entry& entry = entries_[label];
    if (const TimePoint time = compute_confirmation_time(echoed_at, age & kUnconfirmedAgeMs);
        time > entry.confirmed_at) {
      entry.confirmed_at = time;
      publish_entry(label);
    }
    if ((entry.is_expired || (!old_route_evidence_.empty() && has_unreported_repair(label))) &&
        entry.confirmed_at + kMaxEvidenceAge > echoed_at) {
      change_time_ = TimePoint::min();
    }
  }
}

std::vector<LinkId> EvidenceTable::take_due_links(TimePoint now) {
  std::vector<LinkId> due_links;
  if (std::ranges::all_of(links_, [now](const auto& entry) { return entry.second.tick_time > now; })) {
    return due_links;
  }
  for (auto& [id, link] : links_) {
    if (link.tick_time <= (link.is_list_partial ? now : now + kEarlyTickInterval) &&
        check_keepalive_due(link, now)) {
      link.tick_time = kNever;
      due_links.push_back(id);
    }
  }
  return due_links;
}

bool EvidenceTable::check_keepalive_due(LinkEntries& link, TimePoint now) {
  link.tick_time = kNever;
  return link.is_list_partial || std::ranges::any_of(link.labels, [&](Label label) {
           const Entry& entry = entries_[label];
           schedule_tick(entry, link, now);
           has_late_evidence_ |= is_evidence_late(entry, TimePoint(), now);
           return get_due_time(entry) <= now + kEarlyTickInterval &&
                  std::min(read_evidence(entry), link.timing.received_at) >
                      entry.listed_evidence + kAgeRoundingError;
         });
}

bool EvidenceTable::is_evidence_late(const Entry& entry, TimePoint start, TimePoint now) const {
  const milliseconds limit(entry.age_limit_ms);
  const TimePoint confirmed_at = read_evidence(entry);
  return confirmed_at <= now - limit &&
         confirmed_at > std::max(start + kAgeRoundingError - limit, now - kMaxEvidenceAge);
}

// While a router batches, late evidence is probably queued, and a request would add to the load.
TimePoint EvidenceTable::get_lateness_check_time() const {
  if (batching_delay_ > Duration{} || change_time_ == kNever || change_time_ == TimePoint::min()) {
    return kNever;
  }
  return std::max(change_time_ - kEvidenceSlack, lateness_checked_at_ + kMinAgeRetryInterval);
}

std::vector<LinkId> EvidenceTable::take_late_links(TimePoint now) {
  bool needs_check = std::exchange(has_late_evidence_, false) && batching_delay_ == Duration{};
  if (get_lateness_check_time() <= now) {
    update_change_time(now);
    needs_check |= get_lateness_check_time() <= now;
  }
  std::vector<LinkId> late_links;
  if (!needs_check) {
    return late_links;
  }
  lateness_checked_at_ = now;
  for (auto& [id, link] : links_) {
    const auto is_late = [&, start = link.reported_late_at](Label label) {
      return entries_[label].list_index != kNotListed && is_evidence_late(entries_[label], start, now);
    };
    if (now >= link.reported_late_at + kEvidenceSlack && link.bindings.has_label(is_late)) {
      link.reported_late_at = now;
      late_links.push_back(id);
    }
  }
  return late_links;
}

TimePoint EvidenceTable::get_tick_time() const {
  TimePoint time = get_lateness_check_time();
  for (const auto& [id, link] : links_) {
    time = std::min(time, link.tick_time);
  }
  return time;
}

void EvidenceTable::record_postponement(LinkId in_link, TimePoint now) {
  if (const auto link = links_.find(in_link);
      link != links_.end() && now > std::exchange(link->second.postponed_at, now) + kMaxListingTime) {
    link->second.saturated_since = now;
  }
}

std::vector<EvidenceTable::Change> EvidenceTable::take_changes(TimePoint now) {
  std::vector<Change> changes;
  if (now + batching_delay_ < change_time_) {
    return changes;
  }
  change_time_ = kNever;
  has_expired_hop_ = false;
  for (const Label label : watched_labels_) {
    Entry& entry = entries_[label];
    const TimePoint expiry = get_expiry(label);
    if (entry.is_expired != (expiry <= now)) {
      entry.is_expired = expiry <= now;
      changes.push_back({label, expiry > now});
    }
    has_expired_hop_ |= entry.is_expired;
    if (expiry > now) {
      change_time_ = std::min(change_time_, expiry);
    }
  }
  return changes;
}

void EvidenceTable::update_change_time(TimePoint next_tick) {
  if (change_time_ == TimePoint::min()) {
    return;
  }
  // The thread does not report the evidence of a suspect hop, so each tick looks for it.
  if (has_expired_hop_ && std::ranges::any_of(watched_labels_, [&](Label label) {
        return entries_[label].is_expired && get_expiry(label) > next_tick;
      })) {
    change_time_ = TimePoint::min();
    return;
  }
  if (change_time_ > next_tick + kEvidenceSlack || !old_route_evidence_.empty()) {
    return;
  }
  change_time_ = kNever;
  for (const Label label : watched_labels_) {
    if (!entries_[label].is_expired) {
      change_time_ = std::min(change_time_, get_expiry(label));
    }
  }
}

void EvidenceTable::set_entry(Label label, TimePoint confirmed_at, const AgeLimit& limit) {
  const LabelTag last_tag = entries_.contains(label) ? entries_[label].tag : 0;
  entries_.set_value(label, {.confirmed_at = confirmed_at, .tag = last_tag});
  set_limit(label, limit);
}

void EvidenceTable::add_to_list(std::vector<Label>& labels, Label label) {
  if (entries_[label].list_index == kNotListed) {
    entries_[label].list_index = static_cast<std::uint32_t>(labels.size());
    labels.push_back(label);
    ++listed_count_;
  }
}

TimePoint EvidenceTable::get_due_time(const Entry& entry) {
  return entry.listed_evidence + milliseconds(entry.age_limit_ms);
}

void EvidenceTable::schedule_tick(const Entry& entry, LinkEntries& link, TimePoint now) const {
  // Evidence that has already expired at the head-end is not worth an early keepalive.
  if (link.is_relayed || now >= entry.listed_evidence + kMaxEvidenceAge) {
    return;
  }
  const Duration max_interval = milliseconds(entry.hop_allowance_ms) - 2 * kAgeMargin;
  // Evidence that is past its limit, as after a long bypass, must gain time at each hop.
  const Duration retry_interval = batching_delay_ == Duration{} ? kMinAgeRetryInterval : kEarlyTickInterval;
  link.tick_time =
      std::min(link.tick_time, std::max(get_due_time(entry), now + std::min(retry_interval, max_interval)));
}

std::uint32_t EvidenceTable::take_age_ms(Entry& entry, LinkEntries& link, TimePoint now) const {
  entry.listed_evidence = std::min(read_evidence(entry), link.timing.received_at);
  const std::uint32_t age_ms = compute_age_ms(entry.listed_evidence, link.timing.received_at);
  if (age_ms != kUnconfirmedAgeMs) {
    schedule_tick(entry, link, now);
  }
  return age_ms;
}

}  // namespace pomona
