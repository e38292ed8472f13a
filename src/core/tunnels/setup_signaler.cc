#include "core/tunnels/setup_signaler.h"

#include <fmt/core.h>

#include <ranges>

#include "core/paths/edge_filter.h"

namespace pomona {
namespace {

// No message is lost while its adjacencies live, so a setup without an answer is either a claim whose victims
// do not leave, or is slowed by late routers. A retry would then add to their load, and take just as long.
constexpr Duration kClaimTimeout = std::chrono::seconds(2);  // For each link with victims.
constexpr Duration kDelayCheckInterval = std::chrono::seconds(6);

bool is_preempting(const Setup& setup) {
  const auto* state = std::get_if<setup_state::Signaling>(&setup.state);
  return state != nullptr && state->admission == ReserveMode::kPreempt;
}

bool may_be_victim(const Tunnel& tunnel, EdgeIndex edge) {
  return tunnel.active && tunnel.active->demand->spec.priority > 0 &&
         std::ranges::count(tunnel.active->edges, edge) > 0;
}

bool delays_restoration(const Setup& move, const TunnelTable& table) {
  return move.kind == SetupKind::kPartnerMove &&
         std::ranges::any_of(table.find_partners(move.tunnel->id), [](const Tunnel* partner) {
           return partner->reroute && partner->reroute->is_restoration();
         });
}

}  // namespace

absl::InlinedVector<Lsp*, 2> SetupSignaler::list_lsps(Setup& setup) {
  if (const std::unique_ptr<Standby>& standby = setup.tunnel->standby;
      standby && standby->get_reserved_lsp(setup)) {
    return {&*standby->get_reserved_lsp(setup), &*setup.lsp};
  }
  return {&*setup.lsp};
}

Lsp& SetupSignaler::get_lsp(Setup& setup, LspId id) {
  return setup.lsp->id == id ? *setup.lsp : *list_lsps(setup).front();
}

Lsp SetupSignaler::make_lsp(const Setup& setup, const SelectedPath& path, const EdgeList& edges) {
  return {.id = {setup.tunnel->id, ++last_lsp_id_},
          .demand = setup.demand,
          .edges = edges,
          .route = ted_.make_route(edges),
          .is_repairable = !path.is_head_end_routed,
          .delay_digest = ted_.compute_delay_digest(edges),
          .is_swap = path.partner_order == PartnerOrder::kSwap};
}

void SetupSignaler::send_path(Setup& setup, SelectedPath path) {
  Tunnel& tunnel = *setup.tunnel;
  const Duration delay =
      std::max(ted_.measure_path(path.edges).delay, ted_.measure_path(path.standby_edges).delay);
  const TimePoint timer = get_now() + 2 * delay + get_timeout(setup, path);
  // An own link needs no estimate, and a link shared with another own LSP takes little or nothing more.
  EdgeList pending_edges(path.edges.begin() + 1, path.edges.end());
  std::ranges::copy(path.standby_edges | std::views::drop(1), std::back_inserter(pending_edges));
  tunnel.for_each_lsp([&](const Lsp& own, LspRole /*role*/) {
    const auto is_shared = [&](EdgeIndex edge) { return std::ranges::count(own.edges, edge) > 0; };
    pending_edges.erase(std::ranges::remove_if(pending_edges, is_shared).begin(), pending_edges.end());
  });
  pending_edge_count_ += pending_edges.size();
  ted_.add_pending(pending_edges, setup.demand->spec.bandwidth_mbps);

  if (!path.standby_edges.empty()) {
    tunnel.get_or_add_standby().get_reserved_lsp(setup) = make_lsp(setup, path, path.standby_edges);
  }
  setup.lsp = make_lsp(setup, path, path.edges);
  setup.signals_standby = path.is_standby;
  ++attempt_count_;
  setup.unanswered_preemption_count += path.admission == ReserveMode::kPreempt ? 1 : 0;
  setup.trace.queueing = setup.trace.attempt_count++ == 0 ? get_now() - setup.started : setup.trace.queueing;
  setup.trace.used_plan =
      setup.route_source == RouteSource::kPlan && setup.lsp->route == setup.suggested_route;
  setup.last_attempt = get_now();
  setup.has_tried_suggestion |= !setup.needs_search;
  setup.partner_moves = std::move(path.partner_moves);
  setup.round.partner_move_count += setup.partner_moves.empty() ? 0 : 1;
  table_.update_edge_index(tunnel);
  diversity_.handle_lsp_added(tunnel);
  const auto lsps = list_lsps(setup);
  queue_.set_state(setup, setup_state::Signaling{path.admission, std::move(pending_edges), lsps.size()},
                   timer);
  for (const Lsp* lsp : lsps) {
    PathMessage message = make_path_message(setup, path, *lsp);
    if (lsps.size() > 1) {
      message.sibling_lsp_id = (lsp == lsps.front() ? lsps.back() : lsps.front())->id.lsp_id;
    }
    signaling_.start_setup(std::move(message));
  }
  if (setup.lsp->is_swap) {
    diversity_.start_swap(setup);
  }
}

// At worst, a Resv waits for the victims of one link after the other. After a timeout, the TED may have
// missed such links.
Duration SetupSignaler::get_timeout(const Setup& setup, const SelectedPath& path) const {
  if (path.admission != ReserveMode::kPreempt) {
    return kDelayCheckInterval;
  }
  const BandwidthView& bandwidth = ted_.get_bandwidth();
  const auto claim_count = std::ranges::count_if(path.list_all_edges(), [&](EdgeIndex edge) {
    return setup.has_timed_out || bandwidth.get_free_mbps(edge) < setup.demand->spec.bandwidth_mbps;
  });
  return kClaimTimeout * std::max<Duration::rep>(claim_count, 1) + context_.overload.get_timeout_grace();
}

PathMessage SetupSignaler::make_path_message(const Setup& setup, const SelectedPath& path,
                                             const Lsp& lsp) const {
  const DrainUse drain_use = setup.get_policy().drain_use;
  const std::uint32_t failure_count = setup.round.failure_count;
  PathMessage message{
      .lsp = lsp.id,
      .name = {settings_.name, setup.tunnel->name},
      .head_end = table_.get_own_id(),
      .tail_end = setup.demand->tail_end,
      .bandwidth_mbps = setup.demand->spec.bandwidth_mbps,
      .priority = setup.demand->spec.priority,
      .admission = path.admission,
      .is_head_end_routed = path.is_head_end_routed,
      .refuses_drained = drain_use == DrainUse::kLastAttempt
                             ? failure_count < kMaxImmediateRetries
                             : drain_use == DrainUse::kNoDrains || drain_use == DrainUse::kFewerDrains,
      // Waiting at a full link costs up to a round trip, and holds the links before it. So only a request's
      // first attempt waits, and a setup that has no alternative.
      .may_wait = (setup.is_request() && failure_count == 0) || setup.was_blocked ||
                  failure_count > kMaxImmediateRetries,
      .awaits_forwarder = setup.is_request() || (setup.is_move() && !delays_restoration(setup, table_)),
      .is_restoration = setup.is_restoration(),
      .detour_budget = path.detour_budget,
      .explicit_route = lsp.route,
      .constraints = setup.demand->constraints};
  const Graph& graph = ted_.get_graph();
  for (const EdgeIndex index : lsp.edges) {
    const Edge& edge = graph.get_edge(index);
    if (edge.is_drained) {
      message.known_drained_links.push_back(graph.get_details(index).link);
    }
    if (enters_drained_transit(graph, edge, graph.get_edge(lsp.edges.back()).to)) {
      message.known_drained_routers.push_back(graph.get_node(edge.to).id);
    }
  }
  return message;
}

bool SetupSignaler::record_resv(Setup& setup, ResvMessage resv) {
  Lsp& lsp = get_lsp(setup, resv.lsp);
  if (--std::get<setup_state::Signaling>(setup.state).unanswered_count == 0 && is_preempting(setup)) {
    --setup.unanswered_preemption_count;
  }
  clear_pending_edges(setup);
  if (!resv.recorded_route.empty()) {  // A detour used another router's TED.
    record_detour(lsp, resv.recorded_route);
    lsp.route = std::move(resv.recorded_route);
    lsp.edges = ted_.resolve_route(table_.get_own_id(), lsp.route);
    lsp.delay_digest = ted_.compute_delay_digest(lsp.edges);
    table_.update_edge_index(*setup.tunnel);
  }
  if (lsp.edges.size() != lsp.route.size()) {
    return false;
  }
  ted_.record_samples(lsp.edges, resv.samples);
  setup.trace.detour_count += resv.detour_count;
  setup.trace.retrying = setup.last_attempt - setup.started - setup.trace.queueing;
  setup.trace.signaling = get_now() - setup.last_attempt;
  return true;
}

// No reply has a sample of the link that caused a detour, so the next attempt would take the same detour.
void SetupSignaler::record_detour(const Lsp& lsp, const Route& recorded_route) {
  const auto [link, recorded_link] = std::ranges::mismatch(lsp.route, recorded_route);
  if (link == lsp.route.end() || recorded_link == recorded_route.end() || !settings_.restoration.feedback) {
    return;
  }
  const Graph& graph = ted_.get_graph();
  const EdgeIndex edge = lsp.edges[static_cast<std::size_t>(link - lsp.route.begin())];
  const BandwidthView& view = ted_.get_bandwidth();
  ted_.record_report(
      graph.get_node(graph.get_edge(edge).from).id, *link,
      std::min(view.get_free_mbps(edge) + view.get_pending_mbps(edge), lsp.demand->spec.bandwidth_mbps - 1));
}

void SetupSignaler::record_path_error(Setup& setup, const PathErrMessage& error) {
  const Lsp& lsp = get_lsp(setup, error.lsp);
  setup.unanswered_preemption_count -= is_preempting(setup) && error.reason != ReasonCode::kLinkDown ? 1 : 0;
  record_detour(lsp, error.recorded_route);
  const EdgeIndex edge = ted_.record_path_error(lsp.edges, error);
  if (setup.last_attempt < diversity_.get_release_time(setup)) {
    return;  // The Path may have overtaken the teardown of a displaced partner.
  }
  if (error.reason == ReasonCode::kInsufficientBandwidth && std::ranges::count(setup.full_edges, edge) == 0) {
    setup.full_edges.push_back(edge);
    ++setup.round.new_full_edge_count;
  }
  const bool is_explained_by_feedback =
      error.reason == ReasonCode::kLinkDown ||
      (!error.samples.empty() && error.samples.front() < setup.demand->spec.bandwidth_mbps &&
       !is_preempting(setup));
  const bool is_last_resort =
      error.reason == ReasonCode::kDrained && setup.get_policy().drain_use == DrainUse::kLastAttempt;
  setup.refusal_message.clear();
  if (edge != kNoEdge &&
      (error.limit != RouterLimit::kNone || (!is_explained_by_feedback && !is_last_resort))) {
    setup.round.refusing_edges.push_back(edge);
    setup.refusal_message = describe_refusal(error, edge);
    // A link admits no further LSP of a claimed victim. Even a write that starts late waits for the claim's
    // end.
    if (setup.is_request() && error.limit == RouterLimit::kNone && may_be_victim(*setup.tunnel, edge)) {
      setup.min_deadline = std::min(setup.started + kClaimTimeout,
                                    setup.arrival_time + settings_.timers.request_timeout * 3 / 4);
      setup.deadline = std::max(setup.deadline, setup.min_deadline);
    }
  }
  if (error.reason != ReasonCode::kLinkDown) {
    setup.tunnel->released.clear();  // Other tunnels have taken that bandwidth.
  } else if (setup.route_source == RouteSource::kFailedLsp || setup.kind == SetupKind::kStart) {
    setup.has_tried_suggestion = false;  // The last path may not have returned in full.
  }
}

std::string SetupSignaler::describe_refusal(const PathErrMessage& error, EdgeIndex edge) const {
  const Edge& fields = ted_.get_graph().get_edge(edge);
  const std::string link = ted_.describe_link(edge);
  switch (error.limit) {
    case RouterLimit::kOwnerLabels:
    case RouterLimit::kFarEndLabels:
      return fmt::format("router {} has no free labels for a path over {}",
                         ted_.get_graph().get_router_name(
                             error.limit == RouterLimit::kOwnerLabels ? fields.from : fields.to),
                         link);
    case RouterLimit::kVictims:
      return fmt::format("a preemption on {} needs more than the limit of {} victims", link, kMaxVictimCount);
    case RouterLimit::kNone:
      break;
  }
  return fmt::format("{} has refused the reservation, although the database shows room there", link);
}

bool SetupSignaler::record_timeout(Setup& setup) {
  // A path whose delays have changed may be too long for its evidence, so the search is repeated.
  if (get_now() < setup.last_attempt + kMaxSignalingTime &&
      (!is_preempting(setup) || signaling_.awaits_evidence(setup.lsp->id)) &&
      ted_.compute_delay_digest(setup.lsp->edges) == setup.lsp->delay_digest) {
    queue_.set_state(setup, setup.state, get_now() + kDelayCheckInterval);
    return false;
  }
  ++timeout_count_;
  setup.has_timed_out = true;
  return true;
}

void SetupSignaler::release_lsp(Setup& setup) {
  if (setup.lsp) {
    clear_pending_edges(setup);
    signaling_.tear_down(setup.lsp->id);
    setup.lsp.reset();
    if (const std::unique_ptr<Standby>& standby = setup.tunnel->standby) {
      release_reserved_standby(*setup.tunnel, standby->get_reserved_lsp(setup));
    }
    diversity_.wake_partners(*setup.tunnel);
  }
}

void SetupSignaler::release_reserved_standby(Tunnel& tunnel, std::optional<Lsp>& lsp) {
  if (lsp) {
    signaling_.tear_down(lsp->id);
    lsp.reset();
    diversity_.wake_partners(tunnel);
  }
}

void SetupSignaler::clear_pending_edges(Setup& setup) {
  if (auto* state = std::get_if<setup_state::Signaling>(&setup.state)) {
    pending_edge_count_ -= state->pending_edges.size();
    ted_.add_pending(std::exchange(state->pending_edges, {}), -setup.demand->spec.bandwidth_mbps);
  }
  queue_.handle_bandwidth_improved();
}

}  // namespace pomona
