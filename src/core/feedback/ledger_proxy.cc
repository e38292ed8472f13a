#include "core/feedback/ledger_proxy.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "core/wire/datagram.pb.h"

namespace pomona {
namespace {

// The proxy has no timer. A waiting query joins the round that the next query or finished round starts, and
// its sender asks the owners itself if no answer comes.
constexpr Duration kMinRoundInterval = std::chrono::milliseconds(20);
constexpr std::size_t kMaxRoundCount = 16;
constexpr std::size_t kMaxWaitingQueryCount = 1024;

}  // namespace

void LedgerProxy::handle_query(const wire::LedgerQuery& query) {
  if (query.owners_size() != query.links_size() ||
      std::cmp_greater(query.links_size(), LedgerQueries::kMaxProxiedLinkCount)) {
    return;
  }
  Query& waiting = waiting_queries_.emplace_back(Query{RouterId{query.sender()}, query.time_us()});
  for (int index = 0; index < query.links_size(); ++index) {
    waiting.directions.emplace_back(RouterId{query.owners(index)}, LinkId{query.links(index)});
  }
  if (rounds_.empty() || waiting_queries_.size() == kMaxWaitingQueryCount ||
      rounds_.back().start_time + kMinRoundInterval <= context_.now.monotonic) {
    start_round();
  }
}

void LedgerProxy::start_round() {
  if (rounds_.size() == kMaxRoundCount) {
    rounds_.pop_front();
  }
  Round& round = rounds_.emplace_back(Round{context_.now.monotonic, std::exchange(waiting_queries_, {})});
  absl::flat_hash_set<Direction> directions;
  for (const Query& query : round.queries) {
    context_.budget.charge(query.directions.size() / 8);
    for (const Direction& direction : query.directions) {
      if (const EdgeIndex edge = directions.insert(direction).second ? find_edge(direction) : kNoEdge;
          edge != kNoEdge) {
        round.unreported.push_back(direction);
        queries_.request_report(edge, round.start_time, /*allows_proxy=*/false);
      }
    }
  }
}

bool LedgerProxy::has_all_reports(Round& round) const {
  for (; !round.unreported.empty(); round.unreported.pop_back()) {
    const EdgeIndex edge = find_edge(round.unreported.back());
    if (edge != kNoEdge && queries_.find_report(edge, round.start_time) == nullptr) {
      return false;
    }
  }
  return true;
}

void LedgerProxy::answer_finished_rounds() {
  // An answer to this router itself would call this function again, so each round is removed first.
  for (std::size_t index = 0; index < rounds_.size();) {
    if (!has_all_reports(rounds_[index])) {
      ++index;
      continue;
    }
    const Round round = std::move(rounds_[index]);
    rounds_.erase(rounds_.begin() + static_cast<std::ptrdiff_t>(index));
    for (const Query& query : round.queries) {
      answer_query(query, round.start_time);
    }
    if (!waiting_queries_.empty()) {
      start_round();
    }
  }
}

void LedgerProxy::answer_query(const Query& query, TimePoint since) {
  wire::DatagramPayload payload;
  wire::LedgerReply& reply = *payload.mutable_ledger_reply();
  reply.set_query_time_us(query.time_us);
  for (const Direction& direction : query.directions) {
    const EdgeIndex edge = find_edge(direction);
    if (const LedgerReport* report = edge == kNoEdge ? nullptr : queries_.find_report(edge, since)) {
      wire::LedgerReply::Link& link = *reply.add_links();
      link.set_owner(to_integer(direction.first));
      link.set_link(to_integer(direction.second));
      link.mutable_unreserved_mbps()->Add(report->unreserved_mbps.begin(), report->unreserved_mbps.end());
      link.mutable_claimed_mbps()->Add(report->claimed_mbps.begin(), report->claimed_mbps.end());
      link.set_topology_digest(report->topology_digest);
      link.set_is_working(report->is_working);
    }
  }
  context_.budget.charge(query.directions.size());
  sender_(query.sender, payload);
}

EdgeIndex LedgerProxy::find_edge(Direction direction) const {
  const NodeIndex owner = graph_.find_node(direction.first);
  return owner == kNoNode ? kNoEdge : graph_.find_edge(owner, direction.second);
}

}  // namespace pomona
