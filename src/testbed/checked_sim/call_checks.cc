// The checks of CheckedSimulator that follow a call from its submission to its reply.
#include <fmt/core.h>

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

ReplyHandler CheckedSimulator::record_call(const std::string& router, std::uint64_t number,
                                           const Command& command) {
  if (auto call = verify::make_client_call(number, graph_.find_router(router).value(), command)) {
    return record_tunnel_call(std::move(*call));
  }
  if (const auto* drain = std::get_if<SetDrain>(&command)) {
    return record_drain(router, number, *drain);
  }
  if (const auto* reconfigure = std::get_if<Reconfigure>(&command)) {
    return record_reconfiguration(reconfigure->settings);
  }
  return [](const Reply& /*reply*/) {};
}

ReplyHandler CheckedSimulator::record_tunnel_call(verify::ClientCall call) {
  const std::uint64_t number = call.number;
  const std::string& head_end = graph_.get_router_name(call.head_end);
  TunnelCalls& calls = tunnel_calls_[{head_end, call.name}];
  if (calls.open_count == 0 && !calls.has_unknown_outcome) {
    begin_write_period(graph_.get_tunnel_id(call.head_end, call.name));
  }
  const bool is_queued = calls.open_count++ > 0;  // It may time out behind the earlier call.
  process_item(std::move(call));
  return [this, number, &calls, head_end, is_queued, sent = simulator_.get_time()](const Reply& reply) {
    --calls.open_count;
    const auto& refusals = checker_.get_requests().get_needless_refusals();
    const std::size_t refusal_count = refusals.size();
    process_item(verify::make_client_reply(number, reply));
    if (refusals.size() > refusal_count && !exemptions_.has_restricted_links()) {
      add_violation(verify::kSavedRequests, "a path had room throughout for " + refusals.back().message);
    }
    if (reply || !is_outcome_unknown(reply.error().code)) {
      return;
    }
    calls.has_unknown_outcome = true;
    // A head-end that is starting answers kNotReady. A change that is preempted during its commit is saved,
    // but cannot be acknowledged while the tunnel is down.
    if (reply.error().code != ErrorCode::kNotReady && !is_queued && calls.last_down_time < sent &&
        !exemptions_.may_fail_write(head_end, sent) && !exemptions_.has_lacked_feedback(head_end, sent)) {
      add_violation(verify::kSavedRequests,
                    fmt::format("no fault explains the error of call {}: {}", number, reply.error().message));
    }
  };
}

// The checker takes a drain to be in force from its first call until every router has acknowledged its end.
ReplyHandler CheckedSimulator::record_drain(const std::string& router, std::uint64_t number,
                                            const SetDrain& command) {
  if (command.is_drained) {
    process_item(verify::InjectedActions{.actions = {DrainAction{command.drain, true}}});
  }
  DrainCall& latest = drain_calls_[router][command.drain];
  latest = {.number = number};
  return [this, &latest, number, command](const Reply& reply) {
    if (reply && latest.number == number) {
      latest.is_drained = command.is_drained;
      record_acknowledged_undrain(command.drain);
    }
  };
}

void CheckedSimulator::record_acknowledged_undrain(const Drain& drain) {
  const auto has_undrained = [&](const auto& router_calls) {
    const auto call = router_calls.second.find(drain);
    return call == router_calls.second.end() || !call->second.is_drained.value_or(true);
  };
  if (std::ranges::all_of(drain_calls_, has_undrained)) {
    process_item(verify::InjectedActions{.actions = {DrainAction{drain, false}}});
  }
}

ReplyHandler CheckedSimulator::record_reconfiguration(const RouterSettings& settings) {
  exemptions_.record_reconfiguration(settings);
  const verify::RouterIndex router = graph_.find_router(settings.name).value();
  return [this, router](const Reply& /*reply*/) {
    for (const LinkSettings& link : simulator_.get_settings(graph_.get_router_name(router)).links) {
      const verify::DirectionIndex direction = graph_.find_direction(router, link.name).value();
      if (const Mbps reserved_mbps = checker_.get_mirror().get_direction(direction).reserved_mbps;
          reserved_mbps > link.reservable_mbps) {
        add_violation(verify::kNoOverbooking,
                      fmt::format("{} reserves {} Mbit/s after a reconfiguration to {} Mbit/s",
                                  graph_.format_direction(direction), reserved_mbps, link.reservable_mbps));
      }
    }
  };
}

}  // namespace pomona
