#include "core/tunnels/request_handler.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "core/tunnels/saved_tunnel.h"

namespace pomona {
namespace {

// The cost of applying a committed write, and of its event and reply.
constexpr WorkUnits kFinishUnits = 24;

// How long the write of a request waits for the other setups of its slice, since each commit costs four disk
// syncs and six frames. See journal/replication.md.
Duration get_max_group_commit_delay(const Timers& timers) {
  return timers.request_timeout / 20;
}

const std::string& get_name(const TunnelWrite& write) {
  return std::visit([](const auto& command) -> const std::string& { return command.name; }, write);
}

bool holds_down(const std::optional<RestoreOptions>& restore) {
  return restore && restore->hold_down.value_or(false);
}

// The result is empty if `path` is too long to be a route.
Route make_suggested_route(std::span<const std::string> path) {
  Route route;
  if (path.size() <= kMaxHopCount) {
    std::ranges::transform(path, std::back_inserter(route), make_link_id);
  }
  return route;
}

std::optional<CommandError> find_revision_error(const TunnelWrite& write, const Tunnel* saved) {
  const auto expected = std::visit([](const auto& command) { return command.expected_revision; }, write);
  const std::uint64_t revision = saved == nullptr ? kNoRevision : saved->revision;
  if (!expected || expected == revision || (expected == kAnyRevision && saved != nullptr)) {
    return std::nullopt;
  }
  const std::string expectation = expected == kNoRevision    ? "no tunnel"
                                  : expected == kAnyRevision ? "any revision"
                                                             : fmt::format("revision {}", *expected);
  return CommandError{
      ErrorCode::kRevisionMismatch,
      saved == nullptr
          ? fmt::format("expected {}, but the tunnel does not exist", expectation)
          : fmt::format("expected {}, but the tunnel exists with revision {}", expectation, revision)};
}

}  // namespace

void RequestHandler::submit_write(RequestId request, TunnelWrite write) {
  const TunnelId id = table_.make_id(get_name(write));
  start_timeout(queues_[id].emplace_back(
                    Operation{.request = request, .write = std::move(write), .waiting_since = get_now()}),
                id);
  start_queued_operations(id);
}

bool RequestHandler::is_quota_held_by_pending_creations() const {
  const std::size_t tunnel_count = table_.get_all().size();
  return tunnel_count >= settings_.max_tunnels && tunnel_count - creation_count_ < settings_.max_tunnels;
}

void RequestHandler::start_timeout(Operation& operation, TunnelId id) {
  operation.number = ++last_operation_number_;
  timeouts_.emplace_hint(timeouts_.end(), operation.number,
                         PendingTimeout{get_now() + settings_.timers.request_timeout, id});
}

void RequestHandler::start_queued_operations(TunnelId id) {
  std::list<Operation>& queue = queues_.at(id);
  while (!queue.empty() && queue.front().phase == Phase::kQueued) {
    if (std::optional<Reply> reply = start_operation(queue.front())) {
      send_reply(queue.front(), std::move(*reply));
      queue.pop_front();
    }
  }
  if (queue.empty()) {
    queues_.erase(id);
  }
}

std::optional<Reply> RequestHandler::start_operation(Operation& operation) {
  if (operation.request && context_.is_request_abandoned(*operation.request)) {
    return make_error(ErrorCode::kInvalidRequest, std::string(kAbandonedMessage));
  }
  const std::string& name = get_name(operation.write);
  const Tunnel* saved = table_.find_saved(name);
  if (saved == nullptr && !std::holds_alternative<PutTunnel>(operation.write)) {
    return table_.make_not_found(name);
  }
  if (auto error = find_revision_error(operation.write, saved)) {
    return tl::unexpected(std::move(*error));
  }
  if (must_await_group(operation, saved)) {
    operation.phase = Phase::kAwaitingGroup;
    operation.group_check_time = get_now() + kGroupRecheckInterval;
    group_waiters_.emplace(operation.group_check_time, operation.number);
    return std::nullopt;
  }
  if (auto* put = std::get_if<PutTunnel>(&operation.write)) {
    const bool has_earlier_waiter = !quota_waiters_.empty() && *quota_waiters_.begin() < operation.number;
    if (saved == nullptr && (is_quota_held_by_pending_creations() || has_earlier_waiter)) {
      operation.phase = Phase::kAwaitingTunnelQuota;
      quota_waiters_.insert(operation.number);
      return std::nullopt;
    }
    operation.restore = std::move(put->restore);
    operation.is_from_backup = operation.restore || put->is_from_backup;
    return start_change(operation, name, std::move(put->spec));
  }
  if (const auto* patch = std::get_if<PatchTunnel>(&operation.write)) {
    return start_change(operation, name, apply_patch(saved->saved->spec, patch->patch));
  }
  if (auto error = log_.find_write_error()) {
    return tl::unexpected(std::move(*error));
  }
  save_request(operation, *saved);
  return std::nullopt;
}

// A write also waits behind its unsaved partner, so the two keep their order.
bool RequestHandler::must_await_group(const Operation& operation, const Tunnel* saved) {
  const auto must_wait = [&](const TunnelSpec& spec) {
    const auto queue = table_.find_partner_error(spec, saved)
                           ? queues_.find(table_.make_id(spec.constraints.diverse_from))
                           : queues_.end();
    const std::optional<CommandError> error = groups_.find_exclusion_error(spec.constraints, saved);
    return (error && groups_.must_await_records(*error, operation.waiting_since)) ||
           (queue != queues_.end() && queue->second.front().phase == Phase::kAwaitingGroup &&
            queue->second.front().number < operation.number);
  };
  if (const auto* patch = std::get_if<PatchTunnel>(&operation.write)) {
    return must_wait(apply_patch(saved->saved->spec, patch->patch));
  }
  const auto* put = std::get_if<PutTunnel>(&operation.write);
  return put != nullptr && !put->restore && must_wait(put->spec);
}

std::optional<Reply> RequestHandler::start_change(Operation& operation, const std::string& name,
                                                  TunnelSpec spec) {
  Tunnel* saved = table_.find_saved(name);
  if (saved != nullptr && saved->saved->spec == spec) {
    if (operation.restore) {
      restore_unchanged_tunnel(*saved, *operation.restore);
    }
    return TunnelResult{.tunnel = table_.make_view(*saved, false)};
  }
  if (operation.restore && operation.restore->path.size() > kMaxHopCount) {
    return make_error(ErrorCode::kInvalidRequest,
                      fmt::format("restore.path has more than {} links", kMaxHopCount));
  }
  if (auto error = find_admission_error(name, spec, operation.restore.has_value())) {
    return tl::unexpected(std::move(*error));
  }
  operation.demand = make_demand(table_.get_own_id(), std::move(spec));
  if (holds_down(operation.restore)) {
    creation_count_ += saved == nullptr ? 1 : 0;
    save_request(operation, table_.find_or_insert(name));
    return std::nullopt;
  }
  if (saved != nullptr && !needs_new_lsp(operation.demand->spec, saved->saved->spec)) {
    save_request(operation, *saved);
    return std::nullopt;
  }

  operation.needs_lsp = true;
  creation_count_ += saved == nullptr ? 1 : 0;
  Tunnel& tunnel = table_.find_or_insert(name);
  if (Operation* creation = find_partner_creation(operation.demand->spec, saved);
      creation != nullptr && !operation.restore) {
    // An LSP of this tunnel could block the partner, and would be in vain if that is refused.
    operation.phase = Phase::kAwaitingPartner;
    creation->dependent_numbers.push_back(operation.number);
  } else {
    start_setup(operation, tunnel);
  }
  return std::nullopt;
}

void RequestHandler::restore_unchanged_tunnel(Tunnel& tunnel, const RestoreOptions& restore) {
  if (restore.hold_down.value_or(false)) {
    lifecycle_.hold_down(tunnel, /*is_changed=*/false, make_suggested_route(restore.path));
  } else if (restore.moves_unchanged.value_or(false)) {
    start_return_to_path(tunnel, make_suggested_route(restore.path));
  } else if (!restore.hold_down_standby.value_or(false)) {
    return;
  }
  start_return_to_standby_path(tunnel, restore);
}

// The move of a tunnel that is up is optional: it takes only unreserved bandwidth on undrained links, and
// tries no other path.
void RequestHandler::start_return_to_path(Tunnel& tunnel, Route route) {
  if (!tunnel.active) {
    lifecycle_.restart_restoration(tunnel, std::move(route));
    return;
  }
  if (route.empty() || !tunnel.is_up() || !tunnel.is_idle() || route == tunnel.active->route) {
    return;
  }
  if (const Lsp* standby = tunnel.find_standby();
      lifecycle_.can_switch(tunnel) && standby->route == route && ted_.count_drained(standby->edges) == 0) {
    lifecycle_.switch_to_standby(tunnel, "on request");
  } else {
    setups_.add_setup(tunnel, {.kind = SetupKind::kReturnMove, .suggested_route = std::move(route)});
  }
}

void RequestHandler::start_return_to_standby_path(Tunnel& tunnel, const RestoreOptions& restore) {
  if (!tunnel.is_protected()) {
    return;
  }
  Route route = restore.standby_path ? make_suggested_route(*restore.standby_path) : Route();
  if (restore.hold_down_standby.value_or(false) && tunnel.active) {
    lifecycle_.hold_down_standby(tunnel, std::move(route));
  } else {
    lifecycle_.suggest_standby_route(tunnel, std::move(route));
  }
}

void RequestHandler::start_setup(Operation& operation, Tunnel& tunnel) {
  const TimePoint start = std::min(std::exchange(operation.waiting_since, kNever), get_now());
  SetupGoal goal = make_request_goal(&tunnel, operation.demand, operation.restore);
  goal.arrival_time = start;
  goal.set_request_waits(get_max_ted_lag(settings_.timers), get_refusal_delay(settings_.timers));
  operation.phase = Phase::kSignaling;
  setups_.add_setup(tunnel, std::move(goal));
}

std::optional<CommandError> RequestHandler::find_admission_error(const std::string& name,
                                                                 const TunnelSpec& spec, bool is_restore) {
  if (auto message = find_spec_error(settings_.name, name, spec)) {
    return CommandError{ErrorCode::kInvalidRequest, std::move(*message)};
  }
  const Tunnel* existing = table_.find(table_.make_id(name));
  if (auto error = table_.find_insertion_error(name)) {
    return error;
  }
  if (is_restore) {  // What the tunnel names may have been retired since it was saved, or be restored later.
    return log_.find_write_error();
  }
  if (auto error = groups_.find_exclusion_error(spec.constraints, existing)) {
    return error;
  }
  if (auto error = table_.find_partner_error(spec, existing);
      error && find_partner_creation(spec, existing) == nullptr) {
    return error;
  }
  return log_.find_write_error();
}

RequestHandler::Operation* RequestHandler::find_partner_creation(const TunnelSpec& spec,
                                                                 const Tunnel* existing) {
  const auto queue = table_.find_partner_error(spec, existing)
                         ? queues_.find(table_.make_id(spec.constraints.diverse_from))
                         : queues_.end();
  // New tunnels get their quota in the order of arrival, so a partner that waits for quota arrived later.
  if (queue == queues_.end() || queue->second.front().phase == Phase::kAwaitingGroup ||
      (existing == nullptr && queue->second.front().phase == Phase::kAwaitingTunnelQuota)) {
    return nullptr;
  }
  return &queue->second.front();
}

void RequestHandler::handle_partner_result(const PartnerResult& result) {
  const auto timeout = timeouts_.find(result.dependent_number);
  if (timeout == timeouts_.end()) {
    return;
  }
  const TunnelId id = timeout->second.tunnel;
  Tunnel& tunnel = *table_.find(id);
  Operation& operation = queues_.at(id).front();
  const TunnelSpec& spec = operation.demand->spec;
  if (!result.error) {
    start_setup(operation, tunnel);
  } else if (const ErrorCode code = result.error->code; code == ErrorCode::kRefused ||
                                                        code == ErrorCode::kInvalidRequest ||
                                                        code == ErrorCode::kLimitExceeded) {
    abandon_change(id, tl::unexpected(table_.make_partner_error(spec)));
  } else {  // This write has not started, and a repeat of both may succeed.
    const std::string& partner = spec.constraints.diverse_from;
    const bool is_root = result.root_failure.empty();
    operation.root_failure =
        is_root ? fmt::format("the write of \"{}\" failed with: {}", partner, result.error->message)
                : result.root_failure;
    const std::string cause =
        is_root ? "its own write failed with: " + result.error->message : operation.root_failure;
    abandon_change(
        id, make_error(ErrorCode::kNotReady,
                       fmt::format("diverse_from \"{}\" is not saved yet, because {}", partner, cause)));
  }
}

void RequestHandler::record_victims(const ResvMessage& resv, bool is_standby) {
  queues_.at(resv.lsp.tunnel).front().victims.add_victims(resv, is_standby);
}

void RequestHandler::record_victims(const VictimListMessage& list, bool is_standby) {
  Operation& operation = queues_.at(list.lsp.tunnel).front();
  operation.victims.add_victims(list, is_standby);
  if (operation.victims.count_pending_names() == 0 && victim_waiters_.erase(operation.number) > 0) {
    save_signaled_request(list.lsp.tunnel, {});
  }
}

TimePoint RequestHandler::get_victim_deadline(std::uint64_t number) const {
  return timeouts_.at(number).deadline - settings_.timers.request_timeout / 5;
}

void RequestHandler::finish_setup(SetupResult result) {
  Setup& setup = *result.setup;
  Tunnel& tunnel = *setup.tunnel;
  const TunnelId id = tunnel.id;
  Operation& operation = queues_.at(id).front();
  if (setup.lsp) {
    tunnel.uncommitted = std::make_unique<Lsp>(std::move(*setup.lsp));
    operation.trace = setup.trace;
  }
  if (!tunnel.uncommitted && (!operation.restore || setup.requires_free_path)) {
    if (operation.revision) {
      fail_committed_change(id, std::move(*result.reason));
    } else if (operation.victims.has_victims()) {
      abandon_change(
          id, make_error(ErrorCode::kTimeout, "the path was lost after it had preempted other tunnels: " +
                                                  result.reason->message));
    } else if (setup.unanswered_preemption_count > 0) {
      abandon_change(
          id, make_error(ErrorCode::kTimeout, "the path was lost, and may have preempted other tunnels: " +
                                                  result.reason->message));
    } else if (result.has_displaced_partner) {  // A refusal would promise that nothing has changed.
      abandon_change(
          id, make_error(ErrorCode::kTimeout, "the path was lost while the partner moved out of its way: " +
                                                  result.reason->message));
    } else {
      abandon_change(id, tl::unexpected(make_no_path_error(*result.reason, setup.has_truncated_search)));
    }
    return;
  }
  operation.failure = std::move(result.reason);
  if (operation.revision) {
    apply_change(id);
  } else {
    save_signaled_request(
        id, setups_.has_unblocked_sibling(setup) ? get_max_group_commit_delay(settings_.timers) : Duration{});
  }
}

void RequestHandler::save_signaled_request(TunnelId id, Duration max_write_delay) {
  if (auto error = log_.find_write_error()) {
    abandon_change(id, tl::unexpected(std::move(*error)));
  } else if (Operation& operation = queues_.at(id).front();
             operation.victims.count_pending_names() > 0 &&
             get_now() < get_victim_deadline(operation.number)) {
    operation.phase = Phase::kAwaitingVictims;
    victim_waiters_.insert(operation.number);
  } else {
    save_request(operation, *table_.find(id), max_write_delay);
  }
}

void RequestHandler::abandon_change(TunnelId id, Reply reply) {
  if (Tunnel& tunnel = *table_.find(id); tunnel.saved) {
    lifecycle_.release_change(tunnel);
  } else {
    --creation_count_;
    lifecycle_.remove_tunnel(id);
  }
  finish_operation(id, std::move(reply));
}

// The log has committed a change that has no path. A tunnel that is up keeps its LSP and gets its old request
// back, which a client that was told of an unknown outcome must allow for.
void RequestHandler::fail_committed_change(TunnelId id, Reason reason) {
  Tunnel& tunnel = *table_.find(id);
  Operation& operation = queues_.at(id).front();
  lifecycle_.release_change(tunnel);
  send_reply(operation,
             make_error(ErrorCode::kTimeout,
                        "the new path was lost while the request was being saved: " + reason.message));
  if (tunnel.active) {
    operation.demand = tunnel.saved;
    operation.needs_lsp = false;
    save_request(operation, tunnel);
  } else {
    operation.failure = std::move(reason);
    apply_change(id);
  }
}

void RequestHandler::save_request(Operation& operation, const Tunnel& tunnel, Duration max_write_delay) {
  operation.phase = Phase::kSaving;
  if (!operation.demand) {
    path_hints_.append_hint(tunnel.name, {}, max_write_delay);
  } else if (const Lsp* lsp =
                 tunnel.find_lsp(operation.needs_lsp ? LspRole::kUncommitted : LspRole::kActive)) {
    path_hints_.append_hint(tunnel.name, lsp->route, max_write_delay);
  }
  std::string key = make_tunnel_key(tunnel.name);
  Change change{
      .user = std::visit([](const auto& write) -> std::string_view { return write.user; }, operation.write),
      .name = tunnel.name,
      .reason = operation.revision ? "reverted, because the new path was lost" : "",
      .clock_id = context_.clock_id,
      .monotonic_time = get_now(),
      .is_restore = operation.is_from_backup && operation.demand && !tunnel.saved};
  if (const auto previous = log_.get_entries().find(key); previous != log_.get_entries().end()) {
    change.before = previous->second.value;
  }
  std::optional<std::string> value;
  if (operation.demand) {
    value = encode_saved_tunnel(operation.demand->spec, std::string(change.before.value_or("")),
                                operation.demand == tunnel.saved ? tunnel.revision : 0);
    change.after = *value;
  }
  commits_.push_back({log_.append_change(std::move(key), value, change, max_write_delay), tunnel.id});
}

void RequestHandler::finish_commit(const PendingCommit& commit) {
  const TunnelId id = commit.tunnel;
  Operation& operation = queues_.at(id).front();
  if (!operation.demand) {
    lifecycle_.remove_tunnel(id);
    finish_operation(id, Done{});
    return;
  }
  operation.revision = commit.index;
  Tunnel& tunnel = *table_.find(id);
  lifecycle_.release_broken_swap(tunnel);
  if (operation.needs_lsp && !tunnel.uncommitted && !operation.failure) {
    // The new LSP is gone. Clients see the change once another one is up.
    if (!operation.request) {
      start_timeout(operation, id);
    }
    start_setup(operation, tunnel);
  } else {
    apply_change(id);
  }
}

void RequestHandler::apply_change(TunnelId id) {
  Tunnel& tunnel = *table_.find(id);
  Operation& operation = queues_.at(id).front();
  const bool is_unchanged = tunnel.saved == operation.demand;
  const bool is_creation = !tunnel.saved;
  creation_count_ -= is_creation ? 1 : 0;
  tunnel.saved = operation.demand;
  tunnel.revision = is_unchanged ? tunnel.revision : *operation.revision;
  if (holds_down(operation.restore)) {
    lifecycle_.hold_down(tunnel, /*is_changed=*/true, make_suggested_route(operation.restore->path));
  } else if (!operation.needs_lsp) {
    lifecycle_.report_saved_change(tunnel, is_unchanged ? "a change without a path was reverted"
                                                        : "description, customer or prefixes changed");
  } else if (const std::unique_ptr<Lsp> lsp = std::move(tunnel.uncommitted)) {
    lifecycle_.activate_lsp(
        tunnel, std::move(*lsp), ChangeCause::kRequest, operation.trace,
        tunnel.standby ? std::exchange(tunnel.standby->change_lsp, std::nullopt) : std::nullopt);
  } else {
    lifecycle_.take_down(tunnel, {tunnel.active ? ChangeCause::kRequest : ChangeCause::kRestoration,
                                  std::move(*operation.failure)});
  }
  if (operation.is_from_backup && is_creation) {
    lifecycle_.get_outages().record_restore(tunnel);
  }
  if (operation.restore) {
    start_return_to_standby_path(tunnel, *operation.restore);
  }
  finish_operation(id, TunnelResult{table_.make_view(tunnel, false), is_creation,
                                    operation.victims.list_names(), operation.victims.count_pending_names()});
}

std::optional<CommandError> RequestHandler::find_confirmation_error(const Tunnel& tunnel) const {
  if (!tunnel.change || tunnel.change->lsp || tunnel.change->unconfirmed_edges.empty()) {
    return std::nullopt;
  }
  return make_confirmation_error(ted_, tunnel.change->unconfirmed_edges, tunnel.change->started);
}

void RequestHandler::expire_operation(std::uint64_t number, TunnelId id) {
  std::list<Operation>& queue = queues_.at(id);
  const auto operation = std::ranges::find(queue, number, &Operation::number);
  const auto make_timeout = [&](std::string_view cause) {
    return make_error(
        ErrorCode::kTimeout,
        fmt::format("request timed out after {}: {}",
                    duration_cast<std::chrono::milliseconds>(settings_.timers.request_timeout), cause));
  };
  switch (operation->phase) {
    case Phase::kQueued:
      send_reply(*operation, make_timeout("an earlier write to this tunnel has not finished"));
      queue.erase(operation);
      break;
    case Phase::kAwaitingTunnelQuota:
      quota_waiters_.erase(number);
      finish_operation(id, make_timeout("requests that may reach max_tunnels have not finished"));
      break;
    case Phase::kAwaitingGroup:
      finish_operation(id, make_timeout(kUnconfirmedGroupMessage));
      break;
    case Phase::kSignaling:
    case Phase::kAwaitingPartner:
    case Phase::kAwaitingVictims:
      if (operation->revision) {
        fail_committed_change(id, {ReasonCode::kSetupTimeout, "the setup has not finished"});
      } else {
        abandon_change(id, tl::unexpected(find_confirmation_error(*table_.find(id))
                                              .value_or(make_timeout("the setup has not finished").value())));
      }
      break;
    case Phase::kSaving:
      // An appended entry cannot be withdrawn, so the operation goes on without its client.
      lifecycle_.release_change(*table_.find(id));
      send_reply(*operation, tl::unexpected(log_.find_write_error().value_or(
                                 make_timeout("the request log has not committed the write").value())));
      break;
  }
}

void RequestHandler::send_reply(Operation& operation, Reply reply) {
  timeouts_.erase(operation.number);
  victim_waiters_.erase(operation.number);
  group_waiters_.erase({operation.group_check_time, operation.number});
  for (const std::uint64_t number : std::exchange(operation.dependent_numbers, {})) {
    partner_results_.push_back(
        {number, reply ? std::nullopt : std::optional(reply.error()), operation.root_failure});
  }
  if (const std::optional<RequestId> request = std::exchange(operation.request, std::nullopt)) {
    context_.send_reply(*request, std::move(reply));
  }
}

void RequestHandler::finish_operation(TunnelId id, Reply reply) {
  std::list<Operation>& queue = queues_.at(id);
  send_reply(queue.front(), std::move(reply));
  queue.pop_front();
  start_queued_operations(id);
}

void RequestHandler::finish_writes() {
  for (WorkShare share(context_.budget, kFinishUnits);
       get_next_deadline() <= get_now() && share.take_step();) {
    if (has_finished_commit()) {
      const PendingCommit commit = commits_.front();
      commits_.pop_front();
      finish_commit(commit);
    } else if (!partner_results_.empty()) {
      const PartnerResult result = std::move(partner_results_.front());
      partner_results_.pop_front();
      handle_partner_result(result);
    } else if (has_due_quota_waiter()) {
      restart_operation(quota_waiters_.extract(quota_waiters_.begin()).value());
    } else if (get_group_deadline() <= get_now()) {
      restart_operation(group_waiters_.extract(group_waiters_.begin()).value().second);
    } else if (!victim_waiters_.empty() && get_victim_deadline(*victim_waiters_.begin()) <= get_now()) {
      save_signaled_request(timeouts_.at(victim_waiters_.extract(victim_waiters_.begin()).value()).tunnel,
                            {});
    } else {
      expire_operation(timeouts_.begin()->first, timeouts_.begin()->second.tunnel);
    }
  }
}

void RequestHandler::restart_operation(std::uint64_t number) {
  const TunnelId id = timeouts_.at(number).tunnel;
  queues_.at(id).front().phase = Phase::kQueued;
  start_queued_operations(id);
}

bool RequestHandler::has_finished_commit() const {
  return !commits_.empty() && commits_.front().index <= log_.get_commit_index();
}

TimePoint RequestHandler::get_next_deadline() const {
  if (has_finished_commit() || !partner_results_.empty() || has_due_quota_waiter()) {
    return get_now();
  }
  return std::min({get_group_deadline(), timeouts_.empty() ? kNever : timeouts_.begin()->second.deadline,
                   victim_waiters_.empty() ? kNever : get_victim_deadline(*victim_waiters_.begin())});
}

}  // namespace pomona
