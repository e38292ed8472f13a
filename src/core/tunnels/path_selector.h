// The head-end's routing policy: which path a setup tries next.
//
// In order: a path suggested with the setup, the hint of an SRLG plan, a search that avoids the suspected
// conduit, a search that does not, moving a diverse partner out of the way, and preemption.
#pragma once

#include <variant>

#include "core/tunnels/plan_hints.h"
#include "core/tunnels/tunnel_query.h"

namespace pomona {

struct SelectedPath {
  EdgeList edges;
  ReserveMode admission = ReserveMode::kUnreservedOnly;
  bool is_head_end_routed = false;
  std::uint32_t crankback_budget = 0;
};

// The tunnel has a diverse path, `own_edges`, once `partner` has moved to `edges`.
struct PartnerMove {
  Tunnel* partner = nullptr;
  EdgeList edges;
  EdgeList own_edges;
};

struct Postponement {
  TimePoint until;
};

struct NoPath {};

using Selection = std::variant<SelectedPath, PartnerMove, Postponement, NoPath>;

class PathSelector {
 public:
  PathSelector(Context& context, const RouterSettings& settings, TeDatabase& network, TunnelTable& table,
               const PlanHints& hints);

  [[nodiscard]] Selection select_path(const Tunnel& tunnel, Setup& setup);

  // Whether `lsp` runs over usable links and meets its constraints.
  [[nodiscard]] bool is_permitted(const Tunnel& tunnel, const Lsp& lsp);
  // Whether no path could hold the request even when empty, and no returning link is likely to change that.
  [[nodiscard]] bool can_never_fit(const Tunnel& tunnel, const Setup& setup);
  [[nodiscard]] Reason explain_failure(const Tunnel& tunnel, const Setup& setup);

 private:
  void add_diversity(TunnelQuery& query, const Tunnel& tunnel, const Tunnel* except = nullptr);
  void apply_purpose(TunnelQuery& query, const Tunnel& tunnel, const Setup& setup) const;
  [[nodiscard]] std::optional<Selection> consult_plan(const Tunnel& tunnel, Setup& setup, PathQuery query);
  [[nodiscard]] std::optional<Path> search_path(Setup& setup, PathQuery query);
  [[nodiscard]] std::optional<PartnerMove> find_partner_move(const Tunnel& tunnel, Setup& setup);
  [[nodiscard]] bool is_permitted(PathQuery query, std::span<const EdgeIndex> edges);
  [[nodiscard]] SelectedPath make_selected(const Tunnel& tunnel, const Setup& setup, EdgeList edges,
                                           ReserveMode admission);
  [[nodiscard]] bool may_preempt(const Setup& setup) const;
  [[nodiscard]] bool may_gain_path(const PathQuery& query);
  [[nodiscard]] bool is_synchronizing() const;

  Context& context_;
  const RouterSettings& settings_;
  TeDatabase& network_;
  TunnelTable& table_;
  const PlanHints& hints_;
  const TimePoint start_time_;
};

}  // namespace pomona
