#include "cli/tunnel/backup_paths.h"

#include <ranges>

#include "cli/tunnel/change_requests.h"
#include "cli/tunnel/restore_holds.h"

namespace pomona {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
// A head-end learns of released bandwidth within two pacing intervals.
constexpr Duration kSettlingTime = std::chrono::seconds(2);
// After so many rounds without progress, the tunnels that were asked to move are left as they are.
constexpr int kMaxStalledRoundCount = 12;
constexpr int kMaxStallCount = 4;

std::vector<std::string> find_path_or_none(const TunnelPaths& paths, const TunnelName& name) {
  const auto path = paths.find(name);
  return path == paths.end() ? std::vector<std::string>() : path->second;
}

// Whether a path that fits `requested` also fits `saved`.
bool fits_same_paths(TunnelSpec saved, const TunnelSpec& requested) {
  saved.bandwidth_mbps = std::max(saved.bandwidth_mbps, requested.bandwidth_mbps);
  saved.priority = requested.priority;
  return !needs_new_lsp(saved, requested);
}

struct RestoredRow {
  std::size_t index = 0;
  TunnelName name;
  RestoreGoal goal;
  bool is_active = false;   // The last read shows the row's values, or the row may be written again.
  bool is_missing = false;  // It lacks its values, or a path that it has in the backup.
  // What any read has shown. A tunnel that has been on its path may leave it again, as for a shorter one.
  bool has_been_up = false;
  bool has_been_on_path = false;
  bool has_been_on_standby_path = false;
  std::optional<Duration> move_time;  // Of the last request, if the tunnel was down.
};

class PathRestorer {
 public:
  PathRestorer(ChangeTarget& target, const ChangeJob& job, ChangeResults& results, RouterErrors& unanswered)
      : target_(target),
        job_(job),
        results_(results),
        unanswered_(unanswered),
        routers_(list_answering_routers(job.network.links)),
        holds_(target, tunnels_, unanswered) {
    for (std::size_t index = 0; index < job.plan.rows.size(); ++index) {
      const TunnelRequest& request = job.plan.rows[index].request;
      const TunnelName name{request.head_end, request.name};
      rows_[name] = {
          index,
          name,
          {&request,
           {find_path_or_none(job.options.paths, name), find_path_or_none(job.options.standby_paths, name)},
           is_working(name, job.network, job.options)}};
    }
  }

  // `must_wait` says that a missing path may come up without any request.
  void restore_paths(const std::set<TunnelName>& held_tunnels, bool must_wait) {
    holds_.adopt_holds(held_tunnels);
    if (!held_tunnels.empty()) {
      target_.sleep_for(
          kPollInterval);  // A reservation whose teardown is under way would seem to block them.
    }
    Duration change_time = target_.get_elapsed_time();
    int stalled_round_count = 0;
    for (int stall_count = 0; stall_count < kMaxStallCount; target_.sleep_for(kPollInterval)) {
      const Duration read_time = target_.get_elapsed_time();
      if (read_tunnels()) {
        stalled_round_count = 0;
        change_time = read_time;
      }
      const bool is_complete = std::ranges::none_of(std::views::values(rows_), [](const RestoredRow& row) {
        return row.is_active && (row.is_missing || row.goal.must_return);
      });
      // A held tunnel may need further moves, which keep it from preempting.
      if (is_complete && holds_.get_held_tunnels().empty()) {
        break;
      }
      const ReleasePlan plan = make_plan();
      if (plan.is_empty() && (is_complete || !must_wait || read_time >= change_time + kSettlingTime)) {
        break;
      }
      execute_plan(plan);
      if (plan.is_empty()) {
        continue;
      }
      must_wait = true;
      change_time = target_.get_elapsed_time();
      if (++stalled_round_count > kMaxStalledRoundCount) {
        for (const TunnelName& name : std::views::keys(plan.moves)) {
          rows_.at(name).goal.may_move = false;
        }
        stalled_round_count = 0;
        ++stall_count;
      }
    }
    end_holds();
    results_.off_path_tunnels.clear();
    for (const auto& [name, row] : rows_) {
      if (row.is_active && row.goal.must_return && !row.is_missing) {
        results_.off_path_tunnels.push_back(name);
      }
    }
  }

 private:
  [[nodiscard]] bool is_refused(const RestoredRow& row) const {
    const auto error = results_.row_errors.find(row.index);
    return error != results_.row_errors.end() && error->second.code == ErrorCode::kRefused;
  }

  [[nodiscard]] std::uint64_t get_initial_revision(const TunnelName& name) const {
    const auto tunnel = job_.network.tunnels.find(name);
    return tunnel == job_.network.tunnels.end() ? kNoRevision : tunnel->second.revision;
  }

  // Returns whether a tunnel has been up, or on a path of the backup, for the first time.
  bool read_tunnels() {
    std::erase_if(routers_, [&](const std::string& router) { return unanswered_.contains(router); });
    tunnels_.clear();
    for (TunnelView& view : target_.read_tunnels(routers_, unanswered_)) {
      TunnelName name{view.head_end, view.name};
      tunnels_.emplace(std::move(name), std::move(view));
    }
    bool has_progress = false;
    for (auto& [name, row] : rows_) {
      const auto saved = tunnels_.find(name);
      const TunnelView* view = saved == tunnels_.end() ? nullptr : &saved->second;
      row.goal.is_saved = view != nullptr;
      row.goal.may_swap = false;
      if (results_.row_errors.contains(row.index)) {
        row.is_active = is_refused(row) && !unanswered_.contains(name.head_end) &&
                        (view != nullptr ? view->revision : kNoRevision) == get_initial_revision(name);
        row.is_missing = !row.goal.routes.path.empty();
      } else {
        row.is_active = view != nullptr && !needs_new_lsp(view->spec, row.goal.request->spec);
        has_progress |= row.is_active && record_state(row, *view);
      }
    }
    return has_progress;
  }

  bool record_state(RestoredRow& row, const TunnelView& view) {
    const TunnelRoutes& routes = row.goal.routes;
    const auto previous = std::tuple(row.has_been_up, row.has_been_on_path, row.has_been_on_standby_path);
    row.has_been_up |= view.is_up;
    row.has_been_on_path |= routes.path.empty() || view.path == routes.path;
    row.has_been_on_standby_path |= routes.standby_path.empty() || view.standby_path == routes.standby_path;
    const bool lacks_standby = view.is_up && view.standby_path.empty() && !routes.standby_path.empty();
    row.is_missing = lacks_standby || (!view.is_up && !routes.path.empty());
    row.goal.must_return =
        job_.options.returns_to_paths && !(row.has_been_on_path && row.has_been_on_standby_path);
    row.goal.may_swap = view.is_up && view.spec == row.goal.request->spec &&
                        !results_.swapped_tunnels.contains(row.name) &&
                        (job_.options.returns_to_paths || !row.goal.is_working);
    if (view.is_up) {
      results_.down_reasons.erase(row.index);
    } else if (row.is_missing || row.has_been_up) {
      results_.down_reasons[row.index] = view.reason.value_or(Reason{}).message;
    }
    if (lacks_standby) {
      results_.standby_reasons[row.index] = view.standby_reason.value_or(Reason{}).message;
    } else {
      results_.standby_reasons.erase(row.index);
    }
    return previous != std::tuple(row.has_been_up, row.has_been_on_path, row.has_been_on_standby_path);
  }

  ReleasePlan make_plan() {
    ReportedNetwork network{.links = target_.read_links(routers_, unanswered_)};
    std::ranges::copy(std::views::values(tunnels_), std::back_inserter(network.tunnels));
    std::vector<RestoreGoal> goals;
    for (const auto& [name, row] : rows_) {
      // Another client may have changed the description, the customer or the prefixes.
      if (row.is_active && (is_refused(row) || tunnels_.at(name).spec == row.goal.request->spec)) {
        goals.push_back(row.goal);
      }
    }
    ReleasePlan plan = plan_releases(network, goals);
    return plan.is_empty() && allow_swaps_before_writes(goals) ? plan_releases(network, goals) : plan;
  }

  // A refused row may need a swap of its own tunnel, which then swaps with its saved values. Returns whether
  // there is such a row.
  bool allow_swaps_before_writes(std::span<RestoreGoal> goals) const {
    bool has_changed = false;
    for (RestoreGoal& goal : goals) {
      const RestoredRow& row = rows_.at({goal.request->head_end, goal.request->name});
      if (const auto tunnel = tunnels_.find(row.name);
          job_.options.returns_to_paths && is_refused(row) && !results_.swapped_tunnels.contains(row.name) &&
          tunnel != tunnels_.end() && tunnel->second.is_up &&
          fits_same_paths(tunnel->second.spec, goal.request->spec)) {
        has_changed = goal.may_swap = true;
      }
    }
    return has_changed;
  }

  void execute_plan(ReleasePlan plan) {
    const bool is_held = hold_competitors(plan);
    if (!plan.released_tunnels.empty() || !plan.released_standbys.empty()) {
      holds_.hold_paths(plan.released_tunnels, plan.released_standbys);
    }
    for (const TunnelName& name : std::views::keys(plan.swaps)) {
      results_.swapped_tunnels.insert(name);
      rows_.at(name).move_time = target_.get_elapsed_time();
    }
    if (is_held && !plan.swaps.empty()) {
      holds_.swap_paths(plan);
    }
    write_refused_rows(plan.moves);
    // A request restarts the setup of a down tunnel, which may take longer than a round.
    std::erase_if(plan.moves, [this](const auto& move) {
      std::optional<Duration>& move_time = rows_.at(move.first).move_time;
      if (tunnels_.at(move.first).is_up) {
        return false;
      }
      const bool is_running = move_time && target_.get_elapsed_time() < *move_time + kSettlingTime;
      move_time = is_running ? move_time : target_.get_elapsed_time();
      return is_running;
    });
    holds_.move_paths(plan.moves);
  }

  // Renews the holds, and adds the missing paths that would take what the plan releases, or preempt with its
  // help. Only a swap also delays the standbys that the backup has, and the paths that have just been lost.
  bool hold_competitors(const ReleasePlan& plan) {
    std::set<TunnelName> names;
    std::set<TunnelName> standby_names;
    const bool swaps = !plan.swaps.empty();
    for (const auto& [name, view] : tunnels_) {
      // An unconfirmed path keeps its reservation.
      const std::optional<Reason>& reason = view.is_up ? view.standby_reason : view.reason;
      if ((!swaps && !plan.frees_bandwidth) || plan.moves.contains(name) ||
          (reason && reason->code == ReasonCode::kUnconfirmed)) {
        continue;
      }
      const auto initial = job_.network.tunnels.find(name);
      const bool is_new = initial == job_.network.tunnels.end();
      if (!view.is_up && (swaps || is_new || !initial->second.is_up)) {
        names.insert(name);
      } else if (view.is_up && view.spec.protection == Protection::kStandby && view.standby_path.empty() &&
                 (swaps || !job_.options.standby_paths.contains(name))) {
        standby_names.insert(name);
      }
    }
    return holds_.hold_paths(names, standby_names);
  }

  // Removes these rows from `moves`.
  void write_refused_rows(std::map<TunnelName, TunnelRoutes>& moves) {
    std::map<std::size_t, RouterRequest> requests;
    std::erase_if(moves, [&](const auto& move) {
      const RestoredRow& row = rows_.at(move.first);
      const Submission submission{.row_index = row.index,
                                  .expected_revision = get_initial_revision(row.name),
                                  .mode = RestoreMode::kFreePathOnly};
      return is_refused(row) &&
             requests
                 .emplace(row.index, RouterRequest{row.name.head_end,
                                                   make_write_request(job_.plan, submission, job_.options)})
                 .second;
    });
    std::vector<RouterRequest*> pointers;
    for (RouterRequest& request : std::views::values(requests)) {
      pointers.push_back(&request);
    }
    target_.send_requests(pointers);
    for (const auto& [index, request] : requests) {
      if (request.reply) {
        results_.row_errors.erase(index);
      } else {
        results_.row_errors[index] = {request.reply.error(), is_outcome_unknown(request.reply.error().code)};
        rows_.at({request.head_end, job_.plan.rows[index].request.name}).goal.may_move = false;
      }
    }
  }

  void end_holds() {
    std::map<TunnelName, TunnelRoutes> routes;
    for (const TunnelName& name : holds_.get_held_standbys()) {
      routes[name].standby_path = find_path_or_none(job_.options.standby_paths, name);
    }
    for (const TunnelName& name : holds_.get_held_tunnels()) {
      if (const auto tunnel = tunnels_.find(name); tunnel != tunnels_.end() && !tunnel->second.is_up) {
        routes[name] = rows_.contains(name) ? rows_.at(name).goal.routes : TunnelRoutes();
      }
    }
    if (!routes.empty()) {
      holds_.move_paths(routes);
      target_.sleep_for(kSettlingTime);  // They may find other paths, or preempt.
      read_tunnels();
    }
  }

  ChangeTarget& target_;
  const ChangeJob& job_;
  ChangeResults& results_;
  RouterErrors& unanswered_;
  std::vector<std::string> routers_;          // Those that answer.
  std::map<TunnelName, TunnelView> tunnels_;  // As last read.
  std::map<TunnelName, RestoredRow> rows_;
  RestoreHolds holds_;
};

bool has_unchanged_lost_tunnel(const ChangeJob& job) {
  return std::ranges::any_of(job.plan.rows, [&](const TunnelRow& row) {
    const TunnelName name{row.request.head_end, row.request.name};
    return job.options.paths.contains(name) && !needs_path(row.request, job.network) &&
           !job.network.tunnels.at(name).is_up;
  });
}

}  // namespace

std::vector<std::size_t> list_lost_rows(const ChangePlan& plan, const ChangeOptions& options,
                                        const ChangeResults& results) {
  std::vector<std::size_t> row_indexes;
  for (const auto& [row_index, reason] : results.down_reasons) {
    if (const TunnelRequest& request = plan.rows[row_index].request;
        options.paths.contains({request.head_end, request.name})) {
      row_indexes.push_back(row_index);
    }
  }
  return row_indexes;
}

void return_blockers_to_paths(ChangeTarget& target, const ChangeJob& job,
                              const std::set<TunnelName>& held_tunnels, ChangeResults& results,
                              RouterErrors& unanswered) {
  if (job.options.paths.empty()) {
    return;
  }
  // No reply has waited for the verdict on these paths.
  const bool must_wait =
      !results.victims.empty() || !job.options.standby_paths.empty() || has_unchanged_lost_tunnel(job);
  if (must_wait || !held_tunnels.empty() || !results.down_reasons.empty() || !results.row_errors.empty() ||
      job.options.returns_to_paths) {
    PathRestorer(target, job, results, unanswered).restore_paths(held_tunnels, must_wait);
  }
}

}  // namespace pomona
