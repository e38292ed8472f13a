// The head-end's routing policy: which path a setup tries next. It changes no tunnel and no setup.
//
// In order: a path suggested with the setup, a search that avoids the suspected
// conduit, a search that does not, moving diverse partners out of the way, preemption, and both of these.
#pragma once

#include <variant>

#include "core/tunnels/head_end_part.h"
#include "core/tunnels/obstacle_check.h"
#include "core/tunnels/tunnel_query.h"

namespace pomona {

struct SelectedPath {
  EdgeList edges;
  ReserveMode admission = ReserveMode::kUnreservedOnly;
  bool is_head_end_routed = false;
  std::uint32_t crankback_budget = 0;
  std::vector<PartnerMove> partner_moves;  // The path is diverse once they are done.
  bool must_precede_signaling =
      false;  // Of those moves: the path preempts, or needs bandwidth that they release.
};

struct NoPath {};

// A SearchCursor is the step to continue with. A Reason ends the stage kExplanation, which the caller enters.
using Selection = std::variant<SelectedPath, NoPath, SearchCursor, Reason>;

// Returns one credit for each edge of the active LSPs of `holders`, with the sum of their reservations, since
// only the largest credit of an edge counts. `priority` is that of the query.
std::vector<Credit> make_joint_credits(std::span<const Tunnel* const> holders, Priority priority);

class PathSelector : HeadEndPart {
 public:
  explicit PathSelector(const HeadEndPart& part) : HeadEndPart(part) {}

  // Runs the step at setup.cursor.
  [[nodiscard]] Selection select_path(const Tunnel& tunnel, const Setup& setup) const;

  // Returns the path of `tunnel` in a diverse pair with `partner`, as if `partner` had `partner_demand` and
  // no path yet.
  [[nodiscard]] Selection select_paired_path(const Tunnel& tunnel, const Setup& setup, const Tunnel& partner,
                                             const Demand& partner_demand) const;

  // Whether `lsp` runs over usable links and meets its constraints, except for diversity from `ignored`,
  // which is sorted.
  [[nodiscard]] bool is_permitted(const Tunnel& tunnel, const Lsp& lsp,
                                  std::span<const TunnelId> ignored = {}) const;
  // The same for the active LSP, without the diversity that other tunnels require of it.
  [[nodiscard]] bool meets_own_constraints(const Tunnel& tunnel) const;

  // Whether no path could hold the request even when empty, and no returning link is likely to change that.
  [[nodiscard]] bool can_never_fit(const Tunnel& tunnel, const Setup& setup) const;

  // Returns when the record of a link that came up before `setup` started has arrived, or else its start if
  // ledger queries reveal such a link.
  [[nodiscard]] TimePoint get_refusal_time(const Tunnel& tunnel, const Setup& setup) const;

  // Whether a path would meet the constraints of `setup` if there were no partners and no reservations.
  [[nodiscard]] bool can_fit_without_partners(const Tunnel& tunnel, const Setup& setup) const;

  [[nodiscard]] std::vector<EdgeIndex> list_unconfirmed_edges(const Tunnel& tunnel, const Setup& setup,
                                                              LedgerQueryReason query_reason) const;

  // Whether a reoptimization would move `tunnel` if no link had reservations or load.
  [[nodiscard]] bool has_shorter_path(const Tunnel& tunnel) const;

 private:
  [[nodiscard]] std::uint64_t get_max_reoptimized_metric(const Tunnel& tunnel) const;
  [[nodiscard]] const Risks& get_partner_risks(Tunnel& tunnel) const;
  [[nodiscard]] std::vector<Tunnel*> find_partners(const Tunnel& tunnel, const TunnelQuery& query) const;
  void add_diversity(TunnelQuery& query, const Tunnel& tunnel, std::span<const TunnelId> ignored = {}) const;
  void apply_purpose(TunnelQuery& query, const Tunnel& tunnel, const Setup& setup) const;
  [[nodiscard]] Selection select_unreserved_path(const Tunnel& tunnel, const Setup& setup,
                                                 const PathQuery& query) const;
  // Returns the partners that `setup` may move now, in ascending order.
  [[nodiscard]] std::vector<TunnelId> list_movable_partners(const Tunnel& tunnel, const Setup& setup,
                                                            const TunnelQuery& query) const;
  [[nodiscard]] std::optional<SelectedPath> select_partner_moves(const Tunnel& tunnel,
                                                                 const Setup& setup) const;
  [[nodiscard]] Selection explain_failure(const Tunnel& tunnel, const Setup& setup) const;
  [[nodiscard]] std::optional<Path> search_path(const Setup& setup, PathQuery query) const;
  [[nodiscard]] bool is_permitted(PathQuery query, std::span<const EdgeIndex> edges) const;
  [[nodiscard]] bool may_keep_lsp(PathQuery query, const Lsp& lsp) const;
  [[nodiscard]] SelectedPath make_selected(const Tunnel& tunnel, const Setup& setup, EdgeList edges,
                                           ReserveMode admission) const;
  [[nodiscard]] bool may_preempt(const Tunnel& tunnel, const Setup& setup) const;
  [[nodiscard]] Selection skip_to_preemption(const Tunnel& tunnel, const Setup& setup) const;
  [[nodiscard]] bool may_gain_path(const PathQuery& query) const;
};

}  // namespace pomona
