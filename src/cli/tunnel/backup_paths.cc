#include "cli/tunnel/backup_paths.h"

#include "cli/tunnel/change_requests.h"
#include "cli/tunnel/diversity_groups.h"
#include "cli/tunnel/release_plan.h"
#include "cli/tunnel/restore_rounds.h"

namespace pomona {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
// A head-end learns of released bandwidth within two pacing intervals.
constexpr Duration kMaxTimeWithoutProgress = std::chrono::seconds(2);
constexpr Duration kMaxWaitTime = std::chrono::seconds(20);
constexpr int kMaxReleaseCount = 8;

// A saved tunnel that has the values of its row.
struct RestoredTunnel {
  std::size_t row_index = 0;
  TunnelName name;
  const std::vector<std::string>* backup_path = nullptr;  // Null if the tunnel was down in the backup.
  TunnelView view;

  [[nodiscard]] bool is_lost() const { return backup_path != nullptr && !view.is_up; }
  [[nodiscard]] bool is_off_path() const {
    return backup_path != nullptr && view.is_up && view.path != *backup_path;
  }
};

// A tunnel that is down or off its path, and whose path in the backup is up.
struct StrayTunnel {
  const RestoredTunnel* tunnel = nullptr;
  std::vector<const LinkView*> present_links;
  std::vector<const LinkView*> backup_links;
  bool is_visited = false;
};

// Finds the tunnels whose return to their own paths lets a down tunnel take its path.
class BlockerFinder {
 public:
  BlockerFinder(std::span<const RestoredTunnel> tunnels, const LinksByRouter& links,
                const DiversityGroups& groups)
      : groups_(groups) {
    for (const RestoredTunnel& tunnel : tunnels) {
      if (tunnel.backup_path != nullptr && tunnel.view.path != *tunnel.backup_path) {
        add_tunnel({&tunnel, resolve_live_path(links, tunnel.name.head_end, tunnel.view.path),
                    resolve_live_path(links, tunnel.name.head_end, *tunnel.backup_path)});
      }
    }
  }

  // Includes the tunnels that block a blocker.
  std::vector<const RestoredTunnel*> list_blockers() {
    std::vector<const StrayTunnel*> pending;
    for (const auto& [name, stray] : strays_) {
      if (!stray.tunnel->view.is_up) {
        pending.push_back(&stray);
      }
    }
    std::vector<const RestoredTunnel*> blockers;
    while (!pending.empty()) {
      const std::vector<StrayTunnel*> direct_blockers = list_direct_blockers(*pending.back());
      pending.pop_back();
      for (StrayTunnel* blocker : direct_blockers) {
        if (!std::exchange(blocker->is_visited, true)) {
          blockers.push_back(pending.emplace_back(blocker)->tunnel);
        }
      }
    }
    return blockers;
  }

 private:
  struct Occupants {
    std::vector<StrayTunnel*> tunnels;
    Mbps bandwidth_mbps = 0;
  };

  void add_tunnel(StrayTunnel tunnel) {
    if (tunnel.backup_links.empty() ||
        (tunnel.tunnel->view.is_up && std::ranges::any_of(tunnel.backup_links, &LinkView::is_drained))) {
      return;
    }
    StrayTunnel& stray = strays_[tunnel.tunnel->name];
    stray = std::move(tunnel);
    for (const LinkView* link : stray.present_links) {
      if (std::ranges::count(stray.backup_links, link) == 0) {
        occupants_[link].tunnels.push_back(&stray);
        occupants_[link].bandwidth_mbps += stray.tunnel->view.spec.bandwidth_mbps;
      }
    }
  }

  // The result is empty if a link would lack room even without them.
  std::vector<StrayTunnel*> list_direct_blockers(const StrayTunnel& blocked) {
    std::vector<StrayTunnel*> blockers;
    for (const LinkView* link : blocked.backup_links) {
      const Mbps missing_mbps =
          blocked.tunnel->view.spec.bandwidth_mbps + link->reserved_mbps - link->reservable_mbps;
      if (missing_mbps <= 0 || std::ranges::count(blocked.present_links, link) > 0) {
        continue;
      }
      const Occupants& occupants = occupants_[link];
      if (occupants.bandwidth_mbps < missing_mbps) {
        return {};
      }
      std::ranges::copy(occupants.tunnels, std::back_inserter(blockers));
    }
    for (const TunnelName& name : groups_.partners.at(blocked.tunnel->name)) {
      if (const auto partner = strays_.find(name);
          partner != strays_.end() && shares_risk(partner->second.present_links, blocked.backup_links)) {
        blockers.push_back(&partner->second);
      }
    }
    return blockers;
  }

  const DiversityGroups& groups_;
  std::map<TunnelName, StrayTunnel> strays_;
  std::map<const LinkView*, Occupants> occupants_;  // Those that leave the link direction if they return.
};

class PathRestorer {
 public:
  PathRestorer(ChangeTarget& target, const ChangeJob& job, ChangeResults& results, RouterErrors& unanswered)
      : target_(target),
        plan_(job.plan),
        options_(job.options),
        results_(results),
        unanswered_(unanswered),
        routers_(list_answering_routers(job.network.links)),
        groups_(find_diversity_groups(job.plan, {})) {}  // Only the rows' pairs are left.

  // `must_wait` says that a down tunnel may come up without any request.
  void restore_paths(bool must_wait) {
    return_blockers(must_wait);
    for (int count = 0; count < kMaxReleaseCount && may_need_release() && release_blockers(); ++count) {
      return_blockers(/*must_wait=*/true);
    }
    if (!held_names_.empty()) {
      send_requests(std::exchange(held_names_, {}), /*holds_down=*/false);
      target_.sleep_for(kMaxTimeWithoutProgress);  // They may find other paths, or preempt.
      read_tunnels();
    }
    results_.off_path_tunnels = list_off_path_tunnels();
  }

 private:
  [[nodiscard]] bool may_need_release() const {
    return has_lost_tunnel() || !held_names_.empty() || !list_off_path_tunnels().empty();
  }

  // Without ChangeOptions::returns_to_paths, any path serves. A tunnel that has been on its path may leave
  // it again, as for a shorter one.
  [[nodiscard]] std::vector<TunnelName> list_off_path_tunnels() const {
    std::vector<TunnelName> names;
    for (const RestoredTunnel& tunnel : tunnels_) {
      if (options_.returns_to_paths && tunnel.is_off_path() && !on_path_rows_.contains(tunnel.row_index)) {
        names.push_back(tunnel.name);
      }
    }
    return names;
  }

  [[nodiscard]] bool has_lost_tunnel() const {
    return std::ranges::any_of(tunnels_, &RestoredTunnel::is_lost);
  }

  [[nodiscard]] std::set<TunnelName> list_pending_returns() const {
    std::set<TunnelName> names;
    for (const RestoredTunnel& tunnel : tunnels_) {
      if (returning_names_.contains(tunnel.name) && tunnel.is_off_path()) {
        names.insert(tunnel.name);
      }
    }
    return names;
  }

  // Moves tunnels make-before-break, until none is lost or has to return, or none moves.
  void return_blockers(bool must_wait) {
    const Duration deadline = target_.get_elapsed_time() + kMaxWaitTime;
    Duration last_progress = target_.get_elapsed_time();
    std::map<std::size_t, std::vector<std::string>> last_paths;
    for (read_tunnels(); has_lost_tunnel() || !list_pending_returns().empty(); read_tunnels()) {
      for (const RestoredTunnel& tunnel : tunnels_) {
        if (std::exchange(last_paths[tunnel.row_index], tunnel.view.path) != tunnel.view.path) {
          last_progress = target_.get_elapsed_time();
        }
      }
      read_links();
      std::set<TunnelName> blockers = list_pending_returns();
      for (const RestoredTunnel* blocker : BlockerFinder(tunnels_, state_.links, groups_).list_blockers()) {
        blockers.insert(blocker->name);
      }
      must_wait = must_wait || !blockers.empty();
      if (!must_wait ||
          target_.get_elapsed_time() >= std::min(deadline, last_progress + kMaxTimeWithoutProgress)) {
        return;
      }
      send_requests(held_names_, /*holds_down=*/true);
      send_requests(blockers, /*holds_down=*/false);
      target_.sleep_for(kPollInterval);
    }
  }

  // Returns false if no release would let a lost tunnel take its path, or keep it. A tunnel that was up in
  // the backup is taken down only after the others, and after it has failed to move make-before-break.
  bool release_blockers() {
    read_links();
    std::set<TunnelName> restored;
    for (const RestoredTunnel& tunnel : tunnels_) {
      restored.insert(tunnel.name);
    }
    const ReleasePlan plan = plan_releases(state_, restored, options_.paths, list_off_path_tunnels());
    if (plan.released.empty()) {
      return false;
    }
    // Those that are still down would compete for the released bandwidth.
    for (const RestoredTunnel& tunnel : tunnels_) {
      if (tunnel.backup_path == nullptr && tunnel.view.path.empty()) {
        held_names_.insert(tunnel.name);
      }
    }
    send_requests(held_names_, /*holds_down=*/true);
    std::set<TunnelName> down_in_backup;
    std::ranges::set_difference(plan.released, plan.placed,
                                std::inserter(down_in_backup, down_in_backup.end()));
    if (down_in_backup.empty() && std::ranges::includes(returning_names_, plan.released)) {
      send_requests(plan.placed, /*holds_down=*/true);
      target_.sleep_for(kMaxTimeWithoutProgress);
      send_requests(plan.placed, /*holds_down=*/false);
    }
    send_requests(down_in_backup, /*holds_down=*/true);
    held_names_.merge(down_in_backup);
    returning_names_.insert(plan.placed.begin(), plan.placed.end());
    return true;
  }

  void read_links() {
    std::erase_if(routers_, [&](const std::string& router) { return unanswered_.contains(router); });
    state_.links = target_.read_links(routers_, unanswered_);
  }

  // Also updates `results_.down_reasons`.
  void read_tunnels() {
    std::set<std::string> head_ends;
    for (const TunnelRow& row : plan_.rows) {
      if (!unanswered_.contains(row.request.head_end) && !head_ends.contains(row.request.head_end) &&
          std::ranges::count(routers_, row.request.head_end) > 0) {
        head_ends.insert(row.request.head_end);
      }
    }
    state_.tunnels.clear();
    for (TunnelView& view : target_.read_tunnels({head_ends.begin(), head_ends.end()}, unanswered_)) {
      TunnelName name{view.head_end, view.name};
      state_.tunnels.emplace(std::move(name), std::move(view));
    }
    tunnels_.clear();
    for (std::size_t index = 0; index < plan_.rows.size(); ++index) {
      const TunnelRequest& request = plan_.rows[index].request;
      const auto saved = state_.tunnels.find({request.head_end, request.name});
      if (saved != state_.tunnels.end() && saved->second.spec == request.spec &&
          !results_.row_errors.contains(index)) {
        const auto path = options_.paths.find(saved->first);
        record_state(tunnels_.emplace_back(RestoredTunnel{
            index, saved->first, path == options_.paths.end() ? nullptr : &path->second, saved->second}));
      }
    }
  }

  void record_state(const RestoredTunnel& tunnel) {
    if (tunnel.view.is_up && !tunnel.is_off_path()) {
      on_path_rows_.insert(tunnel.row_index);
    }
    if (tunnel.view.is_up) {
      results_.down_reasons.erase(tunnel.row_index);
      up_rows_.insert(tunnel.row_index);
    } else if (tunnel.is_lost() || up_rows_.contains(tunnel.row_index)) {
      results_.down_reasons[tunnel.row_index] = tunnel.view.reason.value_or(Reason{}).message;
    }
  }

  // Holds the tunnels down, or else asks them to take their paths. The next read shows the result.
  void send_requests(const std::set<TunnelName>& names, bool holds_down) {
    std::vector<RouterRequest> requests;
    for (const RestoredTunnel& tunnel : tunnels_) {
      if (names.contains(tunnel.name)) {
        PutTunnel request = make_write_request(plan_,
                                               {.row_index = tunnel.row_index,
                                                .expected_revision = tunnel.view.revision,
                                                .holds_down = holds_down},
                                               options_);
        request.restore.value().moves_unchanged = !holds_down;
        requests.push_back({tunnel.name.head_end, std::move(request)});
      }
    }
    std::vector<RouterRequest*> pointers(requests.size());
    std::ranges::transform(requests, pointers.begin(), [](RouterRequest& request) { return &request; });
    target_.send_requests(pointers);
  }

  ChangeTarget& target_;
  const ChangePlan& plan_;
  const ChangeOptions& options_;
  ChangeResults& results_;
  RouterErrors& unanswered_;
  std::vector<std::string> routers_;  // Those that answer.
  DiversityGroups groups_;
  NetworkState state_;  // The tunnels of the rows' head-ends, and all links, as last read.
  std::vector<RestoredTunnel> tunnels_;
  std::set<std::size_t> up_rows_;         // Those that some read has shown up.
  std::set<std::size_t> on_path_rows_;    // Those of them that some read has shown on their paths.
  std::set<TunnelName> held_names_;       // Down in the backup, and held down until the end.
  std::set<TunnelName> returning_names_;  // Those that a ReleasePlan has placed.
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

void return_blockers_to_paths(ChangeTarget& target, const ChangeJob& job, ChangeResults& results,
                              RouterErrors& unanswered) {
  if (job.options.paths.empty()) {
    return;
  }
  // No reply has waited for the verdict on these tunnels.
  const bool must_wait = !results.victims.empty() || has_unchanged_lost_tunnel(job);
  if (must_wait || !results.down_reasons.empty() || job.options.returns_to_paths) {
    PathRestorer(target, job, results, unanswered).restore_paths(must_wait);
  }
}

}  // namespace pomona
