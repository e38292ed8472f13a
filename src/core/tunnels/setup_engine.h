// Runs setups: it searches, signals, learns from each refusal and decides when to try again.
//
// A setup retries at once while refusals teach it something, backs off with jitter when they keep coming, and
// stops searching when it finds no path, until the map improves.
#pragma once

#include <absl/container/btree_set.h>

#include "core/signaling/signaling.h"
#include "core/tunnels/path_selector.h"

namespace pomona {

// The end of a setup. The engine has already removed it from its tunnel.
struct SetupResult {
  TunnelId tunnel{};
  SetupGoal goal;
  std::optional<Lsp> lsp;  // Reserved on every hop. Empty if there is no path, which ends no restoration.
  SetupTrace trace;
  std::optional<Reason> reason;  // Why a request, or a tunnel that breaks a constraint, has no path.
  bool has_displaced_partner = false;
  bool has_truncated_search = false;
  // Whether a request that started in the same slice is about to end too.
  bool has_pending_siblings = false;
};

// The owner of every Setup. It calls no other part of the head-end back: a setup that ends is returned.
class SetupEngine : HeadEndPart {
 public:
  SetupEngine(const HeadEndPart& part, Signaling& signaling, const PathSelector& selector,
              std::uint64_t boot_id)
      : HeadEndPart(part), signaling_(signaling), selector_(selector), last_lsp_id_(boot_id) {}

  // Requires that the tunnel has no setup in the slot of goal.purpose.
  void start_setup(Tunnel& tunnel, SetupGoal goal);
  // Ends the setup in the slot of `purpose`, if there is one, and tears down its LSP.
  void cancel_setup(Tunnel& tunnel, SetupPurpose purpose);

  // These concern the LSP of a setup: `role` is kReroute or kChange.
  [[nodiscard]] std::optional<SetupResult> handle_resv(Tunnel& tunnel, LspRole role, ResvMessage resv);
  void handle_path_error(Tunnel& tunnel, LspRole role, const PathErrMessage& error);
  void handle_lsp_lost(Tunnel& tunnel, LspRole role);

  // Some link may have more room than before.
  void handle_bandwidth_improved() {
    ++improvement_count_;
    is_bandwidth_improved_ = true;
  }
  // Anything may have changed, so every blocked setup searches again if its tail-end is reachable.
  void handle_topology_changed() {
    ++improvement_count_;
    is_topology_changed_ = true;
  }
  // The same, but restorations try only their last paths until links have stopped returning.
  void handle_links_returned() {
    last_link_return_time_ = get_now();
    handle_topology_changed();
  }
  // Blocked restorations may now have other reasons.
  void handle_links_lost() { has_lost_links_ = true; }
  // The LSPs of `tunnel` have changed, and may no longer block the tunnels that are diverse from it.
  void wake_partners(Tunnel& tunnel);

  // Returns the down tunnels whose reason has got another code since the last call.
  [[nodiscard]] std::vector<TunnelId> take_explained_tunnels() {
    return std::exchange(explained_tunnels_, {});
  }

  // Whether a step is due: a timer, waking a group of blocked setups, or one bounded search.
  [[nodiscard]] bool has_due_step();
  // Requires has_due_step().
  [[nodiscard]] std::optional<SetupResult> run_next_step();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool has_queued_setups() const { return !queue_.empty(); }
  [[nodiscard]] bool has_pending_work() const {
    return !queue_.empty() || !retry_queue_.empty() || !timers_.empty();
  }
  void fill_status(StatusView& status) const;

 private:
  // Orders the queue: restoration first, then those that return to a known route, then by priority, then the
  // largest tunnel first.
  struct SetupKey {
    SetupPurpose purpose;
    bool needs_search;
    Priority priority;
    Mbps negated_bandwidth_mbps;
    TunnelId tunnel;

    auto operator<=>(const SetupKey&) const = default;
  };

  // One visit of all blocked setups.
  struct WakeRound {
    SetupKey next_key{};
    bool ignores_bandwidth = false;
    bool is_bandwidth_improved = false;
    bool has_lost_links = false;
  };

  static std::unique_ptr<Setup>& get_slot(Tunnel& tunnel, SetupPurpose purpose);
  static Setup& get_setup(Tunnel& tunnel, LspRole role);
  static SetupKey make_key(const Tunnel& tunnel, const Setup& setup);
  absl::btree_set<SetupKey>& get_queue(const Setup& setup) {
    return setup.purpose == SetupPurpose::kRestore && setup.was_blocked ? retry_queue_ : queue_;
  }
  void unschedule_setup(const SetupKey& key, const Setup& setup);
  void set_phase(Tunnel& tunnel, Setup& setup, SetupPhase phase, TimePoint timer = kNever);
  // Removes the setup from its slot.
  SetupResult finish_setup(Tunnel& tunnel, SetupPurpose purpose);
  // These return whether the setup has ended.
  [[nodiscard]] bool handle_search_failure(Tunnel& tunnel, Setup& setup);
  [[nodiscard]] bool check_diversity(Tunnel& tunnel, Setup& setup);

  [[nodiscard]] bool can_serve_queue() const;
  [[nodiscard]] SetupKey select_next_setup();
  // Returns whether it has blocked `setup` in favor of the last paths of other tunnels.
  [[nodiscard]] bool postpone_search(Tunnel& tunnel, Setup& setup);
  void set_postponed_since(Setup& setup, TimePoint time);
  // Returns whether `setup` must wait, because `path` may take the room of a postponed restoration.
  [[nodiscard]] bool await_restorations(Tunnel& tunnel, Setup& setup, const SelectedPath& path);
  // For a tunnel that would go down. Returns whether `setup` first waits for a partner that may leave its
  // way.
  [[nodiscard]] bool await_busy_partners(Tunnel& tunnel, Setup& setup);
  // Queries the owners and moves the partners of `path` so early that both are done by `preempt_from`.
  void prepare_preemption(Tunnel& tunnel, Setup& setup, const SelectedPath& path);
  // Returns whether `setup` must first wait for the owners of the links that are in its way.
  [[nodiscard]] bool await_ledger_reports(Tunnel& tunnel, Setup& setup, LedgerQueryReason query_reason);
  // Returns false once the owners have had their time to reply.
  [[nodiscard]] bool begin_confirmation(Setup& setup) const;
  // Asks for the reports on setup.unconfirmed_edges. Returns whether there are any.
  bool request_reports(Tunnel& tunnel, Setup& setup);
  void displace_partners(Tunnel& tunnel, Setup& setup, const SelectedPath& path);
  void start_partner_moves(Setup& setup, std::span<const PartnerMove> moves, bool is_recorded);
  // Tells the setup that has displaced `partner` the result. `partner` still has its old LSP.
  void record_partner_move(const Tunnel& partner, bool has_moved);
  // Whether the move has succeeded, and the partner is still on its route.
  [[nodiscard]] bool is_in_effect(const Displacement& displacement) const;
  // Returns the latest release_time of the displacements of `setup` that are in effect, if any is.
  [[nodiscard]] std::optional<TimePoint> get_release_time(const Setup& setup) const;
  // Before a refusal. A request that times out leaves its partners moved, so that its repeat is faster.
  // Returns whether a move has started.
  bool move_partners_back(Setup& setup);
  void start_partner_move(Tunnel& partner, Route route);
  void wake_answered_setups();
  [[nodiscard]] bool has_new_replies() const {
    return !awaiting_.empty() && ledger_reply_count_ != ted_.get_ledger_reply_count();
  }
  [[nodiscard]] Duration get_attempt_timeout(const Setup& setup, const SelectedPath& path);
  [[nodiscard]] std::optional<SetupResult> run_search_step(Tunnel& tunnel, SetupPurpose purpose);
  [[nodiscard]] std::optional<SetupResult> handle_explanation(Tunnel& tunnel, Setup& setup, Reason reason);
  void handle_selected_path(Tunnel& tunnel, Setup& setup, SelectedPath path);
  void send_path(Tunnel& tunnel, Setup& setup, SelectedPath path);
  void block_setup(Tunnel& tunnel, Setup& setup, TimePoint wake_time = kNever);
  void retry_setup(Tunnel& tunnel, Setup& setup);
  void handle_timer(Tunnel& tunnel, Setup& setup);
  void release_lsp(Tunnel& tunnel, Setup& setup);
  void clear_pending(Setup& setup);
  // Removes `setup` from `unblocked_requests_`. Returns whether it was there with others of its slice.
  bool remove_unblocked_request(const Setup& setup);
  void wake_blocked_setups();
  void review_outage_reason(Tunnel& tunnel, Setup& setup, bool is_topology_changed);
  [[nodiscard]] bool is_reachable(NodeIndex node);
  [[nodiscard]] TimePoint get_timer_time() const { return timers_.empty() ? kNever : timers_.begin()->first; }
  [[nodiscard]] TimePoint get_search_time() const;
  [[nodiscard]] TimePoint get_wake_time() const;

  Signaling& signaling_;
  const PathSelector& selector_;

  absl::btree_set<SetupKey> queue_;        // In phase kQueued, except for:
  absl::btree_set<SetupKey> retry_queue_;  // The queued restorations that were blocked before.
  absl::btree_set<SetupKey> blocked_;      // In phase kBlocked.
  absl::btree_set<SetupKey> awaiting_;     // In phase kAwaitingOwners.
  absl::btree_set<std::pair<TimePoint, SetupKey>> timers_;
  absl::btree_multiset<TimePoint> unblocked_requests_;  // The start times of those that were never blocked.
  bool is_bandwidth_improved_ = false;
  bool is_topology_changed_ = false;
  bool has_lost_links_ = false;
  TimePoint last_link_return_time_ = TimePoint::min();
  std::array<Mbps, kPriorityCount> postponed_mbps_{};  // Of the setups with `postponed_since`, by priority.
  std::size_t pending_edge_count_ = 0;                 // Of all setups.
  std::size_t retry_step_count_ = 0;  // Of all search steps since `retry_queue_` was last empty.
  std::optional<SetupKey> next_retry_key_;
  std::int64_t unanswered_move_count_ = 0;  // In phase kSignaling.
  std::uint64_t improvement_count_ = 0;
  TimePoint next_wake_time_;
  std::optional<WakeRound> wake_round_;
  std::vector<Mbps> reachability_;  // By node: positive if it is reachable. Computed once in a wake round.
  std::vector<TunnelId> explained_tunnels_;
  std::uint64_t ledger_reply_count_ = 0;  // As of the last visit of `awaiting_`.
  std::uint64_t last_lsp_id_;
  std::uint64_t attempt_count_ = 0;
  std::uint64_t timeout_count_ = 0;
};

}  // namespace pomona
