#include "cli/tunnel/change_plan.h"

#include <fmt/core.h>

#include <algorithm>

#include "cli/tunnel/present_paths.h"
#include "cli/tunnel/restore_rounds.h"
#include "formats/topology_import/names.h"

namespace pomona {
namespace {

// In the order of submission. The first two release bandwidth that the others may need.
enum class ChangeStage : std::uint8_t { kDecrease, kReturnToPath, kTakePath, kSearch };

struct Change {
  Submission submission;
  ChangeStage stage = ChangeStage::kSearch;
  Priority priority = kLowestPriority;  // The highest of the tunnel and of all that wait for it.
  std::size_t depth = 0;                // The length of the chain of tunnels that it waits for.
  Mbps bandwidth_mbps = 0;
  std::optional<std::size_t> prerequisite;  // The change of the tunnel that it newly names as its partner.
  std::vector<std::size_t> companions;      // The changes of its partners that share its wave.
  std::size_t group = 0;                    // Equal for the changes that `companions` connects.
  bool is_saved = false;
  std::size_t round = 0;  // For a tunnel with a path: see assign_restore_rounds.
};

// Sets each depth, and breaks each cycle by adding one change.
void resolve_prerequisites(std::vector<Change>& changes) {
  enum class Visit : std::uint8_t { kNew, kOpen, kDone };
  std::vector<Visit> visits(changes.size());
  for (std::size_t start = 0; start < visits.size(); ++start) {
    std::vector<std::size_t> chain;
    std::optional<std::size_t> next = start;
    for (; next && visits[*next] == Visit::kNew; next = changes[*next].prerequisite) {
      visits[chain.emplace_back(*next)] = Visit::kOpen;
    }
    if (next && visits[*next] == Visit::kOpen) {
      Change first_step = changes[*next];
      first_step.submission.omits_partner = true;
      first_step.prerequisite.reset();
      changes[chain.back()].prerequisite = changes.size();
      changes.push_back(first_step);
    }
    for (; !chain.empty(); chain.pop_back()) {
      Change& change = changes[chain.back()];
      change.depth = change.prerequisite ? changes[*change.prerequisite].depth + 1 : 0;
      visits[chain.back()] = Visit::kDone;
    }
  }
}

// Gives each prerequisite the priority of what waits for it, and the changes of a saved pair one sort key.
void inherit_priorities(std::vector<Change>& changes) {
  const auto get_key = [](Change& change) {
    return std::tie(change.priority, change.bandwidth_mbps, change.group);
  };
  for (bool is_stable = false; !std::exchange(is_stable, true);) {
    for (Change& change : changes) {
      for (auto index = change.prerequisite; index && changes[*index].priority > change.priority;
           index = changes[*index].prerequisite) {
        changes[*index].priority = change.priority;
        is_stable = false;
      }
      for (const std::size_t index : change.companions) {
        Change& partner = changes[index];
        is_stable = is_stable && get_key(partner) == get_key(change);
        change.priority = partner.priority = std::min(change.priority, partner.priority);
        change.bandwidth_mbps = partner.bandwidth_mbps =
            std::max(change.bandwidth_mbps, partner.bandwidth_mbps);
        change.group = partner.group = std::min(change.group, partner.group);
      }
    }
  }
}

// Postpones the changes of a group to its last one, unless a change waits for one of them.
void equalize_depths(std::vector<Change>& changes) {
  std::map<std::size_t, std::size_t> group_depths;
  std::set<std::size_t> awaited_groups;
  for (const Change& change : changes) {
    group_depths[change.group] = std::max(group_depths[change.group], change.depth);
    if (change.prerequisite) {
      awaited_groups.insert(changes[*change.prerequisite].group);
    }
  }
  for (Change& change : changes) {
    if (!awaited_groups.contains(change.group)) {
      change.depth = group_depths[change.group];
    }
  }
}

std::vector<std::vector<Submission>> split_into_waves(std::vector<Change> changes) {
  std::ranges::stable_sort(changes, {}, [](const Change& change) {
    return std::tuple(change.stage == ChangeStage::kSearch, change.round, change.stage, change.priority,
                      change.depth, -change.bandwidth_mbps, change.group);
  });
  std::vector<std::vector<Submission>> waves;
  const Change* previous = nullptr;
  for (const Change& change : changes) {
    if (previous == nullptr || previous->stage != change.stage || previous->priority != change.priority ||
        previous->depth != change.depth || previous->round != change.round ||
        (waves.back().size() >= kMaxWaveSize && previous->group != change.group)) {
      waves.emplace_back();
    }
    waves.back().push_back(change.submission);
    previous = &change;
  }
  return waves;
}

// Returns a message for each end of `row` that the network lacks.
std::vector<std::string> list_unknown_routers(const TunnelRow& row, const NetworkNames& names) {
  std::vector<std::string> messages;
  for (const auto& [column, router] :
       {std::pair("head_end", &row.request.head_end), std::pair("tail_end", &row.request.spec.tail_end)}) {
    if (!names.routers.contains(*router)) {
      messages.push_back(format_unknown_name(column, *router));
    }
  }
  return messages;
}

// Planning needs several times the memory of the table, so a table for another network is refused before it.
std::optional<std::string> find_foreign_table_error(const TunnelRequestTable& table,
                                                    const NetworkNames& names) {
  std::vector<std::string> errors;
  std::size_t invalid_row_count = 0;
  for (const TunnelRow& row : table.rows) {
    const std::vector<std::string> messages = list_unknown_routers(row, names);
    for (const std::string& message : messages) {
      errors.push_back(fmt::format("row {}: {}", row.row_number, message));
    }
    if (!messages.empty() && ++invalid_row_count == kMaxInvalidRowCount) {
      return fmt::format("{}\nchecking ends at row {}, at the limit of {} invalid rows",
                         join_row_errors(errors), row.row_number, kMaxInvalidRowCount);
    }
  }
  return std::nullopt;
}

bool has_reserved_path(const TunnelView& tunnel) {
  return tunnel.is_up || (tunnel.reason && tunnel.reason->code == ReasonCode::kUnconfirmed);
}

class ChangePlanner {
 public:
  ChangePlanner(const TunnelRequestTable& table, const NetworkState& network, const ChangeOptions& options)
      : rows_(table.rows),
        columns_(table.columns),
        skipped_rows_(table.skipped_rows),
        network_(network),
        options_(options) {}

  tl::expected<ChangePlan, std::string> make_plan() {
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      add_row(index);
    }
    for (Change& change : changes_) {
      check_names(rows_[change.submission.row_index]);
      if (change.stage == ChangeStage::kSearch) {
        link_partner(change);
      } else if (change.stage == ChangeStage::kDecrease) {
        plan_.decreases.push_back(change.submission.row_index);
      }
    }
    for (const SkippedTunnelRow& row : skipped_rows_) {
      if (network_.tunnels.contains(row.tunnel) ||
          (row.has_tunnel_cells && network_.names.routers.contains(row.tunnel.head_end))) {
        errors_.push_back(format_misplaced_row_error(row));
      }
    }
    if (!errors_.empty()) {
      return tl::unexpected(join_row_errors(errors_));
    }
    for (const auto& [name, tunnel] : network_.tunnels) {
      if (!is_kept(name)) {
        plan_.deletions.push_back(name);
      }
    }
    std::ranges::for_each(rows_, std::bind_front(&ChangePlanner::warn_of_deleted_partners, this));
    assign_restore_modes();
    assign_rounds();
    resolve_prerequisites(changes_);
    inherit_priorities(changes_);
    equalize_depths(changes_);
    plan_.waves = split_into_waves(std::move(changes_));
    plan_.rows = std::move(rows_);
    return std::move(plan_);
  }

 private:
  void add_row(std::size_t index) {
    TunnelRequest& request = rows_[index].request;
    const TunnelName name{request.head_end, request.name};
    listed_names_.insert(name);
    const TunnelView* saved = find_saved(request);
    if (saved != nullptr) {
      request = keep_absent_fields(std::move(request), columns_, saved->spec);
      if (saved->spec == request.spec) {
        plan_.confirmations.push_back({.row_index = index, .expected_revision = saved->revision});
        return;
      }
      if (const auto error = find_spec_error(request.head_end, request.name, request.spec)) {
        add_problem(rows_[index], "with the saved values of the absent columns, " + *error);
      }
    } else if (const auto error = find_spec_error(request.head_end, request.name, request.spec)) {
      add_problem(rows_[index], *error);
    }
    change_indexes_.emplace(name, changes_.size());
    changes_.push_back({.submission = {.row_index = index,
                                       .expected_revision = saved != nullptr ? saved->revision : kNoRevision},
                        .stage = choose_stage(request, saved),
                        .priority = request.spec.priority,
                        .bandwidth_mbps = request.spec.bandwidth_mbps,
                        .group = index,
                        .is_saved = saved != nullptr});
  }

  [[nodiscard]] ChangeStage choose_stage(const TunnelRequest& request, const TunnelView* saved) {
    const auto path = options_.paths.find({request.head_end, request.name});
    const bool has_path = path != options_.paths.end();
    if (saved != nullptr && saved->is_up) {
      if (request.spec.bandwidth_mbps < saved->spec.bandwidth_mbps &&
          (has_path ? path->second == saved->path : can_keep_path(request, saved->spec))) {
        return ChangeStage::kDecrease;
      }
      if (has_path && path->second != saved->path) {
        return ChangeStage::kReturnToPath;
      }
    }
    return has_path ? ChangeStage::kTakePath : ChangeStage::kSearch;
  }

  // The first write of a row must not take a working tunnel down, neither its own nor a victim.
  void assign_restore_modes() {
    if (!options_.is_backup) {
      return;
    }
    Priority lowest_priority = 0;
    for (const TunnelRow& row : rows_) {
      if (is_working({row.request.head_end, row.request.name}, network_, options_)) {
        lowest_priority =
            std::max({lowest_priority, row.request.spec.priority, find_saved(row.request)->spec.priority});
      }
    }
    const bool releases_bandwidth =
        !plan_.deletions.empty() || std::ranges::any_of(changes_, &Change::is_saved);
    for (const auto& [name, tunnel] : network_.tunnels) {
      if (releases_bandwidth && !options_.paths.empty() && !has_reserved_path(tunnel) &&
          tunnel.spec.priority < lowest_priority) {
        plan_.held_tunnels.insert(name);
      }
    }
    for (Change& change : changes_) {
      const TunnelRequest& request = rows_[change.submission.row_index].request;
      const bool is_own_working = is_working({request.head_end, request.name}, network_, options_);
      if (needs_path(request, network_) &&
          (is_own_working || request.spec.priority < lowest_priority || !plan_.held_tunnels.empty())) {
        change.submission.mode = RestoreMode::kFreePathOnly;
      }
    }
  }

  void assign_rounds() {
    std::vector<Change*> changes;
    for (Change& change : changes_) {
      const TunnelRequest& request = rows_[change.submission.row_index].request;
      if (options_.paths.contains({request.head_end, request.name}) && needs_path(request, network_)) {
        changes.push_back(&change);
      }
    }
    std::ranges::stable_sort(changes, {}, [](const Change* change) {
      return std::tuple(change->stage, change->priority, -change->bandwidth_mbps);
    });
    std::vector<PathRestore> restores;
    for (const Change* change : changes) {
      const TunnelRequest& request = rows_[change->submission.row_index].request;
      const TunnelName name{request.head_end, request.name};
      restores.push_back(
          {name, change->bandwidth_mbps, options_.paths.at(name), request.spec.constraints.diverse_from});
      if (const auto standby = options_.standby_paths.find(name); standby != options_.standby_paths.end()) {
        restores.back().standby_path = standby->second;
      }
    }
    const std::vector<std::size_t> rounds = assign_restore_rounds(network_, plan_.deletions, restores);
    for (std::size_t index = 0; index < changes.size(); ++index) {
      changes[index]->round = changes[index]->stage == ChangeStage::kDecrease ? 0 : rounds[index];
    }
  }

  // A row that names a new partner must wait for it.
  bool can_keep_path(const TunnelRequest& request, const TunnelSpec& saved) {
    const Constraints& constraints = request.spec.constraints;
    if (request.spec.tail_end != saved.tail_end || request.spec.protection > saved.protection ||
        constraints.diversity > saved.constraints.diversity ||
        (!constraints.diverse_from.empty() && constraints.diverse_from != saved.constraints.diverse_from)) {
      return false;
    }
    if (constraints == saved.constraints) {
      return true;
    }
    if (!present_paths_) {
      present_paths_.emplace(network_);
    }
    return present_paths_->meets_constraints(request);
  }

  [[nodiscard]] const TunnelView* find_saved(const TunnelRequest& request) const {
    const auto saved = network_.tunnels.find({request.head_end, request.name});
    return saved == network_.tunnels.end() ? nullptr : &saved->second;
  }

  [[nodiscard]] bool is_kept(const TunnelName& name) const {
    return network_.tunnels.contains(name) && (!options_.prunes || listed_names_.contains(name));
  }

  void check_names(const TunnelRow& row) {
    for (const std::string& message : list_unknown_routers(row, network_.names)) {
      add_problem(row, message);
    }
    // A saved tunnel may keep a name that the network has since retired.
    const TunnelView* saved = find_saved(row.request);
    const std::vector<std::string> saved_messages =
        list_unknown_names(network_.names, saved != nullptr ? saved->spec.constraints : Constraints{});
    for (const std::string& message : list_unknown_names(network_.names, row.request.spec.constraints)) {
      if (std::ranges::count(saved_messages, message) > 0) {
        continue;
      }
      if (network_.has_unread_links || network_.unread_head_ends.contains(row.request.head_end)) {
        plan_.warnings.push_back(fmt::format("row {}: {}{}", row.row_number, message, kUnreadNamesSuffix));
      } else {
        add_problem(row, message);
      }
    }
  }

  void warn_of_deleted_partners(const TunnelRow& row) {
    const TunnelRequest& request = row.request;
    const auto find_deleted = [&](const TunnelName& name) {
      return network_.tunnels.contains(name) && !is_kept(name) ? &network_.tunnels.at(name) : nullptr;
    };
    if (const std::string& partner = request.spec.constraints.diverse_from;
        find_deleted({request.head_end, partner})) {
      plan_.warnings.push_back(fmt::format("row {}: {} is diverse from {}/{}, which --prune deletes",
                                           row.row_number, request.name, request.head_end, partner));
    }
    if (const TunnelView* reverse = find_deleted({request.spec.tail_end, request.name});
        reverse != nullptr && reverse->spec.tail_end == request.head_end) {
      plan_.warnings.push_back(fmt::format("row {}: --prune deletes the reverse direction, {}/{}",
                                           row.row_number, request.spec.tail_end, request.name));
    }
  }

  void link_partner(Change& change) {
    const TunnelRow& row = rows_[change.submission.row_index];
    const TunnelName partner{row.request.head_end, row.request.spec.constraints.diverse_from};
    const TunnelView* saved = find_saved(row.request);
    const bool is_saved = saved != nullptr && saved->spec.constraints.diverse_from == partner.name;
    if (saved != nullptr) {
      const auto index = change_indexes_.find({partner.head_end, saved->spec.constraints.diverse_from});
      if (index != change_indexes_.end() && changes_[index->second].is_saved) {
        change.companions.push_back(index->second);
      }
    }
    if (const auto index = change_indexes_.find(partner); index != change_indexes_.end()) {
      order_pair(change, index->second, is_saved);
      return;
    }
    if (!partner.name.empty() && !is_saved && !is_kept(partner) &&
        !network_.unread_head_ends.contains(partner.head_end)) {
      add_problem(row, fmt::format("diverse_from names \"{}\", which is not a tunnel of {}", partner.name,
                                   partner.head_end));
    }
  }

  // The row of `change` names the tunnel of `partner_index`. With `is_saved_pair`, its saved tunnel does too.
  void order_pair(Change& change, std::size_t partner_index, bool is_saved_pair) {
    const TunnelRequest& partner = rows_[changes_[partner_index].submission.row_index].request;
    const TunnelView* saved_partner = find_saved(partner);
    if (saved_partner != nullptr && is_saved_pair) {
      return;  // Either may fit only after the other has changed, so link_partner has made them companions.
    }
    if (saved_partner == nullptr || partner.spec.constraints.diverse_from.empty()) {
      // A cycle must have only new tunnels, since a refusal deletes the one that was written first.
      change.prerequisite = partner_index;
    } else if (change.is_saved ||
               partner.spec.constraints.diverse_from != rows_[change.submission.row_index].request.name) {
      // In a chain or a cycle, either may need what the other leaves. The head-end finds the order in a
      // batch.
      change.companions.push_back(partner_index);
    }
  }

  void add_problem(const TunnelRow& row, std::string_view message) {
    (options_.is_backup ? plan_.warnings : errors_)
        .push_back(fmt::format("row {}: {}", row.row_number, message));
  }

  std::vector<TunnelRow> rows_;
  const TunnelColumnSet& columns_;
  const std::vector<SkippedTunnelRow>& skipped_rows_;
  const NetworkState& network_;
  const ChangeOptions& options_;
  std::set<TunnelName> listed_names_;
  std::map<TunnelName, std::size_t> change_indexes_;
  std::vector<Change> changes_;
  std::optional<PresentPaths> present_paths_;  // Built on first use.
  std::vector<std::string> errors_;
  ChangePlan plan_;
};

}  // namespace

bool needs_path(TunnelRequest request, const NetworkState& network) {
  const auto saved = network.tunnels.find({request.head_end, request.name});
  if (saved == network.tunnels.end()) {
    return true;
  }
  return needs_new_lsp(std::move(request.spec), saved->second.spec);
}

bool is_working(const TunnelName& name, const NetworkState& network, const ChangeOptions& options) {
  const auto saved = network.tunnels.find(name);
  return saved != network.tunnels.end() && has_reserved_path(saved->second) &&
         (options.paths.empty() || options.paths.contains(name));
}

tl::expected<ChangePlan, std::string> plan_changes(const TunnelRequestTable& table,
                                                   const NetworkState& network,
                                                   const ChangeOptions& options) {
  for (const auto& [label, name] : table.router_names) {
    // A label such as "New York 2" shows that the suffix is not that of a duplicate.
    const std::string namesake = add_name_suffix(name, 2);
    const auto names_namesake = [&](const auto& entry) { return entry.second == namesake; };
    if (network.names.routers.contains(namesake) &&
        std::ranges::none_of(table.router_names, names_namesake)) {
      return tl::unexpected(fmt::format("\"{:.80}\" may be the router {} or {}; write the router's name",
                                        label, name, namesake));
    }
  }
  if (auto error = options.is_backup ? std::nullopt : find_foreign_table_error(table, network.names)) {
    return tl::unexpected(std::move(*error));
  }
  return ChangePlanner(table, network, options).make_plan();
}

}  // namespace pomona
