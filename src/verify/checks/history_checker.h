// Checks the promises after every entry of a history, at a cost that follows the size of the entry. It keeps
// the current state and not the history, so its memory does not grow with the length of a run.
#pragma once

#include "verify/checks/path_checker.h"
#include "verify/checks/request_checker.h"

namespace pomona::verify {

// What the checker saw that breaks no promise.
struct HistoryFindings {
  std::vector<Finding> unexpected_adjacency_losses;  // One for each loss that no injected fault explains.
  std::map<std::string, std::size_t> alarm_counts;   // By code.
  std::uint64_t event_count = 0;
  std::size_t outage_count = 0;  // Transitions of a tunnel from up to down.
  UnixTime last_state_change;    // Of a reservation, an adjacency or a load, or the last injected fault.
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
  void check_digests(UnixTime time, const DigestSweep& sweep);

  const NetworkGraph& graph_;
  CheckerOptions options_;
  ViolationLog& log_;
  NetworkMirror mirror_;
  PathChecker paths_;
  RequestChecker requests_;
  HistoryFindings findings_;
  // The last changes that came from outside. P4's deadline runs from them.
  UnixTime last_topology_input_;
  UnixTime last_input_;
};

}  // namespace pomona::verify
