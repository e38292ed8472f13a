#include "prediction/preemption_guard.h"

namespace pomona {
namespace {

// They vary the path of a setup that preempts, and so its victims.
constexpr int kGuardRunCount = 16;
// A plan checks many states, so each gets about 50 ms of searches.
constexpr RunLimits kRaceLimits{.max_effort = kMaxPredictionEffort / 20,
                                .max_contended_effort = kMaxPredictionEffort / 20,
                                .min_run_count = 2};
constexpr std::uint32_t kMaxRaceRunCount = 16;
constexpr int kMaxRacePassCount = 3;

}  // namespace

std::optional<TunnelIndex> PreemptionGuard::Forecast::find_new_victim(const Forecast& earlier) const {
  for (const auto runs : {&Forecast::nominal, &Forecast::possible}) {
    for (const auto& preemption : this->*runs) {
      if (!(earlier.*runs).contains(preemption)) {
        return preemption.second;
      }
    }
  }
  return std::nullopt;
}

PreemptionGuard::Verdict PreemptionGuard::try_setup(TunnelIndex index, SetupKind kind,
                                                    const TunnelView* view) {
  const std::optional<ModelTunnel> request =
      view != nullptr ? std::optional(model_.resolve_request(index, *view)) : std::nullopt;
  const ModelSetup setup{index, kind, request ? &*request : nullptr};
  head_ends_.start_ordered_run();
  Verdict verdict = run_setup(setup);
  if (!head_ends_.get_victims().empty()) {
    const bool has_old_path = !model_.get_tunnels()[index].edges.empty();
    for (int count = 0; count < kGuardRunCount && !verdict.guarded_victim; ++count) {
      head_ends_.start_random_run();
      verdict.guarded_victim = run_setup(setup).guarded_victim;
    }
    for (int count = 0; has_old_path && count < kGuardRunCount && !verdict.guarded_victim; ++count) {
      if (count == 0) {
        head_ends_.start_ordered_run();
      } else {
        head_ends_.start_random_run();
      }
      verdict.guarded_victim = run_setup(setup, OldPath::kHeld).guarded_victim;
    }
    head_ends_.start_ordered_run();
    run_setup(setup);
  }
  return verdict;
}

bool PreemptionGuard::has_released_bandwidth() const {
  return has_kept_release_ ||
         std::ranges::any_of(head_ends_.get_changed_tunnels(), [this](TunnelIndex index) {
           return !model_.get_tunnels()[index].edges.empty();
         });
}

std::optional<TunnelIndex> PreemptionGuard::try_restorations() {
  if (!has_released_bandwidth()) {
    return std::nullopt;
  }
  for (const TunnelIndex index : head_ends_.list_down_tunnels()) {
    if (const ModelTunnel& tunnel = head_ends_.get_model().get_tunnels()[index];
        tunnel.view->spec.priority == kLowestPriority || !tunnel.edges.empty()) {
      continue;
    }
    if (const auto victim = run_setup({index}).guarded_victim) {
      return victim;
    }
  }
  return std::nullopt;
}

PreemptionGuard::Verdict PreemptionGuard::run_setup(const ModelSetup& setup, OldPath old_path) {
  NetworkModel& model = head_ends_.get_model();
  const ModelTunnel& tunnel = model.get_tunnels()[setup.index];
  const std::vector<EdgeIndex> old_edges =
      old_path == OldPath::kHeld ? tunnel.list_held_edges() : std::vector<EdgeIndex>();
  const Mbps old_mbps = tunnel.view->spec.bandwidth_mbps;
  Verdict verdict{.has_path = head_ends_.set_up_path(setup, AdmissionLevel::kUnreservedOnly)};
  verdict.preempts = !verdict.has_path && head_ends_.set_up_path(setup, AdmissionLevel::kPreempt);
  verdict.has_path |= verdict.preempts;
  if (!verdict.has_path && setup.kind == SetupKind::kBackupRequest) {
    head_ends_.replace_request(setup.index, *setup.request->view);
  }
  std::map<EdgeIndex, Mbps> held_mbps;
  for (const EdgeIndex edge : old_edges) {
    held_mbps[edge] =
        std::max<Mbps>(old_mbps - (tunnel.holds(edge) ? tunnel.view->spec.bandwidth_mbps : 0), 0);
    model.add_reservation(edge, Priority{0}, held_mbps[edge]);
  }
  verdict.guarded_victim = restore_victims();
  for (const auto& [edge, mbps] : held_mbps) {
    model.add_reservation(edge, Priority{0}, -mbps);
  }
  return verdict;
}

std::optional<TunnelIndex> PreemptionGuard::restore_victims() {
  for (auto victims = head_ends_.take_recent_victims(); !victims.empty();
       victims = head_ends_.take_recent_victims()) {
    if (const auto victim = std::ranges::find_if(victims, is_guarded_); victim != victims.end()) {
      return *victim;
    }
    for (const TunnelIndex victim : victims) {
      if (head_ends_.get_model().get_tunnels()[victim].edges.empty()) {
        head_ends_.restore_tunnel(victim);
      }
    }
  }
  return std::nullopt;
}

PreemptionGuard::Forecast PreemptionGuard::predict_restorations(bool has_random_runs) {
  head_ends_.start_ordered_run();
  std::vector<TunnelIndex> indexes = head_ends_.list_down_tunnels();
  Forecast forecast;
  run_race(indexes, forecast.nominal);
  forecast.possible = forecast.nominal;
  for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
    if (const ModelTunnel& tunnel = model_.get_tunnels()[index];
        !tunnel.edges.empty() && (tunnel.lacks_standby() || head_ends_.is_on_drain(index))) {
      indexes.push_back(index);
    }
  }
  // The restorations of the highest priority lose every race in the second run.
  std::ranges::reverse(indexes);
  head_ends_.start_ordered_run();
  run_race(indexes, forecast.possible);
  // The order matters only if several tunnels have changed, and one of them can preempt.
  const auto& changed = head_ends_.get_changed_tunnels();
  if (!has_random_runs || changed.size() < 2 || std::ranges::none_of(changed, [this](TunnelIndex index) {
        const ModelTunnel& tunnel = model_.get_tunnels()[index];
        return tunnel.edges.empty() && tunnel.view->spec.priority < kLowestPriority;
      })) {
    return forecast;
  }
  for (std::mt19937 random;
       head_ends_.start_random_run(kRaceLimits) && head_ends_.get_random_run_count() <= kMaxRaceRunCount;) {
    std::ranges::shuffle(indexes, random);
    run_race(indexes, forecast.possible);
  }
  return forecast;
}

void PreemptionGuard::run_race(std::span<const TunnelIndex> indexes, Preemptions& preemptions) {
  for (int pass = 0; pass < kMaxRacePassCount; ++pass) {
    for (const TunnelIndex index : indexes) {
      const ModelTunnel& tunnel = head_ends_.get_model().get_tunnels()[index];
      if (tunnel.edges.empty()) {
        if (const auto victim = run_setup({index}).guarded_victim) {
          preemptions.emplace(index, *victim);
        }
      } else if (!(head_ends_.is_on_drain(index) && head_ends_.move_tunnel(index, SetupKind::kDrainMove)) &&
                 tunnel.lacks_standby()) {
        head_ends_.build_standby(index);
      }
    }
    if (head_ends_.take_path_changes().empty()) {
      return;
    }
  }
}

void PreemptionGuard::build_standbys() {
  head_ends_.start_ordered_run();
  for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
    if (model_.get_tunnels()[index].lacks_standby()) {
      head_ends_.build_standby(index);
    }
  }
  keep_run();
}

bool PreemptionGuard::move_off_drains() {
  head_ends_.start_ordered_run();
  for (const TunnelIndex index : head_ends_.get_draining_tunnels()) {
    if (head_ends_.is_on_drain(index)) {
      head_ends_.move_tunnel(index, SetupKind::kDrainMove);
    }
  }
  keep_run();
  return !head_ends_.get_changed_tunnels().empty();
}

void PreemptionGuard::keep_run() {
  has_kept_release_ = has_released_bandwidth();
  for (const TunnelIndex index : head_ends_.get_changed_tunnels()) {
    model_.set_path(index, {});
  }
  for (const TunnelIndex index : head_ends_.get_changed_tunnels()) {
    const ModelTunnel& tunnel = head_ends_.get_model().get_tunnels()[index];
    model_.replace_request(index, *tunnel.view, tunnel.is_saved);
    model_.set_path(index, tunnel.edges, tunnel.standby_edges);
  }
}

}  // namespace pomona
