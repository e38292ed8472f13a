#include "core/tunnels/link_up_hold_down.h"

#include <numeric>

namespace pomona {
namespace {

// Longer than the 1 s after which a starting router without a quorum signals its tunnels.
constexpr Duration kLinkUpHoldDown = std::chrono::milliseconds(1250);
constexpr Duration kMaxHoldDown = std::chrono::seconds(3);
// Head-ends exchange no message about their setups, so only time can order the setups of two head-ends.
constexpr Duration kMoveOrderInterval = std::chrono::milliseconds(75);

TimePoint compute_end_time(TimePoint held_since, TimePoint last_return_time) {
  return std::min(last_return_time + kLinkUpHoldDown, held_since + kMaxHoldDown);
}

}  // namespace

std::optional<TimePoint> LinkUpHoldDown::hold_search(Setup& setup) {
  const bool follows_return =
      setup.is_restoration() && setup.has_waited() && last_return_time_ >= setup.started;
  const TimePoint since = std::min(setup.claiming_since, get_now());
  const TimePoint end = compute_end_time(since, std::max(last_return_time_, setup.started));
  if ((setup.kind != SetupKind::kStart && !follows_return) || end <= get_now()) {
    return std::nullopt;
  }
  set_claim(setup, since);
  return end;
}

void LinkUpHoldDown::set_claim(Setup& setup, TimePoint time) {
  const TunnelSpec& spec = setup.demand->spec;
  claimed_mbps_[spec.priority] -=
      std::exchange(setup.claiming_since, time) == kNever ? 0 : spec.bandwidth_mbps;
  claimed_mbps_[spec.priority] += time == kNever ? 0 : spec.bandwidth_mbps;
}

TimePoint LinkUpHoldDown::get_standby_search_time(TimePoint time) const {
  return std::max(time, compute_end_time(time, last_return_time_) + kMoveOrderInterval);
}

// A request does not wait for a lower priority, which it would then preempt, and neither does a new standby.
// A mandatory move does not wait.
bool LinkUpHoldDown::must_yield(const Setup& setup, std::span<const EdgeIndex> path) const {
  const Tunnel& tunnel = *setup.tunnel;
  const bool is_new = setup.is_request() || (setup.moves_standby && tunnel.find_standby() == nullptr);
  if ((!is_new && !setup.is_optional()) || setup.displacement_time != kNever ||
      get_now() >= (setup.is_request() ? setup.arrival_time : setup.started) + kMaxHoldDown) {
    return false;
  }
  const TunnelSpec& spec = setup.demand->spec;
  const Priority lowest_priority = is_new ? spec.priority : kStandbyClaimPriority;
  const auto claims = std::span(claimed_mbps_).first(std::min(lowest_priority, kLowestPriority) + 1);
  const Mbps claimed_mbps = std::reduce(claims.begin(), claims.end());
  return std::ranges::any_of(path, [&](EdgeIndex edge) {
    const Lsp* own = tunnel.find_lsp_on(ted_.get_graph().get_details(edge).link);
    const bool is_own = own != nullptr && std::ranges::count(own->edges, edge) > 0;
    const Mbps growth_mbps = spec.bandwidth_mbps - (is_own ? own->demand->spec.bandwidth_mbps : 0);
    const LinkClaim* claim = link_claims_.find_claim(edge);
    return growth_mbps > 0 &&
           ((claim != nullptr && claim->priority <= lowest_priority) ||
            (claimed_mbps > 0 && ted_.get_bandwidth().get_free_mbps(edge) - growth_mbps < claimed_mbps));
  });
}

void LinkUpHoldDown::hold_moves(TimePoint since) {
  end_time_ = compute_end_time(since, get_now());
}

TimePoint LinkUpHoldDown::get_move_time(SetupKind kind) const {
  return end_time_ + (kind == SetupKind::kDrainMove ? 1 : 2) * kMoveOrderInterval;
}

}  // namespace pomona
