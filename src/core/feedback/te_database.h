// The network as this router believes it to be right now: the database, corrected by its own ledger, by what
// signaling replies reported and by its own pending setups. Feedback lives outside the database and expires.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/feedback/failure_diagnosis.h"
#include "core/feedback/ledger_proxy.h"
#include "core/feedback/topology_poll.h"
#include "core/ledger/ledger.h"
#include "core/paths/path_finder.h"
#include "core/signaling/messages.h"

namespace pomona {

class DatagramForwarder;

struct PathCost {
  std::uint64_t metric = 0;
  Duration delay{};
};

class TeDatabase {
 public:
  TeDatabase(Context& context, const RouterSettings& settings, const Graph& graph, const Ledger& ledger,
             DatagramForwarder& datagrams);
  TeDatabase(const TeDatabase&) = delete;
  TeDatabase& operator=(const TeDatabase&) = delete;

  [[nodiscard]] const Graph& get_graph() const { return graph_; }
  [[nodiscard]] NodeIndex get_own_node() const { return graph_.find_node(own_id_); }
  [[nodiscard]] PathFinder& get_finder() { return finder_; }
  [[nodiscard]] WorkBudget& get_budget() { return context_.budget; }
  [[nodiscard]] SrlgIndex& get_srlg_index() { return srlg_index_; }
  [[nodiscard]] LedgerQueries& get_ledger_queries() { return ledger_queries_; }
  [[nodiscard]] const LedgerQueries& get_ledger_queries() const { return ledger_queries_; }
  [[nodiscard]] DatagramForwarder& get_datagrams() { return datagrams_; }
  [[nodiscard]] TopologyPoll& get_topology_poll() { return topology_poll_; }
  // Brings the own links and the avoided marks up to date, so call it for each search.
  [[nodiscard]] const BandwidthView& get_bandwidth();

  // Returns the edges of the longest prefix of `route` that the database knows.
  [[nodiscard]] EdgeList resolve_route(RouterId source, const Route& route) const;
  [[nodiscard]] Route make_route(std::span<const EdgeIndex> edges) const;
  [[nodiscard]] std::vector<std::string> get_link_names(std::span<const EdgeIndex> edges) const;
  // Returns the names of the links of an own `route`, or none unless the database knows them all.
  [[nodiscard]] std::vector<std::string> find_route_names(const Route& route) const;
  [[nodiscard]] std::string describe_link(EdgeIndex edge) const;
  [[nodiscard]] PathCost measure_path(std::span<const EdgeIndex> edges) const;
  // Changes with the declared delay of either direction of any of `edges`.
  [[nodiscard]] std::uint64_t compute_delay_digest(std::span<const EdgeIndex> edges) const;
  // Counts the drained links and transit routers of a path.
  [[nodiscard]] std::size_t count_drained(std::span<const EdgeIndex> edges) const;

  // Sends `payload` on the best path that avoids the known failures, or drops it if there is none.
  // `destination` may be this router.
  void send_datagram(RouterId destination, const wire::DatagramPayload& payload);

  void add_pending(std::span<const EdgeIndex> edges, Mbps delta_mbps);
  // Assumes for as long as feedback lasts that a setup whose reply this router will not read takes `edges`.
  void assume_reserved(std::span<const EdgeIndex> edges, Mbps bandwidth_mbps);
  // `samples` belong to `edges` from the last one backwards.
  void record_samples(std::span<const EdgeIndex> edges, const BandwidthSamples& samples);
  // Returns whether `free_mbps` is more than this router had assumed.
  bool record_report(RouterId owner, LinkId link, Mbps free_mbps);
  // The same for a scarcity report, which its owner corrects for get_scarcity_lifetime(). So during
  // contention, it outlasts other feedback.
  bool record_scarcity(RouterId owner, LinkId link, Mbps free_mbps, TimePoint origin_time);
  // By then, even the record of a late owner has arrived.
  [[nodiscard]] Duration get_scarcity_lifetime() const;
  // Until this time, a series of scarcity reports shows that many setups compete for full links.
  [[nodiscard]] TimePoint get_contention_end_time() const { return contention_end_time_; }
  [[nodiscard]] bool has_contention() const { return context_.now.monotonic < contention_end_time_; }
  [[nodiscard]] std::uint64_t get_ledger_reply_count() const {
    return ledger_reply_count_ + topology_poll_.get_result_count();
  }
  // Learns from a PathErr for the own path `edges`. Returns the edge that it names, or kNoEdge if that is
  // unknown.
  EdgeIndex record_path_error(EdgeList edges, const PathErrMessage& error);
  // The owner of `edge` has lost its link, whatever the database says. Returns whether the failure was
  // unknown.
  bool record_failure(EdgeIndex edge);
  [[nodiscard]] bool has_failed(EdgeIndex edge) const;
  // The recent failures, and the number of all since the start.
  [[nodiscard]] std::span<const LinkFailure> get_failures() const { return failures_; }
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  void handle_graph_changes(const GraphChanges& changes);

  // Edges that have failed although the database still shows them as usable.
  [[nodiscard]] std::span<const EdgeIndex> get_failed_edges();
  // Some of the failures may be links that were only silent.
  void mark_failures_unproven() { are_failures_unproven_ = true; }
  // From that call until each failed edge has had its record or has expired. No verdict may rest on them.
  [[nodiscard]] bool has_unproven_failures();
  [[nodiscard]] const FailureDiagnosis& get_diagnosis();
  // Whether `edge` is down, or the current diagnosis suspects it.
  [[nodiscard]] bool is_suspect(EdgeIndex edge) const {
    return !graph_.get_edge(edge).is_usable || bandwidth_.is_avoided(edge);
  }
  // Whether PathQuery::honors_avoided prunes any usable edge.
  [[nodiscard]] bool has_avoided_edges();
  // A repair has passed this router, which may not know of its failure yet.
  void record_repair() { last_failure_time_ = context_.now.monotonic; }
  [[nodiscard]] TimePoint get_last_failure_time() const { return last_failure_time_; }
  // When an edge last became or stopped being usable, or else when the router started.
  [[nodiscard]] TimePoint get_last_link_change_time() const { return last_link_change_time_; }
  // When an edge last became usable.
  [[nodiscard]] TimePoint get_last_link_gain_time() const { return last_link_gain_time_; }

  // Call at the start of each slice. Expiry needs no wake-up of its own unless a setup waits for it.
  void expire_feedback();
  [[nodiscard]] TimePoint get_next_expiry() const { return next_expiry_; }
  // Returns whether feedback expired, or an owner reported more bandwidth, since the last call, which counts
  // as a change of the TED.
  [[nodiscard]] bool take_feedback_expiry() { return std::exchange(has_feedback_expired_, false); }

  // Rebuilds the distance bounds a moment after the topology changed, so that a cut finds them ready. Returns
  // whether it did.
  bool rebuild_index_if_due();
  [[nodiscard]] TimePoint get_next_deadline() const { return prepare_time_; }
  // Until then the database counts as being loaded. Most searches would fail, each after visiting the whole
  // graph, and take the CPU time from the loading.
  [[nodiscard]] TimePoint get_loading_end_time() const { return loading_end_time_; }

 private:
  // The latest scarcity report of an edge.
  struct Scarcity {
    TimePoint expiry = TimePoint::min();
    Mbps free_mbps = 0;
    Mbps advertised_mbps = 0;  // When the report arrived.
  };

  struct Observation {
    TimePoint expiry;
    Scarcity scarcity;
  };

  // Returns whether the edge is back at its advertised bandwidth.
  bool expire_observation(EdgeIndex edge, const Scarcity& scarcity);
  void handle_ledger_reply(const wire::LedgerReply& reply);
  [[nodiscard]] bool is_own_edge(EdgeIndex edge) const {
    return graph_.get_node(graph_.get_edge(edge).from).id == own_id_;
  }
  [[nodiscard]] EdgeIndex find_edge(RouterId owner, LinkId link) const;
  bool record_report(EdgeIndex edge, Mbps free_mbps);
  void record_observation(EdgeIndex edge, Mbps free_mbps);
  void set_observation_lifetime(EdgeIndex edge, Duration lifetime);
  void update_own_edges();
  void update_diagnosis();

  Context& context_;
  const RouterSettings& settings_;
  const Graph& graph_;
  const Ledger& ledger_;
  DatagramForwarder& datagrams_;
  const RouterId own_id_;
  BandwidthView bandwidth_;
  PathFinder finder_;
  SrlgIndex srlg_index_;
  LedgerQueries ledger_queries_;
  LedgerProxy ledger_proxy_;
  TopologyPoll topology_poll_;
  std::uint64_t ledger_reply_count_ = 0;

  // The edges whose bandwidth is the ledger's, as of these versions of the graph's structure and of the
  // ledger.
  std::vector<EdgeIndex> own_edges_;
  std::pair<std::uint64_t, std::uint64_t> own_edge_versions_;
  absl::flat_hash_map<EdgeIndex, Observation> observations_;  // For the edges of other routers.
  TimePoint last_report_time_ = TimePoint::min();
  std::size_t series_report_count_ = 0;  // Since the last gap between two scarcity reports.
  TimePoint contention_end_time_ = TimePoint::min();
  std::vector<LinkFailure> failures_;
  std::uint64_t failure_count_ = 0;
  bool are_failures_unproven_ = false;
  TimePoint last_failure_time_ = TimePoint::min();
  TimePoint last_link_change_time_ = context_.now.monotonic;
  TimePoint last_link_gain_time_;
  TimePoint next_expiry_ = kNever;
  bool has_feedback_expired_ = false;

  // Derived from failures_.
  bool is_diagnosis_current_ = true;
  FailureDiagnosis diagnosis_;
  std::vector<EdgeIndex> failed_edges_;
  std::vector<EdgeIndex> avoided_edges_;

  TimePoint prepare_time_ = kNever;
  TimePoint loading_end_time_ = TimePoint::min();
  std::ptrdiff_t node_count_ = 0;
  std::ptrdiff_t prepared_node_count_ = 0;  // As of the last rebuild of the indexes.
  std::uint64_t structure_version_ = 0;
};

}  // namespace pomona
