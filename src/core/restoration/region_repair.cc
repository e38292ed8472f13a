#include "core/restoration/region_repair.h"

#include <algorithm>

namespace pomona {
namespace {

// A flood has ended after this long without a further failure, and at the latest after kMaxFloodTime.
constexpr Duration kMaxFloodGap = std::chrono::milliseconds(100);
constexpr Duration kMaxFloodTime = std::chrono::milliseconds(500);
// The flood of the topology records would take all cores from the repairs. It waits this long, plus twice the
// time of the flood of failures, which shows how late the routers are.
constexpr Duration kRegionWithdrawalDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxRegionWithdrawalDelay = kRegionFailureLifetime * 3 / 4;
// Each router spreads its repairs over the same rounds, which orders them across all routers.
constexpr Duration kRoundInterval = std::chrono::milliseconds(20);
constexpr std::size_t kRoundCount = 6;
// The records still count the LSPs that end with the region. So a link is assumed to have this share of its
// reservable bandwidth free, until a repair finds it full.
constexpr Mbps kAssumedFreePercent = 20;

}  // namespace

void RegionRepair::update_state() {
  const TimePoint now = context_.now.monotonic;
  const bool has_new_failure = failure_count_ != ted_.get_failure_count();
  if (state_ == State::kIdle && has_new_failure && notifier_.is_silence_open() &&
      settings_.restoration.repairs_segments() && notifier_.has_failures_to_flood()) {
    start_flooding();
  }
  failure_count_ = ted_.get_failure_count();
  if (state_ == State::kIdle || (!has_new_failure && now < deadline_)) {
    return;
  }
  if (!is_region_large_ && has_independent_failures(ted_.get_graph(), ted_.get_srlg_index(),
                                                    ted_.get_failures(), kMinRegionCauseCount)) {
    is_region_large_ = true;
    assume_released_bandwidth();
  }
  if (has_new_failure) {
    handle_new_failures();
  } else if (state_ == State::kAwaitingFailures) {
    start_rounds();
  } else if (remaining_round_count_ == 0) {
    state_ = State::kIdle;
    deadline_ = kNever;
    notifier_.stop_flooding();
  }
}

// Among late routers the flood takes longer, so each further failure extends the waits.
void RegionRepair::handle_new_failures() {
  const TimePoint time = std::min(context_.now.monotonic, start_time_ + kMaxFloodTime);
  if (is_region_large_) {
    context_.overload.defer_withdrawals(
        start_time_ + std::min(kRegionWithdrawalDelay + 2 * (time - start_time_), kMaxRegionWithdrawalDelay));
  }
  ted_.mark_failures_unproven();
  notifier_.flood_recorded_failures();
  const bool is_enclosed = update_lost_routers();
  if (state_ == State::kAwaitingFailures && is_enclosed) {
    start_rounds();
  } else if (state_ == State::kAwaitingFailures) {
    deadline_ = std::max(deadline_, time + kMaxFloodGap);
    repair_.postpone_timeouts(deadline_);
  }
}

void RegionRepair::start_rounds() {
  state_ = State::kRepairing;
  deadline_ = context_.now.monotonic;
  remaining_round_count_ = kRoundCount;
  repair_.postpone_timeouts(deadline_ + kRoundCount * kRoundInterval);
}

void RegionRepair::start_flooding() {
  ++region_loss_count_;
  state_ = State::kAwaitingFailures;
  start_time_ = context_.now.monotonic;
  deadline_ = start_time_ + settings_.timers.keepalive_interval;
  is_region_large_ = false;
  lost_routers_.clear();
  repair_.postpone_timeouts(deadline_);
  // Their leases expire within a keepalive interval.
  const Graph& graph = ted_.get_graph();
  for (const EdgeIndex edge : graph.get_node(ted_.get_own_node()).out_edges) {
    if (graph.get_edge(edge).is_usable && is_silent_(graph.get_details(edge).link)) {
      ted_.record_failure(edge);
    }
  }
  notifier_.start_flooding();
}

void RegionRepair::assume_released_bandwidth() {
  const Graph& graph = ted_.get_graph();
  context_.budget.charge(graph.get_nodes().size() / 8);
  for (EdgeIndex index = 0; index < graph.get_edges().size(); ++index) {
    const Edge& edge = graph.get_edge(index);
    const EdgeDetails& details = graph.get_details(index);
    if (const Mbps free_mbps = Mbps{details.reservable_mbps} * kAssumedFreePercent / 100;
        edge.is_usable && edge.free_mbps < free_mbps) {
      ted_.record_report(graph.get_node(edge.from).id, details.link, free_mbps);
    }
  }
}

bool RegionRepair::update_lost_routers() {
  const Graph& graph = ted_.get_graph();
  const auto awaits_report = [&](const LinkFailure& failure) {
    const Edge& edge = graph.get_edge(failure.edge);
    return edge.from == ted_.get_own_node() && !is_answered(graph, failure) &&
           !std::ranges::binary_search(lost_routers_, edge.to);
  };
  if (std::ranges::any_of(ted_.get_failures(), awaits_report)) {
    lost_routers_ = find_lost_routers(graph, ted_.get_failures(), ted_.get_own_node());
    has_new_broken_hops_ = true;
    context_.budget.charge(kNodeVisitUnits * ted_.get_failures().size());
  }
  return std::ranges::none_of(ted_.get_failures(), awaits_report);
}

bool RegionRepair::is_lost(RouterId router) const {
  return std::ranges::binary_search(lost_routers_, ted_.get_graph().find_node(router));
}

void RegionRepair::run_due_work() {
  if (state_ != State::kRepairing) {
    return;
  }
  if (std::exchange(has_new_broken_hops_, false)) {
    repair_.fail_broken_hops([this](const Hop& hop) { return is_lost(hop.path.tail_end); });
  }
  sort_new_hops();
  while (remaining_round_count_ > 0 && deadline_ <= context_.now.monotonic) {
    start_round();
  }
}

// A repair that is blocked has had its round.
void RegionRepair::sort_new_hops() {
  context_.budget.charge(new_hops_.size());
  for (const DetachedHop& detached : std::exchange(new_hops_, {})) {
    Hop* hop = repair_.find_detached_hop(detached);
    if (hop == nullptr) {
      continue;
    }
    if (is_lost(hop->path.head_end) || is_lost(hop->path.tail_end)) {
      repair_.abandon_hop(*hop);
    } else if (remaining_round_count_ > 0 &&
               hop->find_state<upstream::Detached>()->cause == DetachCause::kLinkFailure) {
      held_hops_.push({hop->path.priority, hop->path.bandwidth_mbps, detached});
    } else {
      router_.add_hop(detached);
    }
  }
}

void RegionRepair::start_round() {
  --remaining_round_count_;
  const std::size_t kept_count = held_hops_.size() * remaining_round_count_ / (remaining_round_count_ + 1);
  for (; held_hops_.size() > kept_count; held_hops_.pop()) {
    router_.add_hop(held_hops_.top().detached);
  }
  deadline_ = remaining_round_count_ > 0 ? deadline_ + kRoundInterval : start_time_ + kRegionFailureLifetime;
}

TimePoint RegionRepair::get_next_deadline() const {
  const bool has_new_failure =
      failure_count_ != ted_.get_failure_count() && (is_active() || notifier_.is_silence_open());
  const bool has_new_hops = state_ == State::kRepairing && (has_new_broken_hops_ || !new_hops_.empty());
  return has_new_failure || has_new_hops ? context_.now.monotonic : deadline_;
}

void RegionRepair::fill_status(StatusView& status) const {
  status.counters["region_losses"] = region_loss_count_;
}

}  // namespace pomona
