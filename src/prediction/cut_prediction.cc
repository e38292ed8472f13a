#include "prediction/cut_prediction.h"

#include <algorithm>

#include "prediction/failure_runs.h"
#include "prediction/risk_recorder.h"

namespace pomona {
namespace {

// The effort for one failure times the number of edges, so that all single failures together take about the
// same time in any large network.
constexpr std::uint64_t kNetworkEffort = 4'800'000'000;
constexpr std::uint64_t kMaxUncontendedCutEffort = 3'000'000;
// With few random runs, the ordered runs add this share to what each new path reserves. It stands for the
// detours and the fragmentation of the timings that no run has tried.
constexpr Mbps kWastePercent = 10;
constexpr Mbps kThoroughWastePercent = 25;
// A failure of many tunnels varies less between runs, and its waste is a wider margin.
constexpr std::uint32_t kThoroughRunCount = 8;
constexpr std::uint64_t kMaxThoroughEffort = 20'000'000;

RunLimits choose_run_limits(const Graph& graph, PredictionDepth depth) {
  if (depth == PredictionDepth::kOrdered) {
    return {0, 0, 0};
  }
  const std::uint64_t effort =
      std::min(kNetworkEffort / (graph.get_edges().size() + 1), kMaxPredictionEffort);
  return {std::min(effort, kMaxUncontendedCutEffort), effort,
          /*min_run_count=*/1, depth == PredictionDepth::kThorough ? kThoroughRunCount : 0,
          kMaxThoroughEffort};
}

// One setup that preempts one victim is a sequence, and a tunnel that can never fit competes with none.
bool has_shortage(HeadEndModel& head_ends, const FailurePrediction& prediction) {
  const auto can_compete = std::bind_front(&HeadEndModel::can_ever_fit, &head_ends);
  if (prediction.victims.empty() && std::ranges::none_of(prediction.down, can_compete)) {
    return false;
  }
  const auto first = std::ranges::find_if(prediction.affected, can_compete);
  return prediction.victims.size() > 1 || (first != prediction.affected.end() &&
                                           std::any_of(first + 1, prediction.affected.end(), can_compete));
}

void add_other_runs(HeadEndModel& head_ends, FailureRuns& runs, RiskRecorder& risks,
                    const PredictionOptions& options, FailurePrediction& prediction) {
  const auto record_run = [&] {
    const std::vector<TunnelIndex> lost_tunnels = runs.list_lost_tunnels();
    // A preemption takes several steps, between which any further setup may take its bandwidth.
    const bool has_concurrent_setup =
        !prediction.victims.empty() &&
        head_ends.get_changed_tunnels().size() >
            prediction.affected.size() + prediction.terminated.size() + prediction.victims.size();
    prediction.has_race |= head_ends.get_victims() != prediction.victims || lost_tunnels != prediction.down ||
                           has_concurrent_setup;
    risks.record_run(lost_tunnels);
  };
  while (head_ends.start_random_run(choose_run_limits(head_ends.get_view().get_graph(), options.depth))) {
    if (options.is_conclusive && options.is_conclusive(prediction)) {
      prediction.has_few_runs = true;
      return;
    }
    runs.run_at_random();
    record_run();
  }
  prediction.has_race |= head_ends.has_too_few_runs();
  prediction.has_few_runs = head_ends.has_few_runs();
  Mbps waste_percent = 0;
  if (prediction.has_few_runs) {
    waste_percent = options.depth == PredictionDepth::kThorough ? kThoroughWastePercent : kWastePercent;
  }
  std::vector<TunnelIndex> order = prediction.affected;
  std::ranges::stable_sort(order, {}, [&](TunnelIndex index) {
    return head_ends.get_model().get_tunnels()[index].view->spec.bandwidth_mbps;
  });
  const auto is_watched = [&](TunnelIndex index) {
    return std::ranges::count(options.watched_tunnels, index) > 0;
  };
  if (!std::ranges::stable_partition(order, std::not_fn(is_watched)).empty()) {
    runs.run_in_order(order, waste_percent, record_run);
    std::ranges::stable_partition(order, is_watched);
  }
  runs.run_in_order(order, waste_percent, record_run);
  // The largest first fill a cut to the last Mbit/s, which shuts out the small tunnels.
  if (!prediction.at_risk.empty() && prediction.has_few_runs && options.depth != PredictionDepth::kOrdered) {
    std::ranges::reverse(order);
    runs.run_in_order(order, waste_percent, record_run);
  }
  if (!prediction.has_race && !head_ends.is_sample_small()) {
    std::erase_if(prediction.at_risk, [](const auto& entry) { return entry.second == 0; });
  }
  prediction.has_race |= prediction.at_risk.size() > prediction.down.size();
}

}  // namespace

FailurePrediction CutPredictor::predict_failure(const Failure& failure, const PredictionOptions& options) {
  const std::vector<TunnelAssignment> previous = assign_tunnels(options.assignments);
  FailureRuns runs(initial_, head_ends_, failure);
  runs.run_nominally();
  FailurePrediction prediction{.terminated = runs.get_terminated_tunnels(),
                               .affected = runs.get_affected_tunnels(),
                               .victims = head_ends_.get_victims(),
                               .down = runs.list_lost_tunnels()};
  RiskRecorder risks(initial_, head_ends_, options.watched_tunnels, prediction);
  if (options.depth != PredictionDepth::kNominal) {
    std::ranges::copy_if(prediction.down, std::back_inserter(prediction.routeless),
                         [this](TunnelIndex index) { return !head_ends_.can_ever_fit(index); });
    prediction.has_race = has_shortage(head_ends_, prediction);
    risks.record_run(prediction.down);
  }
  if (options.inspect_outcome) {
    options.inspect_outcome(head_ends_, prediction);
  }
  if (options.depth != PredictionDepth::kNominal &&
      !(prediction.affected.empty() && prediction.terminated.empty())) {
    add_other_runs(head_ends_, runs, risks, options, prediction);
  }
  assign_tunnels(previous);
  return prediction;
}

std::vector<TunnelAssignment> CutPredictor::assign_tunnels(std::span<const TunnelAssignment> assignments) {
  std::vector<TunnelAssignment> previous;
  for (const auto& [index, view, is_saved, edges, standby_edges] : assignments) {
    const ModelTunnel& tunnel = initial_.get_tunnels()[index];
    previous.push_back({index, tunnel.view, tunnel.is_saved, tunnel.edges, tunnel.standby_edges});
    initial_.set_path(index, {});
    initial_.replace_request(index, *view, is_saved);
    initial_.set_path(index, edges, standby_edges);
    head_ends_.set_path(index, {});
  }
  head_ends_.start_ordered_run();  // It takes every changed tunnel from `initial_`.
  return previous;
}

CutPrediction predict_cut(const NetworkModel& model, const std::set<std::string>& links) {
  std::optional<NetworkModel> outcome;
  FailurePrediction prediction = CutPredictor(model).predict_failure(
      {.links = links}, {.inspect_outcome = [&](HeadEndModel& head_ends, const FailurePrediction&) {
        outcome = head_ends.get_model();
      }});
  return {std::move(prediction), std::move(outcome).value()};
}

}  // namespace pomona
