// Decides the next state of a setup: it searches, confirms, signals, and chooses when to try again.
//
// A setup retries at once while refusals correct the TED, backs off with jitter when they keep coming, and
// stops searching when it finds no path, until the TED improves.
#pragma once

#include "core/tunnels/setup_signaler.h"

namespace pomona {

struct SetupResult {
  // Already removed from its tunnel. Its LSP is reserved on every hop, or empty if there is no path.
  std::unique_ptr<Setup> setup;
  std::optional<Reason> reason;  // Why a request, or a tunnel that breaks a constraint, has no path.
  bool has_displaced_partner = false;
};

// The engine calls neither TunnelLifecycle nor RequestHandler: it returns a setup that ends.
class SetupEngine : HeadEndPart {
 public:
  SetupEngine(const HeadEndPart& part, SetupQueue& queue, LinkUpHoldDown& hold_down,
              DiversityCoordinator& diversity, const PathSelector& selector, SetupSignaler& signaler)
      : HeadEndPart(part),
        queue_(queue),
        hold_down_(hold_down),
        diversity_(diversity),
        selector_(selector),
        signaler_(signaler) {}

  // Ends `setup` unless it is null, and tears down its LSP.
  void cancel_setup(Setup* setup);
  // Tears down the standby that a client's request has reserved, if there is one.
  void release_change_standby(Tunnel& tunnel) {
    if (tunnel.standby && tunnel.standby->change_lsp) {
      tunnel.released.add_lsp(*tunnel.standby->change_lsp, get_now(), settings_.timers);
      signaler_.release_reserved_standby(tunnel, tunnel.standby->change_lsp);
    }
  }
  // Ends the partners' moves that wait for `lsp`, which will not be activated.
  void cancel_swap(const Lsp& lsp);
  // Ends those moves, and returns the reserved ones with their LSPs.
  [[nodiscard]] std::vector<SetupResult> finish_swap(const Lsp& lsp);
  // Whether the partners of the reserved `lsp` still hold the LSPs that make it diverse, if it needs any.
  [[nodiscard]] bool is_swap_intact(const Tunnel& tunnel, const Lsp& lsp) const {
    return !lsp.is_swap || selector_.is_permitted(tunnel, lsp);
  }
  // Requires SetupQueue::has_due_step().
  [[nodiscard]] std::optional<SetupResult> run_next_step();
  [[nodiscard]] std::optional<SetupResult> handle_resv(Setup& setup, ResvMessage resv);
  // The LSP of `setup` has failed.
  void retry_setup(Setup& setup);

  // Returns the down tunnels whose reason has got another code since the last call.
  [[nodiscard]] std::vector<TunnelId> take_explained_tunnels() {
    return std::exchange(explained_tunnels_, {});
  }

 private:
  void release_lsp(Setup& setup);
  SetupResult finish_setup(Setup& setup, std::optional<Reason> reason = {});
  [[nodiscard]] std::optional<SetupResult> check_reserved_lsp(Setup& setup);
  [[nodiscard]] std::optional<SetupResult> run_search_step(Setup& setup, SearchCursor cursor);
  // For a request that has no path at `level`.
  void update_request_waits(Setup& setup, AdmissionLevel level);
  void handle_selected_path(Setup& setup, SelectedPath path);
  void prepare_preemption(Setup& setup, const SelectedPath& path);
  void displace_partners(Setup& setup, const SelectedPath& path);
  [[nodiscard]] std::optional<SetupResult> handle_search_failure(Setup& setup);
  [[nodiscard]] std::optional<SetupResult> handle_explanation(Setup& setup, Reason reason);
  // Updates the blocking links of a down tunnel. Returns false unless they still explain its failed search.
  [[nodiscard]] bool refresh_shortage_reason(const Setup& setup);
  void block_setup(Setup& setup, TimePoint wake_time, setup_state::Blocked state = {});

  // These return whether they have made `setup` wait.
  [[nodiscard]] bool delay_search(Setup& setup, SearchCursor cursor);
  [[nodiscard]] bool await_busy_partners(Setup& setup);
  [[nodiscard]] bool await_ledger_reports(Setup& setup, LedgerQueryReason query_reason);
  [[nodiscard]] bool request_reports(Setup& setup, std::vector<EdgeIndex> edges);
  // Returns false once the owners have had their time to reply.
  [[nodiscard]] bool begin_confirmation(Setup& setup) const;
  [[nodiscard]] bool is_tail_end_reachable(const Setup& setup) const;
  [[nodiscard]] TimePoint get_recheck_time(const Setup& setup) const;

  SetupQueue& queue_;
  LinkUpHoldDown& hold_down_;
  DiversityCoordinator& diversity_;
  const PathSelector& selector_;
  SetupSignaler& signaler_;
  std::vector<TunnelId> explained_tunnels_;
};

}  // namespace pomona
