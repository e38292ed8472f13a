#include "cli/tunnel/refused_restores.h"

#include <fmt/core.h>

#include <ranges>

#include "prediction/preemption_guard.h"

namespace pomona {

void choose_restore_modes(ChangeTarget& target, const ChangeJob& job,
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
  std::set<TunnelIndex> working_tunnels;
  for (const TunnelRow& row : job.plan.rows) {
    if (const auto index = model.find_tunnel(row.request.head_end, row.request.name);
        index && is_working({row.request.head_end, row.request.name}, job.network, job.options)) {
      working_tunnels.insert(*index);
    }
  }
  const auto is_guarded = [&](TunnelIndex index) { return working_tunnels.contains(index); };
  // The rows of a wave race, so each must be harmless both after those before it, and without them.
  PreemptionGuard guard(model, is_guarded);
  PreemptionGuard initial_guard(model, is_guarded);
  auto next_view = views.begin();
  for (std::vector<Submission>& wave : waves) {
    for (Submission submission : std::exchange(wave, {})) {
      const TunnelView& view = *next_view++;
      const TunnelIndex index = model.find_tunnel(view.head_end, view.name).value();
      const bool must_stay_up = working_tunnels.contains(index);
      const SetupKind kind = must_stay_up ? SetupKind::kRequest : SetupKind::kBackupRequest;
      PreemptionGuard::Verdict verdict = initial_guard.try_setup(index, kind, &view);
      if (!verdict.guarded_victim) {
        verdict = guard.try_setup(index, kind, &view);
      }
      std::string& message = results.row_errors.at(submission.row_index).message;
      if (verdict.guarded_victim) {
        const TunnelName victim = model.get_tunnels()[*verdict.guarded_victim].get_name();
        message += fmt::format("; it would preempt {}/{}, which is up and was up in the backup",
                               victim.head_end, victim.name);
      } else if (must_stay_up && !verdict.has_path) {
        message += "; the tunnel is up, so it was kept as it is";
      } else {
        guard.keep_run();
        submission.mode = must_stay_up ? RestoreMode::kOrdinary : RestoreMode::kAlwaysSave;
        wave.push_back(submission);
      }
    }
  }
}

}  // namespace pomona
