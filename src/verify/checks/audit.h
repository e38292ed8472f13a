// Checks the promises on one snapshot. Its queries are not simultaneous, so a finding is certain only if the
// network was quiet meanwhile.
#pragma once

#include "verify/checks/network_mirror.h"
#include "verify/checks/path_search.h"
#include "verify/checks/snapshot.h"
#include "verify/checks/violations.h"

namespace pomona::verify {

struct AuditOptions {
  std::vector<bool> is_router_expected;  // By router: it must answer.
  std::vector<bool> is_link_expected;    // By link: whether it must be up or down. Empty if that is unknown.
  bool requires_exact_databases = true;  // false: bandwidth records may be in flight.
};

// Whether the router waits for witnesses to which `is_usable` does not lead, and at least two routers are
// neither reachable nor connected as its replicas.
bool is_cut_off_from_witnesses(const NetworkGraph& graph, const StatusView& status,
                               DirectionFilter is_usable);

// A router may be unable to become ready while any of its replicas, or all of its witnesses, are away.
bool can_become_ready(const NetworkGraph& graph, const StatusView& status, const AuditOptions& options);

// Runs audit_routers, audit_tunnels and audit_topology.
void audit_snapshot(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                    ViolationLog& log);

// Each expected router answers, and is ready if it can be.
void audit_routers(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                   ViolationLog& log);

// The expected links are up, and audit_databases.
void audit_topology(const NetworkGraph& graph, const NetworkSnapshot& snapshot, const AuditOptions& options,
                    ViolationLog& log);

// The reservation of one tunnel in the ledger of `router`.
struct ReservationKey {
  std::string router;
  LinkId link{};
  TunnelId tunnel{};

  auto operator<=>(const ReservationKey&) const = default;
};

struct Leak {
  std::string head_end;
  std::string message;
};
using LeakMessages = std::map<ReservationKey, Leak>;

// P1, P3, constraints, leaks, and P2's demand that a tunnel is down only with a reason and without a path.
// Also returns the leaks that it logs.
LeakMessages audit_tunnels(const NetworkGraph& graph, const NetworkSnapshot& snapshot, ViolationLog& log);

// P4: each partition has one database, which matches the ledgers, and routes follow all shortest paths.
void audit_databases(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                     bool requires_exact_databases, ViolationLog& log);

// P4 under churn: finds each bandwidth record that differs from its origin's ledgers, or is older than
// another router's. The message names the version, so it repeats only while that record is not replaced.
void audit_bandwidth_records(const NetworkGraph& graph, const NetworkSnapshot& snapshot, ViolationLog& log);

// Checks that the routers' events add up to the state that their queries return. Otherwise the history
// checker has not seen every change.
void audit_mirror(const NetworkMirror& mirror, const NetworkSnapshot& snapshot, ViolationLog& log);

}  // namespace pomona::verify
