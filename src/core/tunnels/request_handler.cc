#include "core/tunnels/request_handler.h"

#include <fmt/chrono.h>

#include "core/tunnels/saved_tunnel.h"

namespace pomona {
namespace {

// A link that frees much is advertised within this time, so a stale view alone preempts nobody.
constexpr Duration kPreemptionDelay = std::chrono::milliseconds(400);

const std::string& get_name(const TunnelWrite& write) {
  return std::visit([](const auto& command) -> const std::string& { return command.name; }, write);
}

bool differs_only_in_description(TunnelSpec spec, const TunnelSpec& saved) {
  spec.description = saved.description;
  return spec == saved;
}

std::optional<CommandError> find_revision_error(const TunnelWrite& write, const Tunnel* saved) {
  const auto expected = std::visit([](const auto& command) { return command.expected_revision; }, write);
  if (!expected || (saved != nullptr && saved->revision == *expected)) {
    return std::nullopt;
  }
  return CommandError{
      ErrorCode::kRevisionMismatch,
      saved == nullptr
          ? fmt::format("expected revision {}, but the tunnel does not exist", *expected)
          : fmt::format("expected revision {}, but the tunnel has {}", *expected, saved->revision)};
}

}  // namespace

RequestHandler::RequestHandler(Context& context, const RouterSettings& settings, RequestLog& log,
                               TunnelTable& table, SetupEngine& engine, TunnelLifecycle& lifecycle)
    : context_(context),
      settings_(settings),
      log_(log),
      table_(table),
      engine_(engine),
      lifecycle_(lifecycle) {}

void RequestHandler::submit_write(RequestId request, TunnelWrite write) {
  const TunnelId id = table_.make_id(get_name(write));
  const std::uint64_t number = ++last_operation_number_;
  timeouts_.emplace_hint(timeouts_.end(), number,
                         PendingTimeout{context_.now.monotonic + settings_.timers.request_timeout, id});
  queues_[id].push_back({.number = number, .request = request, .write = std::move(write)});
  start_queued_operations(id);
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
  const std::string& name = get_name(operation.write);
  const Tunnel* saved = table_.find_saved(name);
  if (saved == nullptr && !std::holds_alternative<PutTunnel>(operation.write)) {
    return table_.make_not_found(name);
  }
  if (auto error = find_revision_error(operation.write, saved)) {
    return tl::unexpected(std::move(*error));
  }
  if (auto* put = std::get_if<PutTunnel>(&operation.write)) {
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

std::optional<Reply> RequestHandler::start_change(Operation& operation, const std::string& name,
                                                  TunnelSpec spec) {
  const Tunnel* saved = table_.find_saved(name);
  if (saved != nullptr && saved->saved->spec == spec) {
    return TunnelResult{.tunnel = table_.make_view(*saved, false)};
  }
  if (auto error = find_admission_error(name, spec)) {
    return tl::unexpected(std::move(*error));
  }
  operation.demand = make_demand(table_.get_own_id(), std::move(spec));
  if (saved != nullptr && differs_only_in_description(operation.demand->spec, saved->saved->spec)) {
    save_request(operation, *saved);
    return std::nullopt;
  }

  Tunnel& tunnel = table_.find_or_insert(name);
  const TimePoint now = context_.now.monotonic;
  Setup setup{.purpose = SetupPurpose::kRequest,
              .cause = ChangeCause::kRequest,
              .demand = operation.demand,
              .preempt_from = now + kPreemptionDelay,
              .deadline = now + get_refusal_delay(settings_.timers)};
  if (tunnel.active && operation.demand->spec.bandwidth_mbps <= tunnel.saved->spec.bandwidth_mbps) {
    setup.suggested_edges = tunnel.active->edges;
  }
  lifecycle_.cancel_move(tunnel);
  operation.phase = Phase::kSignaling;
  engine_.start_setup(tunnel, std::move(setup));
  return std::nullopt;
}

std::optional<CommandError> RequestHandler::find_admission_error(const std::string& name,
                                                                 const TunnelSpec& spec) const {
  if (auto message = find_spec_error(settings_.name, name, spec)) {
    return CommandError{ErrorCode::kInvalidRequest, std::move(*message)};
  }
  const Tunnel* existing = table_.find(table_.make_id(name));
  if (existing != nullptr && existing->name != name) {
    return CommandError{ErrorCode::kInvalidRequest,
                        fmt::format(R"(name "{}" has the same identifier as "{}")", name, existing->name)};
  }
  if (existing == nullptr && table_.get_all().size() >= settings_.max_tunnels) {
    return CommandError{ErrorCode::kLimitExceeded,
                        fmt::format("{} has reached max_tunnels, {}", settings_.name, settings_.max_tunnels)};
  }
  const std::string& partner = spec.constraints.diverse_from;
  const bool is_new_partner =
      !partner.empty() && (existing == nullptr || existing->saved->spec.constraints.diverse_from != partner);
  if (is_new_partner && !queues_.contains(table_.make_id(partner)) && table_.find_saved(partner) == nullptr) {
    return CommandError{ErrorCode::kInvalidRequest,
                        fmt::format("diverse_from \"{}\" is not a tunnel of {}", partner, settings_.name)};
  }
  return log_.find_write_error();
}

void RequestHandler::handle_established(Tunnel& tunnel) {
  if (auto error = log_.find_write_error()) {
    abandon_setup(tunnel, tl::unexpected(std::move(*error)));
  } else {
    save_request(queues_.at(tunnel.id).front(), tunnel);
  }
}

void RequestHandler::handle_refused(Tunnel& tunnel, Reason reason) {
  CommandError error{ErrorCode::kRefused, reason.message};
  error.reason = std::move(reason);
  abandon_setup(tunnel, tl::unexpected(std::move(error)));
}

void RequestHandler::abandon_setup(Tunnel& tunnel, Reply reply) {
  const TunnelId id = tunnel.id;
  lifecycle_.abandon_change(tunnel);
  finish_operation(id, std::move(reply));
}

void RequestHandler::save_request(Operation& operation, const Tunnel& tunnel) {
  operation.phase = Phase::kSaving;
  const auto value =
      operation.demand ? std::optional(encode_saved_tunnel(operation.demand->spec)) : std::nullopt;
  commits_.push_back({log_.append(make_tunnel_key(tunnel.name), value), tunnel.id});
}

void RequestHandler::finish_commit(const PendingCommit& commit) {
  Tunnel& tunnel = *table_.find(commit.tunnel);
  Operation& operation = queues_.at(commit.tunnel).front();
  if (!operation.demand) {
    lifecycle_.remove_tunnel(tunnel);
    finish_operation(commit.tunnel, Done{});
    return;
  }
  const bool was_signaled = tunnel.change != nullptr;
  operation.is_creation = !tunnel.saved;
  if (was_signaled) {
    operation.victims = std::move(tunnel.change->victims);
  }
  lifecycle_.commit_change(tunnel, operation.demand, commit.index);
  if (was_signaled && !tunnel.active && operation.request) {
    operation.phase = Phase::kRestoring;
  } else {
    acknowledge_change(tunnel);
  }
}

void RequestHandler::handle_restored(const Tunnel& tunnel) {
  const auto queue = queues_.find(tunnel.id);
  if (queue != queues_.end() && queue->second.front().phase == Phase::kRestoring) {
    acknowledge_change(tunnel);
  }
}

void RequestHandler::acknowledge_change(const Tunnel& tunnel) {
  Operation& operation = queues_.at(tunnel.id).front();
  finish_operation(tunnel.id, TunnelResult{table_.make_view(tunnel, false), operation.is_creation,
                                           std::move(operation.victims)});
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
    case Phase::kSignaling:
      abandon_setup(*table_.find(id), make_timeout("the setup has not finished"));
      break;
    case Phase::kRestoring:
      finish_operation(id, make_timeout("the tunnel is saved, but lost its path and has not been restored"));
      break;
    case Phase::kSaving:
      // An appended entry cannot be withdrawn, so the operation goes on without its client.
      send_reply(*operation, tl::unexpected(log_.find_write_error().value_or(
                                 make_timeout("the request log has not committed the write").value())));
      break;
  }
}

void RequestHandler::send_reply(Operation& operation, Reply reply) {
  if (const std::optional<RequestId> request = std::exchange(operation.request, std::nullopt)) {
    timeouts_.erase(operation.number);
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
  while (!commits_.empty() && commits_.front().index <= log_.get_commit_index()) {
    const PendingCommit commit = commits_.front();
    commits_.pop_front();
    finish_commit(commit);
  }
  while (get_next_deadline() <= context_.now.monotonic) {
    expire_operation(timeouts_.begin()->first, timeouts_.begin()->second.tunnel);
  }
}

TimePoint RequestHandler::get_next_deadline() const {
  return timeouts_.empty() ? kNever : timeouts_.begin()->second.deadline;
}

}  // namespace pomona
