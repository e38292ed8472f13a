#include "core/congestion/move_round.h"

#include <algorithm>

#include "core/congestion/move_selection.h"
#include "core/model/move_cause.h"

namespace pomona {
namespace {

// See journal/congestion.md.
constexpr Duration kWideningDelay = std::chrono::milliseconds(300);
constexpr Duration kWideningDoublingTime = std::chrono::milliseconds(75);
constexpr Duration::rep kMaxDoublingCount = 16;

}  // namespace

void MoveRound::restart(TimePoint now, bool retries_declined) {
  start_time_ = now;
  if (open_requests_.empty()) {
    widening_start_time_ = now;
    moved_mbps_ = 0;
    declined_mbps_ = 0;
  }
  if (retries_declined) {
    declined_tunnels_.clear();
  }
}

std::vector<TunnelId> MoveRound::select_requests(const LinkLedger& link, Mbps excess_mbps, TimePoint now,
                                                 const std::function<bool(TunnelId)>& is_eligible) {
  Mbps missing_mbps = widen_excess(excess_mbps, now);
  for (const auto& [tunnel, request] : open_requests_) {
    missing_mbps -= request.bandwidth_mbps;
  }
  std::vector<TunnelId> tunnels;
  if (missing_mbps <= 0) {
    return tunnels;
  }
  std::vector<TunnelShare> candidates = link.get_shares();
  std::erase_if(candidates, [&](const TunnelShare& share) {
    return declined_tunnels_.contains(share.tunnel) || open_requests_.contains(share.tunnel) ||
           !is_eligible(share.tunnel);
  });
  for (const TunnelShare& share : select_tunnels_to_move(std::move(candidates), missing_mbps)) {
    open_requests_[share.tunnel] = {share.bandwidth_mbps,
                                    make_router_id(link.get_tunnel_name(share.tunnel).head_end),
                                    now + kMoveTimeout};
    tunnels.push_back(share.tunnel);
  }
  return tunnels;
}

void MoveRound::update_requests(const LinkLedger& link, TimePoint now) {
  for (auto next = open_requests_.begin(); next != open_requests_.end();) {
    const auto [tunnel, request] = *next++;
    if (link.get_share_mbps(tunnel) == 0) {
      moved_mbps_ += request.bandwidth_mbps;
      record_answer(request, now);
      open_requests_.erase(tunnel);
    }
  }
  for (auto next = open_requests_.begin(); next != open_requests_.end();) {
    auto& [tunnel, request] = *next++;
    if (answering_head_ends_.contains(request.head_end)) {
      request.timeout = now + kMoveTimeout;
    } else if (request.timeout <= now) {
      mark_declined(tunnel);
    }
  }
  answering_head_ends_.clear();
}

void MoveRound::handle_decline(TunnelId tunnel, TimePoint now) {
  if (const auto request = open_requests_.find(tunnel); request != open_requests_.end()) {
    record_answer(request->second, now);
    mark_declined(tunnel);
  }
}

void MoveRound::record_answer(const OpenRequest& request, TimePoint now) {
  answering_head_ends_.insert(request.head_end);
  answer_time_ = now;
}

void MoveRound::mark_declined(TunnelId tunnel) {
  if (const auto request = open_requests_.extract(tunnel)) {
    declined_mbps_ += request.mapped().bandwidth_mbps;
    declined_tunnels_.insert(tunnel);
  }
}

TimePoint MoveRound::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& [tunnel, request] : open_requests_) {
    timeout = std::min(timeout, request.timeout);
  }
  return timeout;
}

// Asking for exactly the excess moves the least, but needs a round trip for each decline. So as time passes,
// the round asks for a multiple of the excess, up to the ratio of declined to successful requests.
Mbps MoveRound::widen_excess(Mbps excess_mbps, TimePoint now) const {
  if (excess_mbps <= 0) {
    return 0;
  }
  const auto doubling_count = std::clamp<Duration::rep>(
      (now - widening_start_time_ - kWideningDelay) / kWideningDoublingTime, 0, kMaxDoublingCount);
  return excess_mbps *
         std::clamp<Mbps>(declined_mbps_ / (moved_mbps_ + excess_mbps), 1, Mbps{1} << doubling_count);
}

}  // namespace pomona
