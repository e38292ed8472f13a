// Passes each client command to the module that executes it.
#include <fmt/core.h>

#include "core/model/overloaded.h"
#include "core/router/router_modules.h"

namespace pomona {

std::optional<CommandError> Router::Modules::find_read_error() const {
  std::optional<CommandError> error = log.find_read_error();
  if (!error && head_end.is_loading()) {
    error = CommandError{ErrorCode::kNotReady, fmt::format("{} is loading its saved tunnels", settings.name)};
  }
  if (error) {
    error->is_postponed = restart.is_taking_over();
  }
  return error;
}

void Router::Modules::execute_command(RequestId request, Command command) {
  const bool needs_log =
      !std::holds_alternative<SetLoads>(command) && !std::holds_alternative<Reconfigure>(command) &&
      !std::holds_alternative<RecoverRequestLog>(command) && !std::holds_alternative<EraseLogCopy>(command) &&
      !std::holds_alternative<AcknowledgeForwarding>(command) &&
      !std::holds_alternative<ReportSwitch>(command) && !std::holds_alternative<RemoveSwitch>(command);
  if (auto error = find_read_error(); error && needs_log) {
    context.send_reply(request, tl::unexpected(std::move(*error)));
    return;
  }
  if (auto error = restart.find_command_error(command)) {
    context.send_reply(request, tl::unexpected(std::move(*error)));
    return;
  }
  std::visit(
      Overloaded{
          [&](PutTunnel& write) { head_end.submit_write(request, std::move(write)); },
          [&](PatchTunnel& write) { head_end.submit_write(request, std::move(write)); },
          [&](DeleteTunnel& write) { head_end.submit_write(request, std::move(write)); },
          [&](PreviewTunnel& preview) { head_end.preview_tunnel(request, std::move(preview)); },
          [&](TraceTunnel& trace) { head_end.trace_tunnel(request, trace.name); },
          [&](SwitchTunnel& change) { context.send_reply(request, head_end.switch_tunnel(change.name)); },
          [&](ReoptimizeTunnels&) {
            head_end.reoptimize_tunnels();
            congestion.handle_external_trigger();
            context.send_reply(request, Done{});
          },
          [&](SetLoads& loads) { context.send_reply(request, congestion.set_loads(loads)); },
          [&](SetDrain& drain) {
            drains.submit_command(request, drain,
                                  pending_reconfiguration ? pending_reconfiguration->second : settings);
          },
          [&](Reconfigure& change) { begin_reconfiguration(request, std::move(change.settings)); },
          [&](EraseLogCopy& erasure) { log.erase_hosted_copy(request, erasure.owner); },
          [&](AcknowledgeForwarding& acknowledgment) {
            context.send_reply(request, forwarding.handle_acknowledgment(acknowledgment));
          },
          [&](ReportSwitch& report) {
            context.send_reply(request, forwarding.handle_report(std::move(report)));
          },
          [&](RemoveSwitch&) {
            forwarding.remove_switch();
            context.send_reply(request, Done{});
          },
          [&](RestartRouter&) { context.send_reply(request, begin_restart()); },
          [&](RecoverRequestLog&) {
            log.recover_accepting_data_loss();
            propagate_log_changes();
            context.send_reply(request, Done{});
          },
      },
      command);
}

std::optional<CommandError> Router::Modules::find_reconfigure_error(
    const RouterSettings& new_settings) const {
  const std::optional<CommandError> error = log.find_reconfigure_error(new_settings);
  return error ? error : drains.find_reconfigure_error(new_settings);
}

void Router::Modules::begin_reconfiguration(RequestId request, RouterSettings new_settings) {
  if (pending_reconfiguration || unsynced_reconfiguration) {
    context.send_reply(request,
                       make_error(ErrorCode::kNotReady, pending_reconfiguration
                                                            ? "an earlier reload is still moving tunnels"
                                                            : "an earlier reload is waiting for the disk"));
    return;
  }
  if (auto error = find_reconfigure_error(new_settings)) {
    refuse_reconfiguration(request, std::move(*error));
    return;
  }
  if (!log.store_accepted_replicas(new_settings.replicas)) {
    unsynced_reconfiguration.emplace(request, std::move(new_settings));
    return;
  }
  congestion.begin_capacity_change(
      settings.links, new_settings.links,
      {.list_names = [this](LinkId link) { return signaling.list_incoming_tunnels(link); },
       .request_moves = [this](std::span<const LinkId> links) { signaling.request_incoming_moves(links); }});
  pending_reconfiguration.emplace(request, std::move(new_settings));
}

void Router::Modules::resume_reconfiguration() {
  if (auto change = std::exchange(unsynced_reconfiguration, std::nullopt)) {
    begin_reconfiguration(change->first, std::move(change->second));
  }
}

void Router::Modules::refuse_reconfiguration(RequestId request, CommandError error) {
  log.store_accepted_replicas(settings.replicas);
  context.send_reply(request, tl::unexpected(std::move(error)));
}

void Router::Modules::finish_reconfiguration(CapacityChangeResult result) {
  auto [request, new_settings] = *std::exchange(pending_reconfiguration, std::nullopt);
  if (!result) {
    refuse_reconfiguration(request, std::move(result.error()));
    return;
  }
  settings = std::move(new_settings);
  ledger.configure(settings.links);
  congestion.handle_external_trigger();
  link_state.reconfigure(settings);
  log.reconfigure(settings);
  apply_drains();
  propagate_changes();
  context.send_reply(request, Done{});
}

}  // namespace pomona
