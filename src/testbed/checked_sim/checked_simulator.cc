#include "testbed/checked_sim/checked_simulator.h"

#include <fmt/format.h>

#include "core/model/invariant.h"
#include "core/request_log/copy_storage.h"
#include "verify/access/fan_out.h"
#include "verify/checks/convergence.h"
#include "verify/checks/settled_audit.h"

namespace pomona {
namespace {

// For the adjacencies, the first records and both rounds of catch-up.
constexpr Duration kStartupTime = std::chrono::seconds(2);
// For the setup of a move's new LSP, or the teardown of its old one, including the forwarders' delays.
constexpr Duration kMoveSettlingTime = std::chrono::seconds(4);
constexpr int kMaxForwardingAuditCount = 3;

}  // namespace

CheckedSimulator::CheckedSimulator(const Topology& topology, const std::vector<RouterSettings>& settings,
                                   const SimulatorOptions& options, const TraceOptions& trace)
    : simulator_(topology, settings, options),
      trace_(simulator_, trace),
      graph_(topology),
      checker_(graph_,
               {.timers = settings.front().timers,
                .get_settings = std::bind_front(&Simulator::get_settings, &simulator_),
                .transport_time = options.cpu_model ? verify::CheckerOptions{}.transport_time
                                                    : std::chrono::milliseconds(150)},
               log_) {
  simulator_.set_observer(
      {.on_event = [this](const std::string& router,
                          const RecordedEvent& entry) { handle_event(router, entry.event); },
       .on_output =
           [this](const std::string& router, Output& output) {
             output_hook_(router, output);
             trace_.write_frames(router, output);
           },
       .on_liveness_datagram = [this](const std::string& router,
                                      std::string& bytes) { liveness_hook_(router, bytes); },
       .on_handover = std::bind_front(&CheckedSimulator::handle_handover, this)});
  trace_.write_note(fmt::format(
      "wakeup {} us, slice {} us, sync {} us, management delay {} us, send buffer {} bytes, power loss {}",
      options.wakeup_latency.count(), options.slice_time.count(), options.sync_latency.count(),
      options.management_delay.count(), options.send_buffer_bytes, options.power_loss_probability));
  if (options.cpu_model) {
    trace_.write_note(fmt::format("{} machines of {} cores, wake-up cost {} us",
                                  options.cpu_model->machine_count, options.cpu_model->core_count,
                                  options.cpu_model->wakeup_cost.count()));
  }
  trace_.write_network();
}

void CheckedSimulator::submit_command(const std::string& router, Command command, ReplyHandler handler) {
  const std::uint64_t number = ++last_call_number_;
  ++open_call_count_;
  trace_.write_call(router, number, command);
  const auto* put = std::get_if<PutTunnel>(&command);
  const auto* patch = std::get_if<PatchTunnel>(&command);
  if (switches_ && ((put != nullptr && put->spec.protection == Protection::kStandby) ||
                    (patch != nullptr && patch->patch.protection == Protection::kStandby))) {
    switches_->record_protected_tunnel({router, put != nullptr ? put->name : patch->name});
  }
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
      process_item(verify::TunnelsSnapshot{index, simulator_.get_time(), std::move(*tunnels)});
    }
  });
}

void CheckedSimulator::apply_action(const WorkloadAction& action) {
  trace_.write_action(action);
  if (const auto* start = std::get_if<StartRouterAction>(&action)) {
    const SimulatedDisk& disk = simulator_.get_disk(start->router);
    if (disk.has_replaced_content()) {
      update_exemptions().record_disk_damage(start->router);
    }
    if (!disk.has_lost_writes()) {
      update_exemptions().record_synced_disk(start->router);
    }
    if (switches_ && start->disk != DiskChoice::kKept) {
      switches_->handle_replaced_disk(start->router);
    }
  }
  process_item(verify::InjectedActions{.actions = {action}});
  simulator_.apply_action(action, [](const tl::expected<void, std::string>& result) {
    POMONA_CHECK(result.has_value(), "{}", result.error());
  });
}

void CheckedSimulator::jump_wall_clock(const std::string& router, Duration amount) {
  trace_.write_note(fmt::format("wall clock of {} jumps by {} us", router, amount.count()));
  simulator_.jump_wall_clock(router, amount);
}

void CheckedSimulator::set_link_conditions(const std::string& link, const LinkConditions& conditions) {
  trace_.write_note(
      fmt::format("link {} has a queue of {} us and a rate of {} kbit/s, and loses {} of its datagrams, "
                  "which are up to {} us late",
                  link, conditions.queueing_delay.count(), conditions.rate_kbps, conditions.datagram_loss,
                  conditions.datagram_jitter.count()));
  simulator_.set_link_conditions(link, conditions);
  update_exemptions().record_link_impairment(link, conditions.queueing_delay, conditions.rate_kbps > 0);
}

void CheckedSimulator::set_disk_health(const std::string& router, DiskHealth health) {
  trace_.write_note(fmt::format("disk of {} is {}", router, get_enum_name(health)));
  simulator_.set_disk_health(router, health);
  update_exemptions().record_disk_health(router, health == DiskHealth::kHealthy);
}

void CheckedSimulator::partition_management_network(const std::set<std::string>& side) {
  trace_.write_note(fmt::format("management network isolates [{}]", fmt::join(side, ", ")));
  simulator_.partition_management_network(side);
  update_exemptions().record_management_partition(side);
}

void CheckedSimulator::reset_sessions(const std::string& router) {
  trace_.write_note(fmt::format("sessions of {} are reset", router));
  simulator_.reset_sessions(router);
}

void CheckedSimulator::attach_forwarders(const std::vector<Duration>& delays) {
  switches_.emplace(simulator_, delays,
                    [this](std::string message) { add_violation(verify::kForwarding, std::move(message)); });
}

void CheckedSimulator::run_for(Duration duration) {
  pomona::run_for(simulator_, duration);
  checker_.advance_time(simulator_.get_time());
  collect_violations();
}

void CheckedSimulator::wait_for_replies() {
  run_until_done(simulator_, [this] { return open_call_count_ == 0; });
}

void CheckedSimulator::check_convergence() {
  wait_for_replies();
  trace_.write_note("waiting for convergence");
  run_for(verify::kConvergenceDeadline);
  update_exemptions().record_convergence();
  for (const TopologyRouter& router : get_topology().routers) {
    if (read_stored_header(simulator_.get_disk(router.name).get_durable_state(), router.name).has_state()) {
      update_exemptions().record_stored_copy(router.name);
    }
  }
  verify::audit_settled_network({simulator_, std::bind_front(&CheckedSimulator::submit_command, this),
                                 [this](Duration duration) -> verify::HistoryChecker& {
                                   run_for(duration);
                                   return checker_;
                                 }},
                                verify::make_audit_options(graph_, simulator_.get_faults()), log_);
  if (switches_) {
    check_forwarding_tables();
  }
  for (const TopologyRouter& router : get_topology().routers) {
    submit_listing(router.name);
  }
  run_for(std::chrono::milliseconds(100));
}

// Congestion relief retries on a timer, so it can move a tunnel in a settled network. An audit that overlaps
// such a move compares states of different times. It is repeated only if each mismatch concerns tunnels whose
// moves had changed an entry by the end of the audit.
void CheckedSimulator::check_forwarding_tables() {
  std::vector<SimulatedSwitches::Mismatch> mismatches;
  for (int audit_count = 1; audit_count <= kMaxForwardingAuditCount; ++audit_count) {
    const UnixTime earliest_move_time = simulator_.get_time() - kMoveSettlingTime;
    mismatches = switches_.value().audit_tables();
    if (mismatches.empty() || audit_count == kMaxForwardingAuditCount) {
      break;
    }
    const std::set<TunnelName> changed_tunnels = switches_.value().list_changed_tunnels(earliest_move_time);
    run_for(kMoveSettlingTime);
    const auto was_moving = [&](const TunnelName& tunnel) {
      return changed_tunnels.contains(tunnel) && last_congestion_move_times_[tunnel] >= earliest_move_time;
    };
    std::erase_if(mismatches, [&](const SimulatedSwitches::Mismatch& mismatch) {
      return !mismatch.tunnels.empty() && std::ranges::all_of(mismatch.tunnels, was_moving);
    });
    if (!mismatches.empty()) {
      break;
    }
  }
  for (SimulatedSwitches::Mismatch& mismatch : mismatches) {
    add_violation(verify::kForwarding, std::move(mismatch.message));
  }
}

void CheckedSimulator::check_startup() {
  run_for(kStartupTime);
  verify::audit_statuses(simulator_, checker_, log_);
  collect_violations();
}

void CheckedSimulator::check_release_of_all_tunnels() {
  for (const TopologyRouter& router : get_topology().routers) {
    const auto tunnels = query_routers(simulator_, &RouterAccess::fetch_tunnels, {&router.name, 1}).front();
    for (const TunnelView& tunnel : tunnels.value_or(std::vector<TunnelView>())) {
      submit_command(router.name, DeleteTunnel{.name = tunnel.name});
    }
  }
  check_convergence();
  for (verify::DirectionIndex direction = 0; direction < graph_.get_direction_count(); ++direction) {
    if (const Mbps reserved_mbps = checker_.get_mirror().get_direction(direction).reserved_mbps;
        reserved_mbps != 0) {
      add_violation(verify::kNoLeaks, fmt::format("{} reserves {} Mbit/s after the deletion of every tunnel",
                                                  graph_.format_direction(direction), reserved_mbps));
    }
  }
}

void CheckedSimulator::process_item(const verify::HistoryItem& item) {
  checker_.process_item(simulator_.get_time(), item);
  collect_violations();
}

void CheckedSimulator::collect_violations() {
  for (const auto logged = log_.get_violations(); collected_count_ < logged.size(); ++collected_count_) {
    const Violation& violation = logged[collected_count_];
    if (violation.promise != verify::kConstraints || !get_exemptions().has_changed_groups()) {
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
  if (const auto* tunnel = std::get_if<TunnelEvent>(&event);
      tunnel != nullptr && tunnel->state == TunnelState::kUp &&
      !checker_.get_requests().get_diverse_pairs().empty() &&
      std::exchange(last_listing_times_[router], simulator_.get_time()) != simulator_.get_time()) {
    submit_listing(router);
  }
  if (const auto* tunnel = std::get_if<TunnelEvent>(&event);
      tunnel != nullptr && tunnel->cause == ChangeCause::kCongestion) {
    last_congestion_move_times_[{router, tunnel->name}] = simulator_.get_time();
  }
  if (const auto* forwarding = std::get_if<ForwardingEvent>(&event); forwarding != nullptr && switches_) {
    switches_->handle_event(router, *forwarding);
  }
  process_item(verify::RouterEvent{graph_.find_router(router).value(), event});
  if (event_listener_) {
    event_listener_(router, event);
  }
}

void CheckedSimulator::handle_handover(const std::string& router, Duration start_delay) {
  trace_.write_note(
      fmt::format("{} hands over to a process that starts in {} us", router, start_delay.count()));
  checker_.advance_time(simulator_.get_time());
  checker_.record_handover(graph_.find_router(router).value(), simulator_.get_time() + start_delay);
  handover_listener_(router, start_delay);
}

ReplyHandler CheckedSimulator::record_call(const std::string& router, std::uint64_t number,
                                           const Command& command) {
  const verify::RouterIndex index = graph_.find_router(router).value();
  if (auto call = verify::make_client_call(number, index, command)) {
    process_item(std::move(*call));
    return [this, number](const Reply& reply) { process_item(verify::make_client_reply(number, reply)); };
  }
  if (const auto* drain = std::get_if<SetDrain>(&command)) {
    const verify::DrainCall call{number, index, *drain};
    process_item(call);
    return [this, call](const Reply& reply) { process_item(verify::make_drain_reply(call, reply)); };
  }
  if (const auto* reconfigure = std::get_if<Reconfigure>(&command)) {
    return record_reconfiguration(reconfigure->settings);
  }
  return [](const Reply& /*reply*/) {};
}

ReplyHandler CheckedSimulator::record_reconfiguration(const RouterSettings& settings) {
  update_exemptions().record_reconfiguration(settings);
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

verify::Exemptions& CheckedSimulator::update_exemptions() {
  checker_.advance_time(simulator_.get_time());
  return checker_.get_exemptions();
}

}  // namespace pomona
