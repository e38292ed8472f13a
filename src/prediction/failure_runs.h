// The orders in which a prediction restores the tunnels of one failure.
#pragma once

#include <functional>

#include "core/placement/placement.h"
#include "prediction/failure_catalog.h"
#include "prediction/head_end_model.h"

namespace pomona {

class FailureRuns {
 public:
  // Restarts `head_ends`, whose initial model is `initial`.
  FailureRuns(const NetworkModel& initial, HeadEndModel& head_ends, const Failure& failure);

  [[nodiscard]] const std::vector<TunnelIndex>& get_affected_tunnels() const { return affected_; }
  [[nodiscard]] const std::vector<TunnelIndex>& get_terminated_tunnels() const { return terminated_; }
  // Those that were up and are down, in the order of their setups, without the terminated ones.
  [[nodiscard]] std::vector<TunnelIndex> list_lost_tunnels() const;

  // Follows the routers' plan. It is the first run.
  void run_nominally();
  // Follows HeadEndModel::start_random_run. It uses no plan, because the routers may have none for this
  // failure, or an outdated one.
  void run_at_random();
  // Repairs the affected tunnels in `order`, and builds the new standbys, and restores the others in that
  // order. Each new path takes `waste_percent` more than its bandwidth until `inspect_outcome` has returned.
  void run_in_order(std::span<const TunnelIndex> order, Mbps waste_percent,
                    const std::function<void()>& inspect_outcome);

 private:
  [[nodiscard]] bool is_cut(std::span<const EdgeIndex> edges) const;
  // The protected tunnels that have lost one of their paths in this run, in the order of their setups.
  [[nodiscard]] std::vector<TunnelIndex> list_switched_tunnels() const;
  [[nodiscard]] bool is_repairable(TunnelIndex index) const;
  std::vector<PlannedTunnel> compute_plan();
  void release_terminated_tunnel(TunnelIndex index);
  void release_cut_tunnels();
  void release_cut_paths(TunnelIndex index);

  const NetworkModel& initial_;
  HeadEndModel& head_ends_;
  NetworkModel& model_ = head_ends_.get_model();
  FailureScenario failure_;
  std::vector<TunnelIndex> affected_;  // Both are sorted.
  std::vector<TunnelIndex> terminated_;
};

}  // namespace pomona
