// The options that the record commands share.
#pragma once

#include "cli/common/router_query.h"

namespace pomona {

struct RecordOptions {
  RecordQuery query;  // Without the name.
  std::string tunnel;
  std::string head_end;
  bool prints_csv = false;
};

enum class FailureFilters : std::uint8_t { kOmit, kInclude };

void add_record_options(CLI::App& command, RecordOptions& options, FailureFilters failure_filters);

struct RecordSelection {
  RecordQuery query;
  std::vector<std::string> routers;
};

RecordSelection select_records(Application& application, const RecordOptions& options);

// Follows the query. It adds the routers that the inventory lacks to `unanswered`. If the answer is empty, it
// throws for a tunnel, a customer, a link or an SRLG that no router knows, so a typing error is not good
// news.
void check_selection(Application& application, const RecordSelection& selection, bool is_empty,
                     RouterErrors& unanswered);

}  // namespace pomona
