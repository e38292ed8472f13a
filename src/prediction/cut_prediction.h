// Predicts the outcome of a failure. The nominal run takes first the bypasses of the routers' plan, and then
// each head-end's setups for the other tunnels and for the victims of preemptions. Further runs look for
// another outcome: see journal/planning.md.
#pragma once

#include <functional>

#include "prediction/failure_catalog.h"
#include "prediction/head_end_model.h"

namespace pomona {

// Each list has only tunnels that were up before the failure.
struct FailurePrediction {
  // They start or end at a failed router, and are in no other list.
  std::vector<TunnelIndex> terminated;
  std::vector<TunnelIndex> affected;   // On a failed link.
  std::set<TunnelIndex> victims;       // Preempted in the nominal run, whether or not they return.
  std::vector<TunnelIndex> down;       // After the nominal run, in the order of their setups.
  std::vector<TunnelIndex> routeless;  // Those of `down` that have no path at any timing.
  // Several setups compete for bandwidth, and their timing may decide which succeed.
  bool has_race = false;

  // Those that may stay down with some timing, each with the number of runs that left it down. That is 0 for
  // a tunnel that only lacks a margin.
  std::map<TunnelIndex, std::uint32_t> at_risk;
  std::uint32_t run_count = 0;
  bool has_few_runs = false;
  // Those of `at_risk` for which a link of a watched tunnel is a bottleneck.
  std::set<TunnelIndex> blocked_by_watched;
  // The edges that block the first few tunnels of `at_risk`.
  std::map<TunnelIndex, std::vector<EdgeIndex>> obstacles;
  std::vector<bool> is_edge_used;  // By a new path, in any run.
};

// The request and the path of one tunnel.
struct TunnelAssignment {
  TunnelIndex index = 0;
  const TunnelView* view = nullptr;
  bool is_saved = true;
  std::vector<EdgeIndex> edges;
  std::vector<EdgeIndex> standby_edges;
};

enum class PredictionDepth : std::uint8_t {
  kNominal,  // It finds no tunnels at risk.
  kOrdered,  // No random runs.
  kNormal,
  kThorough,  // More random runs, and a wider margin.
};

struct PredictionOptions {
  PredictionDepth depth = PredictionDepth::kNormal;
  // Called at the end of the nominal run. It may change the model.
  std::function<void(HeadEndModel&, const FailurePrediction&)> inspect_outcome;
  // Called between the runs. If it returns true, the prediction ends incomplete.
  std::function<bool(const FailurePrediction&)> is_conclusive;
  // They replace those of the model before the failure.
  std::span<const TunnelAssignment> assignments;
  // Tunnels whose effect on the others is of interest. One run sets them up first, and one last.
  std::span<const TunnelIndex> watched_tunnels;
};

// Predicts one failure after another on its own copy of a model. No result depends on the earlier ones.
class CutPredictor {
 public:
  explicit CutPredictor(NetworkModel model) : initial_(std::move(model)) {}

  FailurePrediction predict_failure(const Failure& failure, const PredictionOptions& options = {});

 private:
  // Returns the previous assignments.
  std::vector<TunnelAssignment> assign_tunnels(std::span<const TunnelAssignment> assignments);

  NetworkModel initial_;
  HeadEndModel head_ends_{initial_};
};

struct CutPrediction : FailurePrediction {
  NetworkModel outcome;  // Of the nominal run.
};

CutPrediction predict_cut(const NetworkModel& model, const std::set<std::string>& links);

}  // namespace pomona
