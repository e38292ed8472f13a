// Decides when a protected tunnel that is up signals a standby path, and when it gives one up.
#pragma once

#include "core/tunnels/link_up_hold_down.h"
#include "core/tunnels/tunnel_lifecycle.h"

namespace pomona {

class StandbyBuilder : HeadEndPart {
 public:
  StandbyBuilder(const HeadEndPart& part, Signaling& signaling, SetupQueue& setups, ReviewQueue& reviews,
                 const LinkUpHoldDown& hold_down, const PathSelector& selector, TunnelLifecycle& lifecycle)
      : HeadEndPart(part),
        signaling_(signaling),
        setups_(setups),
        reviews_(reviews),
        hold_down_(hold_down),
        selector_(selector),
        lifecycle_(lifecycle) {}

  void handle_graph_changes(const GraphChanges& changes);
  // Releases the standby of `tunnel` if it breaks a constraint, or its expired evidence stalls for a hold
  // time.
  void review_standby(Tunnel& tunnel);
  // When `tunnel` builds the standby that it lacks, or kNever.
  [[nodiscard]] TimePoint get_build_time(const Tunnel& tunnel) const;
  // For an idle `tunnel`. Returns whether a build has started.
  bool start_due_build(Tunnel& tunnel);
  void handle_build_failed(const Setup& build);

  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  Signaling& signaling_;
  SetupQueue& setups_;
  ReviewQueue& reviews_;
  const LinkUpHoldDown& hold_down_;
  const PathSelector& selector_;
  TunnelLifecycle& lifecycle_;
  // The tunnels whose builds have failed, by the change of the TED that could help.
  std::set<TunnelId> awaiting_bandwidth_;
  std::set<TunnelId> awaiting_topology_;
  TimePoint retry_time_ = kNever;  // For `awaiting_bandwidth_`.
  TimePoint last_retry_time_;
  TimePoint last_change_time_;  // The last improvement of the TED.
};

}  // namespace pomona
