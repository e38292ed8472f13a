// The head-end's routing policy: which path a setup tries next. It changes no tunnel and no setup.
//
// In order: a path suggested with the setup, a search that avoids the suspected conduit, a search that does
// not, moving diverse partners out of the way, preemption, and both of these.
#pragma once

#include "core/paths/diverse_pair.h"
#include "core/paths/protected_pair.h"
#include "core/tunnels/diversity_coordinator.h"
#include "core/tunnels/obstacle_check.h"
#include "core/tunnels/tunnel_query.h"

namespace pomona {

enum class PartnerOrder : std::uint8_t {
  kAfterResv,
  kBeforePath,  // The path preempts, or needs the partners' bandwidth.
  kSwap,        // The partners need the tunnel's present path, so all new LSPs are activated in one step.
};

struct SelectedPath {
  EdgeList edges;
  ReserveMode admission = ReserveMode::kUnreservedOnly;
  bool is_head_end_routed = false;
  std::uint32_t detour_budget = 0;
  std::vector<PartnerMove> partner_moves;  // The path is diverse once they are done.
  PartnerOrder partner_order = PartnerOrder::kAfterResv;
  bool is_standby = false;  // `edges` are for the standby, and the active LSP stays.
  EdgeList standby_edges;   // Of a standby that is signaled together with the active `edges`, if any.

  [[nodiscard]] EdgeList list_all_edges() const {
    EdgeList all_edges = edges;
    all_edges.insert(all_edges.end(), standby_edges.begin(), standby_edges.end());
    return all_edges;
  }
};

struct NoPath {};

// A SearchCursor is the step to continue with. A Reason ends the stage kExplanation, which the caller enters.
using Selection = std::variant<SelectedPath, NoPath, SearchCursor, Reason>;

// The counters of the path finder before a step of a selection.
class SearchCounts {
 public:
  explicit SearchCounts(TeDatabase& ted) : finder_(ted.get_finder()) {}

  void record_step(Setup& setup, SearchCursor cursor) const {
    setup.trace.search_count += static_cast<std::uint32_t>(finder_.get_search_count() - search_count_);
    setup.has_truncated_search |=
        cursor.stage != SearchStage::kExplanation && finder_.get_truncation_count() != truncation_count_;
  }

 private:
  const PathFinder& finder_;
  const std::uint64_t search_count_ = finder_.get_search_count();
  const std::uint64_t truncation_count_ = finder_.get_truncation_count();
};

class PathSelector : HeadEndPart {
 public:
  // Of `diversity`, the selector uses only the cache of risks.
  PathSelector(const HeadEndPart& part, DiversityCoordinator& diversity, SrlgNamer get_srlg_name = {})
      : HeadEndPart(part), diversity_(diversity), get_srlg_name_(std::move(get_srlg_name)) {}

  [[nodiscard]] Selection select_path(const Setup& setup, SearchCursor cursor) const;
  // Runs all steps of a selection at once, so that they see the same TED.
  [[nodiscard]] bool has_path(const Setup& setup) const;
  // Returns the path of `setup` in a diverse pair with `partner`, as if that had `partner_demand` and no path
  // yet.
  [[nodiscard]] Selection select_paired_path(const Setup& setup, const Tunnel& partner,
                                             const Demand& partner_demand, Diversity diversity) const;

  // Whether `lsp` runs over usable links and meets its constraints, except for diversity from `ignored`,
  // which is sorted.
  [[nodiscard]] bool is_permitted(const Tunnel& tunnel, const Lsp& lsp,
                                  std::span<const TunnelId> ignored = {}) const;
  // The same for the active LSP, without the diversity that other tunnels require of it.
  [[nodiscard]] bool meets_own_constraints(const Tunnel& tunnel) const;
  // Whether a reoptimization would move `tunnel` if no link had reservations or load.
  [[nodiscard]] bool has_shorter_path(const Tunnel& tunnel,
                                      std::uint32_t gain_percent = kMinGainPercent) const;
  // False only if that is false too, or would be with every link up. It needs no search.
  [[nodiscard]] bool may_have_shorter_path(const Tunnel& tunnel) const;

  // For a `setup` without a path at `level`: whether it lacks only bandwidth, on links that separate its
  // ends. The replies of their owners then prove the shortage, however old the TED is.
  [[nodiscard]] bool is_behind_full_cut(const Setup& setup, AdmissionLevel level) const;

  // Whether no path could hold the request even when empty, and no returning link is likely to change that.
  [[nodiscard]] bool can_never_fit(const Setup& setup) const;
  // Whether a path would meet the constraints of `setup` if there were no partners and no reservations.
  [[nodiscard]] bool can_fit_without_partners(const Setup& setup) const {
    return fits_empty_network(TunnelQuery(*this, *setup.tunnel, *setup.demand));
  }
  // By then the TED shows the last displacement of `setup`. kNever if there was none.
  [[nodiscard]] TimePoint get_next_displacement_time(const Setup& setup) const {
    return setup.displacement_time == kNever ? kNever
                                             : setup.displacement_time + get_refusal_delay(settings_.timers);
  }
  [[nodiscard]] std::vector<EdgeIndex> list_unconfirmed_edges(const Setup& setup,
                                                              LedgerQueryReason query_reason) const;

  // In path_selector_standby.cc, for a build that has found no path.
  [[nodiscard]] Reason explain_missing_standby(const Setup& setup) const;
  // Whether `tunnel` would have a pair if there were no partners and no reservations.
  [[nodiscard]] bool can_pair_ever_fit(const Tunnel& tunnel) const;

 private:
  // The paths of a protected tunnel.
  struct EdgePair {
    EdgeList active;
    EdgeList standby;  // May be empty.
  };

  // These are in path_selector_standby.cc too.
  [[nodiscard]] static bool needs_pair(const Setup& setup);
  [[nodiscard]] static bool requests_pair(const Setup& setup) {
    return setup.is_request() && needs_pair(setup);
  }
  [[nodiscard]] std::optional<SelectedPath> select_pair(const Setup& setup, AdmissionLevel level) const;
  [[nodiscard]] std::optional<EdgePair> find_suggested_pair(const Setup& setup, PathQuery query) const;
  [[nodiscard]] std::optional<EdgePair> search_pair(const Setup& setup, const PathQuery& query) const;
  [[nodiscard]] std::optional<EdgeList> search_counterpart(const Setup& setup, const PathQuery& query,
                                                           const EdgeList& kept_edges) const;
  [[nodiscard]] bool is_acceptable_move(const Tunnel& tunnel, SetupKind kind, const EdgePair& pair) const;
  [[nodiscard]] bool pair_fits_empty_network(PathQuery query) const;
  [[nodiscard]] bool has_shorter_pair(const Tunnel& tunnel) const;

  // A path for a reoptimization that leaves the transit routers which the tunnel shares with its partners.
  [[nodiscard]] std::optional<Path> search_node_diverse_path(const Tunnel& tunnel,
                                                             AdmissionLevel level) const;
  [[nodiscard]] Selection select_suggested_path(const Setup& setup) const;
  [[nodiscard]] Selection select_unreserved_path(const Setup& setup, bool accepts_drained) const;
  [[nodiscard]] Selection select_preempting_path(const Setup& setup) const;
  [[nodiscard]] Selection select_partner_moves(const Setup& setup, SearchCursor cursor,
                                               SearchCursor next_cursor) const;
  // Returns a sentence for the reason of `setup` if only its bandwidth prevents a swap, or else nothing.
  [[nodiscard]] std::string explain_impossible_swap(const Setup& setup) const;
  [[nodiscard]] Selection explain_failure(const Setup& setup, std::size_t step_index) const;
  [[nodiscard]] SearchCursor skip_to_preemption(const Setup& setup) const;
  // Returns the partners that `setup` may move now, in ascending order.
  [[nodiscard]] std::vector<TunnelId> list_movable_partners(const Setup& setup) const;
  [[nodiscard]] std::optional<DiverseSet> search_diverse_set(const Setup& setup, const PathQuery& query,
                                                             std::span<const TunnelId> partners) const;
  // The partners may share risks with the LSPs of setup.tunnel, and get `credits`.
  [[nodiscard]] std::optional<DiverseSet> search_swap(const Setup& setup, const PathQuery& query,
                                                      std::span<const TunnelId> partners,
                                                      std::span<const Credit> credits = {}) const;
  [[nodiscard]] std::optional<DiverseSet> search_partner_paths(
      const Setup& setup, const PathQuery& query, std::span<const TunnelId> partners, bool may_follow,
      const std::function<void(Tunnel&, TunnelQuery&)>& complete_query) const;
  [[nodiscard]] std::vector<Credit> make_holder_credits(const Setup& setup,
                                                        std::span<const TunnelId> partners) const;
  [[nodiscard]] std::optional<Path> search_path(const Setup& setup, PathQuery query) const;
  [[nodiscard]] bool may_keep_lsp(PathQuery& query, const Lsp& lsp) const;
  [[nodiscard]] bool fits_empty_network(const PathQuery& query) const;
  [[nodiscard]] SelectedPath make_selected(const Setup& setup, EdgeList edges, AdmissionLevel level) const;

  DiversityCoordinator& diversity_;
  const SrlgNamer get_srlg_name_;
};

}  // namespace pomona
