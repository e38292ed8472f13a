#include "core/tunnels/reoptimizer.h"

namespace pomona {
namespace {

using std::chrono::milliseconds;

// A pass waits for further triggers, and longer for the last paths over links that return. It then visits
// every tunnel within kPassStepCount steps. Its moves start within the 3 s after a trigger that P4 allows.
constexpr Duration kMaxReoptimizationDelay = milliseconds(2900);
constexpr Duration kPassDelay = milliseconds(400);
constexpr Duration kPassJitter = milliseconds(300);
constexpr Duration kPassStepInterval = milliseconds(40);
constexpr std::size_t kPassStepCount = 25;
constexpr std::size_t kMinTunnelsPerStep = 32;
// Above this congestion_move_penalty, a tunnel does not return to a shorter path.
constexpr double kMaxReoptimizationPenalty = 2.5;
constexpr Duration kMinPenaltyRetryInterval = DecayingPenalty::kHalfLife / 5;

}  // namespace

void Reoptimizer::handle_graph_changes(const GraphChanges& changes) {
  if (changes.has_external_trigger()) {
    // An operator expects the moves that follow an undrain, a reconfiguration or a lower load.
    const bool is_cancellable =
        !changes.has_cleared_drain && !changes.has_attribute_change && changes.relieved_edges.empty();
    extend_pass(is_cancellable, /*is_penalty_end=*/is_cancellable && changes.gained_edges.empty());
  }
  if (!changes.gained_edges.empty() && is_in_pass()) {
    hold_down_.hold_moves(first_trigger_time_);
    if (const TimePoint time = hold_down_.get_move_time(SetupKind::kReoptimization); next_step_time_ < time) {
      next_step_time_ = time + context_.draw_jitter(kPassJitter);
    }
  }
}

// A trigger during a pass extends it by one full cycle from where it stands.
void Reoptimizer::extend_pass(bool is_cancellable, bool is_penalty_end) {
  is_pass_after_penalty_ = is_penalty_end && (is_pass_after_penalty_ || unvisited_count_ == 0);
  is_pass_cancellable_ = is_cancellable && (is_pass_cancellable_ || unvisited_count_ == 0);
  last_trigger_time_ = get_now();
  if (unvisited_count_ == 0 && !table_.get_all().empty()) {
    first_trigger_time_ = get_now();
    next_step_time_ = get_now() + kPassDelay + context_.draw_jitter(kPassJitter);
  }
  scheduled_visit_count_ += table_.get_all().size() - std::min(unvisited_count_, table_.get_all().size());
  unvisited_count_ = table_.get_all().size();
}

bool Reoptimizer::has_pending_work() const {
  return is_in_pass() &&
         (!is_pass_after_penalty_ || last_trigger_time_ + kMaxReoptimizationDelay < get_now());
}

void Reoptimizer::run_due_work() {
  if (penalty_retry_time_ <= get_now()) {
    penalty_retry_time_ = kNever;
    extend_pass(/*is_cancellable=*/false, /*is_penalty_end=*/true);
  }
  if (get_next_deadline() <= get_now()) {
    continue_pass();
  }
}

void Reoptimizer::continue_pass() {
  if (!context_.overload.is_admitted(WorkClass::kMove)) {
    // Postponed passes would resume in every gap of the load, and keep the databases changing long after it.
    if (is_pass_cancellable_ &&
        context_.overload.is_sustained_after(last_trigger_time_ + kMaxReoptimizationDelay)) {
      unvisited_count_ = 0;
    }
    next_step_time_ = get_now() + kPassDelay;
    return;
  }
  const auto& tunnels = table_.get_all();
  unvisited_count_ = std::min(unvisited_count_, tunnels.size());
  const std::size_t step_size =
      std::min(unvisited_count_, std::max(kMinTunnelsPerStep, tunnels.size() / kPassStepCount + 1));
  auto entry = tunnels.upper_bound(last_visited_);
  for (std::size_t count = 0, index = 0; count < step_size && index < tunnels.size(); ++index, ++entry) {
    if (entry == tunnels.end()) {
      entry = tunnels.begin();
    }
    last_visited_ = entry->first;
    // The trigger has not counted the tunnels that were added after it.
    if (Tunnel& tunnel = *entry->second; tunnel.creation_time <= last_trigger_time_) {
      count += tunnel.creation_time < last_trigger_time_ ? 1 : 0;
      tunnel.reoptimization_time = get_now();
      reviews_.due.insert(tunnel.id);
    }
  }
  unvisited_count_ -= step_size;
  next_step_time_ = get_now() + kPassStepInterval;
}

void Reoptimizer::start_move(Tunnel& tunnel) {
  const TimePoint now = get_now();
  // A router that runs late also visits its tunnels late.
  const TimePoint deadline = std::max(last_trigger_time_ + kMaxReoptimizationDelay,
                                      std::exchange(tunnel.reoptimization_time, kNever) + kPassDelay);
  if (const TimePoint time = tunnel.congestion_move_penalty.get_decay_time(kMaxReoptimizationPenalty);
      time > now) {
    penalty_retry_time_ = std::min(penalty_retry_time_, std::max(time, now + kMinPenaltyRetryInterval));
    return;
  }
  if (deadline < now || !tunnel.is_up() || !selector_.has_shorter_path(tunnel)) {
    return;
  }
  // The TED may still count what was released before the pass, such as the tunnel's own former path.
  if (const TimePoint time =
          std::max(last_trigger_time_, hold_down_.get_end_time()) + get_max_ted_lag(settings_.timers);
      now < time) {
    tunnel.reoptimization_time = time;
    reviews_.deferred.emplace(time, tunnel.id);
  }
  setups_.add_setup(tunnel, {.kind = SetupKind::kReoptimization, .deadline = deadline});
}

}  // namespace pomona
