// Nothing goes wrong without a cause: a fault or an operator's change must explain each lost adjacency, lost
// path, write with an unknown outcome, and alarm.
#pragma once

#include <deque>

#include "verify/checks/exemptions.h"
#include "verify/checks/violations.h"

namespace pomona::verify {

// Call each handler before the mirror applies the entry.
class CauseChecker {
 public:
  using DiversePairs = std::set<std::pair<TunnelId, TunnelId>>;

  // All arguments must outlive the checker.
  CauseChecker(const NetworkMirror& mirror, const Exemptions& exemptions, const CheckerOptions& options,
               ViolationLog& log)
      : mirror_(mirror), graph_(mirror.get_graph()), exemptions_(exemptions), options_(options), log_(log) {}

  void handle_call(UnixTime time, const ClientCall& call);
  // `diverse_pairs` must still have those of the call.
  void handle_reply(UnixTime time, const ClientReply& reply, const DiversePairs& diverse_pairs);
  void handle_tunnel_event(UnixTime time, RouterIndex router, const TunnelEvent& event);
  void handle_ledger_event(UnixTime time, DirectionIndex direction, const LedgerEvent& event);
  void handle_adjacency_event(UnixTime time, DirectionIndex direction, const AdjacencyEvent& event);
  void handle_alarm(UnixTime time, RouterIndex router, const AlarmEvent& alarm);
  void run_deadlines(UnixTime time);

  // Call it when the head-end is ready in a quiet network.
  void forget_undecided_writes(RouterIndex head_end);

  [[nodiscard]] const std::vector<Finding>& get_adjacency_losses() const { return adjacency_losses_; }

 private:
  // From the first of a tunnel's overlapping writes, which its head-end runs one at a time, to the last.
  struct WritePeriod {
    RouterIndex head_end = 0;
    std::string name;
    UnixTime start;
    std::size_t open_call_count = 0;
    bool has_unknown_outcome = false;
    bool has_hold_down_call = false;
    bool has_standby_hold_down_call = false;
    UnixTime last_down_time;
    std::set<DirectionIndex> changed_directions;  // Where its reservation has changed since `start`.
  };

  struct OpenCall {
    TunnelId tunnel{};
    UnixTime sent;
    bool is_queued = false;                 // It may time out behind an earlier call.
    std::map<TunnelId, Path> former_paths;  // Of the head-end's tunnels that have moved for diversity since.
  };

  struct Suspicion {
    UnixTime time;
    std::function<bool()> is_explained;
    std::function<void()> report;
  };

  // A skewed clock may date an effect before its cause, so the verdict waits for the timestamp tolerance.
  void require_cause(Suspicion suspicion);
  void check_standby_loss(UnixTime time, const MirroredTunnel& tunnel, const TunnelEvent& event);
  [[nodiscard]] bool may_lose_path(UnixTime time, const MirroredTunnel& tunnel, ChangeCause cause) const;
  [[nodiscard]] bool may_block_down_tunnel(UnixTime time, const MirroredTunnel& standby) const;
  [[nodiscard]] bool may_lose_new_path(TunnelId tunnel, Priority priority) const;
  [[nodiscard]] std::set<DirectionIndex> list_write_directions(TunnelId tunnel) const;
  [[nodiscard]] bool has_met_impaired_link(const OpenCall& call) const;
  [[nodiscard]] bool may_lack_confirmation(const OpenCall& call, const ClientReply& reply) const;
  [[nodiscard]] bool has_displaced_partner(const OpenCall& call, const ClientReply& reply,
                                           const DiversePairs& diverse_pairs) const;
  [[nodiscard]] bool may_have_failed(DirectionIndex direction, UnixTime since) const;

  const NetworkMirror& mirror_;
  const NetworkGraph& graph_;
  const Exemptions& exemptions_;
  const CheckerOptions& options_;
  ViolationLog& log_;
  absl::flat_hash_map<TunnelId, WritePeriod> write_periods_;
  absl::flat_hash_map<std::uint64_t, OpenCall> open_calls_;
  absl::flat_hash_map<DirectionIndex, UnixTime>
      last_claim_times_;  // When a preemption last began or gave up.
  UnixTime last_overload_time_;
  std::deque<Suspicion> suspicions_;
  std::vector<Finding> adjacency_losses_;
};

}  // namespace pomona::verify
