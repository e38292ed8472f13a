// Asks the owners of links what their ledgers hold now, and answers such queries. No elapsed time proves that
// a database is current, so a refusal or a preemption first confirms the links that are in the way.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <vector>

#include "core/database/graph.h"
#include "core/ledger/ledger.h"

namespace pomona {

namespace wire {
class LedgerQuery;
class LedgerReply;
class DatagramPayload;
}  // namespace wire

inline constexpr std::uint64_t kUnknownDrainsDigest = 0;

// What the owner of an edge has replied.
struct LedgerReport {
  TimePoint query_time = TimePoint::min();  // The report is newer than this.
  std::array<Mbps, kPriorityCount> unreserved_mbps{};
  std::array<Mbps, kPriorityCount>
      claimed_mbps{};  // The most that the end of all preemptions in progress could make available.
  std::uint64_t topology_digest = 0;
  bool is_working = false;  // The link is up, or only damping holds it down.
};

class LedgerQueries {
 public:
  using Sender = std::function<void(RouterId, const wire::DatagramPayload&)>;

  // An answered query is not repeated sooner.
  static constexpr Duration kMinQueryInterval = std::chrono::milliseconds(50);

  static constexpr std::size_t kMaxProxiedLinkCount = 256;

  LedgerQueries(const Context& context, RouterId own_id, const Graph& graph, const Ledger& ledger,
                Sender sender)
      : context_(context), own_id_(own_id), graph_(graph), ledger_(ledger), sender_(std::move(sender)) {}

  // These tell the state of an own link, which the own record may not show yet.
  void set_adjacency_sources(std::function<bool(LinkId)> is_up, std::function<bool(LinkId)> is_coming_up) {
    is_adjacency_up_ = std::move(is_up);
    is_adjacency_coming_up_ = std::move(is_coming_up);
  }
  // While its drains are unknown, this router confirms no other router's view of its links.
  void set_drains_known(bool are_known) { are_drains_known_ = are_known; }

  // Queues a query for `edge`, unless a recent one has left at `since` or later.
  void request_report(EdgeIndex edge, TimePoint since, bool allows_proxy = true);
  // Sends one message to each owner with queued queries, as far as `budget` lasts: each needs a path search.
  // If the owners are many, one message to a proxy replaces those.
  void send_queries(WorkBudget& budget);
  [[nodiscard]] bool has_queued_queries() const { return !queued_links_.empty(); }
  // Whether a report that was requested at `request_time` has neither arrived nor is overdue.
  [[nodiscard]] bool is_awaiting_report(EdgeIndex edge, TimePoint request_time) const;
  // Returns the time of the first query for `edge` after its last reply, or kNever.
  [[nodiscard]] TimePoint get_unanswered_since(EdgeIndex edge) const;
  // Returns nullptr unless a query that left at `since` or later has been answered.
  [[nodiscard]] const LedgerReport* find_report(EdgeIndex edge, TimePoint since) const;
  // Of everything but the bandwidth that a search reads about `edge` and its owner, and of the owner's usable
  // links.
  [[nodiscard]] std::uint64_t compute_topology_digest(EdgeIndex edge) const;

  // The own links that are up, which they are before their records say so.
  [[nodiscard]] std::vector<LinkId> list_live_links() const;

  // A preemption notice has brought the free bandwidth of `edge` from its owner, without a query.
  void record_notice(EdgeIndex edge, Mbps free_mbps);
  // Whether such a notice, which has arrived at `since` or later, shows no room for `bandwidth_mbps`.
  [[nodiscard]] bool is_full_by_notice(EdgeIndex edge, TimePoint since, Mbps bandwidth_mbps) const;

  void handle_query(const wire::LedgerQuery& query);
  // Returns the edges that have a new report.
  [[nodiscard]] std::vector<EdgeIndex> handle_reply(const wire::LedgerReply& reply);

 private:
  using EdgeKey = std::pair<RouterId, LinkId>;

  struct EdgeState {
    TimePoint query_time = TimePoint::min();
    TimePoint unanswered_since = kNever;  // The first query after the last reply.
    LedgerReport report;
    TimePoint notice_time = TimePoint::min();
    Mbps notice_free_mbps = 0;
  };

  void send_proxied_query();
  [[nodiscard]] EdgeKey make_key(EdgeIndex edge) const;
  [[nodiscard]] std::uint64_t compute_edge_digest(EdgeIndex edge) const;

  const Context& context_;
  const RouterId own_id_;
  const Graph& graph_;
  const Ledger& ledger_;
  Sender sender_;
  std::function<bool(LinkId)> is_adjacency_up_;
  std::function<bool(LinkId)> is_adjacency_coming_up_;
  bool are_drains_known_ = true;
  std::map<EdgeKey, EdgeState> edges_;
  std::map<RouterId, std::vector<LinkId>> queued_links_;
  bool needs_direct_queries_ = false;  // For some of `queued_links_`.
  TimePoint next_sweep_time_;
};

}  // namespace pomona
