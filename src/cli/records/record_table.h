// The output of the record commands. It has millions of rows, so each is encoded only when it is printed.
#pragma once

#include <deque>

#include "cli/records/record_options.h"

namespace pomona {

// Refuses a query before its rows exhaust the memory.
class RowMemoryLimit {
 public:
  // Throws CliError beyond the limit.
  void add_bytes(std::size_t byte_count);

 private:
  std::size_t byte_count_ = 0;
};

// Calls `handle_result(router, value)` for each router that answers, as its answer arrives. So only the
// answers of the calls in flight are in memory.
template <typename Value>
void visit_router_results(Application& application, const std::vector<std::string>& routers,
                          const ApiCall<Value>& call, RouterErrors& unanswered, const auto& handle_result) {
  // The calls outlive this function if `handle_result` throws.
  const auto results = std::make_shared<std::deque<std::pair<std::string, ApiResult<Value>>>>();
  constexpr std::size_t kMaxPendingCount = 32;
  for (std::size_t sent_count = 0, handled_count = 0; handled_count < routers.size(); ++handled_count) {
    for (; sent_count < std::min(routers.size(), handled_count + kMaxPendingCount); ++sent_count) {
      application.get_client().send_call(routers[sent_count], call,
                                         [results, router = routers[sent_count]](ApiResult<Value> result) {
                                           results->emplace_back(router, std::move(result));
                                         });
    }
    application.get_client().run_until([&] { return !results->empty(); });
    auto [router, result] = std::move(results->front());
    results->pop_front();
    if (result) {
      handle_result(router, std::move(*result));
    } else {
      unanswered.emplace(router, std::move(result.error()));
    }
  }
}

// A key that ends in "_us" is a length of time. CSV has ISO 8601 times, seconds and Mbit/s.
struct RecordTable {
  std::string key;  // Of the rows in the JSON document.
  std::size_t row_count = 0;
  std::function<Json(std::size_t index)> encode_row;
  std::function<void(Json& row)> add_text_fields;  // Those that only a table or CSV has. It may be empty.
  std::vector<Column> columns;
  std::vector<std::string> csv_keys;
};

// Returns a document's "retired_routers": those of `former_neighbors` that the inventory lacks.
Json list_retired_routers(Application& application, const RecordSelection& selection,
                          const std::vector<FormerNeighbor>& former_neighbors);

// As print_answers, for `document` with the rows of `table`. `print_notes` follows the rows of text output.
ExitStatus print_records(Application& application, const RecordOptions& options, const RecordTable& table,
                         Json document, const RouterErrors& unanswered,
                         const std::function<void(const Json&)>& print_notes);

}  // namespace pomona
