// Compares the obstacles of a failed search with what the owners of those links have reported.
#pragma once

#include "core/feedback/te_database.h"
#include "core/model/commands.h"
#include "core/tunnels/setup.h"

namespace pomona {

// Without replies, a setup then acts on the TED. Only a refusal waits on, until its request times out.
inline constexpr Duration kConfirmationTimeout = std::chrono::seconds(1);

// What would follow a failed search, unless the ledger reports contradict the TED.
enum class LedgerQueryReason : std::uint8_t {
  kOutage,       // A preemption, or an outage of the own tunnel. Only free bandwidth could avoid that.
  kDrainedPath,  // A drained path. Only free bandwidth on another could avoid it.
  kRefusal,      // Whatever could give the request a path counts.
};

// In a list of unconfirmed edges: the live links of all routers, which a TopologyPoll confirms.
inline constexpr EdgeIndex kPolledEdges = kNoEdge;

// Returns the edges whose owners have not confirmed, in the present round of `setup`, that `query` has no
// path.
std::vector<EdgeIndex> list_unconfirmed_obstacles(TeDatabase& ted, const PathQuery& query,
                                                  LedgerQueryReason query_reason, const Setup& setup);

// For a request that waits for a path. If its tail-end is unreachable, the poll for its refusal starts now,
// since one across late routers takes seconds.
void prefetch_poll(TeDatabase& ted, const Setup& setup);

// Returns the edges of `path` whose owners have not confirmed the free bandwidth that the TED shows.
std::vector<EdgeIndex> list_unconfirmed_free_bandwidth(TeDatabase& ted, std::span<const EdgeIndex> path,
                                                       TimePoint since);

// Sets setup.unconfirmed_edges to `edges`, and queries their owners. Returns whether there are any.
bool request_ledger_reports(TeDatabase& ted, Setup& setup, std::vector<EdgeIndex> edges, TimePoint now);
// Whether `setup` is in the state AwaitingLedgerReports, and a report has neither arrived nor is overdue.
bool is_awaiting_reports(TeDatabase& ted, const Setup& setup);
// Whether `setup` waits for its reports beyond kConfirmationTimeout: a request does before its refusal, and
// while a returning link, or a router whose drains are unknown, may give it a free path.
bool needs_every_report(const TeDatabase& ted, const Setup& setup, LedgerQueryReason query_reason);

// The answer to a request whose refusal the owners of `edges` have not confirmed in time.
CommandError make_confirmation_error(const TeDatabase& ted, std::span<const EdgeIndex> edges,
                                     TimePoint since);

// The answer to a request or a preview without a path. Only complete searches justify a refusal.
CommandError make_no_path_error(const Reason& reason, bool has_truncated_search);

}  // namespace pomona
