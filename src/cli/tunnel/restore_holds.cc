#include "cli/tunnel/restore_holds.h"

#include <ranges>

namespace pomona {
namespace {

constexpr Duration kReleasePollInterval = std::chrono::milliseconds(10);
// The new routes must arrive before a short hold ends, and the hold of any other tunnel must outlast that.
constexpr Duration kMaxSwapRoundTrip = kShortHoldDownTime / 4;
constexpr Duration kSwapTimeout = 2 * kMaxSwapRoundTrip;
constexpr int kMaxMoveAttemptCount = 3;

}  // namespace

bool RestoreHolds::hold_paths(const std::set<TunnelName>& tunnels, const std::set<TunnelName>& standbys) {
  // A path that is back in spite of its hold stays, unless the caller names it again.
  std::erase_if(held_tunnels_, [this](const TunnelName& name) {
    return !tunnels_.contains(name) || tunnels_.at(name).is_up;
  });
  std::erase_if(held_standbys_, [this](const TunnelName& name) {
    return !tunnels_.contains(name) || !tunnels_.at(name).standby_path.empty();
  });
  held_tunnels_.insert(tunnels.begin(), tunnels.end());
  held_standbys_.insert(standbys.begin(), standbys.end());
  Options options;
  for (const TunnelName& name : held_tunnels_) {
    options[name].hold_down = true;
  }
  for (const TunnelName& name : held_standbys_) {
    options.try_emplace(name, RestoreOptions{.hold_down_standby = true});
  }
  const Duration start_time = target_.get_elapsed_time();
  return send_requests(options) && target_.get_elapsed_time() - start_time < kShortHoldDownTime;
}

void RestoreHolds::move_paths(const std::map<TunnelName, TunnelRoutes>& routes) {
  Options options;
  for (const auto& [name, route] : routes) {
    RestoreOptions& restore = options[name] = {.path = route.path, .moves_unchanged = true};
    held_tunnels_.erase(name);
    if (!route.standby_path.empty()) {
      restore.standby_path = route.standby_path;
      held_standbys_.erase(name);
    } else if (!route.path.empty() && held_standbys_.contains(name)) {
      restore.hold_down_standby = true;
    } else {
      held_standbys_.erase(name);
    }
  }
  send_requests(options);
}

// Each hold names the present routes, which fit together whichever of the holds arrive.
void RestoreHolds::swap_paths(const ReleasePlan& plan) {
  const Duration check_time = target_.get_elapsed_time();
  has_room(plan);
  const Duration start_time = target_.get_elapsed_time();
  if (start_time - check_time > kMaxSwapRoundTrip || !unanswered_.empty()) {
    return;
  }
  std::map<TunnelName, TunnelRoutes> present_routes;
  Options options;
  for (const auto& [name, routes] : plan.swaps) {
    const TunnelView& tunnel = tunnels_.at(name);
    present_routes[name] = {tunnel.path, tunnel.standby_path};
    RestoreOptions& restore = options[name] = {.path = tunnel.path};
    (routes.path == tunnel.path ? restore.hold_down_standby : restore.hold_down) = true;
    if (!tunnel.standby_path.empty()) {
      restore.standby_path = tunnel.standby_path;
    }
  }
  const auto is_in_time = [&] { return target_.get_elapsed_time() - start_time < kSwapTimeout; };
  const bool is_held = send_requests(options);
  bool is_released = false;
  while (is_held && is_in_time() && !(is_released = has_room(plan))) {
    target_.sleep_for(kReleasePollInterval);
  }
  move_paths(is_released && is_in_time() ? plan.swaps : present_routes);
}

bool RestoreHolds::has_room(const ReleasePlan& plan) {
  const auto routers = std::views::keys(plan.swapped_mbps);
  const LinksByRouter links = target_.read_links({routers.begin(), routers.end()}, unanswered_);
  return std::ranges::all_of(plan.swapped_mbps, [&](const auto& router_entry) {
    return std::ranges::all_of(router_entry.second, [&](const auto& link_entry) {
      const LinkView* link = find_link_view(links, router_entry.first, link_entry.first);
      return link != nullptr && link->is_up &&
             link->reserved_mbps + link_entry.second <= link->reservable_mbps;
    });
  });
}

// A move ends a hold, so it is repeated if it was lost, or if another client has changed the tunnel.
bool RestoreHolds::send_requests(const Options& options) {
  std::vector<RouterRequest> requests;
  for (const auto& [name, restore] : options) {
    if (const auto tunnel = tunnels_.find(name); tunnel != tunnels_.end()) {
      requests.push_back(
          {name.head_end, PutTunnel{name.name, tunnel->second.spec, tunnel->second.revision, restore}});
    }
  }
  std::vector<RouterRequest*> pending(requests.size());
  std::ranges::transform(requests, pending.begin(), [](RouterRequest& request) { return &request; });
  for (int attempt = 0; attempt < kMaxMoveAttemptCount && !pending.empty(); ++attempt) {
    target_.send_requests(pending);
    std::erase_if(pending, [this](RouterRequest* request) {
      auto& put = std::get<PutTunnel>(request->command);
      if (request->reply || !put.restore->moves_unchanged) {
        return true;
      }
      if (request->reply.error().code != ErrorCode::kRevisionMismatch) {
        return !is_outcome_unknown(request->reply.error().code);
      }
      const ApiResult<TunnelView> tunnel = target_.read_tunnel({request->head_end, put.name});
      if (tunnel) {
        put.spec = tunnel->spec;
        put.expected_revision = tunnel->revision;
      }
      return !tunnel;
    });
  }
  return std::ranges::all_of(requests,
                             [](const RouterRequest& request) { return request.reply.has_value(); });
}

}  // namespace pomona
