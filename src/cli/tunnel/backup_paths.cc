#include "cli/tunnel/backup_paths.h"

#include <thread>

#include "cli/tunnel/change_requests.h"
#include "cli/tunnel/diversity_groups.h"
#include "cli/tunnel/restore_rounds.h"

namespace pomona {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
// A head-end learns of released bandwidth within two pacing intervals.
constexpr Duration kMaxTimeWithoutProgress = std::chrono::seconds(2);
constexpr Duration kMaxWaitTime = std::chrono::seconds(20);

struct RestoredTunnel {
  std::size_t row_index = 0;
  TunnelName name;
  const std::vector<std::string>* backup_path = nullptr;
  TunnelView view;
};

// Returns the saved tunnels that have the values of their row, and a path in the backup.
std::vector<RestoredTunnel> read_restored_tunnels(Application& application, const ChangePlan& plan,
                                                  const ChangeOptions& options, const ChangeResults& results,
                                                  RouterErrors& unanswered) {
  std::map<TunnelName, std::size_t> row_indexes;
  std::set<std::string> head_ends;
  for (std::size_t index = 0; index < plan.rows.size(); ++index) {
    const TunnelName name{plan.rows[index].request.head_end, plan.rows[index].request.name};
    if (options.paths.contains(name) && !results.row_errors.contains(index) &&
        !unanswered.contains(name.head_end)) {
      row_indexes.emplace(name, index);
      head_ends.insert(name.head_end);
    }
  }
  std::vector<RestoredTunnel> tunnels;
  for (auto& [head_end, views] :
       query_routers(application, {head_ends.begin(), head_ends.end()}, make_tunnels_call(), unanswered)) {
    for (TunnelView& view : views) {
      if (const auto row = row_indexes.find({head_end, view.name});
          row != row_indexes.end() && plan.rows[row->second].request.spec == view.spec) {
        tunnels.push_back({row->second, row->first, &options.paths.at(row->first), std::move(view)});
      }
    }
  }
  return tunnels;
}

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
      if (tunnel.view.path != *tunnel.backup_path) {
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

// The next read shows whether a tunnel has moved. A router of 0.2.0 refuses the request.
void request_returns(ApiClient& client, const ChangePlan& plan, const ChangeOptions& options,
                     std::span<const RestoredTunnel* const> tunnels) {
  std::map<std::string, std::vector<PutTunnel>> batches;
  for (const RestoredTunnel* tunnel : tunnels) {
    PutTunnel& request = batches[tunnel->name.head_end].emplace_back(make_write_request(
        plan, {.row_index = tunnel->row_index, .expected_revision = tunnel->view.revision}, options));
    request.restore.value().moves_unchanged = true;
  }
  std::size_t open_count = tunnels.size();
  for (const auto& [head_end, batch] : batches) {
    client.submit_batch(head_end, batch,
                        [&](std::size_t /*index*/, const Reply& /*reply*/) { --open_count; });
  }
  client.run_until([&] { return open_count == 0; });
}

std::map<std::size_t, std::string> list_unchanged_down_rows(const ChangePlan& plan,
                                                            const NetworkState& network,
                                                            const ChangeOptions& options) {
  std::map<std::size_t, std::string> reasons;
  for (std::size_t index = 0; index < plan.rows.size(); ++index) {
    const TunnelRequest& request = plan.rows[index].request;
    if (const TunnelName name{request.head_end, request.name};
        options.paths.contains(name) && !needs_path(request, network) && !network.tunnels.at(name).is_up) {
      reasons.emplace(index, network.tunnels.at(name).reason.value_or(Reason{}).message);
    }
  }
  return reasons;
}

}  // namespace

void add_unchanged_down_rows(const ChangePlan& plan, const NetworkState& network,
                             const ChangeOptions& options, ChangeResults& results) {
  for (auto& [row_index, reason] : list_unchanged_down_rows(plan, network, options)) {
    results.down_reasons.emplace(row_index, std::move(reason));
    results.uncertain_rows.insert(row_index);
  }
}

void return_blockers_to_paths(Application& application, const ChangePlan& plan, const NetworkState& network,
                              const ChangeOptions& options, ChangeResults& results,
                              RouterErrors& unanswered) {
  // No reply has waited for the verdict on these tunnels.
  bool must_wait = !results.victims.empty() || !list_unchanged_down_rows(plan, network, options).empty();
  if (options.paths.empty() || (!must_wait && results.down_reasons.empty())) {
    return;
  }
  const DiversityGroups groups = find_diversity_groups(plan, {});  // Only the rows' pairs are left.
  const Clock::time_point deadline = Clock::now() + kMaxWaitTime;
  Clock::time_point last_progress = Clock::now();
  std::map<std::size_t, std::vector<std::string>> last_paths;
  while (true) {
    const std::vector<RestoredTunnel> tunnels =
        read_restored_tunnels(application, plan, options, results, unanswered);
    bool has_down_tunnel = false;
    for (const RestoredTunnel& tunnel : tunnels) {
      if (std::exchange(last_paths[tunnel.row_index], tunnel.view.path) != tunnel.view.path) {
        last_progress = Clock::now();
      }
      if (tunnel.view.is_up) {
        results.down_reasons.erase(tunnel.row_index);
      } else {
        results.down_reasons.emplace(tunnel.row_index, tunnel.view.reason.value_or(Reason{}).message);
        has_down_tunnel = true;
      }
    }
    if (!has_down_tunnel) {
      return;
    }
    std::vector<std::string> routers = list_answering_routers(network.links);
    std::erase_if(routers, [&](const std::string& router) { return unanswered.contains(router); });
    const LinksByRouter links = query_routers(application, routers, make_links_call(false), unanswered);
    const std::vector<const RestoredTunnel*> blockers = BlockerFinder(tunnels, links, groups).list_blockers();
    must_wait = must_wait || !blockers.empty();
    if (!must_wait || Clock::now() >= std::min(deadline, last_progress + kMaxTimeWithoutProgress)) {
      return;
    }
    request_returns(application.get_client(), plan, options, blockers);
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace pomona
