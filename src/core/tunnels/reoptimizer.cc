#include "core/tunnels/reoptimizer.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// A pass waits for further triggers, and longer for the last paths over links that return. It then visits
// every tunnel within kPassStepCount steps, which is within the 3 s after a trigger that P4 allows.
constexpr Duration kMaxReoptimizationDelay = milliseconds(2900);
constexpr Duration kPassDelay = milliseconds(400);
constexpr Duration kPassJitter = milliseconds(300);
constexpr Duration kPassStepInterval = milliseconds(40);
constexpr std::size_t kPassStepCount = 25;
constexpr std::size_t kMinMovesPerStep = 8;
// A step goes on over tunnels that have their least metric, up to this many.
constexpr std::size_t kMaxSkippedPerStep = 1024;
// Steps pause for this long after a failure.
constexpr Duration kPauseAfterFailure = milliseconds(200);
// A restored tunnel moves once the TED shows all restorations, and within the 3 s that P4 allows. One that
// was down for longer than kMaxCleanupOutage has had no choice of paths.
constexpr Duration kMaxCleanupOutage = milliseconds(1000);
constexpr Duration kCleanupJitter = milliseconds(900);
constexpr std::size_t kCleanupStepCount = 12;
// Each move costs the same messages, and frees capacity in proportion to its bandwidth. So a tunnel below the
// mean bandwidth of its step needs that many times the gain, up to the maximum. See journal/machine-loss.md.
constexpr Mbps kMinCleanupGainPercent = 5;
constexpr Mbps kMaxCleanupGainPercent = 25;
// Above this congestion_move_penalty, a tunnel does not return to a shorter path.
constexpr double kMaxReoptimizationPenalty = 2.5;
constexpr Duration kMinPenaltyRetryInterval = DecayingPenalty::kHalfLife / 5;

bool is_unfinished(const Tunnel& tunnel) {
  return tunnel.is_up() && (tunnel.reoptimization_time != kNever ||
                            (tunnel.reroute && tunnel.reroute->kind == SetupKind::kReoptimization));
}

}  // namespace

void Reoptimizer::fill_status(StatusView& status) const {
  const std::uint64_t started_count = scheduled_visit_count_ - unvisited_count_;
  std::uint64_t finished_count = started_count;
  for (const auto& [id, tunnel] : table_.get_all()) {
    if (tunnel->reoptimization_visit > 0 && is_unfinished(*tunnel)) {
      finished_count = std::min(finished_count, tunnel->reoptimization_visit - 1);
    }
  }
  status.counters["reoptimizations_scheduled"] = scheduled_visit_count_;
  status.counters["reoptimizations_started"] = started_count;
  status.counters["reoptimizations_finished"] = finished_count;
}

void Reoptimizer::handle_graph_changes(const GraphChanges& changes) {
  if (changes.has_external_trigger()) {
    extend_pass(/*is_penalty_end=*/!changes.has_cleared_drain && !changes.has_attribute_change &&
                changes.relieved_edges.empty() && changes.gained_edges.empty());
  }
  if (!changes.gained_edges.empty() && is_in_pass()) {
    hold_down_.hold_moves(first_trigger_time_);
    if (const TimePoint time = hold_down_.get_move_time(SetupKind::kReoptimization); next_step_time_ < time) {
      // A head-end with few steps starts anywhere in the time of a full pass, which spreads the moves of all.
      const auto step_count = std::min(kPassStepCount, (unvisited_count_ / kMinMovesPerStep) + 1);
      next_step_time_ =
          time + context_.draw_jitter(kPassJitter + kPassStepInterval * static_cast<Duration::rep>(
                                                                            kPassStepCount - step_count));
    }
  }
}

// A trigger during a pass extends it by one full cycle from where it stands.
void Reoptimizer::extend_pass(bool is_penalty_end) {
  is_pass_after_penalty_ = is_penalty_end && (is_pass_after_penalty_ || unvisited_count_ == 0);
  last_trigger_time_ = get_now();
  if (unvisited_count_ == 0 && !table_.get_all().empty()) {
    first_trigger_time_ = get_now();
    next_step_time_ = get_now() + kPassDelay + context_.draw_jitter(kPassJitter);
  }
  scheduled_visit_count_ += table_.get_all().size() - std::min(unvisited_count_, table_.get_all().size());
  unvisited_count_ = table_.get_all().size();
}

bool Reoptimizer::has_pending_work() const {
  return !restored_tunnels_.empty() ||
         (is_in_pass() &&
          (!is_pass_after_penalty_ || last_trigger_time_ + kMaxReoptimizationDelay < get_now()));
}

void Reoptimizer::run_due_work() {
  if (penalty_retry_time_ <= get_now()) {
    penalty_retry_time_ = kNever;
    extend_pass(/*is_penalty_end=*/true);
  }
  if (is_in_pass() && next_step_time_ <= get_now()) {
    continue_pass();
  }
  if (get_cleanup_time() <= get_now()) {
    continue_cleanup();
  }
}

std::optional<TimePoint> Reoptimizer::find_resume_time() const {
  if (!context_.overload.is_admitted(WorkClass::kMove)) {
    return get_now() + kPassDelay;
  }
  const TimePoint time = ted_.get_last_failure_time() + kPauseAfterFailure;
  return get_now() < time ? std::optional(time) : std::nullopt;
}

void Reoptimizer::schedule_review(Tunnel& tunnel) {
  tunnel.reoptimization_time = get_now();
  reviews_.due.insert(tunnel.id);
}

void Reoptimizer::schedule_cleanup(const Tunnel& tunnel, TimePoint loss_time) {
  if (loss_time + kMaxCleanupOutage < get_now()) {
    return;
  }
  if (restored_tunnels_.empty()) {
    cleanup_time_ = get_now() + get_max_ted_lag(settings_.timers) + context_.draw_jitter(kCleanupJitter);
    cleanup_step_size_ = kMinMovesPerStep;
  }
  restored_tunnels_.emplace_back(get_now(), tunnel.id);
  cleanup_step_size_ = std::max(cleanup_step_size_, (restored_tunnels_.size() / kCleanupStepCount) + 1);
}

void Reoptimizer::continue_cleanup() {
  if (const std::optional<TimePoint> time = find_resume_time()) {
    if (context_.overload.is_sustained_after(restored_tunnels_.back().first + kMaxReoptimizationDelay)) {
      restored_tunnels_.clear();
    }
    cleanup_time_ = *time;
    return;
  }
  const Duration lag = get_max_ted_lag(settings_.timers);
  std::vector<Tunnel*> tunnels;
  Mbps total_mbps = 0;
  // Tunnels that were restored at about the same time share a step.
  for (std::size_t count = 0; count < cleanup_step_size_ && !restored_tunnels_.empty() &&
                              restored_tunnels_.front().first + lag <= get_now() + kPassJitter;
       ++count, restored_tunnels_.pop_front()) {
    if (Tunnel* tunnel = table_.find(restored_tunnels_.front().second);
        tunnel != nullptr && tunnel->reoptimization_time == kNever && tunnel->active) {
      tunnels.push_back(tunnel);
      total_mbps += tunnel->saved->spec.bandwidth_mbps;
    }
  }
  for (Tunnel* tunnel : tunnels) {
    const Mbps scaled_mbps = std::ssize(tunnels) * std::max<Mbps>(tunnel->saved->spec.bandwidth_mbps, 1);
    tunnel->reoptimization_gain_percent = static_cast<std::uint32_t>(std::clamp(
        kMinCleanupGainPercent * total_mbps / scaled_mbps, kMinCleanupGainPercent, kMaxCleanupGainPercent));
    schedule_review(*tunnel);
  }
  cleanup_time_ = restored_tunnels_.empty()
                      ? kNever
                      : std::max(get_now() + kPassStepInterval, restored_tunnels_.front().first + lag);
}

void Reoptimizer::continue_pass() {
  if (const std::optional<TimePoint> time = find_resume_time()) {
    next_step_time_ = *time;
    return;
  }
  const auto& tunnels = table_.get_all();
  unvisited_count_ = std::min(unvisited_count_, tunnels.size());
  const std::size_t min_visit_count = (tunnels.size() / kPassStepCount) + 1;
  auto entry = tunnels.upper_bound(last_visited_);
  std::size_t index = 0;
  for (std::size_t review_count = 0, count = 0;
       unvisited_count_ > 0 && index < tunnels.size() &&
       (count < min_visit_count || (review_count < kMinMovesPerStep && index < kMaxSkippedPerStep));
       ++index, ++entry) {
    if (entry == tunnels.end()) {
      entry = tunnels.begin();
    }
    last_visited_ = entry->first;
    Tunnel& tunnel = *entry->second;
    // The trigger has not counted the tunnels that were added after it.
    if (tunnel.creation_time < last_trigger_time_) {
      ++count;
      --unvisited_count_;
    }
    if (tunnel.creation_time <= last_trigger_time_ && selector_.may_have_shorter_path(tunnel)) {
      ++review_count;
      if (!is_unfinished(tunnel)) {
        tunnel.reoptimization_visit = scheduled_visit_count_ - unvisited_count_;
      }
      tunnel.reoptimization_gain_percent = kMinGainPercent;
      schedule_review(tunnel);
    }
  }
  unvisited_count_ = index == tunnels.size() ? 0 : unvisited_count_;
  next_step_time_ = get_now() + kPassStepInterval;
}

void Reoptimizer::start_move(Tunnel& tunnel) {
  const TimePoint now = get_now();
  tunnel.reoptimization_time = kNever;
  if (const TimePoint time = tunnel.congestion_move_penalty.get_decay_time(kMaxReoptimizationPenalty);
      time > now) {
    penalty_retry_time_ = std::min(penalty_retry_time_, std::max(time, now + kMinPenaltyRetryInterval));
    return;
  }
  if (!tunnel.is_up() || !selector_.has_shorter_path(tunnel, tunnel.reoptimization_gain_percent)) {
    return;
  }
  // The TED may still count what was released before the pass, such as the tunnel's own former path.
  if (const TimePoint time =
          std::max(last_trigger_time_, hold_down_.get_end_time()) + get_max_ted_lag(settings_.timers);
      now < time) {
    tunnel.reoptimization_time = time;
    reviews_.deferred.emplace(time, tunnel.id);
  }
  setups_.add_setup(tunnel, {.kind = SetupKind::kReoptimization});
}

}  // namespace pomona
