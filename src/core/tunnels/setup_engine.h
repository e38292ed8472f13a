// Runs setups: it searches, signals, learns from each refusal and decides when to try again.
//
// A setup retries at once while refusals teach it something, backs off with jitter when they keep coming, and
// stops searching when it finds no path, until the map improves.
#pragma once

#include <absl/container/btree_set.h>

#include "core/signaling/signaling.h"
#include "core/tunnels/path_selector.h"

namespace pomona {

// Receives the end of a setup, and removes or keeps it.
class SetupListener {
 public:
  virtual ~SetupListener() = default;
  virtual void handle_established(Tunnel& tunnel, SetupPurpose purpose) = 0;
  // A request or a move has no path. A restoration never ends this way.
  virtual void handle_no_path(Tunnel& tunnel, SetupPurpose purpose) = 0;
};

class SetupEngine {
 public:
  SetupEngine(Context& context, const RouterSettings& settings, TeDatabase& network, Signaling& signaling,
              TunnelTable& table, PathSelector& selector, SetupListener& listener, std::uint64_t boot_id);

  // Requires that the tunnel has no setup in the slot of setup.purpose.
  void start_setup(Tunnel& tunnel, Setup setup);
  // Ends the setup in the slot of `purpose`, if there is one, and tears down its LSP.
  void cancel_setup(Tunnel& tunnel, SetupPurpose purpose);

  // These concern the LSP of `setup`.
  void handle_resv(Tunnel& tunnel, Setup& setup, ResvMessage resv);
  void handle_path_error(Tunnel& tunnel, Setup& setup, const PathErrMessage& error);
  void handle_lsp_lost(Tunnel& tunnel, Setup& setup);

  // Some link may have more room than before.
  void handle_bandwidth_improved() { is_bandwidth_improved_ = true; }
  // Anything may have changed, so every blocked setup searches again.
  void handle_topology_changed() { is_topology_changed_ = true; }
  // The path of `tunnel` no longer blocks the tunnels that are diverse from it.
  void wake_partners(const Tunnel& tunnel);

  // Handles timers, then searches, while the slice's budget lasts.
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool has_pending_work() const { return !queue_.empty() || !timers_.empty(); }
  void fill_status(StatusView& status) const;

 private:
  // Orders the queue: restoration first, then by priority, then the largest tunnel first.
  struct SetupKey {
    SetupPurpose purpose;
    Priority priority;
    Mbps negated_bandwidth_mbps;
    TunnelId tunnel;

    auto operator<=>(const SetupKey&) const = default;
  };

  static SetupKey make_key(const Tunnel& tunnel, const Setup& setup);
  void set_phase(Tunnel& tunnel, Setup& setup, SetupPhase phase, TimePoint timer = kNever);
  void attempt_setup(Tunnel& tunnel, Setup& setup);
  void send_path(Tunnel& tunnel, Setup& setup, SelectedPath path);
  void move_partner(Tunnel& tunnel, Setup& setup, PartnerMove move);
  void handle_search_failure(Tunnel& tunnel, Setup& setup);
  void block_setup(Tunnel& tunnel, Setup& setup);
  void retry_setup(Tunnel& tunnel, Setup& setup);
  void handle_timer(Tunnel& tunnel, Setup& setup);
  void explain_outage(Tunnel& tunnel, Setup& setup);
  void release_lsp(Setup& setup);
  void clear_pending(Setup& setup);
  void wake_blocked_setups();
  [[nodiscard]] TimePoint get_search_time() const;
  [[nodiscard]] TimePoint get_wake_time() const;

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& network_;
  Signaling& signaling_;
  TunnelTable& table_;
  PathSelector& selector_;
  SetupListener& listener_;

  absl::btree_set<SetupKey> queue_;    // In phase kQueued.
  absl::btree_set<SetupKey> blocked_;  // In phase kBlocked.
  absl::btree_set<std::pair<TimePoint, SetupKey>> timers_;
  bool is_bandwidth_improved_ = false;
  bool is_topology_changed_ = false;
  TimePoint next_wake_time_;
  std::uint64_t last_lsp_id_;
  std::uint64_t attempt_count_ = 0;
  std::uint64_t timeout_count_ = 0;
};

}  // namespace pomona
