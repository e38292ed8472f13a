// Applies the head-ends' path selection (core/tunnels/path_selector.cc) to a NetworkModel. The nominal run
// takes each best path. A random run also makes the other choices that ties, stale databases and old plans
// allow.
#pragma once

#include <functional>
#include <random>

#include "core/model/setup_policy.h"
#include "core/paths/diverse_pair.h"
#include "core/paths/protected_pair.h"
#include "prediction/model_query.h"

namespace pomona {

// About a second of searches. See kMaxSearchEffort for the unit.
inline constexpr std::uint64_t kMaxPredictionEffort = 100'000'000;

// When the random runs end.
struct RunLimits {
  // It applies until a setup has had to wait, to preempt or to move a partner.
  std::uint64_t max_effort = kMaxPredictionEffort;
  std::uint64_t max_contended_effort = kMaxPredictionEffort;
  std::uint32_t min_run_count = 4;
  // So many runs also take place while the effort is below `max_extended_effort`.
  std::uint32_t extended_run_count = 0;
  std::uint64_t max_extended_effort = 0;
};

struct ModelSetup {
  TunnelIndex index = 0;
  SetupKind kind = SetupKind::kRestoration;
  // A client's request, from NetworkModel::resolve_request. It replaces the saved one once it has a path.
  const ModelTunnel* request = nullptr;
  bool keeps_standby = false;  // A restore that needs a pair.
};

class HeadEndModel {
 public:
  struct PathChange {
    TunnelIndex index = 0;
    std::vector<EdgeIndex> old_edges;  // Of both paths.
    Mbps old_bandwidth_mbps = 0;
  };

  // `initial` must outlive this object.
  explicit HeadEndModel(const NetworkModel& initial);

  // Starts a nominal run that depends on no earlier run, and in which no new path uses `failed_edges`. It
  // costs time only for the tunnels that have changed.
  void restart(std::span<const EdgeIndex> failed_edges = {});

  [[nodiscard]] NetworkModel& get_model() { return model_; }
  [[nodiscard]] const BandwidthView& get_view() const { return view_; }
  [[nodiscard]] PathFinder& get_finder() { return finder_; }
  [[nodiscard]] const std::set<TunnelIndex>& get_victims() const { return victims_; }
  [[nodiscard]] const std::set<TunnelIndex>& get_changed_tunnels() const { return changed_tunnels_; }
  [[nodiscard]] std::vector<TunnelIndex> list_down_tunnels() const;  // In the order of their setups.
  // The tunnels whose initial path uses a drained element.
  [[nodiscard]] const std::vector<TunnelIndex>& get_draining_tunnels() const { return draining_tunnels_; }
  [[nodiscard]] bool is_on_drain(TunnelIndex index) const;  // With either path.
  // The tunnels that have changed in an earlier run.
  [[nodiscard]] const std::set<TunnelIndex>& get_involved_tunnels() const { return involved_tunnels_; }
  // Whether, in any run, a setup has lacked bandwidth that the initial network has, or has had to wait.
  [[nodiscard]] bool has_had_shortage() const { return has_had_shortage_ || has_contention_; }
  // The highest priority that has preempted in any run.
  [[nodiscard]] Priority get_preempting_priority() const { return preempting_priority_; }
  // The edges on which this run has preempted, each with the tunnel that did.
  [[nodiscard]] const std::set<std::pair<EdgeIndex, TunnelIndex>>& get_preemptions() const {
    return preemptions_;
  }
  // Every victim since the last call, also those that were down initially.
  std::vector<TunnelIndex> take_recent_victims() { return std::exchange(recent_victims_, {}); }
  std::vector<PathChange> take_path_changes() { return std::exchange(path_changes_, {}); }

  // Returns every tunnel to its initial request and path, for a run that takes each best path.
  void start_ordered_run();
  // The same for a random run. Returns whether that is due. The runs depend only on the model.
  bool start_random_run(const RunLimits& limits = {});
  // Whether the effort has allowed too few runs to show a likely race.
  [[nodiscard]] bool has_few_runs() const;
  // The same, if a setup has also had to wait, to preempt or to move a partner.
  [[nodiscard]] bool has_too_few_runs() const { return has_contention_ && has_few_runs(); }
  [[nodiscard]] std::uint32_t get_random_run_count() const { return random_run_count_; }
  // Whether the effort limit has ended the runs before a rare race would have shown.
  [[nodiscard]] bool is_sample_small() const;
  void add_effort(std::uint64_t effort) { other_effort_ += effort; }
  double draw_fraction();  // From 0 to 1.

  void set_path(TunnelIndex index, std::span<const EdgeIndex> edges,
                std::span<const EdgeIndex> standby_edges = {});
  // Releases each path of the tunnel that has a lost edge. A standby takes over from the active path.
  void release_lost_paths(TunnelIndex index, const std::function<bool(EdgeIndex)>& is_lost);
  // Releases the tunnel's path. See NetworkModel::replace_request.
  void replace_request(TunnelIndex index, const TunnelView& view, bool is_saved = true);
  // Applies the policy of `setup` to `query`.
  PathQuery& complete_query(ModelQuery& query, const ModelSetup& setup, AdmissionLevel level);
  // For a setup without a path: returns the end of its reason if only bandwidth prevents a swap with
  // partners.
  std::string explain_impossible_swap(const ModelSetup& setup);
  // Whether a database that shows no change of this run has unreserved bandwidth for `setup`.
  bool has_stale_path(const ModelSetup& setup);
  // Each of these returns whether the tunnel has a new path.
  bool set_up_path(const ModelSetup& setup, AdmissionLevel level, bool may_move_partners = true);
  // Tries `edges` without a search. With `allows_drained` they may cross further drained elements.
  bool signal_suggestion(const ModelSetup& setup, std::span<const EdgeIndex> edges,
                         bool allows_drained = false);
  bool signal_suggested_pair(const ModelSetup& setup, std::span<const EdgeIndex> edges,
                             std::span<const EdgeIndex> standby_edges);
  // A saved request keeps its standby unless that shares a risk with `edges`.
  bool signal_path(const ModelSetup& setup, std::span<const EdgeIndex> edges, bool may_preempt = false);
  bool signal_paths(const ModelSetup& setup, std::span<const EdgeIndex> edges,
                    std::span<const EdgeIndex> standby_edges, bool may_preempt = false);
  bool build_standby(TunnelIndex index, std::span<const EdgeIndex> suggestion = {});
  bool repair_tunnel(TunnelIndex index);
  bool restore_tunnel(TunnelIndex index);
  bool move_tunnel(TunnelIndex index, SetupKind kind, std::span<const EdgeIndex> edges_to_leave = {});
  bool relieve_congestion(TunnelIndex index);
  // Returns whether one came up. Repeating it ends, because a tunnel preempts only lower priorities.
  bool restore_down_tunnels();
  // Whether the tunnel would have a path without any reservation and without its partners. If not, it makes
  // no further search until the next restart, so its request and the links must stay the same.
  bool can_ever_fit(TunnelIndex index);

 private:
  using Exclusions = std::vector<EdgeIndex>;

  [[nodiscard]] std::uint64_t get_search_effort() const {
    return finder_.get_effort() + stale_finder_.get_effort();
  }
  [[nodiscard]] bool is_known_to_never_fit(TunnelIndex index) const {
    const auto answer = can_ever_fit_.find(index);
    return answer != can_ever_fit_.end() && !answer->second;
  }
  bool draw_deviation();
  std::uint32_t draw_exclusion_count();
  void exclude_random_edge(std::span<const EdgeIndex> edges, Exclusions& exclusions, PathQuery& query);
  std::optional<Path> choose_path(TunnelIndex index, PathQuery query, bool allows_detour);
  void credit_released_path(TunnelIndex index, ModelQuery& query);
  [[nodiscard]] const ModelTunnel& get_request(const ModelSetup& setup) const;
  [[nodiscard]] bool may_take_detour(const ModelSetup& setup) const;
  bool may_spread_retries(const ModelSetup& setup, PathQuery query);
  [[nodiscard]] std::size_t get_max_run_count() const;
  void record_shortage() { has_shortage_ = has_had_shortage_ = true; }
  [[nodiscard]] bool needs_pair(const ModelSetup& setup) const;
  bool set_up_pair(const ModelSetup& setup, AdmissionLevel level);
  // Keeps the active path, or else the standby path, if a pair with it `is_acceptable`.
  std::optional<ProtectedPair> choose_pair(TunnelIndex index, PathQuery query, bool keeps_active,
                                           const std::function<bool(const ProtectedPair&)>& is_acceptable);
  // A move off drains replaces `excluded_edges`, to which the result points.
  PathQuery& complete_move_query(ModelQuery& model_query, const ModelSetup& setup,
                                 std::span<const EdgeIndex> present_edges, Exclusions& excluded_edges);
  bool move_pair(TunnelIndex index, SetupKind kind, std::span<const EdgeIndex> edges_to_leave);
  bool move_active_path(TunnelIndex index, SetupKind kind, std::span<const EdgeIndex> edges_to_leave);
  bool move_partners(const ModelSetup& setup, AdmissionLevel level, bool avoids_drains);
  [[nodiscard]] std::vector<TunnelIndex> list_movable_partners(const ModelSetup& setup) const;
  // The partners may take the present path of the tunnel in `swapped`, and with `credits_swapped` its
  // bandwidth.
  std::optional<DiverseSet> choose_diverse_set(const ModelSetup& setup, PathQuery query,
                                               std::span<const TunnelIndex> partners,
                                               std::span<const TunnelIndex> swapped = {},
                                               bool credits_swapped = false);

  const NetworkModel& initial_;
  NetworkModel model_;
  BandwidthView view_{model_.get_graph()};
  PathFinder finder_{model_.get_graph(), RouterId{}};
  BandwidthView stale_view_{initial_.get_graph()};
  PathFinder stale_finder_{initial_.get_graph(), RouterId{}};
  std::set<TunnelIndex> victims_;
  std::set<TunnelIndex> changed_tunnels_;   // In this run.
  std::set<TunnelIndex> involved_tunnels_;  // Changed in an earlier run.
  std::vector<TunnelIndex> draining_tunnels_;
  std::set<TunnelIndex> down_tunnels_;
  std::set<TunnelIndex> blocked_tunnels_;  // One of their searches has failed in this run.
  bool has_contention_ = false;            // In some run, a blocked tunnel got a path.
  bool has_shortage_ = false;              // In this run, a Path has been refused, or a tunnel preempted.
  bool has_had_shortage_ = false;
  Priority preempting_priority_ = kLowestPriority;
  std::set<std::pair<EdgeIndex, TunnelIndex>> preemptions_;
  absl::flat_hash_map<TunnelIndex, bool> can_ever_fit_;  // The answers since the last restart.
  std::vector<TunnelIndex> recent_victims_;
  std::vector<PathChange> path_changes_;

  std::uint32_t random_run_count_ = 0;
  std::uint64_t other_effort_ = 0;  // Outside of searches.
  std::uint64_t past_effort_ = 0;   // Of the searches before the last restart.
  std::mt19937 random_{random_run_count_};
  double deviation_probability_ = 0;
};

}  // namespace pomona
