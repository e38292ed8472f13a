#include "cli/tunnel/refused_restores.h"

#include <fmt/core.h>

#include <ranges>

#include "prediction/preemption_guard.h"

namespace pomona {
namespace {

std::set<TunnelIndex> list_working_tunnels(const NetworkModel& model, const ChangeJob& job) {
  std::set<TunnelIndex> indexes;
  for (const TunnelRow& row : job.plan.rows) {
    if (const auto index = model.find_tunnel(row.request.head_end, row.request.name);
        index && is_working({row.request.head_end, row.request.name}, job.network, job.options)) {
      indexes.insert(*index);
    }
  }
  return indexes;
}

std::string describe_victim(const NetworkModel& model, TunnelIndex index) {
  const TunnelName name = model.get_tunnels()[index].get_name();
  return fmt::format("{}/{}, which is up and was up in the backup", name.head_end, name.name);
}

// Returns the first verdict with a guarded victim, or else the last one, and whether it is the victim of
// a down tunnel.
std::pair<PreemptionGuard::Verdict, bool> try_row(std::span<PreemptionGuard* const> guards, TunnelIndex index,
                                                  SetupKind kind, const TunnelView& view) {
  PreemptionGuard::Verdict verdict;
  for (PreemptionGuard* guard : guards) {
    verdict = guard->try_setup(index, kind, &view);
    if (verdict.guarded_victim) {
      return {verdict, false};
    }
    verdict.guarded_victim = guard->try_restorations();
    if (verdict.guarded_victim) {
      return {verdict, true};
    }
  }
  return {verdict, false};
}

bool has_free_path(const PreemptionGuard::Verdict& verdict) {
  return verdict.has_path && !verdict.preempts;
}

// Returns the end of the row's error, unless the row may be written.
std::optional<std::string> explain_refusal(const NetworkModel& model, const PreemptionGuard::Verdict& verdict,
                                           bool is_indirect, bool must_stay_up) {
  if (verdict.guarded_victim) {
    return fmt::format("; it would {}preempt {}", is_indirect ? "let a down tunnel " : "",
                       describe_victim(model, *verdict.guarded_victim));
  }
  if (must_stay_up && !verdict.has_path) {
    return "; the tunnel is up, so it was kept as it is";
  }
  return std::nullopt;
}

// If a race takes the free path, the head-end refuses the row, and does not preempt.
RestoreMode choose_mode(const PreemptionGuard::Verdict& verdict, bool must_stay_up) {
  if (has_free_path(verdict)) {
    return RestoreMode::kFreePathOnly;
  }
  return must_stay_up ? RestoreMode::kOrdinary : RestoreMode::kAlwaysSave;
}

void keep_run_with_standbys(PreemptionGuard& guard, const TunnelSpec& spec) {
  guard.keep_run();
  if (spec.protection == Protection::kStandby) {
    guard.build_standbys();
  }
}

}  // namespace

std::vector<TunnelName> choose_safe_deletions(ChangeTarget& target, const ChangeJob& job,
                                              std::vector<TunnelName> deletions, ChangeResults& results) {
  if (deletions.empty() || job.plan.held_tunnels.empty()) {
    return deletions;
  }
  const ReportedNetwork network = target.read_network();
  NetworkModel model(network);
  const std::set<TunnelIndex> working_tunnels = list_working_tunnels(model, job);
  const auto predict_restorations = [&](const NetworkModel& state) {
    return PreemptionGuard(state, [&](TunnelIndex index) { return working_tunnels.contains(index); })
        .predict_restorations();
  };
  const PreemptionGuard::Forecast initial_forecast = predict_restorations(model);
  std::vector<TunnelIndex> indexes;
  for (const TunnelName& name : deletions) {
    results.deletion_errors.erase(name);
    if (const auto index = model.find_tunnel(name.head_end, name.name)) {
      indexes.push_back(*index);
    }
  }
  // The parts of a bisection.
  for (std::vector<std::span<const TunnelIndex>> parts = {indexes}; !parts.empty();) {
    const std::span<const TunnelIndex> part = parts.back();
    parts.pop_back();
    NetworkModel trial = model;
    for (const TunnelIndex index : part) {
      trial.set_path(index, {});
      trial.replace_request(index, *model.get_tunnels()[index].view, /*is_saved=*/false);
    }
    if (const auto victim = predict_restorations(trial).find_new_victim(initial_forecast); !victim) {
      model = std::move(trial);
    } else if (part.size() > 1) {
      parts.insert(parts.end(), {part.subspan(part.size() / 2), part.first(part.size() / 2)});
    } else {
      results.deletion_errors[model.get_tunnels()[part.front()].get_name()] = {
          {ErrorCode::kRefused,
           "deleting it would let a down tunnel preempt " + describe_victim(model, *victim)}};
    }
  }
  std::erase_if(deletions, [&](const TunnelName& name) { return results.deletion_errors.contains(name); });
  return deletions;
}

void choose_restore_modes(ChangeTarget& target, const ChangeJob& job, bool allows_preemption,
                          std::vector<std::vector<Submission>>& waves, ChangeResults& results) {
  std::vector<TunnelView> views;
  for (const Submission& submission : waves | std::views::join) {
    const TunnelRequest& request = job.plan.rows[submission.row_index].request;
    views.push_back({.name = request.name, .head_end = request.head_end, .spec = request.spec});
  }
  if (views.empty()) {
    return;
  }
  const ReportedNetwork network = target.read_network();
  const NetworkModel model(network, views);
  const std::set<TunnelIndex> working_tunnels = list_working_tunnels(model, job);
  const auto is_guarded = [&](TunnelIndex index) { return working_tunnels.contains(index); };
  // The rows of a wave race, so each must be harmless both after those before it, and without them.
  // They also race with the moves off drains, and with the missing standby paths.
  PreemptionGuard guard(model, is_guarded);
  PreemptionGuard initial_guard(model, is_guarded);
  PreemptionGuard drained_guard(model, is_guarded);
  PreemptionGuard standby_guard(model, is_guarded);
  std::vector<PreemptionGuard*> guards = {&initial_guard, &standby_guard, &guard};
  if (drained_guard.move_off_drains()) {
    guards.insert(guards.begin(), &drained_guard);
  }
  auto next_view = views.begin();
  for (std::vector<Submission>& wave : waves) {
    standby_guard.build_standbys();
    for (Submission submission : std::exchange(wave, {})) {
      const TunnelView& view = *next_view++;
      const TunnelIndex index = model.find_tunnel(view.head_end, view.name).value();
      const bool must_stay_up = working_tunnels.contains(index);
      const SetupKind kind = must_stay_up ? SetupKind::kRequest : SetupKind::kBackupRequest;
      const auto [verdict, is_indirect] = try_row(guards, index, kind, view);
      if (const auto refusal = explain_refusal(model, verdict, is_indirect, must_stay_up);
          refusal && allows_preemption) {
        results.row_errors.at(submission.row_index).message += *refusal;
      } else if (!refusal && (allows_preemption || has_free_path(verdict))) {
        guard.try_setup(index, kind, &view);  // Later rows may overtake the restorations.
        guard.keep_run();
        keep_run_with_standbys(standby_guard, view.spec);
        submission.is_checked = true;
        submission.mode = choose_mode(verdict, must_stay_up);
        wave.push_back(submission);
      }
    }
  }
}

}  // namespace pomona
