#include "core/tunnels/path_selector.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/paths/edge_filter.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/obstacles.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

constexpr std::uint32_t kCrankbackBudget = 3;
constexpr std::uint32_t kMaxPartnerMoves = 2;
// The obstacles of each cost several visits of the graph, all in one step.
constexpr std::size_t kMaxConfirmedPartners = 8;
// An optional move must shorten the path by more than this, so equal paths never trade tunnels.
constexpr std::uint64_t kHysteresisPercent = 1;
// This long after a link went down or came up, others may still be coming up: link-up is damped by up to 3 s.
constexpr Duration kTopologySettlingTime = std::chrono::seconds(4);

bool is_optional(const Setup& setup) {
  return setup.cause == ChangeCause::kCongestion || setup.cause == ChangeCause::kReoptimization;
}

bool may_move_partner(const Setup& setup, const PathQuery& query) {
  return (setup.purpose != SetupPurpose::kMove || setup.cause == ChangeCause::kConstraintViolation) &&
         !query.diverse_links.empty() && setup.partner_move_count < kMaxPartnerMoves;
}

ReserveMode get_reserve_mode(AdmissionLevel level) {
  return level == AdmissionLevel::kPreempt ? ReserveMode::kPreempt : ReserveMode::kUnreservedOnly;
}

}  // namespace

std::vector<Credit> make_joint_credits(std::span<const Tunnel* const> holders, Priority priority) {
  std::vector<Credit> credits;
  absl::flat_hash_map<EdgeIndex, std::size_t> indexes;
  for (const Tunnel* holder : holders) {
    const TunnelSpec& spec = holder->active->demand->spec;
    for (const EdgeIndex edge : holder->active->edges) {
      const auto [index, is_new] = indexes.try_emplace(edge, credits.size());
      Credit& credit = is_new ? credits.emplace_back(Credit{edge, 0, spec.priority}) : credits[index->second];
      credit.bandwidth_mbps += spec.bandwidth_mbps;
      credit.priority = std::min(credit.priority, spec.priority);
      credit.preemptible_mbps += spec.priority > priority ? spec.bandwidth_mbps : 0;
    }
  }
  return credits;
}

Selection PathSelector::select_path(const Tunnel& tunnel, const Setup& setup) const {
  const SearchStage stage = setup.cursor.stage;
  if (stage == SearchStage::kExhausted) {
    return NoPath{};
  }
  if (stage == SearchStage::kExplanation) {
    return explain_failure(tunnel, setup);
  }
  if (stage != SearchStage::kSuggestion && stage != SearchStage::kUnreserved &&
      stage != SearchStage::kPreemption) {
    if (std::optional<SelectedPath> path = select_partner_moves(tunnel, setup)) {
      return std::move(*path);
    }
    if (stage == SearchStage::kUndrainedPartnerMove) {
      return SearchCursor{SearchStage::kUnreserved, 1};
    }
    return stage == SearchStage::kPartnerMove ? skip_to_preemption(tunnel, setup)
                                              : SearchCursor{SearchStage::kExhausted};
  }
  TunnelQuery query(ted_, tunnel, *setup.demand);
  add_diversity(query, tunnel);
  apply_purpose(query, tunnel, setup);
  if (stage == SearchStage::kSuggestion) {
    EdgeList edges =
        ted_.resolve_route(table_.get_own_id(),
                           setup.keeps_path && tunnel.active ? tunnel.active->route : setup.suggested_route);
    // The path in a backup may be that of a tunnel that could not leave a drain.
    query.get().allows_drained =
        setup.purpose == SetupPurpose::kRequest && setup.allows_drained && !setup.keeps_path;
    if (is_permitted(query.get(), edges)) {
      return make_selected(tunnel, setup, std::move(edges), ReserveMode::kUnreservedOnly);
    }
    return SearchCursor{SearchStage::kUnreserved};
  }
  if (stage == SearchStage::kUnreserved) {
    return select_unreserved_path(tunnel, setup, query.get());
  }

  query.get().level = AdmissionLevel::kPreempt;
  // The estimate spreads concurrent setups over the links. A restoration can wait until it has ended.
  query.get().ignores_pending = false;
  std::optional<Path> path = search_path(setup, query.get());
  if (!path && setup.ignores_pending && setup.purpose == SetupPurpose::kRequest) {
    query.get().ignores_pending = true;
    path = search_path(setup, query.get());
  }
  if (path) {
    return make_selected(tunnel, setup, std::move(path->edges), ReserveMode::kPreempt);
  }
  return SearchCursor{may_move_partner(setup, query.get()) ? SearchStage::kPreemptionWithPartnerMove
                                                           : SearchStage::kExhausted};
}

Selection PathSelector::select_unreserved_path(const Tunnel& tunnel, const Setup& setup,
                                               const PathQuery& query) const {
  const ReserveMode admission =
      is_optional(setup) ? ReserveMode::kUncongestedOnly : ReserveMode::kUnreservedOnly;
  if (setup.cause == ChangeCause::kDiversity) {
    return NoPath{};  // Only the suggested route leaves the partner a diverse path.
  }
  if (setup.purpose == SetupPurpose::kMove && setup.cause == ChangeCause::kRequest) {
    return NoPath{};  // A restore has asked for the suggested route.
  }
  if (std::optional<Path> path = search_path(setup, query)) {
    if (setup.cause == ChangeCause::kDrain &&
        ted_.count_drained(path->edges) >= ted_.count_drained(tunnel.active->edges)) {
      return NoPath{};
    }
    if (path->is_drained && query.allows_drained && setup.cursor.index == 0 &&
        may_move_partner(setup, query)) {
      return SearchCursor{SearchStage::kUndrainedPartnerMove};
    }
    return make_selected(tunnel, setup, std::move(path->edges), admission);
  }
  return may_move_partner(setup, query) ? SearchCursor{SearchStage::kPartnerMove}
                                        : skip_to_preemption(tunnel, setup);
}

bool PathSelector::is_permitted(const Tunnel& tunnel, const Lsp& lsp,
                                std::span<const TunnelId> ignored) const {
  TunnelQuery query(ted_, tunnel, *lsp.demand);
  const bool is_active = &lsp == tunnel.find_lsp(LspRole::kActive);
  for (const Tunnel* partner : find_partners(tunnel, query)) {
    partner->for_each_lsp([&](const Lsp& other, LspRole role) {
      // An attempt that is not diverse from an active LSP is the one to fail.
      if (!std::ranges::binary_search(ignored, partner->id) && (!is_active || role == LspRole::kActive)) {
        query.require_diversity(other);
      }
    });
  }
  return may_keep_lsp(query.get(), lsp);
}

bool PathSelector::meets_own_constraints(const Tunnel& tunnel) const {
  const Demand& demand = *tunnel.active->demand;
  TunnelQuery query(ted_, tunnel, demand);
  if (const Tunnel* partner = demand.diverse_from ? table_.find(*demand.diverse_from) : nullptr;
      partner != nullptr && partner->active) {
    query.require_diversity(*partner->active);
  }
  return may_keep_lsp(query.get(), *tunnel.active);
}

bool PathSelector::may_keep_lsp(PathQuery query, const Lsp& lsp) const {
  query.allows_drained = true;
  query.excluded_edges = {};  // The LSP itself may be newer evidence than a failure notice.
  return is_permitted(query, lsp.edges);
}

bool PathSelector::can_never_fit(const Tunnel& tunnel, const Setup& setup) const {
  TunnelQuery query(ted_, tunnel, *setup.demand);
  query.get().excluded_edges = {};
  // A lower delay may be on its way from any router, so no owner can confirm that a path is too long.
  ResolvedConstraints constraints = get_constraints(query.get());
  constraints.max_delay.reset();
  query.get().constraints = &constraints;
  query.get().limits_path_length = false;
  return !can_ever_fit(ted_.get_finder(), ted_.get_bandwidth(), query.get()) && !may_gain_path(query.get());
}

TimePoint PathSelector::get_refusal_time(const Tunnel& tunnel, const Setup& setup) const {
  TunnelQuery query(ted_, tunnel, *setup.demand);
  add_diversity(query, tunnel);
  apply_purpose(query, tunnel, setup);
  query.get().level = AdmissionLevel::kPreempt;
  return setup.started + (list_side_edges(ted_.get_bandwidth(), query.get()).is_complete
                              ? Duration{}
                              : ted_.estimate_flooding_delay());
}

bool PathSelector::can_fit_without_partners(const Tunnel& tunnel, const Setup& setup) const {
  TunnelQuery query(ted_, tunnel, *setup.demand);
  return can_ever_fit(ted_.get_finder(), ted_.get_bandwidth(), query.get());
}

std::vector<EdgeIndex> PathSelector::list_unconfirmed_edges(const Tunnel& tunnel, const Setup& setup,
                                                            LedgerQueryReason query_reason) const {
  TunnelQuery query(ted_, tunnel, *setup.demand);
  add_diversity(query, tunnel);
  apply_purpose(query, tunnel, setup);
  if (query_reason == LedgerQueryReason::kRefusal) {
    query.get().level = AdmissionLevel::kPreempt;
  } else if (query_reason == LedgerQueryReason::kDrainedPath) {
    query.get().allows_drained = query.get().allows_credited_drained = false;
  }
  std::vector<EdgeIndex> edges =
      list_unconfirmed_obstacles(ted_, query.get(), query_reason, setup.confirmation_start);
  if (!may_move_partner(setup, query.get())) {
    return edges;
  }
  // A link may be too full only for a partner that could move out of the way.
  std::size_t partner_count = 0;
  for (const Tunnel* partner : find_partners(tunnel, query)) {
    if (partner->active && query.must_be_diverse(*partner->active) &&
        partner_count++ < kMaxConfirmedPartners) {
      TunnelQuery partner_query(ted_, *partner, *partner->saved);
      partner_query.get().ignores_pending = setup.ignores_pending;
      std::ranges::copy(list_unconfirmed_obstacles(ted_, partner_query.get(), LedgerQueryReason::kOutage,
                                                   setup.confirmation_start),
                        std::back_inserter(edges));
    }
  }
  return edges;
}

bool PathSelector::has_shorter_path(const Tunnel& tunnel) const {
  TunnelQuery query(ted_, tunnel, *tunnel.saved);
  add_diversity(query, tunnel);
  query.get().excluded_edges = {};
  query.get().max_metric = get_max_reoptimized_metric(tunnel);
  return can_ever_fit(ted_.get_finder(), ted_.get_bandwidth(), query.get());
}

std::uint64_t PathSelector::get_max_reoptimized_metric(const Tunnel& tunnel) const {
  const std::uint64_t metric = ted_.measure_path(tunnel.active->edges).metric;
  return metric - 1 - metric * kHysteresisPercent / 100;
}

// A link that the database shows as down may already be up again. That is likely while the topology settles.
// A router that was cut off, or a link that the request needs, may return at any time: no record announces
// it.
bool PathSelector::may_gain_path(const PathQuery& query) const {
  const Graph& graph = ted_.get_graph();
  const auto has_down_link = [&](const Node& node) {
    return std::ranges::any_of(node.out_edges,
                               [&](EdgeIndex edge) { return !graph.get_edge(edge).is_usable; });
  };
  if (std::ranges::none_of(graph.get_nodes(), has_down_link)) {
    return false;
  }
  return get_now() < ted_.get_last_link_change_time() + kTopologySettlingTime ||
         !can_ever_fit(ted_.get_finder(), ted_.get_bandwidth(),
                       {.source = query.source, .destination = query.destination}) ||
         may_fit_after_repairs(ted_.get_bandwidth(), query);
}

Selection PathSelector::explain_failure(const Tunnel& tunnel, const Setup& setup) const {
  TunnelQuery query(ted_, tunnel, *setup.demand);
  if (query.get().destination == kNoNode) {
    return Reason{ReasonCode::kUnreachable,
                  fmt::format("the database has no router {}", setup.demand->spec.tail_end)};
  }
  add_diversity(query, tunnel);
  query.get().level = AdmissionLevel::kPreempt;
  query.get().allows_drained = setup.allows_drained;
  query.get().ignores_pending = setup.ignores_pending;
  ExplanationStep step =
      run_explanation_step(ted_.get_finder(), ted_.get_bandwidth(), query.get(), setup.cursor.index);
  if (step.reason) {
    return std::move(*step.reason);
  }
  return SearchCursor{SearchStage::kExplanation, step.next_index};
}

std::vector<Tunnel*> PathSelector::find_partners(const Tunnel& tunnel, const TunnelQuery& query) const {
  std::vector<Tunnel*> partners = table_.find_partners(tunnel.id, query.get_diverse_from());
  context_.budget.charge(partners.size());
  return partners;
}

void PathSelector::add_diversity(TunnelQuery& query, const Tunnel& tunnel,
                                 std::span<const TunnelId> ignored) const {
  for (const Tunnel* partner : find_partners(tunnel, query)) {
    if (!std::ranges::binary_search(ignored, partner->id)) {
      partner->for_each_lsp([&](const Lsp& lsp, LspRole /*role*/) { query.require_diversity(lsp); });
    }
  }
}

const Risks& PathSelector::get_partner_risks(Tunnel& tunnel) const {
  const std::uint64_t structure_version = ted_.get_graph().get_structure_version();
  if (!tunnel.partner_risks || tunnel.partner_risks->structure_version != structure_version) {
    TunnelQuery query(ted_, tunnel, *tunnel.saved);
    add_diversity(query, tunnel);
    tunnel.partner_risks = std::make_unique<PartnerRisks>(PartnerRisks{query.get_risks(), structure_version});
  }
  return tunnel.partner_risks->risks;
}

void PathSelector::apply_purpose(TunnelQuery& query, const Tunnel& tunnel, const Setup& setup) const {
  PathQuery& fields = query.get();
  query.exclude_edges(setup.refusing_edges);
  fields.allows_drained = setup.allows_drained;
  fields.ignores_pending = setup.ignores_pending;
  // Only a move for a constraint displaces a partner, and the rest does not apply to it.
  if (setup.purpose != SetupPurpose::kMove || setup.displacement_time != kNever) {
    for (const Credit& credit : tunnel.released.get_credits(get_now())) {
      // A credit would admit the tunnel to a drained element that it has left.
      const Edge& edge = ted_.get_graph().get_edge(credit.edge);
      if (edge.is_usable &&
          (setup.allows_drained || !is_drained(ted_.get_graph(), edge, fields.destination))) {
        query.add_credit(credit);
      }
    }
    return;
  }
  query.exclude_risks({.links = setup.links_to_avoid});
  const Lsp& active = *tunnel.active;
  for (std::size_t index = 0; index < active.route.size(); ++index) {
    if (std::ranges::count(setup.links_to_leave, active.route[index]) > 0) {
      query.exclude_edges(std::span(active.edges).subspan(index, 1));
    }
  }
  // The operator may already have been told that another drained element carries no tunnel.
  if (setup.cause == ChangeCause::kDrain) {
    query.exclude_edges(list_other_drained_edges(ted_.get_graph(), active.edges));
  }
  if (is_optional(setup)) {
    fields.level = AdmissionLevel::kUncongested;
    fields.leaves_congested_links = setup.cause == ChangeCause::kCongestion;
  }
  if (setup.cause == ChangeCause::kReoptimization) {
    fields.max_metric = get_max_reoptimized_metric(tunnel);
  }
}

std::optional<Path> PathSelector::search_path(const Setup& setup, PathQuery query) const {
  const auto find_path = [&] { return ted_.get_finder().find_path(ted_.get_bandwidth(), query); };
  if (ted_.has_avoided_edges()) {
    query.honors_avoided = true;
    if (std::optional<Path> path = find_path(); path || is_optional(setup)) {
      return path;
    }
    query.honors_avoided = false;
  }
  return find_path();
}

Selection PathSelector::select_paired_path(const Tunnel& tunnel, const Setup& setup, const Tunnel& partner,
                                           const Demand& partner_demand) const {
  TunnelQuery own_query(ted_, tunnel, *setup.demand);
  add_diversity(own_query, tunnel, {&partner.id, 1});
  TunnelQuery partner_query(ted_, partner, partner_demand);
  add_diversity(partner_query, partner, {&tunnel.id, 1});
  own_query.get().allows_drained = partner_query.get().allows_drained = setup.allows_drained;
  // The partner may preempt in its own request, and not in its move.
  PathQuery first_query = partner_query.get();
  first_query.level = AdmissionLevel::kPreempt;
  for (const Path first_path = search_path(setup, first_query).value_or(Path());
       const EdgeIndex edge : first_path.edges) {
    partner_query.add_credit({edge, partner_demand.spec.bandwidth_mbps});
  }
  for (const AdmissionLevel level : {AdmissionLevel::kUnreservedOnly, AdmissionLevel::kPreempt}) {
    own_query.get().level = level;
    if (auto pair = find_diverse_pair(ted_.get_finder(), ted_.get_bandwidth(), own_query.get(),
                                      partner_query.get())) {
      return make_selected(tunnel, setup, std::move(pair->first.edges), get_reserve_mode(level));
    }
  }
  return Reason{
      ReasonCode::kDiversity,
      fmt::format("{} and {} have no two paths that share no link and no SRLG", tunnel.name, partner.name)};
}

std::vector<TunnelId> PathSelector::list_movable_partners(const Tunnel& tunnel, const Setup& setup,
                                                          const TunnelQuery& query) const {
  std::vector<TunnelId> ids;
  for (Tunnel* partner : find_partners(tunnel, query)) {
    // A request would wait for the partner's change. Nothing wakes a preview, so it precedes that change.
    if (setup.is_preview ? !partner->can_move() && !partner->is_moving() : !partner->is_idle()) {
      partner->has_waiting_partner = true;
    } else if (query.must_be_diverse(*partner->active)) {
      ids.push_back(partner->id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

std::optional<SelectedPath> PathSelector::select_partner_moves(const Tunnel& tunnel,
                                                               const Setup& setup) const {
  const bool preempts = setup.cursor.stage == SearchStage::kPreemptionWithPartnerMove;
  TunnelQuery query(ted_, tunnel, *setup.demand);
  const std::vector<TunnelId> ids = list_movable_partners(tunnel, setup, query);
  if (ids.empty()) {
    return std::nullopt;
  }
  add_diversity(query, tunnel, ids);
  apply_purpose(query, tunnel, setup);
  query.get().level = preempts ? AdmissionLevel::kPreempt : AdmissionLevel::kUnreservedOnly;
  if (setup.cursor.stage == SearchStage::kUndrainedPartnerMove) {
    query.get().allows_drained = query.get().allows_credited_drained = false;
  }
  std::vector<const Tunnel*> holders;
  std::vector<std::span<const EdgeIndex>> present_paths;
  for (const TunnelId id : ids) {
    present_paths.emplace_back(holders.emplace_back(table_.find(id))->active->edges);
  }
  std::optional<TunnelQuery> partner_query;
  const auto make_query = [&](std::size_t index) {
    Tunnel& partner = *table_.find(ids[index]);
    partner_query.emplace(ted_, partner, *partner.saved).exclude_risks(get_partner_risks(partner));
    PartnerQuery result{partner_query->get()};
    for (const Tunnel* other : ids.size() > 1 ? table_.find_partners(partner.id) : std::vector<Tunnel*>()) {
      if (const auto match = std::ranges::equal_range(ids, other->id); !match.empty()) {
        result.diverse_indexes.push_back(static_cast<std::size_t>(match.begin() - ids.begin()));
      }
    }
    return result;
  };
  const auto find_set = [&] {
    return find_diverse_set(ted_.get_finder(), ted_.get_bandwidth(), query.get(), present_paths, make_query);
  };
  std::optional<DiverseSet> set = find_set();
  // A victim could take a partner's new route, so the partners also move before a preemption.
  const bool must_precede_signaling = !set || preempts;
  // A request makes room only once. Any other setup waits until the TED shows its last displacement.
  if (must_precede_signaling && setup.displacement_time != kNever &&
      (setup.purpose == SetupPurpose::kRequest ||
       get_now() < setup.displacement_time + get_refusal_delay(settings_.timers))) {
    return std::nullopt;
  }
  if (!set) {
    if (tunnel.active) {
      holders.push_back(&tunnel);
    }
    const BandwidthView& bandwidth = ted_.get_bandwidth();
    bool needs_credit = false;
    for (const Credit& credit : make_joint_credits(holders, setup.demand->spec.priority)) {
      query.add_credit(credit);
      needs_credit |= bandwidth.get_free_mbps(credit.edge) < setup.demand->spec.bandwidth_mbps;
    }
    query.get().allows_credited_drained = false;
    set = needs_credit ? find_set() : std::nullopt;
  }
  if (!set || (set->partner_paths.empty() && !setup.is_preview)) {
    return std::nullopt;
  }
  SelectedPath path =
      make_selected(tunnel, setup, std::move(set->first.edges), get_reserve_mode(query.get().level));
  for (const auto& [index, partner_path] : set->partner_paths) {
    path.partner_moves.push_back({ids[index], ted_.make_route(partner_path.edges)});
  }
  path.must_precede_signaling = must_precede_signaling;
  return path;
}

bool PathSelector::is_permitted(PathQuery query, std::span<const EdgeIndex> edges) const {
  query.level = AdmissionLevel::kIgnoreBandwidth;
  return !check_path(ted_.get_bandwidth(), query, edges);
}

SelectedPath PathSelector::make_selected(const Tunnel& tunnel, const Setup& setup, EdgeList edges,
                                         ReserveMode admission) const {
  const bool is_head_end_routed =
      !setup.demand->spec.constraints.explicit_hops.empty() || table_.has_partner(tunnel.id, *setup.demand);
  // The losers of a race all choose the same next path, so on long paths few requests would win in time.
  const bool is_late_retry = setup.purpose == SetupPurpose::kRequest && setup.consecutive_failure_count > 0 &&
                             setup.preempt_from <= get_now();
  const bool allows_crankback = settings_.restoration.detours &&
                                (setup.purpose == SetupPurpose::kRestore || is_late_retry) &&
                                admission == ReserveMode::kUnreservedOnly && !is_head_end_routed &&
                                setup.search_from == TimePoint::min();
  return {std::move(edges), admission, is_head_end_routed, allows_crankback ? kCrankbackBudget : 0};
}

// Before catch-up, a loaded tunnel may never have been committed. Such a tunnel preempts nothing.
// A request searches before `preempt_from`, to learn how early it must query the owners.
bool PathSelector::may_preempt(const Tunnel& tunnel, const Setup& setup) const {
  return setup.demand->spec.priority < kLowestPriority &&
         (setup.purpose == SetupPurpose::kRequest || setup.preempt_from <= get_now()) &&
         (table_.is_publishing() || tunnel.revision <= table_.get_loaded_commit_index());
}

Selection PathSelector::skip_to_preemption(const Tunnel& tunnel, const Setup& setup) const {
  return SearchCursor{may_preempt(tunnel, setup) ? SearchStage::kPreemption : SearchStage::kExhausted};
}

}  // namespace pomona
