// The requests with which a restore holds paths down, moves them and swaps them. None changes a saved value,
// and each hold ends by itself, so the command may stop at any step.
#pragma once

#include "cli/tunnel/change_target.h"
#include "cli/tunnel/release_plan.h"

namespace pomona {

class RestoreHolds {
 public:
  // `tunnels` has the saved tunnels as last read.
  RestoreHolds(ChangeTarget& target, const std::map<TunnelName, TunnelView>& tunnels,
               RouterErrors& unanswered)
      : target_(target), tunnels_(tunnels), unanswered_(unanswered) {}

  [[nodiscard]] const std::set<TunnelName>& get_held_tunnels() const { return held_tunnels_; }
  [[nodiscard]] const std::set<TunnelName>& get_held_standbys() const { return held_standbys_; }

  // Takes over the holds that another object has started.
  void adopt_holds(const std::set<TunnelName>& tunnels) { held_tunnels_ = tunnels; }
  // Also renews the earlier holds. Returns whether every head-end has confirmed.
  bool hold_paths(const std::set<TunnelName>& tunnels, const std::set<TunnelName>& standbys);
  // Ends the holds of these tunnels, and asks them to take their routes. An empty route requests no move.
  void move_paths(const std::map<TunnelName, TunnelRoutes>& routes);
  // Carries out `plan.swaps`. Every tunnel that could take their bandwidth must have been held just before.
  void swap_paths(const ReleasePlan& plan);

 private:
  using Options = std::map<TunnelName, RestoreOptions>;

  bool send_requests(const Options& options);
  bool has_room(const ReleasePlan& plan);

  ChangeTarget& target_;
  const std::map<TunnelName, TunnelView>& tunnels_;
  RouterErrors& unanswered_;
  std::set<TunnelName> held_tunnels_;
  std::set<TunnelName> held_standbys_;
};

}  // namespace pomona
