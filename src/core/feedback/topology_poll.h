// Confirms that no link is up that the database lacks, with two messages for each router of the network.
//
// A head-end asks the coordinator, which is the reachable router with the least ID. That sends one query down
// a spanning tree, and the replies add up the digests of each router's live links. All head-ends that have
// asked share the poll. See journal/topology-poll.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/database/graph.h"
#include "core/model/context.h"

namespace pomona {

class DatagramForwarder;

namespace wire {
class DatagramPayload;
class PollQuery;
}  // namespace wire

class TopologyPoll {
 public:
  using Sender = std::function<void(RouterId, const wire::DatagramPayload&)>;

  // `list_live_links` returns the own links that are up.
  TopologyPoll(Context& context, RouterId own_id, const Graph& graph, DatagramForwarder& datagrams,
               Sender sender, std::function<std::vector<LinkId>()> list_live_links);
  // `source` returns the body of a router's topology record.
  void set_record_source(std::function<std::string_view(RouterId)> source) {
    get_record_ = std::move(source);
  }

  // Whether a poll that was requested at `since` or later agrees with the present database.
  [[nodiscard]] bool is_confirmed(TimePoint since);
  // Whether such a poll shows that no live link leaves the routers which the database reaches. The links
  // among them may differ from the database.
  [[nodiscard]] bool is_partition_confirmed(TimePoint since);
  // Whether is_confirmed(), and the database has the topology record that each polled router had. A poll
  // through a router of release 0.3.0 compares no records. It hashes every record.
  [[nodiscard]] bool are_records_confirmed(TimePoint since);
  // The same for is_partition_confirmed() and only the groups in those records, which no link's state
  // changes.
  [[nodiscard]] bool are_groups_confirmed(TimePoint since);
  // False if `router_count` is small, and a poll would cost or take more than queries, or polls keep failing.
  [[nodiscard]] bool can_replace_queries(std::size_t router_count);
  // The number of routers that this one reaches.
  [[nodiscard]] std::size_t get_router_count() { return get_partition().router_count; }
  // The down edges of those routers that keep failing. A poll does not show whether they are coming up.
  [[nodiscard]] std::vector<EdgeIndex> list_unstable_down_edges();
  // Asks the coordinator, unless a recent request has left at `since` or later.
  void request_poll(TimePoint since);
  // Whether a poll that was requested at `request_time` has neither confirmed `since` nor is overdue.
  [[nodiscard]] bool is_awaiting_result(TimePoint since, TimePoint request_time);
  [[nodiscard]] std::uint64_t get_result_count() const { return result_count_; }
  // When the poll of the latest result was requested.
  [[nodiscard]] TimePoint get_result_request_time() const { return result_request_time_; }

  // The coordinator's next poll.
  [[nodiscard]] TimePoint get_next_deadline() const { return requests_.empty() ? kNever : next_poll_time_; }
  void start_poll();

 private:
  // See wire::PollReply.
  struct Digests {
    std::uint64_t links = 0;
    std::uint64_t boundary = 0;
    std::uint64_t records = 0;
    std::uint32_t record_count = 0;
    std::uint64_t groups = 0;
  };

  // The routers that this one reaches, as the database shows them.
  struct Partition {
    GraphVersions versions;
    RouterId coordinator{};
    std::size_t router_count = 0;
    Duration max_delay{};  // From this router.
    Digests digests;
    std::vector<EdgeIndex> tree_edges;  // By node: the last edge of its path of least delay.
    std::vector<EdgeIndex> down_edges;
  };

  // The time of each head-end's latest request, on its own clock.
  using Requests = std::map<RouterId, std::uint64_t>;

  // A poll that awaits the replies of this router's children.
  struct PendingPoll {
    TimePoint start_time;
    LinkId parent_link = kNoLink;  // kNoLink at the coordinator, which has `requests` instead.
    Requests requests;
    std::size_t pending_reply_count = 0;
    Digests digests;
  };

  [[nodiscard]] const Partition& get_partition();
  [[nodiscard]] std::uint64_t hash_record(RouterId router) const;
  [[nodiscard]] std::uint64_t hash_groups(RouterId router) const;
  // Whether the result has the sum of `hash` over the routers that this one reaches, or lacks such sums.
  [[nodiscard]] bool has_sum(std::uint64_t digest, std::uint64_t (TopologyPoll::*hash)(RouterId) const);
  void handle_query(const wire::PollQuery& query, Requests requests = {});
  void handle_reply(std::uint64_t poll_id, Digests digests);
  void handle_result(TimePoint request_time, Digests digests);

  Context& context_;
  const RouterId own_id_;
  const Graph& graph_;
  DatagramForwarder& datagrams_;
  Sender sender_;
  std::function<std::vector<LinkId>()> list_live_links_;
  std::function<std::string_view(RouterId)> get_record_ = [](RouterId /*router*/) { return ""; };
  std::optional<Partition> partition_;
  std::map<std::uint64_t, PendingPoll> pending_polls_;

  // As a head-end.
  TimePoint request_time_ = TimePoint::min();
  TimePoint unconfirmed_since_ = kNever;  // The first request after the last result that agreed.
  TimePoint result_request_time_ = TimePoint::min();
  Digests result_digests_;
  std::uint64_t result_count_ = 0;

  // As the coordinator.
  Requests requests_;
  TimePoint next_poll_time_ = TimePoint::min();
};

}  // namespace pomona
