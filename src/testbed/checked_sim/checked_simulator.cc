#include "testbed/checked_sim/checked_simulator.h"

#include <fmt/format.h>

#include "core/model/invariant.h"
#include "verify/checks/path_search.h"

namespace pomona {

CheckedSimulator::CheckedSimulator(const Topology& topology, const std::vector<RouterSettings>& settings,
                                   const SimulatorOptions& options, const TraceOptions& trace)
    : simulator_(topology, settings, options),
      trace_(simulator_, trace),
      graph_(topology),
      checker_(graph_, {.timers = settings.front().timers}, log_),
      exemptions_(simulator_) {
  simulator_.set_observer(
      {.on_event = [this](const std::string& router,
                          const RecordedEvent& entry) { handle_event(router, entry.event); },
       .on_output = [this](const std::string& router,
                           const Output& output) { trace_.write_frames(router, output); }});
  trace_.write_note(fmt::format(
      "wakeup {} us, slice {} us, sync {} us, management delay {} us, send buffer {} bytes, power loss {}",
      options.wakeup_latency.count(), options.slice_time.count(), options.sync_latency.count(),
      options.management_delay.count(), options.send_buffer_bytes, options.power_loss_probability));
  trace_.write_network();
}

void CheckedSimulator::submit_command(const std::string& router, Command command, ReplyHandler handler) {
  const std::uint64_t number = ++last_call_number_;
  ++open_call_count_;
  trace_.write_call(router, number, command);
  ReplyHandler record_reply = record_call(router, number, command);
  simulator_.submit_command(router, std::move(command),
                            [this, router, number, record_reply = std::move(record_reply),
                             handler = std::move(handler)](Reply reply) {
                              --open_call_count_;
                              trace_.write_reply(router, number, reply);
                              record_reply(reply);
                              if (handler) {
                                handler(std::move(reply));
                              }
                            });
}

void CheckedSimulator::submit_listing(const std::string& router) {
  simulator_.post_input(router, [this, index = graph_.find_router(router).value()](Router& core) {
    if (auto tunnels = core.get_tunnels()) {
      check_diversity(index, *tunnels);
      process_item(verify::TunnelsSnapshot{index, simulator_.get_time(), std::move(*tunnels)});
    }
  });
}

void CheckedSimulator::apply_action(const WorkloadAction& action) {
  trace_.write_action(action);
  exemptions_.record_action(action);
  process_item(verify::InjectedActions{.actions = {action}});
  simulator_.apply_action(action, [](const tl::expected<void, std::string>& result) {
    POMONA_CHECK(result.has_value(), "{}", result.error());
  });
}

void CheckedSimulator::jump_wall_clock(const std::string& router, Duration amount) {
  trace_.write_note(fmt::format("wall clock of {} jumps by {} us", router, amount.count()));
  simulator_.jump_wall_clock(router, amount);
  exemptions_.record_clock_jump(router, amount);
}

void CheckedSimulator::set_disk_health(const std::string& router, DiskHealth health) {
  trace_.write_note(fmt::format("disk of {} is {}", router, get_enum_name(health)));
  simulator_.set_disk_health(router, health);
  exemptions_.record_disk_health(router, health);
}

void CheckedSimulator::partition_management_network(const std::set<std::string>& side) {
  trace_.write_note(fmt::format("management network isolates [{}]", fmt::join(side, ", ")));
  simulator_.partition_management_network(side);
  exemptions_.record_management_partition(side);
}

void CheckedSimulator::reset_sessions(const std::string& router) {
  trace_.write_note(fmt::format("sessions of {} are reset", router));
  simulator_.reset_sessions(router);
  exemptions_.record_replication_fault();
}

void CheckedSimulator::run_for(Duration duration) {
  pomona::run_for(simulator_, duration);
  checker_.advance_time(simulator_.get_time());
  collect_violations();
}

void CheckedSimulator::wait_for_replies() {
  run_until_done(simulator_, [this] { return open_call_count_ == 0; });
}

void CheckedSimulator::process_item(const verify::HistoryItem& item) {
  checker_.process_item(simulator_.get_time(), item);
  collect_violations();
}

void CheckedSimulator::collect_violations() {
  for (const auto logged = log_.get_violations(); collected_count_ < logged.size(); ++collected_count_) {
    const Violation& violation = logged[collected_count_];
    // A missed deadline is reported after its time. P3's other violations, such as a broken path, are not.
    const bool is_missed_deadline =
        violation.promise == verify::kUpMeansUp && violation.time && *violation.time < simulator_.get_time();
    const bool is_exempt = (violation.promise == verify::kConstraints && exemptions_.has_changed_groups()) ||
                           (is_missed_deadline && exemptions_.may_miss_reroute_deadline(*violation.time));
    if (!is_exempt) {
      trace_.write_note(fmt::format("VIOLATION {}: {}", violation.promise, violation.message));
      violations_.push_back(violation);
    }
  }
}

void CheckedSimulator::add_violation(std::string_view promise, std::string message,
                                     std::source_location check) {
  log_.add_violation(promise, std::move(message), simulator_.get_time(), check);
  collect_violations();
}

void CheckedSimulator::handle_event(const std::string& router, const Event& event) {
  trace_.write_event(router, event);
  if (const auto* tunnel = std::get_if<TunnelEvent>(&event)) {
    check_loss_of_path(router, *tunnel);
    if (tunnel->state == TunnelState::kDown) {
      tunnel_calls_[{router, tunnel->name}].last_down_time = simulator_.get_time();
    }
    if (tunnel->state == TunnelState::kUp && !checker_.get_requests().get_diverse_pairs().empty()) {
      submit_listing(router);
    }
  } else if (const auto* reservation = std::get_if<LedgerEvent>(&event)) {
    record_reservation(router, *reservation);
  } else if (const auto* alarm = std::get_if<AlarmEvent>(&event)) {
    check_alarm(router, *alarm);
  } else if (const auto* adjacency = std::get_if<AdjacencyEvent>(&event);
             adjacency != nullptr && adjacency->is_up) {
    exemptions_.record_adjacency_up();
  }
  const auto& losses = checker_.get_findings().unexpected_adjacency_losses;
  const std::size_t loss_count = losses.size();
  process_item(verify::RouterEvent{graph_.find_router(router).value(), event});
  if (losses.size() > loss_count && !exemptions_.may_lose_adjacency(std::get<AdjacencyEvent>(event).link)) {
    add_violation(verify::kLiveness, "no fault explains the loss of " + losses.back().message);
  }
  // The checker's limit is the topology's, which a reconfiguration may have lowered.
  if (const auto* ledger = std::get_if<LedgerEvent>(&event);
      ledger != nullptr && ledger->reserved_mbps > ledger->reservable_mbps) {
    add_violation(verify::kNoOverbooking, fmt::format("{} reserves {} of {} Mbit/s on a link", router,
                                                      ledger->reserved_mbps, ledger->reservable_mbps));
  }
  if (event_listener_) {
    event_listener_(router, event);
  }
}

// No injected fault justifies any other alarm, such as a protocol error or a duplicate router name.
void CheckedSimulator::check_alarm(const std::string& router, const AlarmEvent& alarm) {
  // These follow from adjacency losses, each of which needs its own cause, and from the workload's loads.
  if (alarm.code == "link_unstable" || alarm.code == "load_expired") {
    return;
  }
  if (alarm.code != "replica_unresponsive" || !exemptions_.has_had_replication_faults()) {
    add_violation(verify::kLiveness,
                  fmt::format("{} raised the alarm {}: {}", router, alarm.code, alarm.message));
  }
}

void CheckedSimulator::check_diversity(verify::RouterIndex head_end, const std::vector<TunnelView>& tunnels) {
  for (const TunnelView& tunnel : tunnels) {
    const auto partner = std::ranges::find(tunnels, tunnel.spec.constraints.diverse_from, &TunnelView::name);
    if (partner == tunnels.end()) {
      continue;
    }
    const verify::Path partner_path = graph_.resolve_path(head_end, partner->path).value();
    if (std::ranges::any_of(graph_.resolve_path(head_end, tunnel.path).value(),
                            [&](verify::DirectionIndex direction) {
                              return verify::shares_risk(graph_, direction, partner_path);
                            })) {
      add_violation(verify::kConstraints, fmt::format("{}/{} shares a link or an SRLG with {}",
                                                      tunnel.head_end, tunnel.name, partner->name));
    }
  }
}

}  // namespace pomona
