#include "core/congestion/capacity_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace pomona {
namespace {

constexpr Duration kChangeTimeout = std::chrono::seconds(4);
// While tunnels keep leaving. `pomonad --reload` waits 30 s for two reloads.
constexpr Duration kMaxChangeDuration = std::chrono::seconds(14);
// A tunnel also declines while it is being set up or resized, or from a stale view, so it is asked again.
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
constexpr std::size_t kMaxRetryCount = 2;
// The next tunnel may need what the last one has freed, which takes up to 1 s to be advertised.
constexpr std::size_t kRetryCountAfterMove = 3;
// The time for those retries, and for the move that the last one starts.
constexpr Duration kStallTimeout = kRetryDelay * int{kRetryCountAfterMove} + kMoveTimeout;

}  // namespace

CapacityChange::CapacityChange(Context& context, Ledger& ledger, std::span<const LinkSettings> old_links,
                               std::span<const LinkSettings> new_links, IncomingTunnels incoming)
    : context_(context),
      ledger_(ledger),
      incoming_(std::move(incoming)),
      start_time_(context.now.monotonic),
      next_deadline_(context.now.monotonic) {
  for (const LinkSettings& old_link : old_links) {
    const auto new_link = std::ranges::find(new_links, old_link.name, &LinkSettings::name);
    const bool is_kept = new_link != new_links.end() && new_link->neighbor == old_link.neighbor;
    const Mbps limit_mbps = is_kept ? new_link->reservable_mbps : 0;
    if (!is_kept || limit_mbps < old_link.reservable_mbps) {
      links_.push_back({make_link_id(old_link.name), limit_mbps, !is_kept, MoveRound(context.now.monotonic)});
      ledger_.set_admission_limit(links_.back().link, limit_mbps);
    }
  }
  request_incoming_moves();
}

void CapacityChange::handle_decline(LinkId link, TunnelId tunnel) {
  if (const auto shrinking = std::ranges::find(links_, link, &ShrinkingLink::link);
      shrinking != links_.end()) {
    shrinking->round.handle_decline(tunnel, context_.now.monotonic);
    next_deadline_ = context_.now.monotonic;
    if (declined_tunnels_.insert(tunnel).second) {
      progress_time_ = context_.now.monotonic;
    }
  }
}

std::optional<CapacityChangeResult> CapacityChange::run_timers(std::vector<LinkMoveRequest>& requests) {
  const TimePoint now = context_.now.monotonic;
  const Remainder remainder = measure_remainder();
  if (remainder == Remainder{}) {
    incoming_.request_moves({});
    return CapacityChangeResult{};
  }
  if (remainder < min_remainder_) {
    retries_left_ = progress_time_ == TimePoint::min() ? kMaxRetryCount : kRetryCountAfterMove;
    min_remainder_ = remainder;
    progress_time_ = now;
    if (retry_time_) {  // Repeated requests would take the CPU time of a head-end that is still moving.
      retry_time_ = now + kRetryDelay;
    }
  }
  const TimePoint stall_time = std::max(start_time_ + kChangeTimeout, progress_time_ + kStallTimeout);
  const TimePoint timeout = std::min(stall_time, start_time_ + kMaxChangeDuration);
  if (now >= timeout) {
    return cancel_change(now >= stall_time ? ErrorCode::kRefused : ErrorCode::kTimeout);
  }
  if (retry_time_ && now >= *retry_time_) {
    retry_time_.reset();
    for (ShrinkingLink& shrinking : links_) {
      shrinking.round.restart(now, true);
    }
    request_incoming_moves();
  }
  const TimePoint request_timeout = advance_rounds(requests);
  if (request_timeout == kNever && !retry_time_) {
    // An incoming tunnel declines to the neighbor, so only the timeout ends the wait for it.
    if (remainder.excess_mbps > 0 && retries_left_-- == 0) {
      return cancel_change(ErrorCode::kRefused);
    }
    retry_time_ = now + kRetryDelay;
  }
  next_deadline_ = std::min({timeout, request_timeout, retry_time_.value_or(kNever)});
  return std::nullopt;
}

CapacityChange::Remainder CapacityChange::measure_remainder() const {
  Remainder remainder;
  for (const ShrinkingLink& shrinking : links_) {
    remainder.excess_mbps +=
        std::max<Mbps>(ledger_.get_link(shrinking.link).get_committed_mbps() - shrinking.limit_mbps, 0);
  }
  for (const ShrinkingLink& shrinking : links_) {
    remainder.incoming_count += remainder.excess_mbps > 0 ? 0 : list_incoming_tunnels(shrinking).size();
  }
  return remainder;
}

bool CapacityChange::has_excess(const ShrinkingLink& shrinking) const {
  return !ledger_.get_link(shrinking.link).can_shrink_to(shrinking.limit_mbps);
}

std::vector<TunnelName> CapacityChange::list_incoming_tunnels(const ShrinkingLink& shrinking) const {
  return shrinking.is_removed ? incoming_.list_names(shrinking.link) : std::vector<TunnelName>{};
}

void CapacityChange::request_incoming_moves() const {
  std::vector<LinkId> removed_links;
  for (const ShrinkingLink& shrinking : links_) {
    if (shrinking.is_removed) {
      removed_links.push_back(shrinking.link);
    }
  }
  if (!removed_links.empty()) {
    incoming_.request_moves(removed_links);
  }
}

TimePoint CapacityChange::advance_rounds(std::vector<LinkMoveRequest>& requests) {
  const TimePoint now = context_.now.monotonic;
  TimePoint first_timeout = kNever;
  for (ShrinkingLink& shrinking : links_) {
    const LinkLedger& link = ledger_.get_link(shrinking.link);
    const Mbps excess_mbps = link.get_committed_mbps() - shrinking.limit_mbps;
    shrinking.round.update_requests(link, now);
    for (const TunnelId tunnel :
         shrinking.round.select_requests(link, excess_mbps, now, [](TunnelId) { return true; })) {
      requests.push_back({.link = shrinking.link, .tunnel = tunnel, .cause = MoveCause::kCapacityChange});
    }
    first_timeout = std::min(first_timeout, shrinking.round.get_next_timeout());
  }
  return first_timeout;
}

CapacityChangeResult CapacityChange::cancel_change(ErrorCode code) {
  incoming_.request_moves({});
  std::vector<std::string> details;
  std::set<TunnelName> tunnels;
  for (const ShrinkingLink& shrinking : links_) {
    const LinkLedger& link = ledger_.get_link(shrinking.link);
    if (has_excess(shrinking)) {
      details.push_back(fmt::format("link {} keeps {} Mbit/s reserved, above its new limit of {} Mbit/s",
                                    link.get_name(), link.get_committed_mbps(), shrinking.limit_mbps));
      for (const TunnelShare& share : link.get_shares()) {
        tunnels.insert(link.get_tunnel_name(share.tunnel));
      }
    }
    if (const std::vector<TunnelName> incoming = list_incoming_tunnels(shrinking); !incoming.empty()) {
      details.push_back(fmt::format("link {} still carries tunnels toward this router", link.get_name()));
      tunnels.insert(incoming.begin(), incoming.end());
    }
    ledger_.set_admission_limit(shrinking.link, link.get_reservable_mbps());
  }
  return tl::unexpected(CommandError{
      .code = code,
      .message =
          fmt::format("{} tunnel(s) {}: {}", tunnels.size(),
                      code == ErrorCode::kRefused ? "cannot move" : "have not moved yet; repeat the reload",
                      fmt::join(details, "; ")),
      .blocking_tunnels = {tunnels.begin(), tunnels.end()}});
}

}  // namespace pomona
