#include "core/feedback/topology_poll.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

#include "core/datagram/datagram_forwarder.h"
#include "core/paths/best_values.h"

namespace pomona {
namespace {

// A poll is lost if a link of its tree fails. A late result still counts.
constexpr Duration kPollResendInterval = std::chrono::milliseconds(300);
// One silent router or flapping link anywhere fails every poll, so after this time queries replace them.
constexpr Duration kPollFallbackTime = std::chrono::seconds(1);
// A poll crosses the network twice as often as a query. Within this delay, it ends before kPollFallbackTime.
constexpr Duration kMaxPolledDelay = std::chrono::milliseconds(100);
// A query and its reply cross about this many times as many links as a poll does for each router.
constexpr std::size_t kQueryCostFactor = 16;
// All head-ends share a poll, but each sends its own queries. So more routers than this are always polled,
// however long that takes. See journal/region-loss.md.
constexpr std::size_t kMaxQueriedRouterCount = 128;
constexpr Duration kPollIntervalPerRouter = std::chrono::microseconds(200);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(100);
constexpr Duration kPendingPollLifetime = std::chrono::seconds(5);
constexpr std::size_t kMaxPendingPollCount = 256;
// What forwarding adds to the delay of a link. It keeps the tree shallow where links have no delay.
constexpr std::int64_t kPollHopDelayUs = 200;

std::uint64_t hash_router_links(RouterId router, std::uint64_t links_digest) {
  const std::array values{to_integer(router), links_digest};
  return XXH3_64bits(values.data(), sizeof(values));
}

}  // namespace

TopologyPoll::TopologyPoll(Context& context, RouterId own_id, const Graph& graph,
                           DatagramForwarder& datagrams, Sender sender,
                           std::function<std::vector<LinkId>()> list_live_links)
    : context_(context),
      own_id_(own_id),
      graph_(graph),
      datagrams_(datagrams),
      sender_(std::move(sender)),
      list_live_links_(std::move(list_live_links)) {
  using Payload = wire::DatagramPayload;
  datagrams.add_handler(Payload::kPollRequest, [this](const Payload& payload, auto&& /*bytes*/) {
    if (const RouterId head_end{payload.poll_request().sender()}; graph_.find_node(head_end) != kNoNode) {
      requests_[head_end] = payload.poll_request().time_us();
    }
  });
  datagrams.add_handler(Payload::kPollQuery, [this](const Payload& payload, auto&& /*bytes*/) {
    handle_query(payload.poll_query());
  });
  datagrams.add_handler(Payload::kPollReply, [this](const Payload& payload, auto&& /*bytes*/) {
    const wire::PollReply& reply = payload.poll_reply();
    handle_reply(reply.poll_id(), {reply.digest(), reply.boundary_digest(), reply.record_digest(),
                                   reply.record_count(), reply.group_digest()});
  });
  datagrams.add_handler(Payload::kPollResult, [this](const Payload& payload, auto&& /*bytes*/) {
    const wire::PollResult& result = payload.poll_result();
    handle_result(TimePoint(Duration(static_cast<Duration::rep>(result.request_time_us()))),
                  {result.digest(), result.boundary_digest(), result.record_digest(), result.record_count(),
                   result.group_digest()});
  });
}

const TopologyPoll::Partition& TopologyPoll::get_partition() {
  if (partition_ && partition_->versions == graph_.get_versions()) {
    return *partition_;
  }
  Partition& partition = partition_.emplace(Partition{graph_.get_versions(), own_id_});
  const auto add_delay = [this](std::int64_t delay_us, EdgeIndex index) {
    const Edge& edge = graph_.get_edge(index);
    return edge.is_usable ? delay_us + edge.delay_us + kPollHopDelayUs : kNotReached;
  };
  const std::vector<std::int64_t> delays_us =
      compute_best_values(graph_, graph_.find_node(own_id_), 0, add_delay, &partition.tree_edges);
  for (NodeIndex index = 0; index < delays_us.size(); ++index) {
    if (delays_us[index] == kNotReached) {
      continue;
    }
    const Node& node = graph_.get_node(index);
    std::uint64_t links_digest = 0;
    for (std::size_t position = 0; position < node.out_edges.size(); ++position) {
      if (const EdgeIndex edge = node.out_edges[position]; graph_.get_edge(edge).is_usable) {
        links_digest += to_integer(node.out_links[position]);
      } else {
        partition.down_edges.push_back(edge);
      }
    }
    partition.digests.links += hash_router_links(node.id, links_digest);
    partition.digests.boundary ^= hash_router_links(node.id, 0);
    partition.coordinator = std::min(partition.coordinator, node.id);
    partition.max_delay = std::max(partition.max_delay, Duration(delays_us[index]));
    ++partition.router_count;
  }
  context_.budget.charge(2 * partition.router_count * kNodeVisitUnits);
  return partition;
}

std::vector<EdgeIndex> TopologyPoll::list_unstable_down_edges() {
  std::vector<EdgeIndex> edges;
  std::ranges::copy_if(get_partition().down_edges, std::back_inserter(edges),
                       [this](EdgeIndex edge) { return graph_.get_edge(edge).is_unstable; });
  return edges;
}

bool TopologyPoll::is_confirmed(TimePoint since) {
  return result_request_time_ >= since && result_digests_.links == get_partition().digests.links;
}

bool TopologyPoll::is_partition_confirmed(TimePoint since) {
  return is_confirmed(since) ||
         (result_request_time_ >= since && result_digests_.boundary == get_partition().digests.boundary);
}

bool TopologyPoll::are_records_confirmed(TimePoint since) {
  return is_confirmed(since) && has_sum(result_digests_.records, &TopologyPoll::hash_record);
}

bool TopologyPoll::are_groups_confirmed(TimePoint since) {
  return is_partition_confirmed(since) && has_sum(result_digests_.groups, &TopologyPoll::hash_groups);
}

bool TopologyPoll::has_sum(std::uint64_t digest, std::uint64_t (TopologyPoll::*hash)(RouterId) const) {
  const Partition& partition = get_partition();
  std::uint64_t sum = (this->*hash)(own_id_);
  for (NodeIndex node = 0; node < partition.tree_edges.size(); ++node) {
    sum += partition.tree_edges[node] != kNoEdge ? (this->*hash)(graph_.get_node(node).id) : 0;
  }
  context_.budget.charge(partition.router_count * kNodeVisitUnits);
  return result_digests_.record_count < partition.router_count || digest == sum;
}

std::uint64_t TopologyPoll::hash_groups(RouterId router) const {
  std::uint64_t digest = 0;
  for (const EdgeIndex edge : graph_.get_node(graph_.find_node(router)).out_edges) {
    for (const GroupId srlg : graph_.get_own_srlgs(edge)) {
      digest += to_integer(srlg);
    }
    for (const GroupId group : graph_.get_admin_groups(edge)) {
      digest += std::rotl(to_integer(group), 1);
    }
  }
  return digest;
}

std::uint64_t TopologyPoll::hash_record(RouterId router) const {
  const std::string_view body = get_record_(router);
  return XXH3_64bits(body.data(), body.size());
}

bool TopologyPoll::can_replace_queries(std::size_t router_count) {
  const TimePoint now = context_.now.monotonic;
  if (request_time_ + kPendingPollLifetime < now || is_confirmed(unconfirmed_since_)) {
    unconfirmed_since_ = kNever;
  }
  const Partition& partition = get_partition();
  return router_count > kMaxQueriedRouterCount ||
         (kQueryCostFactor * router_count >= partition.router_count &&
          partition.max_delay <= kMaxPolledDelay && unconfirmed_since_ > now - kPollFallbackTime);
}

void TopologyPoll::request_poll(TimePoint since) {
  const TimePoint now = context_.now.monotonic;
  if (request_time_ >= since && now < request_time_ + kPollResendInterval) {
    return;
  }
  request_time_ = now;
  unconfirmed_since_ = std::min(unconfirmed_since_, now);
  wire::DatagramPayload payload;
  payload.mutable_poll_request()->set_sender(to_integer(own_id_));
  payload.mutable_poll_request()->set_time_us(static_cast<std::uint64_t>(now.time_since_epoch().count()));
  sender_(get_partition().coordinator, payload);
}

bool TopologyPoll::is_awaiting_result(TimePoint since, TimePoint request_time) {
  return context_.now.monotonic < request_time + kPollResendInterval && !is_confirmed(since);
}

void TopologyPoll::handle_result(TimePoint request_time, Digests digests) {
  if (request_time > request_time_ || request_time <= result_request_time_) {
    return;
  }
  result_request_time_ = request_time;
  result_digests_ = digests;
  ++result_count_;
  if (is_confirmed(request_time)) {
    unconfirmed_since_ = kNever;
  }
}

void TopologyPoll::start_poll() {
  const TimePoint now = context_.now.monotonic;
  const Partition& partition = get_partition();
  next_poll_time_ =
      now + context_.overload.get_batching_delay() +
      std::min(kPollIntervalPerRouter * static_cast<Duration::rep>(partition.router_count), kMaxPollInterval);
  wire::PollQuery query;
  query.set_poll_id(hash_router_links(own_id_, static_cast<std::uint64_t>(now.time_since_epoch().count())));
  std::vector<std::pair<EdgeIndex, std::uint32_t>> stack;
  const auto push_children = [&](NodeIndex node, std::uint32_t depth) {
    for (const EdgeIndex edge : graph_.get_node(node).out_edges) {
      if (partition.tree_edges[graph_.get_edge(edge).to] == edge) {
        stack.emplace_back(edge, depth);
      }
    }
  };
  push_children(graph_.find_node(own_id_), 0);
  while (!stack.empty()) {
    const auto [edge, depth] = stack.back();
    stack.pop_back();
    query.add_links(to_integer(graph_.get_details(edge).link));
    query.add_depths(depth);
    push_children(graph_.get_edge(edge).to, depth + 1);
  }
  context_.budget.charge(partition.router_count * kNodeVisitUnits);
  handle_query(query, std::exchange(requests_, {}));
}

void TopologyPoll::handle_query(const wire::PollQuery& query, Requests requests) {
  const TimePoint now = context_.now.monotonic;
  std::erase_if(pending_polls_,
                [now](const auto& entry) { return entry.second.start_time + kPendingPollLifetime < now; });
  if (query.links_size() != query.depths_size() || pending_polls_.size() == kMaxPendingPollCount ||
      pending_polls_.contains(query.poll_id())) {
    return;
  }
  // The own reply counts as the last one.
  PendingPoll& poll = pending_polls_[query.poll_id()] = {now, LinkId{query.link()}, std::move(requests), 1};
  for (int index = 0; index < query.links_size(); ++poll.pending_reply_count) {
    const LinkId link{query.links(index)};
    wire::DatagramPayload payload;
    wire::PollQuery& child = *payload.mutable_poll_query();
    child.set_poll_id(query.poll_id());
    child.set_link(to_integer(link));
    for (++index; index < query.links_size() && query.depths(index) > 0; ++index) {
      child.add_links(query.links(index));
      child.add_depths(query.depths(index) - 1);
    }
    datagrams_.send_payload({&link, 1}, payload);
  }
  std::uint64_t link_sum = 0;
  std::uint64_t boundary_digest = hash_router_links(own_id_, 0);
  for (const LinkId link : list_live_links_()) {
    link_sum += to_integer(link);
    boundary_digest ^= to_integer(link);
  }
  handle_reply(query.poll_id(), {hash_router_links(own_id_, link_sum), boundary_digest, hash_record(own_id_),
                                 1, hash_groups(own_id_)});
}

void TopologyPoll::handle_reply(std::uint64_t poll_id, Digests digests) {
  const auto entry = pending_polls_.find(poll_id);
  if (entry == pending_polls_.end()) {
    return;
  }
  entry->second.digests.links += digests.links;
  entry->second.digests.boundary ^= digests.boundary;
  entry->second.digests.records += digests.records;
  entry->second.digests.record_count += digests.record_count;
  entry->second.digests.groups += digests.groups;
  if (--entry->second.pending_reply_count > 0) {
    return;
  }
  const PendingPoll poll = std::move(pending_polls_.extract(entry).mapped());
  wire::DatagramPayload payload;
  if (poll.parent_link != kNoLink) {
    payload.mutable_poll_reply()->set_poll_id(poll_id);
    payload.mutable_poll_reply()->set_digest(poll.digests.links);
    payload.mutable_poll_reply()->set_boundary_digest(poll.digests.boundary);
    payload.mutable_poll_reply()->set_record_digest(poll.digests.records);
    payload.mutable_poll_reply()->set_record_count(poll.digests.record_count);
    payload.mutable_poll_reply()->set_group_digest(poll.digests.groups);
    datagrams_.send_payload({&poll.parent_link, 1}, payload);
  }
  // The tree has a route to each head-end, so thousands of results need no search.
  for (const auto& [head_end, time_us] : poll.requests) {
    const std::vector<EdgeIndex>& tree_edges = get_partition().tree_edges;
    std::vector<LinkId> route;
    for (NodeIndex node = graph_.find_node(head_end); node != kNoNode && tree_edges[node] != kNoEdge;
         node = graph_.get_edge(tree_edges[node]).from) {
      route.push_back(graph_.get_details(tree_edges[node]).link);
    }
    if (!route.empty() || head_end == own_id_) {
      std::ranges::reverse(route);
      payload.mutable_poll_result()->set_request_time_us(time_us);
      payload.mutable_poll_result()->set_digest(poll.digests.links);
      payload.mutable_poll_result()->set_boundary_digest(poll.digests.boundary);
      payload.mutable_poll_result()->set_record_digest(poll.digests.records);
      payload.mutable_poll_result()->set_record_count(poll.digests.record_count);
      payload.mutable_poll_result()->set_group_digest(poll.digests.groups);
      datagrams_.send_payload(route, payload);
    }
  }
}

}  // namespace pomona
