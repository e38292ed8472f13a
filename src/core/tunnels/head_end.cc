#include "core/tunnels/head_end.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/wire/link_state.pb.h"

namespace pomona {
namespace {

constexpr std::size_t kPrefetchDistance = 8;
// On a busy machine the next slice comes tens of milliseconds later, so restorations may spend the budget of
// this many slices, about 2 ms.
constexpr WorkUnits kRestorationSliceCount = 8;

bool is_repair_overdue(const Tunnel& tunnel, TimePoint now) {
  return tunnel.state.find_repair() != nullptr && tunnel.state.find_repair()->deadline <= now;
}

// Starts loading the tunnels of the first kPrefetchDistance of `messages`.
void prefetch_tunnels(const TunnelTable& table, std::span<const UpstreamMessage> messages) {
  absl::InlinedVector<TunnelId, kPrefetchDistance> ids;
  for (const UpstreamMessage& message : messages.first(std::min(messages.size(), kPrefetchDistance))) {
    ids.push_back(std::visit([](const auto& content) { return content.lsp.tunnel; }, message));
  }
  table.prefetch_tunnels(ids);
}

// Returns the edges of the longest known prefix of `route`. It looks up only the links that `lsp` lacks.
EdgeList resolve_repaired_route(const Graph& graph, const Lsp& lsp, const Route& route) {
  EdgeList edges;
  NodeIndex node = graph.get_edge(lsp.edges.front()).from;
  for (const LinkId link : route) {
    const auto index = static_cast<std::size_t>(std::ranges::find(lsp.route, link) - lsp.route.begin());
    const bool is_kept = index < lsp.edges.size() && graph.get_edge(lsp.edges[index]).from == node;
    const EdgeIndex edge = is_kept ? lsp.edges[index] : graph.find_edge(node, link);
    if (edge == kNoEdge) {
      break;
    }
    edges.push_back(edge);
    node = graph.get_edge(edge).to;
  }
  return edges;
}

// Either end of the link may list the SRLG.
std::string find_srlg_name(const Graph& graph, const TopologyRecordSource& get_topology_record,
                           EdgeIndex edge, GroupId srlg) {
  for (const NodeIndex node : {graph.get_edge(edge).from, graph.get_edge(edge).to}) {
    wire::TopologyRecord record;
    record.ParseFromString(get_topology_record(graph.get_node(node).id));
    for (const wire::TopologyLink& link : record.links()) {
      if (const auto name = std::ranges::find(link.srlgs(), srlg, make_group_id);
          name != link.srlgs().end()) {
        return *name;
      }
    }
  }
  return format_hex(to_integer(srlg));
}

}  // namespace

HeadEnd::HeadEnd(Context& context, const RouterSettings& settings, TeDatabase& ted, Signaling& signaling,
                 RequestLog& log, std::uint64_t boot_id, TopologyRecordSource get_topology_record)
    : context_(context),
      settings_(settings),
      ted_(ted),
      signaling_(signaling),
      table_(context, settings, ted),
      diameter_(ted.get_graph(), table_.get_own_id(), context),
      part_(context, settings, ted, table_, diameter_),
      groups_(context, settings, ted),
      queue_(part_),
      link_claims_(part_, signaling.get_hops()),
      hold_down_(part_, link_claims_),
      diversity_(part_, queue_, reviews_, hold_down_),
      selector_(part_, diversity_,
                std::bind_front(find_srlg_name, std::cref(ted.get_graph()), std::move(get_topology_record))),
      signaler_(part_, signaling, queue_, diversity_, boot_id),
      engine_(part_, queue_, hold_down_, diversity_, selector_, signaler_),
      path_hints_(part_, log),
      lifecycle_(part_, signaling, queue_, diversity_, engine_, path_hints_, reviews_),
      loader_(part_, log, queue_, lifecycle_, path_hints_),
      moves_(part_, signaling, selector_, queue_, reviews_, hold_down_, lifecycle_),
      recovery_(part_, link_claims_, queue_, reviews_, lifecycle_),
      requests_(part_, log, groups_, queue_, lifecycle_, path_hints_),
      previewer_(part_, groups_, selector_),
      tracer_(part_, signaling) {}

void HeadEnd::trace_tunnel(RequestId request, const std::string& name) {
  if (const Tunnel* tunnel = table_.find_saved(name)) {
    tracer_.start_trace(request, *tunnel);
  } else {
    context_.send_reply(request, table_.make_not_found(name));
  }
}

Reply HeadEnd::switch_tunnel(const std::string& name) {
  Tunnel* tunnel = table_.find_saved(name);
  if (tunnel == nullptr) {
    return table_.make_not_found(name);
  }
  const auto make_refusal = [&](std::string_view problem, const Reason& reason) {
    return tl::unexpected(
        CommandError{ErrorCode::kRefused, fmt::format("{} {}: {}", name, problem, reason.message), reason});
  };
  if (!tunnel->is_protected()) {
    return make_error(ErrorCode::kInvalidRequest,
                      fmt::format("{} has no standby path: its protection is none", name));
  }
  if (!tunnel->is_up()) {
    return make_refusal("is down", *tunnel->state.make_reason());
  }
  if (!lifecycle_.can_switch(*tunnel)) {
    return make_refusal("has no standby path", tunnel->make_standby_reason().value_or(
                                                   Reason{ReasonCode::kLinkDown, "it has just failed"}));
  }
  if (ted_.count_drained(tunnel->find_standby()->edges) > ted_.count_drained(tunnel->active->edges)) {
    return make_refusal("stays on its path",
                        {ReasonCode::kDrained, "the standby path crosses a drained link or router"});
  }
  if (tunnel->change || tunnel->uncommitted) {
    return make_error(ErrorCode::kNotReady,
                      fmt::format("{} has not switched: a change of it is unfinished", name));
  }
  lifecycle_.switch_on_request(*tunnel);
  return TunnelResult{.tunnel = table_.make_view(*tunnel, false)};
}

void HeadEnd::reoptimize_tunnels() {
  for (const auto& [id, tunnel] : table_.get_all()) {
    if (tunnel->standby) {
      tunnel->standby->is_pinned = false;
    }
  }
  moves_.schedule_reoptimization();
}

tl::expected<TunnelView, CommandError> HeadEnd::get_tunnel(std::string_view name) const {
  if (const Tunnel* tunnel = table_.find_saved(name)) {
    return table_.make_view(*tunnel, true);
  }
  return table_.make_not_found(name);
}

void HeadEnd::handle_graph_changes(const GraphChanges& changes) {
  diameter_.handle_graph_changes(changes);
  if (!changes.lost_edges.empty()) {
    handle_lost_edges(changes.lost_edges);
    queue_.handle_links_lost();
    hold_down_.handle_links_lost();
  }
  if (const std::uint64_t version = ted_.get_graph().get_structure_version();
      std::exchange(structure_version_, version) != version) {
    fail_repairs_of_removed_edges();
  }
  // A router that starts counts as drained until it has a copy of its request log.
  if (!changes.gained_edges.empty() || changes.has_cleared_drain) {
    hold_down_.handle_links_returned(changes.gained_edges);
    recovery_.start_recovery();
    queue_.handle_topology_changed();
  } else if (changes.has_attribute_change) {
    queue_.handle_topology_changed();
  } else if (changes.has_bandwidth_increase) {
    queue_.handle_bandwidth_improved();
  }
  groups_.handle_graph_changes(changes);
  moves_.handle_graph_changes(changes);
}

void HeadEnd::handle_messages() {
  do {
    std::vector<UpstreamMessage> messages = signaling_.take_head_end_messages();
    for (std::size_t index = 0; index < messages.size(); ++index) {
      if (index % kPrefetchDistance == 0) {
        prefetch_tunnels(table_, std::span(messages).subspan(index));
      }
      std::visit([this](auto& content) { handle_message(std::move(content)); }, messages[index]);
    }
    requests_.finish_writes();
  } while (signaling_.has_head_end_messages());
}

void HeadEnd::run_due_work() {
  tracer_.expire_probes();
  const WorkClass work_class = context_.budget.switch_class(WorkClass::kRestoration);
  expire_repairs();
  lifecycle_.take_down_lost_tunnels();
  context_.budget.switch_class(work_class);
  groups_.run_due_work();
  if (loader_.has_due_step()) {
    loader_.run_due_steps();
    recover_loaded_tunnels();
  }
  // Restorations start by priority, so the searches wait until all lost tunnels have theirs.
  if (!loader_.has_due_step() && !lifecycle_.has_lost_tunnels() &&
      ted_.get_loading_end_time() <= context_.now.monotonic) {
    context_.budget.switch_class(WorkClass::kMove);
    recovery_.run_due_work();
    moves_.run_due_work();
    context_.budget.switch_class(work_class);
    run_setup_steps();
    context_.budget.switch_class(work_class);
    for (WorkShare share(context_.budget);
         previewer_.get_next_deadline() <= context_.now.monotonic && share.take_step();) {
      previewer_.run_next_step();
    }
  }
  // The searches above may spend every slice's budget, while their setups wait for these queries.
  context_.budget.run_first([this] { ted_.get_ledger_queries().send_queries(context_.budget); });
  for (const TunnelId id : engine_.take_explained_tunnels()) {
    path_hints_.schedule_save(id, /*follows_outage=*/true);
  }
  path_hints_.run_due_work();
}

// Restorations come first in the queue. What the slice has spent on other routers' tunnels does not count
// against them.
void HeadEnd::run_setup_steps() {
  WorkBudget& budget = context_.budget;
  const WorkUnits restoration_limit =
      budget.get_total_units(WorkClass::kRestoration) + kRestorationSliceCount * WorkBudget::kSliceUnits;
  WorkUnits earlier_units = budget.get_total_units(WorkClass::kRestoration);
  for (WorkShare share(budget); queue_.has_due_step();) {
    const WorkUnits units = budget.get_total_units(WorkClass::kRestoration);
    const bool is_restoring = std::exchange(earlier_units, units) < units && units < restoration_limit;
    if (!share.take_step() && !is_restoring) {
      break;
    }
    finish_setup(engine_.run_next_step());
  }
}

TimePoint HeadEnd::get_next_deadline() const {
  if (loader_.has_due_step() || lifecycle_.has_lost_tunnels() ||
      ted_.get_ledger_queries().has_queued_queries()) {
    return context_.now.monotonic;
  }
  const TimePoint search_time = std::min({previewer_.get_next_deadline(), queue_.get_next_deadline(),
                                          moves_.get_next_deadline(), recovery_.get_next_deadline()});
  return std::min({std::max(search_time, ted_.get_loading_end_time()), tracer_.get_next_deadline(),
                   repair_deadlines_.empty() ? kNever : repair_deadlines_.begin()->first,
                   requests_.get_next_deadline(), path_hints_.get_next_deadline(),
                   groups_.get_next_deadline()});
}

void HeadEnd::fill_status(StatusView& status) const {
  const bool has_pending_setups =
      queue_.has_pending_work([this](TunnelId id) { return moves_.is_periodic_retry(id); });
  for (const auto& [id, tunnel] : table_.get_all()) {
    if (tunnel->saved) {
      ++(tunnel->is_up() ? status.up_tunnel_count : status.down_tunnel_count);
      status.missing_standby_count +=
          tunnel->is_protected() && tunnel->find_ready_standby() == nullptr ? 1 : 0;
    }
    status.has_pending_moves |= tunnel->is_moving() && has_pending_setups;
  }
  status.has_pending_moves |= moves_.has_pending_work();
  status.has_pending_work |= has_pending_setups || moves_.has_pending_work() ||
                             requests_.has_pending_work() || lifecycle_.has_lost_tunnels();
  status.max_tunnels = settings_.max_tunnels;
  signaler_.fill_status(status);
  moves_.fill_status(status);
}

void HeadEnd::finish_setup(std::optional<SetupResult> result) {
  if (!result) {
    return;
  }
  Setup& setup = *result->setup;
  if (setup.lsp && setup.get_policy().drain_use == DrainUse::kSavedPath &&
      ted_.count_drained(setup.lsp->edges) > 0) {
    // A drain move could take the saved path of a tunnel that has not returned yet. The time that this one
    // has waited counts, so that the waits together end within P4's deadline.
    setup.tunnel->earliest_drain_move = std::max(setup.started + settings_.timers.request_timeout,
                                                 context_.now.monotonic + get_max_ted_lag(settings_.timers));
  }
  if (setup.is_request()) {
    requests_.finish_setup(std::move(*result));
  } else if (setup.is_move()) {
    moves_.finish_move(std::move(*result));
  } else {
    lifecycle_.activate_lsp(*setup.tunnel, std::move(*setup.lsp), setup.get_policy().cause, setup.trace);
    if (setup.kind == SetupKind::kRestoration) {
      moves_.schedule_cleanup(*setup.tunnel, setup.started);
    }
  }
}

HeadEnd::LspOwner HeadEnd::find_owner(LspId lsp) {
  Tunnel* tunnel = table_.find(lsp.tunnel);
  const std::optional<LspRole> role = tunnel == nullptr ? std::nullopt : tunnel->find_role(lsp);
  return role && (role != LspRole::kActive || !tunnel->is_teardown_pending()) ? LspOwner{tunnel, *role}
                                                                              : LspOwner{};
}

void HeadEnd::handle_message(ResvMessage resv) {
  if (const auto [tunnel, role] = find_owner(resv.lsp);
      tunnel != nullptr && tunnel->find_setup(role) != nullptr) {
    if (tunnel->find_setup(role)->is_request()) {
      requests_.record_victims(resv, role == LspRole::kChangeStandby);
    }
    finish_setup(engine_.handle_resv(*tunnel->find_setup(role), std::move(resv)));
  }
}

void HeadEnd::handle_message(const VictimListMessage& list) {
  if (const auto [tunnel, role] = find_owner(list.lsp);
      tunnel != nullptr &&
      (role == LspRole::kChange || role == LspRole::kUncommitted || role == LspRole::kChangeStandby)) {
    requests_.record_victims(list, role == LspRole::kChangeStandby);
  }
}

void HeadEnd::handle_message(const PathErrMessage& error) {
  const auto [tunnel, role] = find_owner(error.lsp);
  if (tunnel == nullptr) {
    return;
  }
  if (Setup* setup = tunnel->find_setup(role)) {
    signaler_.record_path_error(*setup, error);
    engine_.retry_setup(*setup);
  } else {
    LspLoss loss = make_link_loss(ted_.record_path_error(tunnel->find_lsp(role)->edges, error));
    loss.evidence_time = error.evidence_time;
    loss.planned_route = error.planned_route;
    handle_lsp_lost(*tunnel, role, std::move(loss));
  }
}

void HeadEnd::handle_message(const NoticeMessage& notice) {
  const auto [tunnel, role] = find_owner(notice.lsp);
  if (tunnel == nullptr) {
    return;
  }
  // The LSP that the notice followed tells which direction of the link is meant.
  const Lsp& lsp = *tunnel->find_lsp(role);
  const auto hop_index =
      static_cast<std::size_t>(std::ranges::find(lsp.route, notice.link) - lsp.route.begin());
  const EdgeIndex edge = hop_index < lsp.edges.size() ? lsp.edges[hop_index] : kNoEdge;
  if (notice.kind == NoticeKind::kPreempted) {
    const Graph& graph = ted_.get_graph();
    for (const LinkSample& sample : notice.full_links) {
      if (const EdgeIndex sibling =
              edge == kNoEdge ? kNoEdge : graph.find_edge(graph.get_edge(edge).from, sample.link);
          sibling != kNoEdge) {
        ted_.get_ledger_queries().record_notice(sibling, sample.free_mbps);
      }
    }
    handle_lsp_lost(*tunnel, role,
                    {ChangeCause::kPreemption,
                     {ReasonCode::kPreempted,
                      fmt::format("preempted by {}/{} on {}", notice.preemptor.head_end,
                                  notice.preemptor.name, ted_.describe_link(edge)),
                      {},
                      notice.preemptor},
                     notice.link});
  } else {
    const auto cause =
        static_cast<MoveCause>(std::ranges::find(kMoveNoticeKinds, notice.kind) - kMoveNoticeKinds.begin());
    moves_.handle_move_request(*tunnel, {notice.link, edge, cause, context_.now.monotonic + kMoveTimeout});
  }
}

void HeadEnd::handle_message(const EvidenceMessage& evidence) {
  const auto [tunnel, role] = find_owner(evidence.lsp);
  if (tunnel == nullptr) {
    return;
  }
  if (role == LspRole::kActive && !evidence.is_confirmed && !has_recent_repair() &&
      is_repair_overdue(*tunnel, context_.now.monotonic) && !signaling_.awaits_evidence(evidence.lsp)) {
    fail_repair(*tunnel);
  } else if (role == LspRole::kActive && !evidence.is_confirmed && lifecycle_.can_switch(*tunnel)) {
    lifecycle_.switch_from_unconfirmed(*tunnel, evidence.evidence_time);
  } else if (role == LspRole::kStandby) {
    lifecycle_.set_standby_confirmed(*tunnel, evidence.is_confirmed);
  } else if (role == LspRole::kActive) {
    lifecycle_.set_confirmed(*tunnel, evidence.is_confirmed, evidence.evidence_time);
    moves_.schedule_replacement(*tunnel);
  } else if (!evidence.is_confirmed) {
    handle_lsp_lost(*tunnel, role, {ChangeCause::kUnconfirmed});
  }
}

void HeadEnd::handle_message(RepairedMessage repaired) {
  const auto [tunnel, role] = find_owner(repaired.lsp);
  if (tunnel == nullptr) {
    return;
  }
  const Lsp& old_lsp = *tunnel->find_lsp(role);
  Lsp lsp{repaired.lsp, old_lsp.demand, resolve_repaired_route(ted_.get_graph(), old_lsp, repaired.route)};
  ted_.get_graph().prefetch_path(lsp.edges);
  // The bypass is from another router's TED, and the tunnel may have gained a diverse partner since its
  // setup.
  const bool is_permitted = lsp.edges.size() == repaired.route.size() && selector_.is_permitted(*tunnel, lsp);
  if (is_permitted && role == LspRole::kActive) {
    recent_repair_expiry_ = context_.now.monotonic + kMaxEvidenceAge;
    lifecycle_.finish_repair(*tunnel, std::move(lsp.edges), std::move(repaired));
    moves_.schedule_cleanup(*tunnel, context_.now.monotonic);
  } else if (is_permitted && role == LspRole::kUncommitted) {
    lifecycle_.repair_uncommitted(*tunnel, std::move(lsp.edges), std::move(repaired.route));
  } else {
    handle_lsp_lost(*tunnel, role,
                    {.reason = {ReasonCode::kLinkDown, "a link failed, and the repaired path cannot be used"},
                     .evidence_time = repaired.evidence_time});
  }
}

// A record must not overtake the repair of an active LSP. The router before the failure sends a PathErr if no
// repair comes, so the deadline here matters only if that is lost too. Only that router sees whether repairs
// are queued on the bypass, so a tunnel outlasts the deadline while its evidence does, or while others
// arrive.
void HeadEnd::handle_lost_edges(std::vector<EdgeIndex> lost_edges) {
  std::ranges::sort(lost_edges);
  const auto is_lost = [&](EdgeIndex edge) { return std::ranges::binary_search(lost_edges, edge); };
  const std::vector<TunnelId> ids = table_.list_tunnels_on(lost_edges);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (index + kPrefetchDistance < ids.size()) {
      table_.prefetch_tunnel(ids[index + kPrefetchDistance]);
    }
    const TunnelId id = ids[index];
    Tunnel& tunnel = *table_.find(id);
    tunnel.for_each_lsp([&](const Lsp& lsp, LspRole role) {
      const auto edge = std::ranges::find_if(lsp.edges, is_lost);
      if (edge == lsp.edges.end()) {
        return;
      }
      if (role != LspRole::kActive || !lsp.is_repairable || !settings_.restoration.repairs_segments()) {
        handle_lsp_lost(tunnel, role, make_link_loss(*edge));
      } else if (tunnel.state.find_repair() == nullptr && !tunnel.is_teardown_pending()) {
        const TimePoint deadline = context_.now.monotonic + settings_.timers.keepalive_interval +
                                   kMaxWakeupDelay + 2 * ted_.measure_path(lsp.edges).delay;
        lifecycle_.await_repair(tunnel, *edge, deadline);
        update_suspicion(tunnel);
        repair_deadlines_.emplace(deadline, id);
      }
    });
  }
}

// The index of a removed edge may be reused, so no LSP keeps it. Only an LSP that awaits a repair has an
// unusable edge.
void HeadEnd::fail_repairs_of_removed_edges() {
  for (const auto& [deadline, id] : repair_deadlines_) {
    if (Tunnel* tunnel = table_.find(id);
        tunnel != nullptr && tunnel->state.find_repair() != nullptr &&
        ted_.resolve_route(table_.get_own_id(), tunnel->active->route) != tunnel->active->edges) {
      fail_repair(*tunnel);
    }
  }
}

void HeadEnd::expire_repairs() {
  const TimePoint now = context_.now.monotonic;
  const auto is_usable = [this](EdgeIndex edge) { return ted_.get_graph().get_edge(edge).is_usable; };
  // Until the budget reaches a tunnel, its evidence decides whether it reads up.
  for (WorkShare share(context_.budget, 2);
       !repair_deadlines_.empty() && repair_deadlines_.begin()->first <= now && share.take_step();) {
    Tunnel* tunnel = table_.find(repair_deadlines_.extract(repair_deadlines_.begin()).mapped());
    if (tunnel == nullptr || !is_repair_overdue(*tunnel, now)) {
      continue;
    }
    const TimePoint last_deadline = tunnel->state.find_repair()->deadline + kMaxEvidenceAge;
    if ((tunnel->is_up() || has_recent_repair()) && now < last_deadline) {
      update_suspicion(*tunnel);
      repair_deadlines_.emplace(last_deadline, tunnel->id);
    } else if (now < last_deadline + kMaxSignalingTime && signaling_.awaits_evidence(tunnel->active->id)) {
      repair_deadlines_.emplace(now + kMaxEvidenceAge, tunnel->id);
    } else if (tunnel->is_up() && std::ranges::all_of(tunnel->active->edges, is_usable)) {
      lifecycle_.cancel_repair(*tunnel);  // The evidence is newer than the record.
      update_suspicion(*tunnel);
    } else {
      fail_repair(*tunnel);
    }
  }
}

// A late router may wait for a core beyond P3's deadline, so it reports a broken path sooner.
void HeadEnd::update_suspicion(const Tunnel& tunnel) {
  const bool awaits_repair = tunnel.state.find_repair() != nullptr;
  if (!awaits_repair || context_.overload.get_timeout_grace() > Duration{}) {
    if (const Hop* hop = signaling_.get_hops().find(tunnel.active->id)) {
      signaling_.get_evidence().set_suspect(hop->in_label, awaits_repair);
    }
  }
}

void HeadEnd::fail_repair(Tunnel& tunnel) {
  lifecycle_.handle_active_lost(
      tunnel, make_link_loss(ted_.get_graph().resolve_edge(tunnel.state.find_repair()->edge)));
}

void HeadEnd::handle_lsp_lost(Tunnel& tunnel, LspRole role, LspLoss loss) {
  switch (role) {
    case LspRole::kActive:
      lifecycle_.can_switch(tunnel) ? lifecycle_.switch_after_loss(tunnel, std::move(loss))
                                    : lifecycle_.handle_active_lost(tunnel, std::move(loss));
      break;
    case LspRole::kUncommitted:
      lifecycle_.release_change(tunnel);
      break;
    case LspRole::kStandby:
      lifecycle_.handle_standby_lost(tunnel, std::move(loss.reason));
      break;
    case LspRole::kReroute:
    case LspRole::kRerouteStandby:
      engine_.retry_setup(*tunnel.reroute);
      break;
    case LspRole::kChange:
    case LspRole::kChangeStandby:
      // A request that is already being saved goes on without its standby.
      tunnel.change ? engine_.retry_setup(*tunnel.change) : engine_.release_change_standby(tunnel);
      break;
  }
}

LspLoss HeadEnd::make_link_loss(EdgeIndex edge) const {
  return {.reason = {ReasonCode::kLinkDown, ted_.describe_link(edge) + " failed"},
          .link = edge == kNoEdge ? std::nullopt : std::optional(ted_.get_graph().get_details(edge).link)};
}

}  // namespace pomona
