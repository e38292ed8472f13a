// Every change of what a tunnel reports (promise P3): it comes up, goes down, takes a new request or is
// removed. A saved tunnel always has either an active LSP or a restoration.
#pragma once

#include <deque>

#include "core/tunnels/outage_recorder.h"
#include "core/tunnels/path_hint_store.h"
#include "core/tunnels/review_queue.h"
#include "core/tunnels/setup_engine.h"

namespace pomona {

class TunnelLifecycle : HeadEndPart {
 public:
  TunnelLifecycle(const HeadEndPart& part, Signaling& signaling, SetupQueue& queue,
                  DiversityCoordinator& diversity, SetupEngine& engine, PathHintStore& path_hints,
                  ReviewQueue& reviews)
      : HeadEndPart(part),
        signaling_(signaling),
        queue_(queue),
        diversity_(diversity),
        engine_(engine),
        path_hints_(path_hints),
        reviews_(reviews) {}

  // Takes on a request that the log holds at the start.
  void load_saved_tunnel(const std::string& name, TunnelSpec spec, std::uint64_t revision);
  // Takes on a tunnel that was down before a restart, and resumes its restoration.
  void import_down_tunnel(Tunnel& tunnel, tunnel_state::Down state, Outage outage, SetupGoal goal);
  // Lists a saved tunnel that cannot be signaled as down, until a client replaces or deletes it.
  void load_invalid_tunnel(const std::string& name, TunnelSpec spec, std::uint64_t revision,
                           const std::string& error);

  // Reports that tunnel.saved or tunnel.revision has changed in a way that needs no other LSP.
  void report_saved_change(Tunnel& tunnel, std::string message);
  // Ends the setup and the LSP of a client's request.
  void release_change(Tunnel& tunnel);
  // The same if a partner has lost the LSP that it must activate together with tunnel.uncommitted.
  void release_broken_swap(Tunnel& tunnel);
  // Erases the tunnel from the table.
  void remove_tunnel(TunnelId id);

  // Reports the tunnel up on `lsp`, which every hop has admitted for tunnel.saved. It replaces the active
  // LSP, and ends a restoration or a move that is still running. The partners of a swap switch in the same
  // step.
  // Without a new `standby`, a protected tunnel keeps its present one if that is still valid.
  void activate_lsp(Tunnel& tunnel, Lsp lsp, ChangeCause cause, const SetupTrace& trace,
                    std::optional<Lsp> standby = {});
  // Requires an active LSP that awaits no repair or teardown.
  void await_repair(Tunnel& tunnel, EdgeIndex edge, TimePoint deadline);
  // The record that reported the loss of the edge was outdated.
  void cancel_repair(Tunnel& tunnel);
  // `edges` are those of repaired.route.
  void finish_repair(Tunnel& tunnel, EdgeList edges, RepairedMessage repaired);
  // The same for the LSP of a request that is being saved, of which no client knows yet.
  void repair_uncommitted(Tunnel& tunnel, EdgeList edges, Route route);

  // The evidence for the active LSP has expired or returned. The reservation stays in both cases.
  void set_confirmed(Tunnel& tunnel, bool is_confirmed, TimePoint evidence_time = TimePoint::min());
  // Reports the tunnel down, releases its path and starts its restoration.
  void take_down(Tunnel& tunnel, LspLoss loss);
  // Like take_down, but the restoration starts after a hold-down time, and tries `route` first. For a down
  // tunnel, it restarts that time.
  void hold_down(Tunnel& tunnel, bool is_changed, Route route);
  // For a down tunnel: replaces its restoration with one that first tries `route`, at `search_from`.
  void restart_restoration(Tunnel& tunnel, Route route, TimePoint search_from = TimePoint::min());
  // Like take_down. If many tunnels lose their LSPs at once, only their views change now, and their events,
  // teardowns and restorations follow in later slices.
  void handle_active_lost(Tunnel& tunnel, LspLoss loss);

  void take_down_lost_tunnels();
  [[nodiscard]] bool has_lost_tunnels() const { return !lost_tunnels_.empty(); }

  // In tunnel_lifecycle_standby.cc. The standby of a protected tunnel moves to `route` if that is possible.
  // Without a route, its build waits for the other tunnels of the backup.
  void suggest_standby_route(Tunnel& tunnel, Route route);
  // These require an active LSP.
  void hold_down_standby(Tunnel& tunnel, Route route);
  void activate_standby(Tunnel& tunnel, Lsp lsp, const SetupTrace& trace);
  void handle_standby_lost(Tunnel& tunnel, Reason reason);
  // The evidence for the standby LSP has expired or returned.
  void set_standby_confirmed(Tunnel& tunnel, bool is_confirmed);
  // Whether the standby has recent evidence, and nothing is known to have broken it.
  [[nodiscard]] bool can_switch(const Tunnel& tunnel) const;
  // These require can_switch. The first releases the active LSP, and the others make it the standby.
  void switch_after_loss(Tunnel& tunnel, LspLoss loss);
  void switch_from_unconfirmed(Tunnel& tunnel, TimePoint evidence_time);
  void switch_on_request(Tunnel& tunnel);
  void switch_to_standby(Tunnel& tunnel, std::string_view purpose);

  [[nodiscard]] OutageRecorder& get_outages() { return outages_; }
  [[nodiscard]] const OutageRecorder& get_outages() const { return outages_; }

 private:
  // Replaces the state of `tunnel`, whose active LSP is already that of `state`, and records the transition.
  void apply_transition(Tunnel& tunnel, tunnel_state::Variant state, ChangeCause cause,
                        std::string message = {}, const SetupTrace& trace = {});
  // Starts the outage that the next transitions of `tunnel` record, or adds to it what `loss` tells.
  void record_loss(Tunnel& tunnel, const LspLoss& loss) const;
  void take_down(Tunnel& tunnel, LspLoss loss, LastPath last_path);
  // Ends the move, if any, that would replace an unconfirmed LSP.
  void cancel_replacement(Tunnel& tunnel);
  void replace_active(Tunnel& tunnel, Lsp lsp, ChangeCause cause, const SetupTrace& trace,
                      std::optional<Lsp> standby = {});
  void record_activation(Tunnel& tunnel, ChangeCause cause, const SetupTrace& trace,
                         std::string_view message_prefix = {});
  void release_active(Tunnel& tunnel, ChangeCause cause);
  // For a new active LSP, or a new `standby`. Leaves only a standby that fits the active LSP and the request.
  void update_standby(Tunnel& tunnel, std::optional<Lsp> standby, ChangeCause cause);
  // Tears down the standby LSP, if there is one.
  void release_standby(Tunnel& tunnel, standby_state::Missing state = {});
  void exchange_lsps(Tunnel& tunnel);
  void report_standby_change(Tunnel& tunnel, std::string message, const SetupTrace& trace = {});

  Signaling& signaling_;
  SetupQueue& queue_;
  DiversityCoordinator& diversity_;
  SetupEngine& engine_;
  PathHintStore& path_hints_;
  ReviewQueue& reviews_;  // A tunnel whose setup or repair has ended may need a move.

  OutageRecorder outages_{*this};
  std::deque<TunnelId> lost_tunnels_;  // In the state TeardownPending, unless they have left it since.
};

}  // namespace pomona
