#include "verify/checks/request_checker.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/model/invariant.h"
#include "formats/api/json.h"

namespace pomona::verify {
namespace {

// Lists the fields of `spec` that differ from those of `other`, with their names in the API.
std::string format_differing_fields(const TunnelSpec& spec, const TunnelSpec& other) {
  const Json fields = encode_json(spec);
  const Json other_fields = encode_json(other);
  std::vector<std::string> differences;
  for (const auto& field : fields.items()) {
    if (field.value() != other_fields.at(field.key())) {
      differences.push_back(fmt::format("{} {}", field.key(), format_json(field.value())));
    }
  }
  return fmt::to_string(fmt::join(differences, ", "));
}

// Describes `spec` by what distinguishes it from `other`. nullptr stands for an absent tunnel.
std::string format_value(const TunnelSpec* spec, const TunnelSpec* other) {
  return spec == nullptr
             ? "absent"
             : "saved with " + format_differing_fields(*spec, other == nullptr ? TunnelSpec() : *other);
}

// `actual` equals none of `expected`.
std::string format_mismatch(const TunnelSpec* actual, std::span<const TunnelSpec* const> expected) {
  if (expected.empty()) {
    return format_value(actual, nullptr) + ", but no sequence of the calls gives it a value";
  }
  std::string text =
      fmt::format("{}, but the calls imply that it is {}", format_value(actual, expected.back()),
                  format_value(expected.back(), actual));
  return expected.size() > 1 ? fmt::format("{} (the last of {} possible values)", text, expected.size())
                             : text;
}

}  // namespace

RequestChecker::RequestChecker(const NetworkMirror& mirror, const Exemptions& exemptions,
                               const CheckerOptions& options, ViolationLog& log)
    : mirror_(mirror),
      exemptions_(exemptions),
      options_(options),
      log_(log),
      head_ends_(mirror.get_graph().get_router_count()) {}

bool RequestChecker::Write::has_spec(const TunnelSpec& spec) const {
  return std::ranges::any_of(specs, [&](const SharedSpec& own) { return *own == spec; });
}

std::vector<const TunnelSpec*> RequestChecker::Write::list_values() const {
  std::vector<const TunnelSpec*> values;
  std::ranges::transform(specs, std::back_inserter(values),
                         [](const SharedSpec& spec) { return spec.get(); });
  if (values.empty() && !patch) {
    values.push_back(nullptr);
  }
  return values;
}

void RequestChecker::handle_call(UnixTime time, const ClientCall& call) {
  Register& saved = get_register(call.head_end, call.name);
  saved.writes.push_back({.call_number = call.number, .patch = call.patch});
  if (call.spec) {
    saved.writes.back().specs = {call.spec};
    record_diversity(call.head_end, call.name, call.spec->constraints.diverse_from);
  } else if (call.patch) {
    record_diversity(call.head_end, call.name, call.patch->diverse_from.value_or(""));
  }
  apply_open_patches(time, saved);
  ++saved.pending_call_count;
  pending_calls_.emplace(call.number, PendingCall{time, call});
}

// A patch that is not yet ordered may follow any write that can still be read, including a later call's.
void RequestChecker::apply_open_patches(UnixTime time, Register& saved) {
  std::vector<SharedSpec> inputs;
  for (const Write& write : saved.writes) {
    if (write.superseded >= time) {
      std::ranges::copy(write.specs, std::back_inserter(inputs));
    }
  }
  while (!inputs.empty()) {
    const SharedSpec input = std::move(inputs.back());
    inputs.pop_back();
    for (Write& write : saved.writes) {
      if (!write.patch || write.ordered_by < time) {
        continue;
      }
      if (TunnelSpec result = apply_patch(*input, *write.patch); !write.has_spec(result)) {
        write.specs.push_back(inputs.emplace_back(std::make_shared<const TunnelSpec>(std::move(result))));
      }
    }
  }
}

void RequestChecker::handle_reply(UnixTime time, const ClientReply& reply) {
  const auto node = pending_calls_.extract(reply.number);
  POMONA_CHECK(!node.empty(), "reply to call {}, which is not pending", reply.number);
  const PendingCall& pending = node.mapped();
  const ClientCall& call = pending.call;
  Register& saved = get_register(call.head_end, call.name);
  --saved.pending_call_count;
  check_verdict_time(time, pending, reply);

  auto* const write = std::ranges::find(saved.writes, call.number, &Write::call_number);
  if (!reply.error || reply.error == ErrorCode::kNotFound) {
    handle_verdict(time, pending, saved, reply);
  } else if (!is_outcome_unknown(*reply.error)) {
    saved.writes.erase(write);
    check_refusal(time, pending, saved, reply);
  } else if (reply.error != ErrorCode::kUnavailable ||
             (mirror_.get_router(call.head_end).state == ProcessState::kDead &&
              !mirror_.get_router(call.head_end).may_be_alive)) {
    // Otherwise the call may still be in a live router's socket buffer, behind any later call.
    write->ordered_by = time;
  }
  compact_register(call.head_end, mirror_.get_graph().get_tunnel_id(call.head_end, call.name));
}

// An acknowledgment and a "not found" both read whether the tunnel existed, and then fix its value.
void RequestChecker::handle_verdict(UnixTime time, const PendingCall& pending, Register& saved,
                                    const ClientReply& reply) {
  Write& write = *std::ranges::find(saved.writes, reply.number, &Write::call_number);
  const bool existed = !reply.error && !reply.is_created;
  if (std::ranges::none_of(saved.writes, [&](const Write& other) {
        const bool has_value = existed ? !other.specs.empty() : other.specs.empty() && !other.patch;
        return &other != &write && other.superseded >= pending.sent && has_value;
      })) {
    log_.add_violation(kSavedRequests,
                       fmt::format("{} found the tunnel {}, which contradicts the earlier replies",
                                   format_call(pending.call), existed ? "saved" : "absent"),
                       time);
  } else if (reply.spec && !write.has_spec(*reply.spec)) {
    log_.add_violation(kSavedRequests,
                       fmt::format("{} left the tunnel {}", format_call(pending.call),
                                   format_mismatch(reply.spec.get(), write.list_values())),
                       time);
  }
  write = {.call_number = reply.number, .ordered_by = time};
  if (reply.spec) {
    write.specs = {reply.spec};
  }
  for (Write& other : saved.writes) {
    if (other.ordered_by < pending.sent) {
      other.superseded = std::min(other.superseded, time);
    }
  }
}

void RequestChecker::handle_snapshot(UnixTime time, const TunnelsSnapshot& snapshot) {
  if (!snapshot.is_baseline) {
    ++head_ends_[snapshot.router].pending_snapshot_count;
    pending_snapshots_.emplace(snapshot.answered, PendingSnapshot{time, snapshot});
    return;
  }
  for (const TunnelView& view : snapshot.tunnels) {
    Write& initial = get_register(snapshot.router, view.name).writes.front();
    initial.specs = {std::make_shared<const TunnelSpec>(view.spec)};
    record_diversity(snapshot.router, view.name, view.spec.constraints.diverse_from);
  }
}

void RequestChecker::run_deadlines(UnixTime time) {
  while (!pending_snapshots_.empty() && pending_snapshots_.begin()->first < time) {
    const auto node = pending_snapshots_.extract(pending_snapshots_.begin());
    check_snapshot(node.mapped());
    --head_ends_[node.mapped().snapshot.router].pending_snapshot_count;
  }
}

void RequestChecker::finish_history(UnixTime time) {
  run_deadlines(kEndOfTime);
  for (const auto& [number, pending] : pending_calls_) {
    check_verdict_time(time, pending, {.number = number, .error = ErrorCode::kUnavailable});
  }
}

std::vector<const TunnelSpec*> RequestChecker::get_possible_specs(RouterIndex head_end, TunnelId id) const {
  std::vector<const TunnelSpec*> specs;
  const auto& registers = head_ends_[head_end].registers;
  if (const auto saved = registers.find(id); saved != registers.end()) {
    for (const Write& write : saved->second.writes) {
      std::ranges::transform(write.specs, std::back_inserter(specs),
                             [](const auto& spec) { return spec.get(); });
    }
  }
  return specs;
}

RequestChecker::Register& RequestChecker::get_register(RouterIndex head_end, const std::string& name) {
  const auto [entry, is_new] =
      head_ends_[head_end].registers.try_emplace(mirror_.get_graph().get_tunnel_id(head_end, name));
  if (is_new) {
    entry->second.name = name;
    entry->second.writes.push_back(
        {.call_number = std::numeric_limits<std::uint64_t>::max(), .ordered_by = UnixTime::min()});
  }
  return entry->second;
}

void RequestChecker::record_diversity(RouterIndex head_end, const std::string& name,
                                      const std::string& diverse_from) {
  if (!diverse_from.empty()) {
    diverse_pairs_.emplace(mirror_.get_graph().get_tunnel_id(head_end, name),
                           mirror_.get_graph().get_tunnel_id(head_end, diverse_from));
  }
}

// Forgets what no read can return any more, so that memory follows the number of saved tunnels.
void RequestChecker::compact_register(RouterIndex head_end, TunnelId id) {
  auto& registers = head_ends_[head_end].registers;
  auto& [name, writes, pending_call_count] = registers.at(id);
  if (pending_call_count > 0 || head_ends_[head_end].pending_snapshot_count > 0) {
    return;
  }
  const auto superseded =
      std::ranges::remove_if(writes, [](const Write& write) { return write.superseded != kEndOfTime; });
  writes.erase(superseded.begin(), superseded.end());
  writes.shrink_to_fit();
  if (writes.size() == 1 && writes.front().specs.empty()) {
    registers.erase(id);
  }
}

void RequestChecker::check_verdict_time(UnixTime time, const PendingCall& pending, const ClientReply& reply) {
  // A process that has just been spawned does not listen yet.
  constexpr Duration kStartAllowance = std::chrono::seconds(5);
  const MirroredRouter& head_end = mirror_.get_router(pending.call.head_end);
  if (head_end.state != ProcessState::kRunning || head_end.state_changed >= pending.sent) {
    return;
  }
  const bool is_unanswered = reply.error == ErrorCode::kUnavailable;
  const Duration latency = time - pending.sent - reply.client_delay;
  if (latency > options_.timers.request_timeout + options_.transport_time ||
      (is_unanswered && pending.sent - head_end.state_changed > kStartAllowance)) {
    log_.add_violation(
        kSavedRequests,
        fmt::format("{} got {} after {} ms from a running head-end", format_call(pending.call),
                    is_unanswered ? "no answer" : "its answer", latency / std::chrono::milliseconds(1)),
        time);
  }
}

void RequestChecker::check_refusal(UnixTime time, const PendingCall& pending, const Register& saved,
                                   const ClientReply& reply) {
  const ClientCall& call = pending.call;
  const MirroredTunnel* tunnel =
      mirror_.find_tunnel(mirror_.get_graph().get_tunnel_id(call.head_end, call.name));
  const auto explains_tunnel = [&](const Write& write) {
    return std::ranges::count(write.specs, tunnel->bandwidth_mbps, &TunnelSpec::bandwidth_mbps) > 0;
  };
  if (tunnel != nullptr && tunnel->cause == ChangeCause::kRequest && tunnel->changed >= pending.sent &&
      std::ranges::none_of(saved.writes, explains_tunnel)) {
    log_.add_violation(kSavedRequests, fmt::format("{} was refused, but took effect", format_call(call)),
                       time);
  }
  if (reply.error != ErrorCode::kRefused) {
    return;
  }
  if (reply.reason.empty()) {
    log_.add_violation(kSavedRequests, fmt::format("{} was refused without a reason", format_call(call)),
                       time);
  }
  if (has_fit_throughout(pending)) {
    needless_refusals_.push_back(
        {time, fmt::format("{}, refused after {} ms: {}", format_call(call),
                           (time - pending.sent) / std::chrono::milliseconds(1), reply.reason)});
  }
}

void RequestChecker::check_snapshot(const PendingSnapshot& pending) {
  const RouterIndex router = pending.snapshot.router;
  std::map<std::string_view, const TunnelSpec*> listed;
  for (const TunnelView& view : pending.snapshot.tunnels) {
    listed[view.name] = &view.spec;
    get_register(router, view.name);
  }
  for (const auto& [id, saved] : head_ends_[router].registers) {
    if (options_.is_other_clients(saved.name)) {
      continue;
    }
    const auto match = listed.find(saved.name);
    const TunnelSpec* actual = match == listed.end() ? nullptr : match->second;
    std::vector<const TunnelSpec*> expected;
    for (const Write& write : saved.writes) {
      if (write.superseded >= pending.queried) {
        std::ranges::copy(write.list_values(), std::back_inserter(expected));
      }
    }
    const auto equals_actual = [&](const TunnelSpec* value) {
      return value == nullptr || actual == nullptr ? value == actual : *value == *actual;
    };
    if (std::ranges::none_of(expected, equals_actual)) {
      log_.add_violation(kSavedRequests,
                         fmt::format("{} is {}", mirror_.get_graph().format_tunnel(router, saved.name),
                                     format_mismatch(actual, expected)),
                         pending.queried);
    }
  }
}

// It never counts a request wrongly. It misses one that needs preemption, its own reservations or a diverse
// path.
bool RequestChecker::has_fit_throughout(const PendingCall& pending) const {
  const NetworkGraph& graph = mirror_.get_graph();
  const ClientCall& call = pending.call;
  const TunnelId id = graph.get_tunnel_id(call.head_end, call.name);
  const auto specs = call.spec ? std::vector{call.spec.get()} : get_possible_specs(call.head_end, id);
  if (specs.size() != 1) {
    return false;
  }
  const TunnelSpec spec = call.patch ? apply_patch(*specs.front(), *call.patch) : *specs.front();
  return has_path(call.head_end, id, spec, [&](DirectionIndex direction) {
    return mirror_.has_had_capacity(direction, pending.sent, spec.bandwidth_mbps);
  });
}

bool RequestChecker::has_had_free_path(UnixTime time, RouterIndex head_end, const std::string& name) const {
  const TunnelId id = mirror_.get_graph().get_tunnel_id(head_end, name);
  const MirroredTunnel* tunnel = mirror_.find_tunnel(id);
  UnixTime start = kEndOfTime;
  if (tunnel != nullptr && tunnel->path.empty()) {
    // A snapshot dates the change by the router's own clock.
    start = tunnel->cause == ChangeCause::kStart ? UnixTime() : tunnel->changed;
  }
  bool is_restoration = true;
  for (const auto& [number, pending] : pending_calls_) {
    if (pending.call.head_end == head_end && pending.call.name == name) {
      is_restoration = false;
      start = std::min(start, pending.sent);
    }
  }
  start = std::max(start, time - NetworkMirror::kPeakRetention);
  const auto specs = get_possible_specs(head_end, id);
  return start != kEndOfTime && !specs.empty() && std::ranges::all_of(specs, [&](const TunnelSpec* spec) {
           // A restoration needs only one path. A write may go on after its timeout.
           TunnelSpec needed = *spec;
           needed.protection = is_restoration && specs.size() == 1 ? Protection::kNone : needed.protection;
           return has_path(head_end, id, needed, [&](DirectionIndex direction) {
             // A restoration does not wait for the record of a link that has just returned.
             return mirror_.get_usable_since(direction) <= start - kRerouteDeadline &&
                    mirror_.has_had_capacity(direction, start, spec->bandwidth_mbps);
           });
         });
}

// Returns false in the cases that the reference search does not decide.
bool RequestChecker::has_path(RouterIndex head_end, TunnelId id, const TunnelSpec& spec,
                              DirectionFilter is_usable) const {
  const auto tail_end = mirror_.get_graph().find_router(spec.tail_end);
  if (!tail_end || options_.allows_reconfiguration || has_loose_hops(spec.constraints) ||
      std::ranges::any_of(diverse_pairs_,
                          [&](const auto& pair) { return pair.first == id || pair.second == id; })) {
    return false;
  }
  const NetworkGraph& graph = exemptions_.get_greatest_delay_graph();
  return spec.protection == Protection::kNone
             ? find_path(graph, head_end, *tail_end, spec.constraints, is_usable).has_value()
             : has_protected_pair(graph, head_end, *tail_end, spec.constraints, is_usable);
}

std::string RequestChecker::format_call(const ClientCall& call) const {
  const std::string tunnel = mirror_.get_graph().format_tunnel(call.head_end, call.name);
  if (call.spec) {
    return fmt::format("the request for {} with {} Mbit/s", tunnel, call.spec->bandwidth_mbps);
  }
  return fmt::format("the {} of {}", call.patch ? "change" : "deletion", tunnel);
}

}  // namespace pomona::verify
