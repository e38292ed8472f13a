// P3: a tunnel that is reported up has its reservation on every hop, over live links. After a link on its
// path fails, its head-end has kRerouteDeadline to reroute it or report it down.
#pragma once

#include "verify/checks/checker_options.h"
#include "verify/checks/network_mirror.h"
#include "verify/checks/violations.h"

namespace pomona::verify {

// The caller names each tunnel that a change may have broken. A broken tunnel gets a deadline, and is a
// violation if it is still broken then. If only bounds of the fault's time are known, the deadline has bounds
// too, and a reaction between them has no verdict.
class PathChecker {
 public:
  // The references must outlive the checker. It judges the member `path` of each tunnel.
  PathChecker(const NetworkMirror& mirror, const CheckerOptions& options, ViolationLog& log,
              Path MirroredTunnel::* path = &MirroredTunnel::path)
      : mirror_(mirror), options_(options), log_(log), path_(path) {}

  void check_tunnel(UnixTime time, TunnelId id);

  // Checks the tunnels whose head-end or links the faults injected at `time` affect.
  void check_after_faults(UnixTime time);

  // A pause has ended. If it cost a path no adjacency and no reservation, it did not break that path, which
  // then counts as broken since the first other fault. Call it after the mirror has applied the resumption.
  void handle_resumption(UnixTime pause_start);

  // The head-end replaced the tunnel's path or removed it, which meets any deadline.
  void reset_tunnel(TunnelId id);

  // Judges the deadlines before `time`. Call it before the mirror applies an entry of that time.
  void run_deadlines(UnixTime time);

 private:
  struct Defect {
    DirectionIndex direction = 0;
    UnixTime deadline;
  };

  // `broken_since` is when the tunnel was first found broken on its current path.
  [[nodiscard]] std::optional<Defect> find_defect(TunnelId id, UnixTime broken_since) const;

  struct Suspect {
    UnixTime broken_since;
    UnixTime deadline;  // kEndOfTime once reported.
    // The defect at the earliest possible deadline. `deadline` is then the latest possible one.
    std::optional<Finding> undecided_defect;
  };

  void handle_expiry(UnixTime time, TunnelId id, Suspect& suspect);
  [[nodiscard]] std::optional<LateActions::FailureTime> find_failure_time(const MirroredTunnel& tunnel,
                                                                          UnixTime broken_since) const;
  void set_deadline(TunnelId id, Suspect& suspect, UnixTime deadline);
  [[nodiscard]] std::string format_defect(UnixTime time, TunnelId id, DirectionIndex direction,
                                          UnixTime failure_time) const;

  const NetworkMirror& mirror_;
  const CheckerOptions& options_;
  ViolationLog& log_;
  Path MirroredTunnel::* path_;
  absl::flat_hash_map<TunnelId, Suspect> suspects_;
  std::set<std::pair<UnixTime, TunnelId>> deadlines_;
};

}  // namespace pomona::verify
