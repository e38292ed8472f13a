#include "core/feedback/ledger_queries.h"

#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/wire/datagram_class.h"

namespace pomona {
namespace {

// A query or its reply is lost if a link of its route fails. A late reply still counts. A late router adds
// its timeout grace, since the reply is then more likely queued.
constexpr Duration kQueryResendInterval = std::chrono::milliseconds(300);
constexpr std::uint64_t kUnusableEdgeDigest = kUnknownDrainsDigest + 1;
// A proxy doubles the round trip, so fewer owners are asked directly.
constexpr std::size_t kMinProxiedOwnerCount = 16;
constexpr Duration kQueryStateLifetime = std::chrono::seconds(10);
// A reply takes at most 104 bytes for each link and 24 for the rest, and must count as signaling.
constexpr std::size_t kMaxLinksPerQuery = (kMaxSignalingPayloadBytes - 24) / 104;

Duration get_resend_interval(const Context& context) {
  return kQueryResendInterval + context.overload.get_timeout_grace();
}

}  // namespace

LedgerQueries::EdgeKey LedgerQueries::make_key(EdgeIndex edge) const {
  return {graph_.get_node(graph_.get_edge(edge).from).id, graph_.get_details(edge).link};
}

void LedgerQueries::request_report(EdgeIndex edge, TimePoint since, bool allows_proxy) {
  const TimePoint now = context_.now.monotonic;
  if (next_sweep_time_ <= now) {
    next_sweep_time_ = now + kQueryStateLifetime;
    std::erase_if(edges_, [now](const auto& entry) {
      return std::max(entry.second.query_time, entry.second.notice_time) + kQueryStateLifetime < now;
    });
  }
  const EdgeKey key = make_key(edge);
  EdgeState& state = edges_[key];
  const Duration interval =
      state.unanswered_since == kNever ? kMinQueryInterval : get_resend_interval(context_);
  if (state.query_time < since || state.query_time + interval <= now) {
    // The proxy may have failed, or be of a release that answers only for its own links.
    needs_direct_queries_ |= !allows_proxy || state.unanswered_since <= now - kQueryResendInterval;
    state.query_time = now;
    state.unanswered_since = std::min(state.unanswered_since, now);
    queued_links_[key.first].push_back(key.second);
  }
}

// Head-ends that one cut blocks choose the same proxy: its owner with the least ID.
void LedgerQueries::send_proxied_query() {
  const RouterId proxy = queued_links_.begin()->first;
  wire::DatagramPayload payload;
  wire::LedgerQuery& query = *payload.mutable_ledger_query();
  query.set_sender(to_integer(own_id_));
  query.set_time_us(static_cast<std::uint64_t>(context_.now.monotonic.time_since_epoch().count()));
  while (has_queued_queries() && std::cmp_less(query.links_size(), kMaxProxiedLinkCount)) {
    auto& [owner, links] = *queued_links_.begin();
    edges_[{owner, links.back()}].query_time = context_.now.monotonic;
    query.add_owners(to_integer(owner));
    query.add_links(to_integer(links.back()));
    if (links.pop_back(); links.empty()) {
      queued_links_.erase(queued_links_.begin());
    }
  }
  sender_(proxy, payload);
}

void LedgerQueries::send_queries(WorkBudget& budget) {
  while (!needs_direct_queries_ && queued_links_.size() >= kMinProxiedOwnerCount &&
         queued_links_.begin()->first != own_id_) {
    send_proxied_query();
  }
  for (WorkShare share(budget); has_queued_queries() && share.take_step();) {
    const auto entry = queued_links_.extract(queued_links_.begin());
    const RouterId owner = entry.key();
    wire::DatagramPayload payload;
    wire::LedgerQuery& query = *payload.mutable_ledger_query();
    query.set_sender(to_integer(own_id_));
    query.set_time_us(static_cast<std::uint64_t>(context_.now.monotonic.time_since_epoch().count()));
    for (const LinkId link : entry.mapped()) {
      edges_[{owner, link}].query_time = context_.now.monotonic;
      query.add_links(to_integer(link));
      if (std::cmp_equal(query.links_size(), kMaxLinksPerQuery)) {
        sender_(owner, payload);
        query.clear_links();
      }
    }
    if (!query.links().empty()) {
      sender_(owner, payload);
    }
  }
  needs_direct_queries_ &= has_queued_queries();
}

bool LedgerQueries::is_awaiting_report(EdgeIndex edge, TimePoint request_time) const {
  const auto entry = edges_.find(make_key(edge));
  return entry != edges_.end() && entry->second.unanswered_since <= request_time &&
         context_.now.monotonic < request_time + get_resend_interval(context_);
}

TimePoint LedgerQueries::get_unanswered_since(EdgeIndex edge) const {
  const auto entry = edges_.find(make_key(edge));
  return entry == edges_.end() ? kNever : entry->second.unanswered_since;
}

const LedgerReport* LedgerQueries::find_report(EdgeIndex edge, TimePoint since) const {
  const auto entry = edges_.find(make_key(edge));
  return entry != edges_.end() && entry->second.report.query_time >= since ? &entry->second.report : nullptr;
}

void LedgerQueries::record_notice(EdgeIndex edge, Mbps free_mbps) {
  EdgeState& state = edges_[make_key(edge)];
  state.notice_time = context_.now.monotonic;
  state.notice_free_mbps = free_mbps;
}

bool LedgerQueries::is_full_by_notice(EdgeIndex edge, TimePoint since, Mbps bandwidth_mbps) const {
  const auto entry = edges_.find(make_key(edge));
  return entry != edges_.end() && entry->second.notice_time >= since &&
         entry->second.notice_free_mbps < bandwidth_mbps;
}

std::uint64_t LedgerQueries::compute_topology_digest(EdgeIndex edge) const {
  std::uint64_t digest = compute_edge_digest(edge);
  for (const EdgeIndex sibling : graph_.get_node(graph_.get_edge(edge).from).out_edges) {
    digest += graph_.get_edge(sibling).is_usable ? to_integer(graph_.get_details(sibling).link) : 0;
  }
  return digest;
}

std::uint64_t LedgerQueries::compute_edge_digest(EdgeIndex edge) const {
  const Edge& fields = graph_.get_edge(edge);
  // Its other fields may come from the record of an unreachable far end, on which routers do not agree.
  if (!fields.is_usable) {
    return kUnusableEdgeDigest;
  }
  std::vector<std::uint64_t> values{
      fields.is_drained ? 1U : 0U, graph_.get_node(fields.from).is_drained ? 1U : 0U, fields.delay_us,
      static_cast<std::uint64_t>(graph_.get_details(edge).reservable_mbps), graph_.get_srlgs(edge).size()};
  for (const std::span<const GroupId> groups : {graph_.get_srlgs(edge), graph_.get_admin_groups(edge)}) {
    std::ranges::transform(groups, std::back_inserter(values),
                           [](GroupId group) { return to_integer(group); });
  }
  return XXH3_64bits(values.data(), std::span(values).size_bytes());
}

std::vector<LinkId> LedgerQueries::list_live_links() const {
  std::vector<LinkId> links;
  for (const LinkLedger& ledger : ledger_.get_links()) {
    if (is_adjacency_up_(ledger.get_id())) {
      links.push_back(ledger.get_id());
    }
  }
  return links;
}

void LedgerQueries::handle_query(const wire::LedgerQuery& query) {
  wire::DatagramPayload payload;
  wire::LedgerReply& reply = *payload.mutable_ledger_reply();
  reply.set_owner(to_integer(own_id_));
  reply.set_query_time_us(query.time_us());
  std::uint64_t links_digest = 0;
  for (const LinkId link : list_live_links()) {
    links_digest += to_integer(link);
  }
  for (const EdgeIndex edge : graph_.get_node(graph_.find_node(own_id_)).out_edges) {
    const LinkId id = graph_.get_details(edge).link;
    const LinkLedger* ledger = ledger_.find_link(id);
    if (ledger == nullptr ||
        std::ranges::count(query.links() | std::views::take(kMaxLinkCount), to_integer(id)) == 0) {
      continue;
    }
    wire::LedgerReply::Link& link = *reply.add_links();
    link.set_link(to_integer(id));
    for (const Mbps unreserved_mbps : ledger->get_unreserved()) {
      link.add_unreserved_mbps(static_cast<std::uint32_t>(unreserved_mbps));
    }
    for (const Mbps gain_mbps : ledger->compute_claim_gains()) {
      link.add_claimed_mbps(static_cast<std::uint32_t>(gain_mbps));
    }
    link.set_topology_digest(are_drains_known_ ? compute_edge_digest(edge) + links_digest
                                               : kUnknownDrainsDigest);
    link.set_is_working(is_adjacency_up_(id) || is_adjacency_coming_up_(id));
  }
  sender_(RouterId{query.sender()}, payload);
}

std::vector<EdgeIndex> LedgerQueries::handle_reply(const wire::LedgerReply& reply) {
  const TimePoint query_time{Duration(static_cast<Duration::rep>(reply.query_time_us()))};
  std::vector<EdgeIndex> edges;
  for (const wire::LedgerReply::Link& link : reply.links()) {
    const RouterId owner{link.owner() != 0 ? link.owner() : reply.owner()};
    const auto entry = edges_.find({owner, LinkId{link.link()}});
    const EdgeIndex edge = graph_.find_edge(graph_.find_node(owner), LinkId{link.link()});
    if (entry == edges_.end() || edge == kNoEdge || link.unreserved_mbps_size() != kPriorityCount ||
        link.claimed_mbps_size() != kPriorityCount || query_time > entry->second.query_time ||
        query_time <= entry->second.report.query_time) {
      continue;
    }
    entry->second.unanswered_since = kNever;
    LedgerReport& report = entry->second.report;
    report = {
        .query_time = query_time, .topology_digest = link.topology_digest(), .is_working = link.is_working()};
    std::ranges::transform(link.unreserved_mbps(), report.unreserved_mbps.begin(),
                           [](Mbps unreserved_mbps) { return std::min(unreserved_mbps, kMaxMbps); });
    std::ranges::copy(link.claimed_mbps(), report.claimed_mbps.begin());
    edges.push_back(edge);
  }
  return edges;
}

}  // namespace pomona
