// The entries of a run's history: what clients sent and got back, what was injected, and what routers
// reported.
#pragma once

#include <memory>

#include "core/model/commands.h"
#include "core/model/events.h"
#include "formats/workload/workload_events.h"
#include "verify/checks/network_graph.h"

namespace pomona::verify {

struct RouterEvent {
  RouterIndex router = 0;
  Event event;
};

// Faults, loads and drains that a workload schedules for the same time. Entered just before the first is
// sent.
struct InjectedActions {
  Duration at{};
  std::vector<WorkloadAction> actions;
  // The loss or the return of a host, as kills or starts. Its processes may have outlived a partition.
  bool is_external = false;
};

// A write of one tunnel. With neither `spec` nor `patch`, it is a deletion.
struct ClientCall {
  std::uint64_t number = 0;  // Unique in the history.
  RouterIndex head_end = 0;
  std::string name;
  std::shared_ptr<const TunnelSpec> spec;
  std::shared_ptr<const TunnelPatch> patch;
  bool holds_down = false;  // The call asks for the tunnel to be down: see RestoreOptions::hold_down.
  bool holds_down_standby = false;
};

struct ClientReply {
  std::uint64_t number = 0;
  std::optional<ErrorCode> error;
  std::string reason;  // For kRefused. For kTimeout, the message.
  bool is_created = false;
  std::shared_ptr<const TunnelSpec> spec;  // Of the tunnel in an acknowledgment.
  Duration client_delay{};                 // The part of the latency that the client itself provably caused.
};

// Returns nullopt unless `command` writes a tunnel.
std::optional<ClientCall> make_client_call(std::uint64_t number, RouterIndex head_end,
                                           const Command& command);
ClientReply make_client_reply(std::uint64_t number, const Reply& reply);

struct DrainCall {
  std::uint64_t number = 0;  // Unique among the drain calls.
  RouterIndex router = 0;
  SetDrain command;
};

struct DrainReply {
  DrainCall call;
  std::optional<ErrorCode> error;
};

inline DrainReply make_drain_reply(const DrainCall& call, const Reply& reply) {
  return {call, reply ? std::nullopt : std::optional(reply.error().code)};
}

// Events of the router from now on were lost. Its state is unknown until its next snapshots or its death.
struct EventGap {
  RouterIndex router = 0;
};

// A snapshot is entered at the time of the query, and shows the state at some time up to `answered`. Events
// state absolute values, so replaying the later ones on top of it gives the exact state from `answered` on.
struct LinksSnapshot {
  RouterIndex router = 0;
  UnixTime answered;
  std::vector<LinkView> links;
};

struct TunnelsSnapshot {
  RouterIndex router = 0;
  UnixTime answered;
  std::vector<TunnelView> tunnels;
  bool is_baseline = false;  // These tunnels were saved before the history began.
};

struct RouterDigests {
  std::uint64_t database = 0;
  std::uint64_t topology = 0;
};

// Entered when the last router has answered.
struct DigestSweep {
  UnixTime started;
  std::vector<std::optional<RouterDigests>> digests;  // By router; nullopt without an answer.
};

using HistoryItem = std::variant<RouterEvent, InjectedActions, ClientCall, ClientReply, DrainCall, DrainReply,
                                 EventGap, LinksSnapshot, TunnelsSnapshot, DigestSweep>;

inline constexpr UnixTime kEndOfTime = UnixTime::max();

// The deadlines of the promises.
inline constexpr Duration kRerouteDeadline = std::chrono::seconds(2);
inline constexpr Duration kConvergenceDeadline = std::chrono::seconds(10);

// Returns whether `action` changes which links are live or drained.
bool changes_topology(const WorkloadAction& action);

}  // namespace pomona::verify
