// The part of Daemon that restarts it without an outage. See docs/protocol/restart.md.
#include <fmt/core.h>

#include "daemon/pomonad/daemon.h"
#include "daemon/pomonad/reconnection_check.h"
#include "daemon/pomonad/rehearsal.h"
#include "daemon/transport/clock.h"

namespace pomona {
namespace {

// For the API's open requests, while the neighbors hold their signaling.
constexpr Duration kMaxResponseWait = std::chrono::milliseconds(100);
// For the 503s of those that remain.
constexpr Duration kMaxRejectionWait = std::chrono::milliseconds(50);

}  // namespace

void Daemon::begin_restart(ReplyHandler handle_reply) {
  if (is_rehearsing_ || !running_reload_handlers_.empty()) {
    handle_reply(make_error(ErrorCode::kNotReady,
                            is_rehearsing_ ? "another restart is being checked" : "a reload is unfinished"));
    return;
  }
  if (host_.get_router().is_preparing_restart()) {
    handle_reply(Done{});
    return;
  }
  is_rehearsing_ = true;
  rehearsed_program_identity_ = read_file_identity(program_path_);
  const auto rehearsal =
      std::make_shared<const Rehearsal>(program_path_, config_file_, [this] { return export_handover(); });
  file_reader_.submit_job([this, rehearsal, file = config_file_, running = configuration_,
                           links = get_link_summaries(), replicas = get_status().replicas,
                           link_groups = transport_.list_tls_groups(),
                           handle_reply = std::move(handle_reply)] {
    const auto result = rehearsal->wait_for_verdict(running.router.data_directory).and_then([&] {
      // The new program may accept a file that this one cannot read.
      return check_reconnection(running, load_next_configuration(running, file).value_or(running), links,
                                replicas, link_groups);
    });
    return [this, result, handle_reply] {
      is_rehearsing_ = false;
      if (result) {
        restart_error_.clear();
        log_.write_entry(LogLevel::kInfo, "restarting", program_path_.string());
        host_.submit_command(RestartRouter{}, handle_reply);
      } else {
        log_.write_entry(LogLevel::kError, "restart_refused", result.error());
        handle_reply(make_error(ErrorCode::kRefused, result.error()));
      }
    };
  });
}

bool Daemon::prepare_handover() {
  const bool is_ready = host_.get_router().is_ready_for_handover() && !is_stopping_ && !is_rehearsing_ &&
                        running_reload_handlers_.empty() && records_->flush_records(tunnel_event_time_);
  if (!is_ready && api_phase_ == ApiPhase::kServing) {
    return false;
  }
  HttpListener& listener = http_->get_listener();
  const bool has_phase_ended = api_phase_end_ <= read_monotonic_clock();
  if (!is_ready) {
    if (has_phase_ended) {
      begin_api_phase(ApiPhase::kServing, {});
    }
  } else if (api_phase_ == ApiPhase::kServing) {
    begin_api_phase(ApiPhase::kFinishing, kMaxResponseWait);
  } else if (!listener.has_open_requests() || (api_phase_ == ApiPhase::kRejecting && has_phase_ended)) {
    return true;
  } else if (api_phase_ == ApiPhase::kFinishing && has_phase_ended) {
    begin_api_phase(ApiPhase::kRejecting, kMaxRejectionWait);
  }
  if (api_phase_ == ApiPhase::kRejecting) {
    http_->reject_open_requests();
    loop_.schedule_api_handlers();
  }
  return false;
}

void Daemon::begin_api_phase(ApiPhase phase, Duration duration) {
  api_phase_ = phase;
  api_phase_end_ = read_monotonic_clock() + duration;
  http_->get_listener().set_paused(phase != ApiPhase::kServing);
  loop_.schedule_api_handlers();
}

ProcessHandover Daemon::finish_handover() {
  FileDescriptor api_socket(dup(http_->get_listener().get_socket()));
  http_->close_listener();  // Nothing would read a request that an idle connection got during the export.
  ProcessHandover handover = export_handover();
  handover.link_socket = FileDescriptor(dup(transport_.get_listener()));
  handover.datagram_socket = FileDescriptor(dup(transport_.get_datagram_socket()));
  handover.restart_paths = transport_.export_restart_paths();
  handover.replica_addresses = transport_.list_replica_addresses();
  handover.api_socket = std::move(api_socket);
  return handover;
}

ProcessHandover Daemon::export_handover() {
  const TimePoint export_time = read_monotonic_clock();
  ProcessHandover handover{host_.get_router().export_handover(), format_router_config(config_),
                           program_path_};
  handover.export_time = export_time;
  for (const LinkSettings& link : config_.settings.links) {
    handover.emulation_states[link.name] = transport_.get_emulation_state(make_link_id(link.name));
  }
  return handover;
}

tl::expected<void, std::string> Daemon::import_handover(const ProcessHandover& handover) {
  program_path_ = handover.program_path;
  restart_error_ = handover.start_error;
  for (const auto& [link, state] : handover.emulation_states) {
    if (config_.is_emulation_enabled && config_.links.contains(link)) {
      transport_.set_emulation_state(make_link_id(link), state);
    }
  }
  for (const auto& [link, path] : handover.restart_paths) {
    transport_.import_restart_path(link, path);
  }
  for (const auto& [replica, address] : handover.replica_addresses) {
    transport_.set_next_address(SessionId{config_.settings.name, replica}, address);
  }
  return host_.get_router().import_handover(handover.router).map([this] { records_->handle_takeover(); });
}

}  // namespace pomona
