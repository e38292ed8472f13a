#include "prediction/request_model.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/paths/failure_explanation.h"
#include "core/paths/path_check.h"

namespace pomona {
namespace {

// About 0.1 s. It applies until the runs show contention.
constexpr std::uint64_t kMaxUncontendedEffort = 10'000'000;
constexpr std::uint64_t kEffortPerRequest = 400;
constexpr std::uint64_t kEffortPerView = 200;
// Only the first runs check margins, which costs up to one more search for each request.
constexpr std::uint32_t kMaxMarginRunCount = 8;

const std::string& get_tunnel_name(const Command& command) {
  const auto* put = std::get_if<PutTunnel>(&command);
  const auto* deletion = std::get_if<DeleteTunnel>(&command);
  return put != nullptr        ? put->name
         : deletion != nullptr ? deletion->name
                               : std::get<PreviewTunnel>(command).name;
}

std::string find_srlg_name(const ReportedNetwork& state, GroupId srlg) {
  for (const auto& [router, links] : state.links) {
    for (const LinkView& link : links) {
      if (const auto name = std::ranges::find(link.srlgs, srlg, make_group_id); name != link.srlgs.end()) {
        return *name;
      }
    }
  }
  return {};
}

bool is_restore(const RouterRequest* request) {
  const auto* put = std::get_if<PutTunnel>(&request->command);
  return put != nullptr && put->restore;
}

}  // namespace

RequestModel::RequestModel(const ReportedNetwork& state, RequestModelOptions options)
    : state_(state), options_(std::move(options)), unsaved_views_(make_unsaved_views(options_.new_tunnels)) {
  for (const TunnelView& tunnel : state.tunnels) {
    ++initial_counts_[tunnel.head_end];
  }
  for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
    if (get_tunnel(index).lacks_standby()) {
      unprotected_tunnels_.push_back(index);
    }
  }
  begin_run();
}

bool RequestModel::start_random_run() {
  run_->schedule.cancel_events();
  record_victim_margins();
  const bool is_due = head_ends_.start_random_run({.max_effort = kMaxUncontendedEffort});
  begin_run();
  if (!is_due) {  // For has_refusal_margin.
    for (const TunnelIndex index : head_ends_.get_involved_tunnels()) {
      model_.set_path(index, {});
    }
  }
  return is_due;
}

void RequestModel::begin_run() {
  run_ = std::make_unique<Run>(head_ends_);
  run_->lag_probability = (2 * head_ends_.draw_fraction()) - 0.5;
  const std::vector<TunnelIndex> down_tunnels = head_ends_.list_down_tunnels();
  run_->lagging_tunnels.insert(down_tunnels.begin(), down_tunnels.end());
  run_->lagging_tunnels.insert(head_ends_.get_draining_tunnels().begin(),
                               head_ends_.get_draining_tunnels().end());
  run_->lagging_tunnels.insert(unprotected_tunnels_.begin(), unprotected_tunnels_.end());
  if (is_nominal()) {
    return;
  }
  for (EdgeIndex edge = 0; edge < model_.get_graph().get_edges().size(); ++edge) {
    if (model_.is_congested(edge)) {
      run_->lagging_tunnels.insert(model_.get_tunnels_on(edge).begin(), model_.get_tunnels_on(edge).end());
    }
  }
  add_effort(model_.get_graph().get_edges().size());
  for (TunnelIndex index = 0; options_.has_cleared_drain && index < model_.get_tunnels().size(); ++index) {
    if (get_tunnel(index).is_saved) {
      run_->unoptimized_tunnels.insert(index);
      run_->lagging_tunnels.insert(index);
    }
  }
}

// A head-end postpones the move of a restored tunnel off a drain, until the other restores have arrived.
RequestModel::Lag RequestModel::draw_lag(bool has_restore) {
  if (is_nominal()) {
    return has_restore ? Lag::kMoves : Lag::kNone;
  }
  if (head_ends_.draw_fraction() >= run_->lag_probability) {
    return Lag::kNone;
  }
  return head_ends_.draw_fraction() < 0.7 ? Lag::kMovesAndRestorations : Lag::kMoves;
}

bool RequestModel::is_lagging(TunnelIndex index) const {
  return get_tunnel(index).edges.empty() ? run_->lag > Lag::kMoves && !run_->awaited_tunnels.contains(index)
                                         : run_->lag > Lag::kNone;
}

void RequestModel::set_lag(Lag lag) {
  run_->lag = lag;
  std::vector<TunnelIndex> due_tunnels;
  std::erase_if(run_->lagging_tunnels, [&](TunnelIndex index) {
    const bool is_due = !is_lagging(index);
    if (is_due) {
      due_tunnels.push_back(index);
    }
    return is_due;
  });
  model_.sort_for_setup(due_tunnels);
  for (const TunnelIndex index : due_tunnels) {
    run_->schedule.schedule_review(index);
  }
}

void RequestModel::answer_requests(std::span<RouterRequest* const> requests) {
  add_effort(kEffortPerRequest * requests.size());
  std::vector<RouterRequest*> waiting(requests.begin(), requests.end());
  // Head-ends do not coordinate their setups, so in the nominal run each takes its turn. The largest first
  // across all head-ends refuses far more requests than the routers do: see journal/dry-run-model.md.
  std::ranges::stable_sort(waiting, {}, &RouterRequest::head_end);
  // Which creations reach max_tunnels depends on their order of arrival.
  for (std::size_t count = is_nominal() ? 0 : waiting.size(); count > 1; --count) {
    std::swap(waiting[count - 1],
              waiting[static_cast<std::size_t>(head_ends_.draw_fraction() * static_cast<double>(count))]);
  }
  while (!waiting.empty()) {
    const bool has_restore = std::ranges::any_of(waiting, is_restore);
    has_restored_ |= has_restore;
    set_lag(draw_lag(has_restore));
    waiting = queue_requests(waiting);
    run_pending_requests();
  }
}

std::vector<RouterRequest*> RequestModel::queue_requests(std::span<RouterRequest* const> requests) {
  std::vector<RouterRequest*> waiting;
  std::map<std::string_view, std::size_t> creation_counts;
  for (RouterRequest* request : requests) {
    const std::string& head_end = request->head_end;
    const std::string& name = get_tunnel_name(request->command);
    const std::optional<TunnelIndex> index = model_.find_tunnel(head_end, name);
    if (!index) {
      request->reply =
          make_error(ErrorCode::kNotFound, fmt::format("{} has no tunnel \"{}\"", head_end, name));
      continue;
    }
    if (const auto limit = options_.max_tunnels.find(head_end);
        limit != options_.max_tunnels.end() && !get_tunnel(*index).is_saved &&
        std::holds_alternative<PutTunnel>(request->command)) {
      const auto saved_count = static_cast<std::size_t>(
          static_cast<std::ptrdiff_t>(initial_counts_[head_end]) + run_->count_changes[head_end]);
      if (saved_count >= limit->second) {
        request->reply = make_error(ErrorCode::kLimitExceeded,
                                    fmt::format("{} has reached max_tunnels, {}", head_end, limit->second));
        continue;
      }
      if (saved_count + ++creation_counts[head_end] > limit->second) {
        waiting.push_back(request);
        continue;
      }
    }
    run_->pending_requests[*index] = {request};
    run_->schedule.schedule_review(*index);
  }
  return waiting;
}

void RequestModel::run_pending_requests() {
  const auto is_answered = [this] { return run_->pending_requests.empty(); };
  const auto can_ever_fit = [this](const auto& entry) {
    const ModelTunnel request = model_.resolve_request(entry.first, *entry.second.view);
    return pomona::can_ever_fit(head_ends_.get_finder(), head_ends_.get_view(),
                                ModelQuery(model_, entry.first, request, request.partners).get());
  };
  run_->phase = Phase::kUnreserved;
  if (!is_nominal() && head_ends_.draw_fraction() < 0.3) {
    run_->stale_requests.emplace();
  }
  run_events(is_answered);
  // Unless links have just returned, a request behind a cut of full links waits for no record.
  if (!is_answered() && (is_nominal() || run_->stale_requests || head_ends_.draw_fraction() < 0.5)) {
    run_->shortens_bounded_waits = !is_nominal() && head_ends_.draw_fraction() < 0.5;
    // Each head-end has its own waits, so one may refuse before another preempts.
    if (is_nominal() || head_ends_.draw_fraction() < 0.7) {
      run_phase(Phase::kPreemption);
    }
    run_phase(Phase::kDeadline);
    run_->shortens_bounded_waits.reset();
    run_->stale_requests.reset();
    run_phase(Phase::kUnreserved);
  }
  run_->stale_requests.reset();
  // A head-end waits with such a request until every down tunnel has learned of the releases so far.
  if (run_->lag == Lag::kMovesAndRestorations && std::ranges::any_of(run_->pending_requests, can_ever_fit)) {
    set_lag(Lag::kMoves);
    run_events(is_answered);
  }
  if (!is_answered()) {  // The deadline follows a preemption too soon for every victim to return before it.
    set_lag(std::max(run_->lag, draw_lag(/*has_restore=*/false)));
  }
  run_phase(Phase::kPreemption);
  run_phase(Phase::kDeadline);
  if (head_ends_.get_random_run_count() < kMaxMarginRunCount) {
    for (const TunnelIndex index : run_->admitted_tunnels) {
      record_margin(index, AdmissionLevel::kPreempt);
    }
  }
  run_->admitted_tunnels.clear();
  if (is_nominal() || head_ends_.draw_fraction() >= run_->lag_probability) {
    run_events();
  }
}

RequestModel::Phase RequestModel::get_phase(const ModelTunnel& request, bool is_restore) const {
  const Constraints& constraints = request.view->spec.constraints;
  const bool is_waiting = run_->shortens_bounded_waits &&
                          (is_restore || !request.partners.empty() || !constraints.explicit_hops.empty() ||
                           ((request.is_protected() || constraints.max_delay || constraints.max_hops) &&
                            !*run_->shortens_bounded_waits));
  return is_waiting ? Phase::kUnreserved : run_->phase;
}

void RequestModel::run_phase(Phase phase) {
  run_->phase = phase;
  std::set<std::tuple<Priority, Mbps, TunnelIndex>> order;
  for (const auto& [index, pending] : run_->pending_requests) {
    order.emplace(pending.view->spec.priority, -pending.view->spec.bandwidth_mbps, index);
  }
  for (const auto& [priority, negated_mbps, index] : order) {
    marginless_tunnels_.insert(index);
    run_->schedule.schedule_review(index);
  }
  run_events([this] { return run_->pending_requests.empty(); });
}

void RequestModel::wait_for_restorations() {
  set_lag(std::min(draw_lag(/*has_restore=*/false), Lag::kMoves));
  run_events();
}

void RequestModel::wait_for_restorations(std::span<const TunnelName> tunnels) {
  for (const TunnelName& name : tunnels) {
    if (const std::optional<TunnelIndex> index = model_.find_tunnel(name.head_end, name.name)) {
      run_->awaited_tunnels.insert(*index);
    }
  }
  set_lag(draw_lag(/*has_restore=*/false));
  run_events();
  run_->awaited_tunnels.clear();
}

void RequestModel::run_events(const std::function<bool()>& is_done) {
  run_->schedule.run_events(std::bind_front(&RequestModel::handle_tunnel, this), is_done);
}

// The saved request of a tunnel stays in force while a client's change waits for a path.
bool RequestModel::handle_tunnel(TunnelIndex index) {
  for (const TunnelIndex victim : head_ends_.take_recent_victims()) {
    marginless_tunnels_.insert(victim);
  }
  const auto pending = run_->pending_requests.find(index);
  if (pending == run_->pending_requests.end()) {
    return handle_saved_tunnel(index);
  }
  std::optional<Reply> reply = pending->second.view == nullptr ? start_request(index, pending->second)
                                                               : search_path(index, pending->second);
  if (!reply) {
    handle_saved_tunnel(index);
    return false;
  }
  pending->second.request->reply = std::move(*reply);
  run_->pending_requests.erase(pending);
  run_->schedule.schedule_review(index);
  return true;
}

bool RequestModel::handle_saved_tunnel(TunnelIndex index) {
  const ModelTunnel& tunnel = get_tunnel(index);
  if (!tunnel.is_saved || run_->held_tunnels.contains(index)) {
    return true;
  }
  const auto is_congested = [&] {
    return !is_nominal() && std::ranges::any_of(tunnel.list_held_edges(),
                                                std::bind_front(&NetworkModel::is_congested, &model_));
  };
  const bool is_down = tunnel.edges.empty();
  if (const auto suggestion = run_->suggested_standby_paths.find(index);
      !is_down && suggestion != run_->suggested_standby_paths.end()) {
    head_ends_.build_standby(index, run_->suggested_standby_paths.extract(suggestion).mapped());
  }
  const bool needs_standby = tunnel.lacks_standby() && !run_->held_standbys.contains(index);
  if (!is_down && !needs_standby && !head_ends_.is_on_drain(index) && !is_congested() &&
      !run_->unoptimized_tunnels.contains(index)) {
    return true;
  }
  if (is_lagging(index)) {
    run_->lagging_tunnels.insert(index);
    return true;
  }
  if (is_down) {
    marginless_tunnels_.insert(index);
    const auto suggestion = run_->suggested_paths.extract(index);
    const bool is_up = (suggestion && head_ends_.signal_suggestion({index}, suggestion.mapped())) ||
                       head_ends_.restore_tunnel(index);
    if (is_up && tunnel.is_protected()) {
      run_->schedule.schedule_review(index);
    }
    return is_up;
  }
  if (head_ends_.is_on_drain(index) && head_ends_.move_tunnel(index, SetupKind::kDrainMove)) {
    return true;
  }
  if (needs_standby) {
    return head_ends_.build_standby(index);
  }
  if (head_ends_.is_on_drain(index)) {
    return false;
  }
  if (run_->unoptimized_tunnels.erase(index) > 0) {
    head_ends_.move_tunnel(index, SetupKind::kReoptimization);
  }
  return !is_congested() || head_ends_.relieve_congestion(index);
}

std::optional<Reply> RequestModel::start_request(TunnelIndex index, PendingRequest& pending) {
  const Command& command = pending.request->command;
  const ModelTunnel& tunnel = get_tunnel(index);
  if (const auto* preview = std::get_if<PreviewTunnel>(&command)) {
    return preview_pair(index, *preview);
  }
  if (const auto* put = std::get_if<PutTunnel>(&command)) {
    if (put->restore && put->restore->hold_down &&
        put->expected_revision != (tunnel.is_saved ? tunnel.view->revision : kNoRevision)) {
      return make_error(ErrorCode::kRevisionMismatch, "the tunnel has changed since it was read");
    }
    return tunnel.is_saved && tunnel.view->spec == put->spec
               ? repeat_request(index, put->restore.value_or(RestoreOptions()))
               : start_change(index, *put, pending);
  }
  run_->count_changes[tunnel.view->head_end] -= tunnel.is_saved ? 1 : 0;
  head_ends_.replace_request(index, *tunnel.view, /*is_saved=*/false);
  return Done{};
}

Reply RequestModel::repeat_request(TunnelIndex index, const RestoreOptions& restore) {
  const ModelTunnel& tunnel = get_tunnel(index);
  if (restore.hold_down.value_or(false)) {
    run_->held_tunnels.insert(index);
    if (!tunnel.edges.empty()) {
      head_ends_.set_path(index, {});
    }
  } else if (restore.moves_unchanged.value_or(false)) {
    std::vector<EdgeIndex> edges = model_.resolve_path(make_router_id(tunnel.view->head_end), restore.path);
    run_->held_tunnels.erase(index);
    if (tunnel.edges.empty()) {
      run_->suggested_paths[index] = std::move(edges);
    } else if (!edges.empty() && edges == tunnel.standby_edges) {
      head_ends_.set_path(index, edges, tunnel.edges);
    } else if (edges != tunnel.edges) {
      head_ends_.signal_suggestion({index, SetupKind::kReturnMove}, edges);
    }
  } else if (!restore.hold_down_standby.value_or(false)) {
    return TunnelResult{make_view(index)};
  }
  restore_standby(index, restore);
  return TunnelResult{make_view(index)};
}

void RequestModel::restore_standby(TunnelIndex index, const RestoreOptions& restore) {
  const ModelTunnel& tunnel = get_tunnel(index);
  run_->held_standbys.erase(index);
  run_->suggested_standby_paths.erase(index);
  if (restore.hold_down_standby.value_or(false) && !tunnel.edges.empty()) {
    run_->held_standbys.insert(index);
    head_ends_.set_path(index, tunnel.edges);
  } else if (restore.standby_path && tunnel.is_protected()) {
    run_->suggested_standby_paths[index] =
        model_.resolve_path(make_router_id(tunnel.view->head_end), *restore.standby_path);
  }
}

std::optional<Reply> RequestModel::start_change(TunnelIndex index, const PutTunnel& put,
                                                PendingRequest& pending) {
  const ModelTunnel& tunnel = get_tunnel(index);
  const TunnelSpec& saved = tunnel.view->spec;
  const std::string& head_end = tunnel.view->head_end;
  if (tunnel.view->name != put.name) {
    return make_error(ErrorCode::kInvalidRequest, fmt::format(R"(name "{}" has the same identifier as "{}")",
                                                              put.name, tunnel.view->name));
  }
  if (const std::string& name = put.spec.constraints.diverse_from;
      !put.restore && !name.empty() && (!tunnel.is_saved || name != saved.constraints.diverse_from)) {
    if (const auto partner = model_.find_tunnel(head_end, name); !partner || !get_tunnel(*partner).is_saved) {
      return make_error(ErrorCode::kInvalidRequest,
                        fmt::format("diverse_from \"{}\" is not a tunnel of {}", name, head_end));
    }
  }
  pending.view = &run_->views.emplace_back(TunnelView{
      .name = put.name, .head_end = head_end, .spec = put.spec, .revision = tunnel.view->revision + 1});
  const bool holds_down = put.restore && put.restore->hold_down.value_or(false);
  if (!holds_down && (!tunnel.is_saved || needs_new_lsp(put.spec, saved))) {
    return search_path(index, pending);
  }
  const bool was_saved = tunnel.is_saved;
  const std::vector<EdgeIndex> edges = holds_down ? std::vector<EdgeIndex>() : tunnel.edges;
  pending.view->reason = holds_down ? std::nullopt : tunnel.view->reason;
  const std::vector<EdgeIndex> standby_edges = holds_down ? std::vector<EdgeIndex>() : tunnel.standby_edges;
  head_ends_.replace_request(index, *pending.view);
  head_ends_.set_path(index, edges, standby_edges);
  if (holds_down) {
    run_->held_tunnels.insert(index);
  }
  return make_result(index, was_saved);
}

std::optional<Reply> RequestModel::search_path(TunnelIndex index, const PendingRequest& pending) {
  const std::optional<RestoreOptions>& restore = std::get<PutTunnel>(pending.request->command).restore;
  const TunnelSpec& spec = pending.view->spec;
  const ModelTunnel& tunnel = get_tunnel(index);
  const bool was_saved = tunnel.is_saved;
  const ModelTunnel request = model_.resolve_request(index, *pending.view);
  const bool requires_free_path = restore && restore->requires_free_path.value_or(false);
  const ModelSetup setup{index, restore ? SetupKind::kBackupRequest : SetupKind::kRequest, &request,
                         requires_free_path && restore->standby_path && !tunnel.standby_edges.empty()};
  const Phase phase = get_phase(request, restore.has_value());
  const bool asks_owners =
      phase == Phase::kDeadline || (phase == Phase::kPreemption && spec.priority < kLowestPriority);
  const bool has_backup_path = restore && !restore->path.empty();
  // The first search may also miss what earlier writes have released. The link owners judge a backup's path.
  if (run_->stale_requests && !asks_owners &&
      (!run_->stale_requests->insert(index).second ||
       (!has_backup_path && !head_ends_.has_stale_path(setup)))) {
    return std::nullopt;
  }
  const std::vector<EdgeIndex> old_edges = tunnel.edges;
  const bool may_keep_path = spec.bandwidth_mbps <= tunnel.view->spec.bandwidth_mbps;
  const std::vector<EdgeIndex> suggestion =
      has_backup_path ? model_.resolve_path(make_router_id(pending.view->head_end), restore->path)
      : may_keep_path ? old_edges
                      : std::vector<EdgeIndex>();
  if ((setup.keeps_standby &&
       head_ends_.signal_suggested_pair(
           setup, suggestion,
           model_.resolve_path(make_router_id(pending.view->head_end), *restore->standby_path))) ||
      head_ends_.signal_suggestion(setup, suggestion, /*allows_drained=*/has_backup_path) ||
      head_ends_.set_up_path(setup, AdmissionLevel::kUnreservedOnly) ||
      (phase != Phase::kUnreserved && spec.priority < kLowestPriority && !requires_free_path &&
       head_ends_.set_up_path(setup, AdmissionLevel::kPreempt))) {
    if (!may_keep_path || tunnel.edges != old_edges) {
      run_->admitted_tunnels.push_back(index);
    }
  } else if (phase != Phase::kDeadline) {
    return std::nullopt;
  } else if (Reason reason = explain_failure(setup, requires_free_path); restore && !requires_free_path) {
    pending.view->reason = std::move(reason);
    head_ends_.replace_request(index, *pending.view);
  } else {
    return tl::unexpected(CommandError{ErrorCode::kRefused, reason.message, reason});
  }
  run_->held_tunnels.erase(index);
  if (restore) {
    restore_standby(index, *restore);
  }
  return make_result(index, was_saved);
}

// The partner may preempt in its own request, and not in its move.
Reply RequestModel::preview_pair(TunnelIndex index, const PreviewTunnel& preview) {
  const std::string& head_end = get_tunnel(index).view->head_end;
  const std::string& partner_name = preview.spec.constraints.diverse_from;
  const TunnelIndex partner_index = model_.find_tunnel(head_end, partner_name).value();
  const TunnelView own_view{.name = preview.name, .head_end = head_end, .spec = preview.spec};
  const TunnelView partner_view{.name = partner_name, .head_end = head_end, .spec = preview.partner.value()};
  const ModelTunnel own = model_.resolve_request(index, own_view);
  ModelTunnel partner = model_.resolve_request(partner_index, partner_view);
  ModelQuery own_query(model_, index, own, {&partner_index, 1});
  ModelQuery partner_query(model_, partner_index, partner, {&index, 1});
  const SetupKind kind = preview.restore ? SetupKind::kBackupRequest : SetupKind::kRequest;
  head_ends_.complete_query(own_query, {index, kind}, AdmissionLevel::kPreempt);
  head_ends_.complete_query(partner_query, {partner_index, kind}, AdmissionLevel::kPreempt);
  if (const auto first_path = head_ends_.get_finder().find_path(head_ends_.get_view(), partner_query.get())) {
    partner.edges.assign(first_path->edges.begin(), first_path->edges.end());
    partner_query.add_credits(partner);
  }
  partner_query.get().level = AdmissionLevel::kUnreservedOnly;
  if (find_diverse_pair(
          head_ends_.get_finder(), head_ends_.get_view(), own_query.get(), partner_query.get(),
          std::max(own_view.spec.constraints.diversity, partner_view.spec.constraints.diversity))) {
    return PathPreview{};
  }
  return make_error(ErrorCode::kRefused, "the pair has no two diverse paths");
}

Reply RequestModel::make_result(TunnelIndex index, bool was_saved) {
  run_->count_changes[get_tunnel(index).view->head_end] += was_saved ? 0 : 1;
  run_->down_reasons.erase(index);
  TunnelResult result{make_view(index), !was_saved};
  for (const TunnelIndex victim : head_ends_.take_recent_victims()) {
    marginless_tunnels_.insert(victim);
    result.victims.push_back(get_tunnel(victim).get_name());
  }
  return result;
}

TunnelView RequestModel::make_view(TunnelIndex index) {
  const ModelTunnel& tunnel = get_tunnel(index);
  TunnelView view = *tunnel.view;
  view.is_up = !tunnel.edges.empty();
  view.path = model_.list_link_names(tunnel.edges);
  view.standby_path = model_.list_link_names(tunnel.standby_edges);
  view.standby_reason.reset();
  if (tunnel.lacks_standby()) {
    view.standby_reason = Reason{ReasonCode::kInsufficientBandwidth, "no diverse path has the bandwidth"};
  }
  if (view.is_up) {
    view.reason.reset();
  } else if (!view.reason && !run_->held_tunnels.contains(index)) {
    const auto [reason, is_new] = run_->down_reasons.try_emplace(index);
    view.reason = reason->second = is_new ? explain_failure({index}) : reason->second;
  }
  return view;
}

Reason RequestModel::explain_failure(const ModelSetup& setup, bool requires_free_path) {
  const ModelTunnel& request = setup.request != nullptr ? *setup.request : get_tunnel(setup.index);
  if (!is_nominal()) {
    return {};
  }
  if (request.tail_end == kNoNode) {
    return {ReasonCode::kUnreachable,
            fmt::format("the database has no router {}", request.view->spec.tail_end)};
  }
  ModelQuery query(model_, setup.index, request);
  head_ends_.complete_query(query, setup,
                            requires_free_path ? AdmissionLevel::kUnreservedOnly : AdmissionLevel::kPreempt);
  if (request.is_protected() && (setup.kind == SetupKind::kRequest || setup.keeps_standby)) {
    return explain_missing_pair(
        head_ends_.get_finder(), head_ends_.get_view(), query.get(),
        [this](EdgeIndex /*edge*/, GroupId srlg) { return find_srlg_name(state_, srlg); });
  }
  Reason reason = pomona::explain_failure(head_ends_.get_finder(), head_ends_.get_view(), query.get());
  reason.message += head_ends_.explain_impossible_swap(setup);
  return reason;
}

std::map<std::string, std::vector<LinkView>> RequestModel::read_links() {
  std::map<std::string, std::vector<LinkView>> all_links = state_.links;
  const Graph& graph = model_.get_graph();
  for (auto& [router, links] : all_links) {
    for (LinkView& link : links) {
      link.reserved_mbps = model_.get_reserved_mbps(
          graph.find_edge(graph.find_node(make_router_id(router)), make_link_id(link.name)));
    }
  }
  add_effort(kEffortPerView * graph.get_edges().size());
  return all_links;
}

std::vector<TunnelView> RequestModel::read_tunnels() {
  std::vector<TunnelView> views;
  for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
    if (get_tunnel(index).is_saved) {
      views.push_back(make_view(index));
    }
  }
  add_effort(kEffortPerView * views.size());
  return views;
}

// A restore also reports its victims that stay down, and few runs show only some of the possible victims.
void RequestModel::record_victim_margins() {
  const Priority preempting_priority = head_ends_.get_preempting_priority();
  if (!has_restored_ ||
      (std::exchange(checked_preempting_priority_, preempting_priority) == preempting_priority &&
       head_ends_.get_random_run_count() >= kMaxMarginRunCount)) {
    return;
  }
  for (TunnelIndex index = 0; index < model_.get_tunnels().size(); ++index) {
    if (get_tunnel(index).is_saved && get_tunnel(index).view->spec.priority > preempting_priority) {
      record_margin(index, AdmissionLevel::kUnreservedOnly);
    }
  }
}

void RequestModel::record_margin(TunnelIndex index, AdmissionLevel level) {
  const ModelTunnel& tunnel = get_tunnel(index);
  ModelQuery model_query(model_, index);
  PathQuery& query = model_query.get();
  query.credits = {};
  query.level = level;
  query.allows_drained = head_ends_.is_on_drain(index);
  if (tunnel.is_protected() ? !find_protected_pair(head_ends_.get_finder(), head_ends_.get_view(), query)
                            : check_path(head_ends_.get_view(), query, tunnel.edges) &&
                                  !head_ends_.get_finder().find_path(head_ends_.get_view(), query)) {
    marginless_tunnels_.insert(index);
  }
}

bool RequestModel::has_admission_margin(const TunnelName& name, bool has_uncertain_refusal) const {
  const std::optional<TunnelIndex> index = model_.find_tunnel(name.head_end, name.name);
  return !index || !marginless_tunnels_.contains(*index) ||
         !(has_uncertain_refusal || options_.has_unread_tunnels || head_ends_.has_had_shortage());
}

// The changes of a run may also let the tunnels move that the model does not list.
bool RequestModel::has_refusal_margin(const TunnelView& request) {
  const std::optional<TunnelIndex> index = model_.find_tunnel(request.head_end, request.name);
  if (!index) {
    return false;
  }
  const ModelTunnel tunnel = model_.resolve_request(*index, request);
  ModelQuery query(model_, *index, tunnel, tunnel.partners);
  for (const TunnelIndex partner : tunnel.partners) {
    query.add_partner_credits(get_tunnel(partner));
  }
  query.get().level = options_.has_unread_tunnels && !head_ends_.get_involved_tunnels().empty()
                          ? AdmissionLevel::kEmptyNetwork
                          : AdmissionLevel::kPreempt;
  return !head_ends_.get_finder().find_path(head_ends_.get_view(), query.get());
}

}  // namespace pomona
