// Moves the partners of a setup out of its way and back, and wakes the setups that wait for a partner.
#pragma once

#include "core/tunnels/link_up_hold_down.h"
#include "core/tunnels/review_queue.h"
#include "core/tunnels/setup_queue.h"

namespace pomona {

class DiversityCoordinator : HeadEndPart {
 public:
  DiversityCoordinator(const HeadEndPart& part, SetupQueue& queue, ReviewQueue& reviews,
                       LinkUpHoldDown& hold_down)
      : HeadEndPart(part), queue_(queue), reviews_(reviews), hold_down_(hold_down) {}

  // Returns the links and SRLGs that the partners of the saved `tunnel` deny to it.
  [[nodiscard]] const Risks& get_partner_risks(Tunnel& tunnel);
  void handle_lsp_added(const Tunnel& tunnel);
  // The LSPs of `tunnel` have changed, and may no longer block the tunnels that are diverse from it.
  void wake_partners(Tunnel& tunnel);
  // `setup` has left its tunnel, which still has its old LSP.
  void handle_setup_ended(const Setup& setup);
  // The end of the setup of each partner for which `is_busy` holds will wake `setup`.
  void watch_partners(const Setup& setup, bool (*is_busy)(const Tunnel*));

  // These require that the partners are idle. The first is for setup.partner_moves, once setup.lsp is
  // reserved.
  void start_partner_moves(Setup& setup);
  // For setup.partner_moves, once the Path of setup.lsp is sent. They end in the state AwaitingSwap.
  void start_swap(const Setup& setup);
  // For a path that needs the bandwidth which `moves` release, or that preempts.
  void displace_partners(Setup& setup, std::span<const PartnerMove> moves);
  // Before a refusal. Returns whether a move has started. After a timeout, MoveRollback returns the partners.
  bool move_partners_back(Setup& setup);
  [[nodiscard]] bool is_running(const PartnerMove& move) const;
  // Returns the partners whose moves belong to the swap of `lsp`.
  [[nodiscard]] std::vector<Tunnel*> find_swap_partners(const Lsp& lsp) const;
  // Returns the latest release_time among the partners that are still where `setup` has sent them, if any is.
  [[nodiscard]] std::optional<TimePoint> get_release_time(const Setup& setup) const;

 private:
  void start_move(const PartnerMove& move, std::optional<LspId> swap_lsp = {});
  void start_displacement(Setup& setup, const PartnerMove& move);
  void finish_displacement(Setup& setup, const Setup& move);
  [[nodiscard]] bool is_in_effect(const Displacement& displacement) const;

  SetupQueue& queue_;
  ReviewQueue& reviews_;
  LinkUpHoldDown& hold_down_;
};

}  // namespace pomona
