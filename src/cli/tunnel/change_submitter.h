// Sends the requests of a ChangePlan, and collects what became of them.
#pragma once

#include "cli/common/router_query.h"
#include "cli/tunnel/change_plan.h"

namespace pomona {

struct ChangeError : CommandError {
  bool may_have_effect = false;  // A write was sent, and was neither refused nor undone.
};

struct ChangeResults {
  std::map<std::size_t, ChangeError> row_errors;  // By row index.
  std::map<TunnelName, ChangeError> deletion_errors;
  std::map<std::size_t, std::string> down_reasons;  // By row index, for tunnels that are saved but down.
  std::set<TunnelName> victims;                     // Preempted by the new tunnels.
  std::set<std::size_t> uncertain_rows;             // Of a dry run: the real run may give another verdict.
  std::map<std::string, std::size_t> max_tunnels;   // Of a dry run: by head-end, if a preview reported it.
};

// Every request is conditional on the revision in `network`.
// Deletes first, so that the freed bandwidth is available. A request whose outcome is unknown is repeated. A
// head-end that is in `unanswered`, or stops answering, gets no further requests. Progress goes to standard
// error.
//
// With `is_dry_run` nothing changes, and each tunnel is previewed with only its diverse partner, against the
// network as it is.
ChangeResults submit_changes(Application& application, const ChangePlan& plan, const NetworkState& network,
                             const ChangeOptions& options, bool is_dry_run, RouterErrors& unanswered);

}  // namespace pomona
