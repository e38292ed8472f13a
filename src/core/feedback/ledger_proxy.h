// Asks the owners of a cut once for all head-ends that it blocks. Each sends its query to one of those
// owners, the proxy, which answers only with reports that it has requested after the query arrived. So the
// answer proves as much as the owners' own replies. See journal/full-cuts.md.
#pragma once

#include <deque>

#include "core/feedback/ledger_queries.h"

namespace pomona {

class LedgerProxy {
 public:
  LedgerProxy(Context& context, const Graph& graph, LedgerQueries& queries, LedgerQueries::Sender sender)
      : context_(context), graph_(graph), queries_(queries), sender_(std::move(sender)) {}

  // `query` has an owner for each link.
  void handle_query(const wire::LedgerQuery& query);
  // Call after each new ledger report.
  void answer_finished_rounds();

 private:
  using Direction = std::pair<RouterId, LinkId>;

  struct Query {
    RouterId sender{};
    std::uint64_t time_us = 0;
    std::vector<Direction> directions;
  };

  // The queries that share one message to each owner.
  struct Round {
    TimePoint start_time;
    std::vector<Query> queries;
    std::vector<Direction> unreported;
  };

  void start_round();
  [[nodiscard]] bool has_all_reports(Round& round) const;
  void answer_query(const Query& query, TimePoint since);
  [[nodiscard]] EdgeIndex find_edge(Direction direction) const;

  Context& context_;
  const Graph& graph_;
  LedgerQueries& queries_;
  LedgerQueries::Sender sender_;
  std::vector<Query> waiting_queries_;  // For the next round.
  std::deque<Round> rounds_;
};

}  // namespace pomona
