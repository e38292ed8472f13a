// Checks the promises after every entry of a history, at a cost that follows the size of the entry. It keeps
// the current state and not the history, so its memory does not grow with the length of a run.
#pragma once

#include "verify/checks/cause_checker.h"
#include "verify/checks/drain_checker.h"
#include "verify/checks/path_checker.h"
#include "verify/checks/request_checker.h"

namespace pomona::verify {

// What the checker saw that breaks no promise.
struct HistoryFindings {
  std::map<std::string, std::size_t> alarm_counts;  // By code.
  std::uint64_t event_count = 0;
  std::size_t outage_count = 0;  // See NetworkMirror::is_outage.
  UnixTime last_other_client_write;
  UnixTime last_state_change;  // Of a reservation, an adjacency or a load, or the last injected fault.
};

class HistoryChecker {
 public:
  // `graph` and `log` must outlive the checker.
  HistoryChecker(const NetworkGraph& graph, const CheckerOptions& options, ViolationLog& log);

  // Entries arrive in the order of their times.
  void process_item(UnixTime time, const HistoryItem& item);

  // Judges the deadlines before `time`, when no earlier entry can arrive any more.
  void advance_time(UnixTime time);

  // Also reports the calls that are still unanswered.
  void finish_history(UnixTime time);

  // A restart has passed the router's state to a process that reports nothing before `start_time`. It excuses
  // no lost adjacency, reservation or path.
  void record_handover(RouterIndex router, UnixTime start_time);
  // `status` is from a quiet network.
  void record_quiet_status(RouterIndex router, const StatusView& status);

  // For the faults and changes that are no entries of a history. Call advance_time first.
  [[nodiscard]] Exemptions& get_exemptions() { return exemptions_; }
  [[nodiscard]] const Exemptions& get_exemptions() const { return exemptions_; }
  [[nodiscard]] const CauseChecker& get_causes() const { return causes_; }
  [[nodiscard]] const DrainChecker& get_drains() const { return drains_; }
  [[nodiscard]] const NetworkMirror& get_mirror() const { return mirror_; }
  [[nodiscard]] const RequestChecker& get_requests() const { return requests_; }
  [[nodiscard]] const HistoryFindings& get_findings() const { return findings_; }

  // Returns the tunnels that are up and selected, and their diverse partners, ordered by ID.
  [[nodiscard]] std::vector<RoutedTunnel> collect_tunnels(
      absl::FunctionRef<bool(const MirroredTunnel&)> is_selected) const;

 private:
  void handle_router_event(UnixTime time, const RouterEvent& entry);
  void handle_tunnel_event(UnixTime time, RouterIndex router, const TunnelEvent& event);
  void handle_ledger_event(UnixTime time, RouterIndex router, const LedgerEvent& event);
  void handle_adjacency_event(UnixTime time, RouterIndex router, const AdjacencyEvent& event);
  void handle_actions(UnixTime time, const InjectedActions& entry);
  void handle_snapshot(UnixTime time, const TunnelsSnapshot& snapshot);
  void check_constraints(UnixTime time, TunnelId id, const MirroredTunnel& tunnel);
  void check_standby(UnixTime time, TunnelId id, const MirroredTunnel& tunnel);
  void check_preemption(UnixTime time, RouterIndex router, const TunnelEvent& event);
  void handle_reply(UnixTime time, const ClientReply& reply);
  void apply_drain(UnixTime time, const SetDrain& command);
  void check_diversity(UnixTime time, TunnelId id, const Constraints& constraints);
  void check_moved_pairs();
  void check_digests(UnixTime time, const DigestSweep& sweep);

  const NetworkGraph& graph_;
  CheckerOptions options_;
  ViolationLog& log_;
  NetworkMirror mirror_;
  Exemptions exemptions_;
  PathChecker paths_;
  PathChecker standby_paths_;
  RequestChecker requests_;
  CauseChecker causes_;
  DrainChecker drains_;
  // One slice may move both tunnels of a diverse pair, so they are compared after its last event.
  std::set<TunnelId> moved_pair_members_;
  UnixTime last_pair_move_time_;
  HistoryFindings findings_;
  // The last changes that came from outside. P4's deadline runs from them.
  UnixTime last_topology_input_;
  UnixTime last_input_;
};

}  // namespace pomona::verify
