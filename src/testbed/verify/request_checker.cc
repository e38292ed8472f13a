#include "testbed/verify/request_checker.h"

#include <fmt/core.h>

#include "core/model/invariant.h"

namespace pomona::verify {
namespace {

// Allowed beyond Timers::request_timeout for the transport of a call and its reply.
constexpr Duration kReplyAllowance = std::chrono::seconds(2);

bool is_outcome_unknown(ErrorCode code) {
  return code >= ErrorCode::kNotReady;
}

std::string format_value(Mbps bandwidth_mbps) {
  return bandwidth_mbps == 0 ? "absent" : fmt::format("saved with {} Mbit/s", bandwidth_mbps);
}

bool equals_except_bandwidth(TunnelSpec left, const TunnelSpec& right) {
  left.bandwidth_mbps = right.bandwidth_mbps;
  return left == right;
}

}  // namespace

RequestChecker::RequestChecker(const NetworkMirror& mirror, const CheckerOptions& options, ViolationLog& log)
    : mirror_(mirror), options_(options), log_(log), head_ends_(mirror.get_graph().get_router_count()) {}

void RequestChecker::handle_call(UnixTime time, const ClientCall& call) {
  Register& saved = get_register(call.head_end, call.name);
  Write write{.call_number = call.number, .bandwidth_mbps = call.bandwidth_mbps};
  if (call.kind == CallKind::kPut) {
    write.specs = {call.spec};
    record_diversity(call.head_end, call.name, *call.spec);
  }
  // A resize keeps the spec of whichever write precedes it, which may be one that is sent later.
  for (Write& other : saved.writes) {
    if (call.kind == CallKind::kResize && other.superseded >= time) {
      std::ranges::copy_if(other.specs, std::back_inserter(write.specs),
                           [&](const auto& spec) { return std::ranges::count(write.specs, spec) == 0; });
    } else if (call.kind == CallKind::kPut && other.bandwidth_mbps != 0 && other.ordered_by >= time) {
      other.specs.push_back(call.spec);
    }
  }
  saved.writes.push_back(std::move(write));
  ++saved.pending_call_count;
  pending_calls_.emplace(call.number, PendingCall{time, call});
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
    const bool existed = !reply.error && !reply.is_created;
    check_existence(time, pending, saved, existed);
    if (reply.error) {
      *write = {.call_number = call.number};
    } else if (reply.bandwidth_mbps != call.bandwidth_mbps) {
      log_.add_violation(kSavedRequests,
                         fmt::format("{} was acknowledged with {} Mbit/s", format_call(call), reply.bandwidth_mbps),
                         time);
    }
    write->ordered_by = time;
    for (Write& other : saved.writes) {
      if (other.ordered_by < pending.sent) {
        other.superseded = std::min(other.superseded, time);
      }
    }
  } else if (is_outcome_unknown(*reply.error)) {
    // A call that a live router never answered may still be in its socket buffer, behind any later call.
    if (reply.error != ErrorCode::kUnavailable ||
        mirror_.get_router(call.head_end).state == ProcessState::kDead) {
      write->ordered_by = time;
    }
  } else {
    saved.writes.erase(write);
    check_refusal(time, pending, saved, reply);
  }
  compact_register(call.head_end, mirror_.get_graph().get_tunnel_id(call.head_end, call.name));
}

void RequestChecker::handle_snapshot(UnixTime time, const TunnelsSnapshot& snapshot) {
  if (!snapshot.is_baseline) {
    ++head_ends_[snapshot.router].pending_snapshot_count;
    pending_snapshots_.emplace(snapshot.answered, PendingSnapshot{time, snapshot});
    return;
  }
  for (const TunnelView& view : snapshot.tunnels) {
    Write& initial = get_register(snapshot.router, view.name).writes.front();
    initial.bandwidth_mbps = view.spec.bandwidth_mbps;
    initial.specs = {std::make_shared<const TunnelSpec>(view.spec)};
    record_diversity(snapshot.router, view.name, view.spec);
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
      std::ranges::transform(write.specs, std::back_inserter(specs), [](const auto& spec) { return spec.get(); });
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

void RequestChecker::record_diversity(RouterIndex head_end, const std::string& name, const TunnelSpec& spec) {
  if (!spec.constraints.diverse_from.empty()) {
    diverse_pairs_.emplace(mirror_.get_graph().get_tunnel_id(head_end, name),
                           mirror_.get_graph().get_tunnel_id(head_end, spec.constraints.diverse_from));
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
  if (writes.size() == 1 && writes.front().bandwidth_mbps == 0) {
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
  if (time - pending.sent > options_.timers.request_timeout + kReplyAllowance ||
      (is_unanswered && pending.sent - head_end.state_changed > kStartAllowance)) {
    log_.add_violation(kSavedRequests,
                       fmt::format("{} got {} after {} ms from a running head-end", format_call(pending.call),
                                   is_unanswered ? "no answer" : "its answer",
                                   (time - pending.sent) / std::chrono::milliseconds(1)),
                       time);
  }
}

void RequestChecker::check_existence(UnixTime time, const PendingCall& pending, const Register& saved,
                                     bool exists) {
  if (std::ranges::none_of(saved.writes, [&](const Write& write) {
        return write.call_number != pending.call.number && write.superseded >= pending.sent &&
               (write.bandwidth_mbps != 0) == exists;
      })) {
    log_.add_violation(kSavedRequests,
                       fmt::format("{} found the tunnel {}, which contradicts the earlier replies",
                                   format_call(pending.call), exists ? "saved" : "absent"),
                       time);
  }
}

void RequestChecker::check_refusal(UnixTime time, const PendingCall& pending, const Register& saved,
                                   const ClientReply& reply) {
  const ClientCall& call = pending.call;
  const MirroredTunnel* tunnel = mirror_.find_tunnel(mirror_.get_graph().get_tunnel_id(call.head_end, call.name));
  if (tunnel != nullptr && tunnel->cause == ChangeCause::kRequest && tunnel->changed >= pending.sent &&
      tunnel->bandwidth_mbps == call.bandwidth_mbps &&
      std::ranges::count(saved.writes, call.bandwidth_mbps, &Write::bandwidth_mbps) == 0) {
    log_.add_violation(kSavedRequests, fmt::format("{} was refused, but took effect", format_call(call)), time);
  }
  if (reply.error != ErrorCode::kRefused) {
    return;
  }
  if (!reply.has_reason) {
    log_.add_violation(kSavedRequests, fmt::format("{} was refused without a reason", format_call(call)), time);
  }
  if (has_fit_throughout(pending)) {
    needless_refusals_.push_back(fmt::format("{}, refused after {} ms", format_call(call),
                                             (time - pending.sent) / std::chrono::milliseconds(1)));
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
    const auto match = listed.find(saved.name);
    const TunnelSpec* actual = match == listed.end() ? nullptr : match->second;
    const Mbps actual_mbps = actual == nullptr ? 0 : actual->bandwidth_mbps;
    const auto explains_listing = [&](const Write& write) {
      return write.superseded >= pending.queried && write.bandwidth_mbps == actual_mbps &&
             (actual == nullptr || std::ranges::any_of(write.specs, [&](const auto& spec) {
                return equals_except_bandwidth(*spec, *actual);
              }));
    };
    if (std::ranges::none_of(saved.writes, explains_listing)) {
      const Mbps expected_mbps = saved.writes.back().bandwidth_mbps;
      log_.add_violation(
          kSavedRequests,
          fmt::format("{} is {}, but by the replies it is {}{}",
                      mirror_.get_graph().format_tunnel(router, saved.name), format_value(actual_mbps),
                      format_value(expected_mbps), expected_mbps == actual_mbps ? " and other fields" : ""),
          pending.queried);
    }
  }
}

// It never counts a request wrongly. It misses one that needs preemption, its own reservations or a diverse path.
bool RequestChecker::has_fit_throughout(const PendingCall& pending) const {
  const NetworkGraph& graph = mirror_.get_graph();
  const ClientCall& call = pending.call;
  const TunnelId id = graph.get_tunnel_id(call.head_end, call.name);
  const auto specs = call.spec ? std::vector{call.spec.get()} : get_possible_specs(call.head_end, id);
  if (specs.size() != 1 || has_loose_hops(specs.front()->constraints) ||
      std::ranges::any_of(diverse_pairs_, [&](const auto& pair) { return pair.first == id || pair.second == id; })) {
    return false;
  }
  const auto tail_end = graph.find_router(specs.front()->tail_end);
  return tail_end &&
         find_path(graph, call.head_end, *tail_end, specs.front()->constraints, [&](DirectionIndex direction) {
           return mirror_.has_had_room(direction, pending.sent, call.bandwidth_mbps);
         });
}

std::string RequestChecker::format_call(const ClientCall& call) const {
  const std::string tunnel = mirror_.get_graph().format_tunnel(call.head_end, call.name);
  if (call.kind == CallKind::kDelete) {
    return fmt::format("the deletion of {}", tunnel);
  }
  return fmt::format("the {} {} with {} Mbit/s", call.kind == CallKind::kPut ? "request for" : "resize of", tunnel,
                     call.bandwidth_mbps);
}

}  // namespace pomona::verify
