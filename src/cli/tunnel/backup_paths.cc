#include "cli/tunnel/backup_paths.h"

#include <thread>

#include "cli/tunnel/change_requests.h"
#include "cli/tunnel/diversity_groups.h"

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

// Returns the tunnels off their paths that are in the way of a down tunnel, or of another such tunnel.
std::vector<const RestoredTunnel*> list_blockers(std::span<const RestoredTunnel> tunnels,
                                                 const DiversityGroups& groups) {
  std::set<std::string> needed_links;
  std::set<std::size_t> needed_groups;
  const auto add_needs = [&](const RestoredTunnel& tunnel) {
    needed_links.insert(tunnel.backup_path->begin(), tunnel.backup_path->end());
    needed_groups.insert(groups.group_indexes.at(tunnel.name));
  };
  std::vector<const RestoredTunnel*> candidates;
  for (const RestoredTunnel& tunnel : tunnels) {
    if (!tunnel.view.is_up) {
      add_needs(tunnel);
    } else if (tunnel.view.path != *tunnel.backup_path) {
      candidates.push_back(&tunnel);
    }
  }
  std::vector<const RestoredTunnel*> blockers;
  const auto add_if_blocking = [&](const RestoredTunnel* tunnel) {
    const bool is_blocking = needed_groups.contains(groups.group_indexes.at(tunnel->name)) ||
                             std::ranges::any_of(tunnel->view.path, [&](const std::string& link) {
                               return needed_links.contains(link);
                             });
    if (is_blocking) {
      add_needs(*blockers.emplace_back(tunnel));
    }
    return is_blocking;
  };
  while (std::erase_if(candidates, add_if_blocking) > 0) {
  }
  return blockers;
}

// The next read shows whether a tunnel has moved.
void request_returns(ApiClient& client, const ChangePlan& plan, const ChangeOptions& options,
                     std::span<const RestoredTunnel* const> tunnels) {
  std::map<std::string, std::vector<PutTunnel>> batches;
  for (const RestoredTunnel* tunnel : tunnels) {
    batches[tunnel->name.head_end].push_back(make_write_request(
        plan, {.row_index = tunnel->row_index, .expected_revision = tunnel->view.revision}, options));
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
  const DiversityGroups groups = find_diversity_groups(plan, network);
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
    const std::vector<const RestoredTunnel*> blockers = list_blockers(tunnels, groups);
    must_wait = must_wait || !blockers.empty();
    if (!has_down_tunnel || !must_wait ||
        Clock::now() >= std::min(deadline, last_progress + kMaxTimeWithoutProgress)) {
      return;
    }
    request_returns(application.get_client(), plan, options, blockers);
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace pomona
