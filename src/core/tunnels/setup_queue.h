// Creates and removes the setups of a head-end, holds them in their states, and chooses the next one to
// serve.
#pragma once

#include <absl/container/btree_set.h>

#include "core/tunnels/head_end_part.h"

namespace pomona {

class SetupQueue : HeadEndPart {
 public:
  explicit SetupQueue(const HeadEndPart& part) : HeadEndPart(part) {}

  // A request takes Tunnel::change, and any other setup Tunnel::reroute, which must be empty.
  void add_setup(Tunnel& tunnel, SetupGoal goal);
  std::unique_ptr<Setup> remove_setup(Setup& setup);
  void set_state(Setup& setup, setup_state::Variant state, TimePoint timer = kNever);
  // Queues `setup` for a new path selection.
  void wake_setup(Setup& setup) { set_state(setup, setup_state::Queued{setup.make_first_cursor()}); }
  // Sets Setup::was_blocked. A set_state must follow.
  void mark_blocked(Setup& setup);
  // Whether `setup` is a request, and neither it nor another one that started in its slice was ever blocked.
  // Requires remove_setup.
  [[nodiscard]] bool has_unblocked_sibling(const Setup& setup) const {
    return setup.is_request() && !setup.was_blocked && unblocked_requests_.contains(setup.started);
  }

  // Some link may have more free bandwidth than before.
  void handle_bandwidth_improved() {
    count_improvement();
    pending_changes_.has_more_bandwidth = true;
  }
  // Anything may have changed, so every blocked setup searches again if its tail-end is reachable.
  void handle_topology_changed() {
    count_improvement();
    ++topology_change_count_;
    pending_changes_.has_topology_change = true;
  }
  // Blocked restorations may now have other reasons.
  void handle_links_lost() {
    ++topology_change_count_;
    pending_changes_.has_lost_links = true;
  }
  // The number of calls of the two functions above.
  [[nodiscard]] std::uint64_t get_topology_change_count() const { return topology_change_count_; }
  void count_improvement() { ++improvement_count_; }
  [[nodiscard]] std::uint64_t get_improvement_count() const { return improvement_count_; }

  // Whether a step is due: a timer, waking a group of setups, or one bounded search.
  [[nodiscard]] bool has_due_step();
  // Requires has_due_step(). Calls `serve` if the step is a setup in the state Queued, or one in the state
  // Signaling whose timer has expired.
  void run_next_step(const std::function<void(Setup&)>& serve);
  [[nodiscard]] TimePoint get_next_deadline() const;
  // The bandwidth of the largest blocked restoration, or 0.
  [[nodiscard]] Mbps find_needed_mbps() const;
  [[nodiscard]] bool has_queued_setups() const { return !queued_.empty(); }
  // The search of a move whose tunnel `is_periodic_retry` does not count.
  [[nodiscard]] bool has_pending_work(const std::function<bool(TunnelId)>& is_periodic_retry =
                                          [](TunnelId /*id*/) { return false; }) const {
    return !retries_.empty() || !timers_.empty() || std::ranges::any_of(queued_, [&](const Key& key) {
      return key.work_class != WorkClass::kMove || !is_periodic_retry(key.tunnel);
    });
  }

 private:
  // The order of service: by work class, then those that return to a known route, then by priority, then the
  // largest tunnel first.
  struct Key {
    bool is_unreachable;  // See setup_state::Blocked. Only a change of the topology concerns these setups.
    WorkClass work_class;
    bool needs_search;
    Priority priority;
    Mbps negated_bandwidth_mbps;
    TunnelId tunnel;

    auto operator<=>(const Key&) const = default;
  };

  struct TedChanges {
    bool has_more_bandwidth = false;
    bool has_topology_change = false;
    bool has_lost_links = false;

    bool operator==(const TedChanges&) const = default;
  };

  // One visit of all blocked setups.
  struct WakeRound {
    Key next_key{};
    TedChanges changes;
  };

  static Key make_key(const Setup& setup);
  [[nodiscard]] Setup& get_setup(const Key& key) const;
  void unschedule_setup(const Setup& setup);
  // Whether `key` is a restoration that waits for the answers to earlier ones.
  [[nodiscard]] bool is_outside_window(const Key& key) const;
  // These two return the first setup of `queued_` and of `retries_` that may be served, if any.
  [[nodiscard]] std::optional<Key> find_next_queued() const;
  [[nodiscard]] std::optional<Key> find_next_retry() const;
  [[nodiscard]] Key select_next_setup() const;
  [[nodiscard]] bool has_new_replies() const {
    return !awaiting_reports_.empty() && ledger_reply_count_ != ted_.get_ledger_reply_count();
  }
  // Whether the running wake round, or the next one, has a setup to visit.
  [[nodiscard]] bool needs_wake_round() const;
  void wake_answered_setups();
  void wake_blocked_setups();
  void review_down_reason(Setup& setup, bool has_topology_change);
  [[nodiscard]] TimePoint get_timer_time() const { return timers_.empty() ? kNever : timers_.begin()->first; }
  [[nodiscard]] TimePoint get_search_time() const;
  [[nodiscard]] TimePoint get_wake_time() const;
  [[nodiscard]] TimePoint get_earliest_round_time() const;

  absl::btree_set<Key> queued_;   // In the state Queued, except for:
  absl::btree_set<Key> retries_;  // The queued restorations that were blocked before.
  absl::btree_set<Key> blocked_;
  absl::btree_set<Key> awaiting_reports_;
  absl::btree_set<std::pair<TimePoint, Key>> timers_;
  absl::btree_multiset<TimePoint>
      unblocked_requests_;                  // The start times of the requests that were never blocked.
  std::int64_t unanswered_move_count_ = 0;  // In the state Signaling.
  // The restorations in that state, by the time at which each leaves the window without an answer.
  absl::btree_set<std::pair<TimePoint, TunnelId>> window_;
  std::size_t queued_restoration_count_ = 0;
  std::size_t retry_step_count_ = 0;  // Of all search steps since `retries_` was last empty.
  std::optional<Key> next_retry_key_;
  std::uint64_t improvement_count_ = 0;
  std::uint64_t topology_change_count_ = 0;
  TedChanges pending_changes_;  // Since the last wake round began.
  std::optional<WakeRound> wake_round_;
  TimePoint last_round_time_;
  TimePoint series_start_;                // Of the wake rounds that have followed each other without a gap.
  std::uint64_t ledger_reply_count_ = 0;  // As of the last visit of `awaiting_reports_`.
};

// Explaining a failure costs several searches, so it waits until a restoration has passed.
inline constexpr Duration kExplanationDelay = std::chrono::milliseconds(250);

}  // namespace pomona
