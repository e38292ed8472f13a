#include "core/tunnels/path_selector.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/paths/edge_filter.h"
#include "core/paths/failure_explanation.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

constexpr std::uint32_t kCrankbackBudget = 3;
constexpr std::uint32_t kMaxPartnerMoves = 2;
// An optional move must shorten the path by more than this, so equal paths never trade tunnels.
constexpr std::uint64_t kHysteresisPercent = 1;
// This long after a link went down or came up, others may still be coming up: link-up is damped by up to 3 s.
constexpr Duration kTopologySettlingTime = std::chrono::seconds(4);

bool is_optional(const Setup& setup) {
  return setup.cause == ChangeCause::kCongestion || setup.cause == ChangeCause::kReoptimization;
}

}  // namespace

PathSelector::PathSelector(Context& context, const RouterSettings& settings, TeDatabase& network,
                           TunnelTable& table)
    : context_(context), settings_(settings), network_(network), table_(table) {}

Selection PathSelector::select_path(const Tunnel& tunnel, const Setup& setup) const {
  const SearchStage stage = setup.cursor.stage;
  if (stage == SearchStage::kExhausted) {
    return NoPath{};
  }
  if (stage == SearchStage::kExplanation) {
    return explain_failure(tunnel, setup);
  }
  TunnelQuery query(network_, tunnel, *setup.demand);
  add_diversity(query, tunnel);
  apply_purpose(query, tunnel, setup);
  if (stage == SearchStage::kSuggestion) {
    EdgeList edges = network_.resolve_route(table_.get_own_id(), setup.suggested_route);
    query.get().allows_drained = false;
    if (is_permitted(query.get(), edges)) {
      return make_selected(tunnel, setup, std::move(edges), ReserveMode::kUnreservedOnly);
    }
    return SearchCursor{SearchStage::kUnreserved};
  }
  if (stage == SearchStage::kUnreserved) {
    return select_unreserved_path(tunnel, setup, query.get());
  }
  if (stage == SearchStage::kPartnerMove) {
    return select_partner_move(tunnel, setup, query);
  }
  query.get().level = AdmissionLevel::kPreempt;
  if (std::optional<Path> path = search_path(setup, query.get())) {
    return make_selected(tunnel, setup, std::move(path->edges), ReserveMode::kPreempt);
  }
  return SearchCursor{SearchStage::kExhausted};
}

Selection PathSelector::select_unreserved_path(const Tunnel& tunnel, const Setup& setup,
                                               const PathQuery& query) const {
  const ReserveMode admission =
      is_optional(setup) ? ReserveMode::kUncongestedOnly : ReserveMode::kUnreservedOnly;
  if (setup.cause == ChangeCause::kDiversity) {
    return NoPath{};  // Only the suggested route leaves the partner a diverse path.
  }
  if (std::optional<Path> path = search_path(setup, query)) {
    if (setup.cause == ChangeCause::kDrain &&
        network_.count_drained(path->edges) >= network_.count_drained(tunnel.active->edges)) {
      return NoPath{};
    }
    return make_selected(tunnel, setup, std::move(path->edges), admission);
  }
  const bool may_move_partner = setup.purpose != SetupPurpose::kMove && !query.diverse_links.empty() &&
                                setup.partner_move_count < kMaxPartnerMoves;
  return may_move_partner ? SearchCursor{SearchStage::kPartnerMove} : skip_to_preemption(setup);
}

bool PathSelector::is_permitted(const Tunnel& tunnel, const Lsp& lsp, std::optional<TunnelId> except) const {
  TunnelQuery query(network_, tunnel, *lsp.demand);
  const bool is_active = &lsp == tunnel.find_lsp(LspRole::kActive);
  for (const Tunnel* partner : find_partners(tunnel, query)) {
    partner->for_each_lsp([&](const Lsp& other, LspRole role) {
      // An attempt that is not diverse from an active LSP is the one to fail.
      if (partner->id != except && (!is_active || role == LspRole::kActive)) {
        query.require_diversity(other);
      }
    });
  }
  query.get().allows_drained = true;
  query.get().excluded_edges = {};  // The LSP itself may be newer evidence than a failure notice.
  return is_permitted(query.get(), lsp.edges);
}

bool PathSelector::can_never_fit(const Tunnel& tunnel, const Setup& setup) const {
  TunnelQuery query(network_, tunnel, *setup.demand);
  query.get().excluded_edges = {};
  return !can_ever_fit(network_.get_finder(), network_.get_bandwidth(), query.get()) &&
         !may_gain_path(query.get());
}

// A link that the database shows as down may already be up again. That is likely while the topology settles.
// A router that was cut off, or a link that the request needs, may return at any time: no record announces
// it.
bool PathSelector::may_gain_path(const PathQuery& query) const {
  const Graph& graph = network_.get_graph();
  const auto has_down_link = [&](const Node& node) {
    return std::ranges::any_of(node.out_edges,
                               [&](EdgeIndex edge) { return !graph.get_edge(edge).is_usable; });
  };
  if (std::ranges::none_of(graph.get_nodes(), has_down_link)) {
    return false;
  }
  return context_.now.monotonic < network_.get_last_link_change_time() + kTopologySettlingTime ||
         !can_ever_fit(network_.get_finder(), network_.get_bandwidth(),
                       {.source = query.source, .destination = query.destination}) ||
         may_fit_after_repairs(network_.get_bandwidth(), query);
}

Selection PathSelector::explain_failure(const Tunnel& tunnel, const Setup& setup) const {
  TunnelQuery query(network_, tunnel, *setup.demand);
  if (query.get().destination == kNoNode) {
    return Reason{ReasonCode::kUnreachable,
                  fmt::format("the database has no router {}", setup.demand->spec.tail_end)};
  }
  add_diversity(query, tunnel);
  query.get().level = AdmissionLevel::kPreempt;
  query.get().allows_drained = setup.allows_drained;
  ExplanationStep step =
      run_explanation_step(network_.get_finder(), network_.get_bandwidth(), query.get(), setup.cursor.index);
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
                                 std::optional<TunnelId> except) const {
  for (const Tunnel* partner : find_partners(tunnel, query)) {
    if (partner->id != except) {
      partner->for_each_lsp([&](const Lsp& lsp, LspRole /*role*/) { query.require_diversity(lsp); });
    }
  }
}

void PathSelector::apply_purpose(TunnelQuery& query, const Tunnel& tunnel, const Setup& setup) const {
  PathQuery& fields = query.get();
  query.exclude_edges(setup.refusing_edges);
  fields.allows_drained = setup.allows_drained;
  if (setup.purpose != SetupPurpose::kMove) {
    for (const Credit& credit : tunnel.released.get_credits(context_.now.monotonic)) {
      // A credit would admit the tunnel to a drained element that it has left.
      const Edge& edge = network_.get_graph().get_edge(credit.edge);
      if (edge.is_usable &&
          (setup.allows_drained || !is_drained(network_.get_graph(), edge, fields.destination))) {
        query.add_credit(credit);
      }
    }
    return;
  }
  const Lsp& active = *tunnel.active;
  for (std::size_t index = 0; index < active.route.size(); ++index) {
    if (std::ranges::count(setup.links_to_leave, active.route[index]) > 0) {
      query.exclude_edges(std::span(active.edges).subspan(index, 1));
    }
  }
  if (is_optional(setup)) {
    fields.level = AdmissionLevel::kUncongested;
    fields.leaves_congested_links = setup.cause == ChangeCause::kCongestion;
  }
  if (setup.cause == ChangeCause::kReoptimization) {
    const std::uint64_t metric = network_.measure_path(active.edges).metric;
    fields.max_metric = metric - 1 - metric * kHysteresisPercent / 100;
  }
}

std::optional<Path> PathSelector::search_path(const Setup& setup, PathQuery query) const {
  const auto find_path = [&] { return network_.get_finder().find_path(network_.get_bandwidth(), query); };
  if (network_.has_avoided_edges()) {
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
  TunnelQuery own_query(network_, tunnel, *setup.demand);
  add_diversity(own_query, tunnel, partner.id);
  TunnelQuery partner_query(network_, partner, partner_demand);
  add_diversity(partner_query, partner, tunnel.id);
  for (const AdmissionLevel level : {own_query.get().level, AdmissionLevel::kPreempt}) {
    own_query.get().level = partner_query.get().level = level;
    if (auto pair = find_diverse_pair(network_.get_finder(), network_.get_bandwidth(), own_query.get(),
                                      partner_query.get())) {
      return make_selected(
          tunnel, setup, std::move(pair->first.edges),
          level == AdmissionLevel::kPreempt ? ReserveMode::kPreempt : ReserveMode::kUnreservedOnly);
    }
  }
  return Reason{
      ReasonCode::kDiversity,
      fmt::format("{} and {} have no two paths that share no link and no SRLG", tunnel.name, partner.name)};
}

Selection PathSelector::select_partner_move(const Tunnel& tunnel, const Setup& setup,
                                            const TunnelQuery& query) const {
  const std::vector<TunnelId> partners = query.list_blocking_partners();
  if (setup.cursor.index >= partners.size()) {
    return skip_to_preemption(setup);
  }
  const SearchCursor next_partner{SearchStage::kPartnerMove, setup.cursor.index + 1};
  const Tunnel& partner = *table_.find(partners[setup.cursor.index]);
  if (!partner.is_idle()) {
    return next_partner;
  }
  TunnelQuery own_query(network_, tunnel, *setup.demand);
  add_diversity(own_query, tunnel, partner.id);
  apply_purpose(own_query, tunnel, setup);
  TunnelQuery partner_query(network_, partner, *partner.saved);
  add_diversity(partner_query, partner);
  auto pair = find_diverse_pair(network_.get_finder(), network_.get_bandwidth(), own_query.get(),
                                partner_query.get());
  if (!pair || pair->second.edges == partner.active->edges) {
    return next_partner;
  }
  SelectedPath path =
      make_selected(tunnel, setup, std::move(pair->first.edges), ReserveMode::kUnreservedOnly);
  path.partner_move = {partner.id, network_.make_route(pair->second.edges)};
  return path;
}

bool PathSelector::is_permitted(PathQuery query, std::span<const EdgeIndex> edges) const {
  query.level = AdmissionLevel::kIgnoreBandwidth;
  return !check_path(network_.get_bandwidth(), query, edges);
}

SelectedPath PathSelector::make_selected(const Tunnel& tunnel, const Setup& setup, EdgeList edges,
                                         ReserveMode admission) const {
  const bool is_head_end_routed = !setup.demand->spec.constraints.explicit_hops.empty() ||
                                  !table_.find_partners(tunnel.id, setup.demand->diverse_from).empty();
  const bool allows_crankback = settings_.restoration.detours && setup.purpose == SetupPurpose::kRestore &&
                                admission == ReserveMode::kUnreservedOnly && !is_head_end_routed &&
                                setup.search_from == TimePoint::min();
  return {std::move(edges), admission, is_head_end_routed, allows_crankback ? kCrankbackBudget : 0};
}

// Tunnels from the own disk may never have been committed, so they preempt nothing before catch-up.
bool PathSelector::may_preempt(const Setup& setup) const {
  return setup.demand->spec.priority < kLowestPriority && setup.preempt_from <= context_.now.monotonic &&
         table_.is_publishing();
}

Selection PathSelector::skip_to_preemption(const Setup& setup) const {
  return SearchCursor{may_preempt(setup) ? SearchStage::kPreemption : SearchStage::kExhausted};
}

}  // namespace pomona
