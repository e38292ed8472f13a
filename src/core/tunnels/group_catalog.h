// The SRLGs and administrative groups of the network. Excluding any other one would exclude no link, so a
// misspelled name must not be accepted.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "core/feedback/te_database.h"
#include "core/tunnels/tunnel.h"

namespace pomona {

inline constexpr std::string_view kUnconfirmedGroupMessage =
    "no known link has a group that it excludes, but not all routers have confirmed their groups";

// A command that awaits records is judged again after this time.
inline constexpr Duration kGroupRecheckInterval = std::chrono::milliseconds(300);

class GroupCatalog {
 public:
  GroupCatalog(Context& context, const RouterSettings& settings, TeDatabase& ted)
      : context_(context), settings_(settings), ted_(ted), graph_(ted.get_graph()) {}

  void handle_graph_changes(const GraphChanges& changes);
  void run_due_work();
  [[nodiscard]] TimePoint get_next_deadline() const {
    return has_unchecked_result() ? context_.now.monotonic : copy_time_;
  }

  // Names the first group that `constraints` exclude and no link has. The exclusions of `saved`, which may be
  // null, stay valid after their groups are retired.
  [[nodiscard]] std::optional<CommandError> find_exclusion_error(const Constraints& constraints,
                                                                 const Tunnel* saved);
  // Whether a record that is still on its way may refute `error`, which is that of a command from
  // `arrival_time`. Requests a TopologyPoll if so.
  [[nodiscard]] bool must_await_records(const CommandError& error, TimePoint arrival_time);

 private:
  struct Groups {
    absl::flat_hash_set<GroupId> srlgs;
    absl::flat_hash_set<GroupId> admin_groups;
  };

  [[nodiscard]] bool has_unchecked_result() const {
    return awaited_result_count_ <= ted_.get_topology_poll().get_result_count();
  }
  [[nodiscard]] bool has_admin_group(GroupId group) const;
  // The routers that a link leads to, and that have no record.
  [[nodiscard]] std::vector<NodeIndex> list_missing_routers() const;
  // For a group that no record has.
  [[nodiscard]] std::optional<CommandError> find_missing_group_error(std::string_view field_name,
                                                                     const std::string& name,
                                                                     bool is_srlg) const;

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& ted_;
  const Graph& graph_;
  // Copies from the records of unreachable routers, which age out.
  absl::flat_hash_map<RouterId, Groups> unreachable_groups_;
  TimePoint copy_time_ = kNever;
  TimePoint confirmed_time_ = TimePoint::min();      // The database has had the groups of this time.
  std::uint64_t awaited_result_count_ = UINT64_MAX;  // Of the poll, while a command waits for it.
};

}  // namespace pomona
