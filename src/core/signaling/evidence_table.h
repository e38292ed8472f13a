// The evidence that each established LSP still works from this router to its tail-end. Keepalives carry its
// age upstream, so a head-end notices a loss although every report of it is lost. See
// docs/protocol/evidence.md.
//
// An entry is named by its hop's incoming label. Entries are apart from the hops because every tick reads
// all. On a link with a session, the liveness thread receives and sends ages too. It gets a copy of each
// entry that such a link concerns, and the evidence that it has received counts whenever an entry is read.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "core/liveness/liveness_channel.h"
#include "core/signaling/label_array.h"
#include "core/signaling/label_bindings.h"
#include "core/signaling/messages.h"

namespace pomona {

class EvidenceTable {
 public:
  void set_timing(LinkId link, const LinkTiming& timing) { links_[link].timing = timing; }
  // These require a set_timing for `link`.
  [[nodiscard]] Duration get_round_trip(LinkId link) const { return links_.at(link).timing.round_trip; }
  // With a batching delay, early keepalives share wake-ups.
  void set_batching_delay(Duration delay) { batching_delay_ = delay; }
  void remove_link(LinkId link);

  // `channel` outlives this table, and is required for any session.
  void set_liveness_channel(LivenessChannel& channel) { channel_ = &channel; }
  // Precedes all signaling of the session's connection, and the end of the session that it replaces.
  void set_session(LinkId link, LivenessSessionId session);
  // While the thread relays the ages of `in_link`, keepalives have none.
  void set_relayed(LinkId in_link, bool is_relayed);
  // See LivenessChannel::has_notification.
  void handle_thread_notification();

  // These start loading what confirm_hop and the next listing read.
  void prefetch_entry(Label label) const;
  void prefetch_source(LinkId out_link, Label out_label, LabelTag out_tag) const;
  // The same for unbind_hop. It reads the entry.
  void prefetch_binding(Label label, LinkId out_link) const;

  void confirm_tail_end(Label label, const AgeLimit& limit);
  // A Resv with `out_label` and `age_ms` has arrived on `out_link`. `downstream_limit` is that of its sender.
  // For a RepairResv, a listed hop requires stop_listing. A watched one stays confirmed by the evidence for
  // its old route until take_repair.
  void confirm_hop(Label label, LinkId out_link, Label out_label, std::uint32_t age_ms,
                   const AgeLimit& downstream_limit, LabelTag out_tag = 0);
  // Succeeds once, when the evidence for the new route of a watched hop is recent enough to report it.
  // Returns the time of the last evidence for the old route.
  std::optional<TimePoint> take_repair(Label label, TimePoint now);
  [[nodiscard]] bool has_unreported_repair(Label label) const { return old_route_evidence_.contains(label); }
  void set_limit(Label label, const AgeLimit& limit);
  // Like set_limit, for a hop that may be listed on `in_link`. A lower limit can make a keepalive due at
  // once.
  void update_limit(Label label, LinkId in_link, const AgeLimit& limit, TimePoint now);
  // The neighbor on `out_link` has given `out_label` to another LSP.
  void unbind_label(LinkId out_link, Label out_label);
  // The hop no longer leaves by `out_link`.
  void unbind_hop(Label label, LinkId out_link, Label out_label);
  // Ends start_listing or start_watching, if the hop has had either.
  void stop_listing(Label label, LinkId in_link);

  // The hop's Resv leaves on `in_link`, whose keepalives list it from now on. Returns the Resv's age_ms.
  std::uint32_t start_listing(Label label, LinkId in_link, TimePoint now);
  // For the same Resv. It needs none on a link without a session.
  [[nodiscard]] LabelTag get_tag(Label label) const {
    return entries_[label].in_session == LivenessSessionId{} ? LabelTag{} : entries_[label].tag;
  }
  // This router is the head-end of the hop, and reports it. Returns whether it is confirmed at `now`.
  bool start_watching(Label label, TimePoint now);
  // The evidence of a watched hop expires earlier while it is suspect, which start_watching ends.
  void set_suspect(Label label, bool is_suspect);
  // Whether any established hop is listed or watched.
  [[nodiscard]] bool has_entries() const { return listed_count_ > 0; }
  [[nodiscard]] bool has_evidence_since(Label label, TimePoint time) const {
    return read_evidence(entries_[label]) >= time;
  }
  // The time of the last evidence for the route with which a watched hop was last reported.
  [[nodiscard]] TimePoint get_evidence_time(Label label) const;
  [[nodiscard]] AgeLimit get_limit(Label label) const;
  // Returns the limit of the next hop, for a hop that has `link_count` links left from `out_link` on.
  [[nodiscard]] AgeLimit compute_next_limit(Label label, LinkId out_link, std::size_t link_count) const;

  // Whether `in_link` is too slow for a whole list, and its next part is not due yet.
  [[nodiscard]] bool is_pacing_list(LinkId in_link, TimePoint now) const;
  // Returns up to `max_count` ages for a keepalive on `in_link`. The next call continues after them.
  [[nodiscard]] std::vector<std::uint32_t> list_ages(LinkId in_link, std::size_t max_count, TimePoint now);
  // Whether an age of the last list on `in_link` could reach its limit before its sender notices a lost
  // datagram. Requires a list that was not empty.
  [[nodiscard]] bool is_list_urgent(LinkId in_link) const { return links_.at(in_link).is_list_urgent; }
  // Returns true once each time that `in_link` becomes too slow to list every age before it expires.
  [[nodiscard]] bool take_overdue_list(LinkId in_link, TimePoint now);
  // The keepalives that left while their link was too slow.
  [[nodiscard]] std::uint64_t get_overdue_list_count() const { return overdue_list_count_; }
  // Without `origin`, the ages are those of the latest frame. An age from before its label was bound is that
  // of another LSP or route, and does not count.
  void handle_ages(LinkId out_link, std::span<const std::uint32_t> ages,
                   std::optional<AgeOrigin> origin = {});
  // Returns the links that need a keepalive before their next tick: an age that they have listed has reached
  // its limit, and there is newer evidence.
  [[nodiscard]] std::vector<LinkId> take_due_links(TimePoint now);
  // Returns the links on which evidence has passed its limit since they were last returned. Call it after
  // take_due_links.
  [[nodiscard]] std::vector<LinkId> take_late_links(TimePoint now);
  // When take_due_links or take_late_links next has a result, at the earliest.
  [[nodiscard]] TimePoint get_tick_time() const;
  // A keepalive that is due on `in_link`, or most of its list, waits for the send window.
  void record_postponement(LinkId in_link, TimePoint now);

  struct Change {
    Label label = 0;
    bool is_confirmed = false;
  };
  // Returns the hops for which take_repair succeeds, with its results. Call it before take_changes.
  [[nodiscard]] std::vector<std::pair<Label, TimePoint>> take_repairs(TimePoint now);
  // Returns the watched hops whose evidence has expired or returned since the last call.
  [[nodiscard]] std::vector<Change> take_changes(TimePoint now);
  // Postpones get_change_time() if it precedes `next_tick` and newer evidence permits that.
  void update_change_time(TimePoint next_tick);
  // When take_changes next has a result, at the earliest.
  [[nodiscard]] TimePoint get_change_time() const { return change_time_; }

 private:
  static constexpr std::uint32_t kNotListed = UINT32_MAX;

  struct Entry {
    TimePoint confirmed_at = TimePoint::min();     // Every link downstream has worked at or after this time.
    TimePoint listed_evidence = TimePoint::min();  // The time that the upstream neighbor was last given.
    std::uint32_t list_index = kNotListed;         // In LinkEntries::labels, or in watched_labels_.
    EvidenceSource source;
    LivenessSessionId in_session{};
    LabelTag tag = 0;  // Of the label's last assignment.
    std::uint16_t age_limit_ms = 0;
    std::uint8_t hop_allowance_ms = 0;
    bool is_expired : 1 = false;  // For a watched hop, as last reported.
    bool is_suspect : 1 = false;
    bool is_watched : 1 = false;
    bool is_inherited : 1 = false;  // Its Resv has left before `in_session`, which knows it by the tag 0.
    bool is_published : 1 = false;  // The thread has a copy.
  };

  struct LinkEntries {
    LinkTiming timing;
    LivenessSessionId session{};
    bool is_relayed = false;
    std::vector<Label> labels;  // The listed hops that enter by this link.
    std::size_t next_list_index = 0;
    std::size_t unlisted_count = 0;  // Of the pass over `labels` that began at `pass_start`.
    std::size_t list_size = 0;       // Of `labels`, at the last keepalive.
    bool is_list_partial = false;    // The last keepalive had no room for every age.
    bool is_list_urgent = false;
    TimePoint pass_start;
    TimePoint listed_at;
    TimePoint postponed_at;
    TimePoint reported_late_at;  // By take_late_links.
    TimePoint saturated_since;   // Since then, keepalives have had to wait for the window again and again.
    TimePoint quiet_until;       // No overdue list is reported before this time.
    TimePoint tick_time = kNever;
    LabelBindings bindings;
  };

  // Returns `confirmed_at`, or the newer evidence that the thread has received.
  [[nodiscard]] TimePoint read_evidence(const Entry& entry) const;
  // Brings the thread's copy up to date, and makes the thread look at it by the time that it is due.
  void publish_entry(Label label);
  // Only does the former.
  void copy_entry(Label label);
  void set_source(Label label, const EvidenceSource& source);
  void set_entry(Label label, TimePoint confirmed_at, const AgeLimit& limit);
  // Of a watched hop.
  [[nodiscard]] TimePoint get_expiry(Label label) const;
  void add_to_list(std::vector<Label>& labels, Label label);
  // Returns the age of `entry` for a frame that leaves on `link` at `now`, and schedules its next one.
  std::uint32_t take_age_ms(Entry& entry, LinkEntries& link, TimePoint now) const;
  void schedule_tick(const Entry& entry, LinkEntries& link, TimePoint now) const;
  // When the age that was last listed for `entry` reaches its limit.
  [[nodiscard]] static TimePoint get_due_time(const Entry& entry);
  // Whether the evidence of `entry` has passed its limit after `start`, and has not expired.
  [[nodiscard]] bool is_evidence_late(const Entry& entry, TimePoint start, TimePoint now) const;
  [[nodiscard]] TimePoint get_lateness_check_time() const;
  // Schedules the next check if it returns false.
  bool check_keepalive_due(LinkEntries& link, TimePoint now);

  LivenessChannel* channel_ = nullptr;
  LabelArray<Entry> entries_;
  absl::flat_hash_map<LinkId, LinkEntries> links_;
  std::vector<Label> watched_labels_;
  // The watched hops whose repair is not reported yet, with the `confirmed_at` of their old route.
  absl::flat_hash_map<Label, TimePoint> old_route_evidence_;
  std::size_t listed_count_ = 0;
  Duration batching_delay_{};
  TimePoint change_time_ = kNever;
  TimePoint lateness_checked_at_;
  bool has_late_evidence_ = false;  // Of a listed hop.
  bool has_expired_hop_ = false;    // Among the watched ones, as of take_changes.
  std::uint64_t overdue_list_count_ = 0;
};

}  // namespace pomona
