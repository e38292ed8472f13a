// Every change of what a tunnel reports (promise P3): it comes up, goes down, takes a new request or is
// removed. A saved tunnel always has either an active LSP or a restoration.
#pragma once

#include "core/tunnels/setup_engine.h"

namespace pomona {

class TunnelLifecycle {
 public:
  TunnelLifecycle(Context& context, TeDatabase& network, Signaling& signaling, TunnelTable& table,
                  SetupEngine& engine);

  // Takes on a request that the log holds at the start.
  void load_saved_tunnel(const std::string& name, TunnelSpec spec, std::uint64_t revision);

  // The log has committed `demand`. The LSP of tunnel.change, if it still has one, becomes active.
  void commit_change(Tunnel& tunnel, std::shared_ptr<const Demand> demand, std::uint64_t revision);
  // Leaves the tunnel as it was before the request, which removes one that was never saved.
  void abandon_change(Tunnel& tunnel);
  void remove_tunnel(Tunnel& tunnel);

  // The LSP of tunnel.reroute becomes active.
  void finish_reroute(Tunnel& tunnel);
  void cancel_move(Tunnel& tunnel);

  // Reports the tunnel down, releases its path and starts its restoration.
  void take_down(Tunnel& tunnel, ChangeCause cause, Reason reason);

  // Returns the tunnels whose setups have ended since the last call, which may now need a move.
  [[nodiscard]] std::vector<TunnelId> take_settled_tunnels() { return std::exchange(settled_tunnels_, {}); }
  [[nodiscard]] bool has_settled_tunnels() const { return !settled_tunnels_.empty(); }

 private:
  void activate_lsp(Tunnel& tunnel, SetupPurpose purpose);
  void release_active(Tunnel& tunnel);

  Context& context_;
  TeDatabase& network_;
  Signaling& signaling_;
  TunnelTable& table_;
  SetupEngine& engine_;
  std::vector<TunnelId> settled_tunnels_;
};

}  // namespace pomona
