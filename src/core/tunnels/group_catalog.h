// The SRLGs and administrative groups that the TED has. Excluding any other one would exclude no link, so a
// misspelled name must not be accepted.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/feedback/te_database.h"
#include "core/tunnels/tunnel.h"

namespace pomona {

class GroupCatalog {
 public:
  GroupCatalog(const Context& context, const RouterSettings& settings, const TeDatabase& network)
      : context_(context), settings_(settings), network_(network) {}

  void handle_graph_changes(const GraphChanges& changes);

  // Names the first group that `constraints` exclude and no link has. The exclusions of `saved`, which may be
  // null, stay valid after their groups are retired.
  [[nodiscard]] std::optional<CommandError> find_exclusion_error(const Constraints& constraints,
                                                                 const Tunnel* saved);

 private:
  void update_groups();
  [[nodiscard]] bool is_loading() const;

  const Context& context_;
  const RouterSettings& settings_;
  const TeDatabase& network_;
  std::optional<std::uint64_t> structure_version_;  // Of the graph that the fields below describe.
  absl::flat_hash_set<GroupId> srlgs_;
  absl::flat_hash_set<GroupId> admin_groups_;
  bool has_all_records_ = false;
};

}  // namespace pomona
