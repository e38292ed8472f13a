// What a router knows about free bandwidth beyond the database: feedback from replies, and its own setups
// that no record reflects yet. It lives outside the database, so it never affects a digest. A planner uses
// another view for its hypothetical reservations.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "core/database/graph.h"

namespace pomona {

class BandwidthView {
 public:
  explicit BandwidthView(const Graph& graph) : graph_(&graph) {}

  // `free_mbps` replaces the advertised value until it is cleared.
  void set_observed(EdgeIndex edge, Mbps free_mbps) {
    get_overlay(edge).observed_mbps = static_cast<std::int32_t>(std::clamp<Mbps>(free_mbps, 0, kMaxMbps));
    observed_unreserved_mbps_.erase(edge);
  }
  // The same for each priority.
  void set_observed(EdgeIndex edge, const std::array<Mbps, kPriorityCount>& unreserved_mbps) {
    get_overlay(edge).observed_mbps = static_cast<std::int32_t>(unreserved_mbps.back());
    observed_unreserved_mbps_[edge] = unreserved_mbps;
  }
  void clear_observed(EdgeIndex edge) {
    get_overlay(edge).observed_mbps = kNotObserved;
    observed_unreserved_mbps_.erase(edge);
  }

  // A negative `delta_mbps` undoes an earlier call, or anticipates a release.
  void add_pending(EdgeIndex edge, Mbps delta_mbps) {
    Overlay& overlay = get_overlay(edge);
    overlay.pending_mbps = static_cast<std::int32_t>(overlay.pending_mbps + delta_mbps);
  }

  // Corrects the advertised preemptible bandwidth, for reservations that a plan treats as released.
  void add_preemptible(EdgeIndex edge, Mbps delta_mbps) {
    preemptible_deltas_mbps_.resize(graph_->get_edges().size());
    preemptible_deltas_mbps_[edge] += delta_mbps;
  }

  // An avoided edge is suspected of a cut that the database does not show yet.
  void set_avoided(EdgeIndex edge, bool is_avoided) {
    if (edge >= is_avoided_.size()) {
      is_avoided_.resize(graph_->get_edges().size());
    }
    is_avoided_[edge] = is_avoided;
  }

  // Removes all feedback, pending bandwidth and marks.
  void clear() {
    overlays_.clear();
    observed_unreserved_mbps_.clear();
    preemptible_deltas_mbps_.clear();
    is_avoided_.clear();
  }

  [[nodiscard]] const Graph& get_graph() const { return *graph_; }
  [[nodiscard]] bool is_avoided(EdgeIndex edge) const {
    return edge < is_avoided_.size() && is_avoided_[edge];
  }

  // The observed value, or else the advertised one, minus the pending bandwidth. It may be negative.
  [[nodiscard]] Mbps get_free_mbps(EdgeIndex edge) const {
    const Mbps advertised_mbps = graph_->get_edge(edge).free_mbps;
    if (edge >= overlays_.size()) {
      return advertised_mbps;
    }
    const Overlay& overlay = overlays_[edge];
    return (overlay.observed_mbps == kNotObserved ? advertised_mbps : overlay.observed_mbps) -
           overlay.pending_mbps;
  }

  [[nodiscard]] Mbps get_pending_mbps(EdgeIndex edge) const {
    return edge < overlays_.size() ? overlays_[edge].pending_mbps : 0;
  }

  // The free bandwidth plus what a tunnel of `priority` could preempt.
  [[nodiscard]] Mbps get_unreserved_mbps(EdgeIndex edge, Priority priority) const {
    const auto observed = observed_unreserved_mbps_.find(edge);
    const Mbps preemptible_mbps =
        observed != observed_unreserved_mbps_.end()
            ? observed->second[priority] - observed->second.back()
            : graph_->get_details(edge).unreserved_mbps[priority] - graph_->get_edge(edge).free_mbps;
    return get_free_mbps(edge) + preemptible_mbps +
           (edge < preemptible_deltas_mbps_.size() ? preemptible_deltas_mbps_[edge] : 0);
  }

 private:
  static constexpr std::int32_t kNotObserved = -1;

  struct Overlay {
    std::int32_t observed_mbps = kNotObserved;
    std::int32_t pending_mbps = 0;
  };

  Overlay& get_overlay(EdgeIndex edge) {
    if (edge >= overlays_.size()) {
      overlays_.resize(graph_->get_edges().size());
    }
    return overlays_[edge];
  }

  const Graph* graph_;
  std::vector<Overlay> overlays_;
  absl::flat_hash_map<EdgeIndex, std::array<Mbps, kPriorityCount>> observed_unreserved_mbps_;
  std::vector<Mbps> preemptible_deltas_mbps_;
  std::vector<bool> is_avoided_;
};

}  // namespace pomona
