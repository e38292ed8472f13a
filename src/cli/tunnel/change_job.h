// The input and the result of one execution of `apply`'s plan.
#pragma once

#include "cli/tunnel/diversity_groups.h"
#include "core/model/commands.h"

namespace pomona {

struct ChangeJob {
  const ChangePlan& plan;
  const NetworkState& network;  // As read before the first change.
  const ChangeOptions& options;
  // Computed on first use, and then shared by the executions of a dry run.
  std::optional<DiversityGroups> groups;
};

struct ChangeError : CommandError {
  bool may_have_effect = false;  // A write was sent, and was neither refused nor undone.
};

struct ChangeResults {
  std::map<std::size_t, ChangeError> row_errors;  // By row index.
  std::map<TunnelName, ChangeError> deletion_errors;
  std::map<std::size_t, std::string> down_reasons;  // By row index, for tunnels that are saved but down.
  // By row index, for tunnels that are up without the standby path that they have in the backup.
  std::map<std::size_t, std::string> standby_reasons;
  std::set<TunnelName> victims;          // Preempted by the rows.
  std::set<TunnelName> swapped_tunnels;  // None swaps twice.
  std::set<std::size_t> uncertain_rows;  // Of a dry run: the real run may give another verdict.
  // With ChangeOptions::returns_to_paths, the tunnels that are up, but have not returned to their paths.
  std::vector<TunnelName> off_path_tunnels;
};

}  // namespace pomona
