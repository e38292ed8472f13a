#include "core/tunnels/path_selector.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/paths/edge_filter.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/obstacles.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

constexpr std::uint32_t kDetourBudget = 3;
constexpr std::size_t kMinRacingRefusals = 2;
constexpr std::uint32_t kMaxPartnerMoves = 2;
// The obstacles of each partner cost several visits of the graph, all in one step.
constexpr std::size_t kMaxConfirmedPartners = 8;

// Whether other setups keep taking the bandwidth that `setup` counts on. One refusal may be an old record's.
// Mandatory moves keep the least metric, on which the predictions of drains and reloads rest.
// During contention a restoration races at once. Requests that did so would take the wide links which large
// repairs still need. See journal/full-cuts.md.
bool is_racing(const Setup& setup, const TeDatabase& ted) {
  if (setup.is_move()) {
    return setup.kind == SetupKind::kReoptimization && setup.full_edges.size() >= kMinRacingRefusals;
  }
  return setup.full_edges.size() >= kMinRacingRefusals || (ted.has_contention() && setup.is_restoration());
}

bool may_move_partners(const Setup& setup, const PathQuery& query) {
  return setup.get_policy().may_move_partners && !query.diverse_links.empty() &&
         setup.round.partner_move_count < kMaxPartnerMoves;
}

}  // namespace

Selection PathSelector::select_path(const Setup& setup, SearchCursor cursor) const {
  switch (cursor.stage) {
    case SearchStage::kSuggestion:
      return needs_pair(setup) ? SearchCursor{SearchStage::kUnreserved} : select_suggested_path(setup);
    case SearchStage::kUnreserved:
      return select_unreserved_path(setup, /*accepts_drained=*/cursor.index > 0);
    case SearchStage::kUndrainedPartnerMove:
      return select_partner_moves(setup, cursor, {SearchStage::kUnreserved, 1});
    case SearchStage::kPartnerMove:
      return select_partner_moves(setup, cursor, skip_to_preemption(setup));
    case SearchStage::kPreemption:
      return select_preempting_path(setup);
    case SearchStage::kPreemptionWithPartnerMove:
      return select_partner_moves(setup, cursor, {SearchStage::kExhausted});
    case SearchStage::kExplanation:
      return explain_failure(setup, cursor.index);
    case SearchStage::kExhausted:
      break;
  }
  return NoPath{};
}

bool PathSelector::has_path(const Setup& setup) const {
  Selection selection = SearchCursor{};
  while (const auto* cursor = std::get_if<SearchCursor>(&selection)) {
    selection = select_path(setup, *cursor);
  }
  return std::holds_alternative<SelectedPath>(selection);
}

Selection PathSelector::select_suggested_path(const Setup& setup) const {
  const bool keeps_path = setup.route_source == RouteSource::kActiveLsp;
  EdgeList edges =
      ted_.resolve_route(table_.get_own_id(), keeps_path && setup.tunnel->active ? setup.tunnel->active->route
                                                                                 : setup.suggested_route);
  TunnelQuery query(*this, setup,
                    setup.swap_lsp ? std::span(&setup.swap_lsp->tunnel, 1) : std::span<const TunnelId>());
  query.level = AdmissionLevel::kIgnoreBandwidth;
  query.allows_drained = setup.get_policy().drain_use == DrainUse::kSavedPath && !keeps_path;
  const bool is_standby = setup.is_move() && setup.moves_standby;
  const bool moves_pair = setup.is_move() && !setup.suggested_standby_route.empty();
  EdgeList standby_edges =
      moves_pair ? ted_.resolve_route(table_.get_own_id(), setup.suggested_standby_route) : EdgeList();
  if (check_path(ted_.get_bandwidth(), query, edges) ||
      (moves_pair && check_path(ted_.get_bandwidth(), query, standby_edges)) ||
      (is_standby &&
       assess_diversity(ted_.get_graph(), setup.tunnel->active->edges, edges) != Diversity::kNode)) {
    return SearchCursor{SearchStage::kUnreserved};
  }
  // Only the link owners can keep the LSPs that give way from congesting a link together.
  const bool gives_way =
      setup.kind == SetupKind::kRecoveryMove && (!is_standby || setup.tunnel->find_standby() != nullptr);
  SelectedPath path = make_selected(
      setup, std::move(edges), gives_way ? AdmissionLevel::kUncongested : AdmissionLevel::kUnreservedOnly);
  path.is_standby = is_standby;
  path.standby_edges = std::move(standby_edges);
  // A detour from a last path would take the bandwidth of others that the hold-down protects.
  if (setup.kind == SetupKind::kStart || (setup.is_restoration() && setup.has_waited())) {
    path.detour_budget = 0;
  }
  return path;
}

Selection PathSelector::select_unreserved_path(const Setup& setup, bool accepts_drained) const {
  if (needs_pair(setup)) {
    if (std::optional<SelectedPath> pair = select_pair(setup, AdmissionLevel::kUnreservedOnly)) {
      return std::move(*pair);
    }
    if (setup.is_request() && may_move_partners(setup, TunnelQuery(*this, setup))) {
      return SearchCursor{SearchStage::kPartnerMove};
    }
    // Only the traffic's need to leave its path outranks the standby.
    if (setup.is_request() || setup.moves_standby ||
        (setup.kind != SetupKind::kDrainMove &&
         setup.get_policy().failure_action == FailureAction::kKeepPath)) {
      return skip_to_preemption(setup);
    }
  }
  const TunnelQuery query(*this, setup);
  if (setup.get_policy().admission == PathAdmission::kSuggestion) {
    return NoPath{};
  }
  std::optional<Path> path = setup.kind == SetupKind::kReoptimization
                                 ? search_node_diverse_path(*setup.tunnel, query.level)
                                 : std::nullopt;
  path = path ? std::move(path) : search_path(setup, query);
  if (!path) {
    return may_move_partners(setup, query) ? SearchCursor{SearchStage::kPartnerMove}
                                           : skip_to_preemption(setup);
  }
  if (setup.get_policy().drain_use == DrainUse::kFewerDrains &&
      ted_.count_drained(path->edges) >= ted_.count_drained(setup.tunnel->active->edges)) {
    return NoPath{};
  }
  if (path->is_drained && query.allows_drained && !accepts_drained && may_move_partners(setup, query)) {
    return SearchCursor{SearchStage::kUndrainedPartnerMove};
  }
  return make_selected(setup, std::move(path->edges), query.level);
}

std::optional<Path> PathSelector::search_node_diverse_path(const Tunnel& tunnel, AdmissionLevel level) const {
  if (!table_.has_partner(tunnel.id, *tunnel.saved)) {
    return std::nullopt;
  }
  TunnelQuery query(*this, tunnel, *tunnel.saved);
  query.add_diversity();
  query.require_node_diversity();
  query.level = level;
  query.honors_avoided = true;
  return query.shares_partner_router() ? ted_.get_finder().find_path(ted_.get_bandwidth(), query)
                                       : std::nullopt;
}

// Before catch-up, a loaded tunnel may never have been committed. Such a tunnel preempts nothing.
// A request searches before `preempt_from`, to learn how early it must query the owners.
SearchCursor PathSelector::skip_to_preemption(const Setup& setup) const {
  const bool may_preempt =
      setup.get_policy().admission == PathAdmission::kPreempt && !setup.requires_free_path &&
      setup.demand->spec.priority < kLowestPriority &&
      (setup.is_request() || setup.preempt_from <= get_now()) &&
      (table_.is_publishing() || setup.tunnel->revision <= table_.get_loaded_commit_index());
  return {may_preempt ? SearchStage::kPreemption : SearchStage::kExhausted};
}

Selection PathSelector::select_preempting_path(const Setup& setup) const {
  TunnelQuery query(*this, setup);
  const SearchCursor next_cursor{may_move_partners(setup, query) ? SearchStage::kPreemptionWithPartnerMove
                                                                 : SearchStage::kExhausted};
  if (needs_pair(setup)) {
    std::optional<SelectedPath> pair = select_pair(setup, AdmissionLevel::kPreempt);
    return pair ? Selection(std::move(*pair)) : next_cursor;
  }
  query.level = AdmissionLevel::kPreempt;
  // The pending bandwidth spreads concurrent setups over the links. A restoration can wait for their answers.
  query.ignores_pending = false;
  std::optional<Path> path = search_path(setup, query);
  if (!path && setup.round.ignores_pending && setup.is_request()) {
    query.ignores_pending = true;
    path = search_path(setup, query);
  }
  if (path) {
    return make_selected(setup, std::move(path->edges), query.level);
  }
  return next_cursor;
}

// The second step of a stage, with cursor.index 1, searches for a swap.
Selection PathSelector::select_partner_moves(const Setup& setup, SearchCursor cursor,
                                             SearchCursor next_cursor) const {
  const std::vector<TunnelId> ids = list_movable_partners(setup);
  if (ids.empty()) {
    return next_cursor;
  }
  TunnelQuery query(*this, setup, ids);
  const bool preempts = cursor.stage == SearchStage::kPreemptionWithPartnerMove;
  query.level = preempts ? AdmissionLevel::kPreempt : AdmissionLevel::kUnreservedOnly;
  if (cursor.stage == SearchStage::kUndrainedPartnerMove) {
    query.allows_drained = query.allows_credited_drained = false;
  }
  const bool swaps = cursor.index > 0;
  if (!swaps && setup.tunnel->active && !requests_pair(setup)) {
    next_cursor = {cursor.stage, 1};
  }
  std::optional<DiverseSet> set =
      swaps ? search_swap(setup, query, ids) : search_diverse_set(setup, query, ids);
  // A victim could take a partner's new route, so the partners also move before a preemption.
  const PartnerOrder order = swaps                                         ? PartnerOrder::kSwap
                             : !set || preempts || set->follower_count > 0 ? PartnerOrder::kBeforePath
                                                                           : PartnerOrder::kAfterResv;
  // A request displaces its partners only once. Any other setup waits until the TED shows the last time.
  if (order == PartnerOrder::kBeforePath && setup.displacement_time != kNever &&
      (setup.is_request() || get_now() < get_next_displacement_time(setup))) {
    return next_cursor;
  }
  if (!set && !swaps) {
    bool needs_credit = false;
    for (const Credit& credit : make_holder_credits(setup, ids)) {
      query.add_credit(credit);
      needs_credit |= ted_.get_bandwidth().get_free_mbps(credit.edge) < query.bandwidth_mbps;
    }
    query.allows_credited_drained = false;
    set = needs_credit ? search_diverse_set(setup, query, ids) : std::nullopt;
  }
  if (!set || (set->partner_paths.empty() && !setup.is_preview)) {
    return next_cursor;
  }
  SelectedPath path = make_selected(setup, std::move(set->first.edges), query.level);
  // The next selection moves the followers.
  set->partner_paths.resize(set->partner_paths.size() - set->follower_count);
  for (const auto& [index, partner_path] : set->partner_paths) {
    path.partner_moves.push_back({ids[index], ted_.make_route(partner_path.edges)});
  }
  path.partner_order = order;
  path.standby_edges = set->standby ? std::move(set->standby->edges) : EdgeList();
  return path;
}

std::vector<Credit> PathSelector::make_holder_credits(const Setup& setup,
                                                      std::span<const TunnelId> partners) const {
  std::vector<const Tunnel*> holders(partners.size() + (setup.tunnel->active ? 1 : 0), setup.tunnel);
  std::ranges::transform(partners, holders.begin(), [this](TunnelId id) { return table_.find(id); });
  return make_joint_credits(holders, setup.demand->spec.priority);
}

std::string PathSelector::explain_impossible_swap(const Setup& setup) const {
  const std::vector<TunnelId> ids = list_movable_partners(setup);
  if (ids.empty()) {
    return {};
  }
  const Tunnel* tunnel = setup.tunnel;
  TunnelQuery query(*this, setup, ids);
  query.level = AdmissionLevel::kPreempt;
  if (search_swap(setup, query, ids)) {
    return {};
  }
  for (const Credit& credit : make_holder_credits(setup, ids)) {
    query.add_credit(credit);
  }
  query.allows_credited_drained = false;
  const std::optional<DiverseSet> set =
      search_diverse_set(setup, query, ids)
          ? std::nullopt
          : search_swap(setup, query, ids, make_joint_credits({&tunnel, 1}, kLowestPriority));
  return set && !set->partner_paths.empty()
             ? describe_impossible_swap(table_.find(ids[set->partner_paths.front().first])->name)
             : std::string();
}

std::vector<TunnelId> PathSelector::list_movable_partners(const Setup& setup) const {
  std::vector<TunnelId> ids;
  for (const Tunnel* partner : TunnelQuery(*this, *setup.tunnel, *setup.demand).find_partners()) {
    // A request would wait for the partner's change. Nothing wakes a preview, so it precedes that change.
    const bool is_movable =
        setup.is_preview ? partner->can_move() || partner->is_moving() : partner->is_idle();
    if (is_movable && !partner->is_protected() &&
        must_be_diverse(*setup.tunnel, *setup.demand, *partner->active)) {
      ids.push_back(partner->id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

std::optional<DiverseSet> PathSelector::search_diverse_set(const Setup& setup, const PathQuery& query,
                                                           std::span<const TunnelId> partners) const {
  return search_partner_paths(setup, query, partners, /*may_follow=*/true,
                              [this](Tunnel& partner, TunnelQuery& partner_query) {
                                partner_query.exclude_risks(diversity_.get_partner_risks(partner));
                              });
}

std::optional<DiverseSet> PathSelector::search_swap(const Setup& setup, const PathQuery& query,
                                                    std::span<const TunnelId> partners,
                                                    std::span<const Credit> credits) const {
  absl::flat_hash_map<TunnelId, Risks> risks;  // A partner may have thousands of partners itself.
  return search_partner_paths(setup, query, partners, /*may_follow=*/false,
                              [&](const Tunnel& partner, TunnelQuery& partner_query) {
                                if (const auto [entry, is_new] = risks.try_emplace(partner.id); is_new) {
                                  partner_query.add_diversity({&setup.tunnel->id, 1});
                                  if (const Lsp* standby = setup.tunnel->find_standby();
                                      standby != nullptr && setup.demand->is_protected()) {
                                    partner_query.require_diversity(*standby);
                                  }
                                  entry->second = partner_query.get_risks();
                                } else {
                                  partner_query.exclude_risks(entry->second);
                                }
                                for (const Credit& credit : credits) {
                                  partner_query.add_credit(credit);
                                  partner_query.allows_credited_drained = false;
                                }
                              });
}

std::optional<DiverseSet> PathSelector::search_partner_paths(
    const Setup& setup, const PathQuery& query, std::span<const TunnelId> partners, bool may_follow,
    const std::function<void(Tunnel&, TunnelQuery&)>& complete_query) const {
  std::vector<std::span<const EdgeIndex>> present_paths(partners.size());
  std::ranges::transform(partners, present_paths.begin(), [this](TunnelId id) {
    return std::span<const EdgeIndex>(table_.find(id)->active->edges);
  });
  std::vector<Diversity> diversities(partners.size());
  std::ranges::transform(partners, diversities.begin(), [&](TunnelId id) {
    return get_required_diversity(*setup.tunnel, *setup.demand, *table_.find(id)->active);
  });
  std::optional<TunnelQuery> partner_query;
  return (requests_pair(setup) ? find_protected_diverse_set : find_diverse_set)(
      ted_.get_finder(), ted_.get_bandwidth(), query, present_paths,
      [&](std::size_t index) {
        Tunnel& partner = *table_.find(partners[index]);
        complete_query(
            partner, partner_query.emplace(static_cast<const HeadEndPart&>(*this), partner, *partner.saved));
        PartnerQuery result{.query = *partner_query, .may_follow = may_follow};
        for (const Tunnel* other :
             partners.size() > 1 ? table_.find_partners(partner.id) : std::vector<Tunnel*>()) {
          if (const auto match = std::ranges::equal_range(partners, other->id); !match.empty()) {
            result.diverse_indexes.push_back(static_cast<std::size_t>(match.begin() - partners.begin()));
            if (get_required_diversity(partner, *partner.saved, *other->active) == Diversity::kNode) {
              result.node_diverse_indexes.push_back(result.diverse_indexes.back());
            }
          }
        }
        return result;
      },
      diversities);
}

Selection PathSelector::select_paired_path(const Setup& setup, const Tunnel& partner,
                                           const Demand& partner_demand, Diversity diversity) const {
  TunnelQuery own_query(*this, *setup.tunnel, *setup.demand);
  own_query.add_diversity({&partner.id, 1});
  TunnelQuery partner_query(*this, partner, partner_demand);
  partner_query.add_diversity({&setup.tunnel->id, 1});
  own_query.allows_drained = partner_query.allows_drained = setup.allows_drained();
  // The partner may preempt in its own request, and not in its move.
  PathQuery first_query = static_cast<const PathQuery&>(partner_query);
  first_query.level = AdmissionLevel::kPreempt;
  for (const Path first_path = search_path(setup, first_query).value_or(Path());
       const EdgeIndex edge : first_path.edges) {
    partner_query.add_credit({edge, partner_demand.spec.bandwidth_mbps});
  }
  for (const AdmissionLevel level : {AdmissionLevel::kUnreservedOnly, AdmissionLevel::kPreempt}) {
    own_query.level = level;
    if (auto pair =
            find_diverse_pair(ted_.get_finder(), ted_.get_bandwidth(), own_query, partner_query, diversity)) {
      return make_selected(setup, std::move(pair->first.edges), level);
    }
  }
  return Reason{
      ReasonCode::kDiversity,
      fmt::format("{} and {} have no two paths that share no link{}", setup.tunnel->name, partner.name,
                  diversity == Diversity::kNode ? ", SRLG or transit router" : " and no SRLG")};
}

Selection PathSelector::explain_failure(const Setup& setup, std::size_t step_index) const {
  TunnelQuery query(*this, *setup.tunnel, *setup.demand);
  if (query.destination == kNoNode) {
    return Reason{ReasonCode::kUnreachable,
                  fmt::format("the database has no router {}", setup.demand->spec.tail_end)};
  }
  query.add_diversity();
  query.level = setup.requires_free_path ? AdmissionLevel::kUnreservedOnly : AdmissionLevel::kPreempt;
  query.allows_drained = setup.allows_drained();
  query.ignores_pending = setup.round.ignores_pending;
  if (requests_pair(setup)) {
    return explain_missing_pair(ted_.get_finder(), ted_.get_bandwidth(), query, get_srlg_name_);
  }
  ExplanationStep step = run_explanation_step(ted_.get_finder(), ted_.get_bandwidth(), query, step_index);
  if (step.reason && setup.tunnel->active) {
    step.reason->message += explain_impossible_swap(setup);
  }
  return step.reason ? Selection(std::move(*step.reason))
                     : SearchCursor{SearchStage::kExplanation, step.next_index};
}

std::optional<Path> PathSelector::search_path(const Setup& setup, PathQuery query) const {
  if (settings_.restoration.feedback && is_racing(setup, ted_)) {
    query.spread_seed = to_integer(setup.tunnel->id) + setup.trace.attempt_count;
  }
  if (ted_.has_avoided_edges()) {
    PathQuery avoiding = query;
    avoiding.honors_avoided = true;
    if (auto path = ted_.get_finder().find_path(ted_.get_bandwidth(), avoiding);
        path || setup.is_optional()) {
      return path;
    }
  }
  return ted_.get_finder().find_path(ted_.get_bandwidth(), query);
}

SelectedPath PathSelector::make_selected(const Setup& setup, EdgeList edges, AdmissionLevel level) const {
  const ReserveMode admission = level == AdmissionLevel::kPreempt       ? ReserveMode::kPreempt
                                : level == AdmissionLevel::kUncongested ? ReserveMode::kUncongestedOnly
                                                                        : ReserveMode::kUnreservedOnly;
  const bool is_head_end_routed = !setup.demand->spec.constraints.explicit_hops.empty() ||
                                  setup.demand->is_protected() ||
                                  table_.has_partner(setup.tunnel->id, *setup.demand);
  const DetourUse use = setup.get_policy().detour_use;
  const bool is_late_retry =
      is_racing(setup, ted_) || (setup.round.failure_count > 0 && setup.preempt_from <= get_now());
  // A detour may break a constraint that only the head-end knows. That costs the attempt, as its refusal
  // would.
  const bool allows_detours = ((use == DetourUse::kDetour && !is_head_end_routed) ||
                               (use == DetourUse::kLateRetry && is_late_retry)) &&
                              settings_.restoration.detours && admission == ReserveMode::kUnreservedOnly &&
                              (setup.search_from == TimePoint::min() || ted_.has_contention());
  return {std::move(edges), admission, is_head_end_routed, allows_detours ? kDetourBudget : 0};
}

bool PathSelector::is_permitted(const Tunnel& tunnel, const Lsp& lsp,
                                std::span<const TunnelId> ignored) const {
  if (!table_.has_partner(tunnel.id, *lsp.demand)) {
    PathQuery query = make_path_query(ted_, *lsp.demand);
    return may_keep_lsp(query, lsp);
  }
  TunnelQuery query(*this, tunnel, *lsp.demand);
  query.add_diversity_of_lsp(lsp, ignored);
  return may_keep_lsp(query, lsp);
}

bool PathSelector::meets_own_constraints(const Tunnel& tunnel) const {
  const Demand& demand = *tunnel.active->demand;
  TunnelQuery query(*this, tunnel, demand);
  if (const Tunnel* partner = demand.diverse_from ? table_.find(*demand.diverse_from) : nullptr;
      partner != nullptr && partner->active) {
    query.require_diversity(*partner->active);
  }
  return may_keep_lsp(query, *tunnel.active);
}

bool PathSelector::may_keep_lsp(PathQuery& query, const Lsp& lsp) const {
  query.level = AdmissionLevel::kIgnoreBandwidth;
  query.allows_drained = true;
  query.excluded_edges = {};  // The LSP itself may be newer evidence than a failure notice.
  return !check_path(BandwidthView(ted_.get_graph()), query, lsp.edges);
}

bool PathSelector::fits_empty_network(const PathQuery& query) const {
  return can_ever_fit(ted_.get_finder(), ted_.get_bandwidth(), query);
}

bool PathSelector::has_shorter_path(const Tunnel& tunnel, std::uint32_t gain_percent) const {
  if (tunnel.standby && tunnel.standby->is_pinned) {
    return false;
  }
  if (tunnel.find_standby() != nullptr) {
    return has_shorter_pair(tunnel);
  }
  TunnelQuery query(*this, tunnel, *tunnel.saved);
  query.add_diversity();
  query.excluded_edges = {};
  query.require_shorter_path(gain_percent);
  return fits_empty_network(query) || search_node_diverse_path(tunnel, AdmissionLevel::kEmptyNetwork);
}

bool PathSelector::may_have_shorter_path(const Tunnel& tunnel) const {
  return !tunnel.active || tunnel.find_standby() != nullptr || table_.has_partner(tunnel.id, *tunnel.saved) ||
         ted_.get_finder().get_least_metric(ted_.get_graph().find_node(tunnel.saved->tail_end)) <=
             compute_shorter_metric(ted_.measure_path(tunnel.active->edges).metric, kMinGainPercent);
}

// Under a bound, the links that lack bandwidth may not separate the ends. Then only some are queried.
bool PathSelector::is_behind_full_cut(const Setup& setup, AdmissionLevel level) const {
  if (table_.has_partner(setup.tunnel->id, *setup.demand) || !can_fit_without_partners(setup)) {
    return false;
  }
  TunnelQuery query(*this, setup);
  const bool is_pair = needs_pair(setup);
  if (is_pair) {
    query.level = level;
    query.exclude_risks(find_unavoidable_risk(ted_.get_finder(), ted_.get_bandwidth(), query));
    if (!fits_empty_network(query)) {
      return false;
    }
  }
  ResolvedConstraints constraints = get_constraints(query);
  if (!is_pair && !constraints.max_delay && !constraints.max_hops) {
    return constraints.explicit_hops.empty();
  }
  constraints.max_delay.reset();
  constraints.max_hops.reset();
  query.constraints = &constraints;
  query.level = level;
  return constraints.explicit_hops.empty() && !ted_.get_finder().find_path(ted_.get_bandwidth(), query);
}

bool PathSelector::can_never_fit(const Setup& setup) const {
  TunnelQuery query(*this, *setup.tunnel, *setup.demand);
  query.excluded_edges = {};
  // A lower delay may be on its way from any router, so no owner can confirm that a path is too long.
  ResolvedConstraints constraints = get_constraints(query);
  constraints.max_delay.reset();
  query.constraints = &constraints;
  query.limits_path_length = false;
  if (needs_pair(setup) ? pair_fits_empty_network(query) : fits_empty_network(query)) {
    return false;
  }
  const Graph& graph = ted_.get_graph();
  const auto has_down_link = [&](const Node& node) {
    return std::ranges::any_of(node.out_edges,
                               [&](EdgeIndex edge) { return !graph.get_edge(edge).is_usable; });
  };
  // A down link is likely to return while the topology settles. A router that was cut off, or a link that the
  // request needs, may return at any time.
  return std::ranges::none_of(graph.get_nodes(), has_down_link) ||
         (get_now() >= ted_.get_last_link_change_time() + kTopologySettlingTime &&
          fits_empty_network({.source = query.source, .destination = query.destination}) &&
          !may_fit_after_repairs(ted_.get_bandwidth(), query));
}

std::vector<EdgeIndex> PathSelector::list_unconfirmed_edges(const Setup& setup,
                                                            LedgerQueryReason query_reason) const {
  TunnelQuery query(*this, setup);
  if (query_reason == LedgerQueryReason::kRefusal && !setup.requires_free_path) {
    query.level = AdmissionLevel::kPreempt;
  } else if (query_reason == LedgerQueryReason::kDrainedPath) {
    query.allows_drained = query.allows_credited_drained = false;
  }
  if (requests_pair(setup)) {
    // The obstacles of a pair are those of the paths around the element that all others have.
    query.exclude_risks(find_unavoidable_risk(ted_.get_finder(), ted_.get_bandwidth(), query));
  }
  std::vector<EdgeIndex> edges = list_unconfirmed_obstacles(ted_, query, query_reason, setup);
  // A link may be too full only for a partner that could move out of the way.
  std::size_t partner_count = 0;
  for (const Tunnel* partner :
       may_move_partners(setup, query) ? query.find_partners() : std::vector<Tunnel*>()) {
    if (partner->active && must_be_diverse(*setup.tunnel, *setup.demand, *partner->active) &&
        partner_count++ < kMaxConfirmedPartners) {
      TunnelQuery partner_query(*this, *partner, *partner->saved);
      partner_query.ignores_pending = setup.round.ignores_pending;
      std::ranges::copy(list_unconfirmed_obstacles(ted_, partner_query, LedgerQueryReason::kOutage, setup),
                        std::back_inserter(edges));
    }
  }
  return edges;
}

}  // namespace pomona
