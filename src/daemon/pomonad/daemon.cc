#include "daemon/pomonad/daemon.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <csignal>

#include "core/request_log/copy_storage.h"
#include "daemon/pomonad/crash_fallback.h"
#include "daemon/pomonad/reload_request.h"
#include "daemon/transport/clock.h"

namespace pomona {

tl::expected<void, std::string> Daemon::run(const std::filesystem::path& config_file,
                                            const RestartConfiguration& configurations,
                                            std::optional<ProcessHandover>& handover,
                                            const SignalReceiver& signals, Log& log, char* const* arguments) {
  const Configuration& configuration = configurations.initial;
  auto resources = open_resources(configuration.router, handover);
  if (!resources) {
    return tl::unexpected(resources.error());
  }
  const RouterConfig& config = configuration.router;
  if (!handover) {
    std::ignore = configuration.refusal ? store_spare_record(config.data_directory, config)
                                        : store_refused_reload(config.data_directory, config, std::nullopt);
  }
  Daemon daemon(config_file, configuration, std::move(*resources), signals, log);
  HttpSettings http_settings = configuration.http;
  if (handover) {
    if (auto result = daemon.import_handover(*handover); !result) {
      return result;
    }
    http_settings.listener.inherited_socket = handover->api_socket.get();
  }
  auto http =
      HttpServer::listen(daemon.loop_.get_io_context(), http_settings, daemon, daemon.host_.get_boot_id());
  if (!http) {
    return tl::unexpected(http.error());
  }
  daemon.http_ = std::move(*http);
  daemon.submit_loads(configurations.changed_loads);
  disable_crash_fallback();
  if (configurations.next) {
    daemon.running_reload_handlers_.emplace_back([](const Reply& /*reply*/) {});
    daemon.submit_configuration(*configurations.next);
  } else if (handover) {
    // In the background, because even a write to the page cache can wait for the disk.
    daemon.reload_recorder_.store_verdict(config, configuration.refusal, nullptr);
  }
  handover.reset();
  handover = daemon.serve_until_stopped();
  if (handover) {
    // The evidence ages meanwhile, so no destructor runs. It could wait for the disk, or for a query.
    handover->start_error =
        read_file_identity(handover->program_path) == daemon.rehearsed_program_identity_
            ? execute_program(*handover, arguments)
            : fmt::format("cannot execute {}: the file has changed since its rehearsal; restart again",
                          handover->program_path.string());
  }
  return {};
}

tl::expected<Daemon::Resources, std::string> Daemon::open_resources(
    const RouterConfig& config, const std::optional<ProcessHandover>& handover) {
  auto store = Store::open(config.data_directory);
  if (!store) {
    return tl::unexpected(store.error());
  }
  auto stored_state = store->load_state();
  if (!stored_state) {
    return tl::unexpected(stored_state.error());
  }
  if (const auto conflict = find_directory_conflict(config.settings, *stored_state)) {
    return tl::unexpected(
        fmt::format("the data directory {} {}; correct the configuration, or move the directory away",
                    config.data_directory.string(), *conflict));
  }
  auto listener = handover ? FileDescriptor(fcntl(handover->link_socket.get(), F_DUPFD_CLOEXEC, 0))
                           : open_listener(config.listen);
  return std::move(listener).and_then([&](FileDescriptor socket) {
    return (handover ? FileDescriptor(fcntl(handover->datagram_socket.get(), F_DUPFD_CLOEXEC, 0))
                     : open_datagram_socket(socket))
        .map([&](FileDescriptor datagram_socket) {
          return Resources{std::move(socket), std::move(datagram_socket), std::move(*store),
                           std::move(*stored_state)};
        });
  });
}

Daemon::Daemon(std::filesystem::path config_file, const Configuration& configuration, Resources resources,
               const SignalReceiver& signals, Log& log)
    : config_file_(std::move(config_file)),
      configuration_(configuration),
      log_(log),
      signal_watch_(loop_.get_poller(), signals.get_descriptor(),
                    [this, &signals](std::uint32_t /*events*/) { handle_signal(signals.take_signal()); }),
      transport_(loop_.get_poller(), std::move(resources.listener), std::move(resources.datagram_socket),
                 configuration.transport,
                 [&log](std::string_view code, std::string_view message) {
                   log.write_entry(LogLevel::kWarning, code, message);
                 }),
      host_(loop_.get_poller(), transport_, config_.settings, std::move(resources.store),
            resources.stored_state, std::bind_front(&Daemon::publish_events, this)),
      configuration_error_(configuration.file_error),
      refusal_(configuration.refusal) {
  log_.set_level(config_.log_level);
  if (!configuration_error_.empty()) {
    log_.write_entry(LogLevel::kError, "file_not_applied", configuration_error_);
  }
  signal_watch_.set_events(EPOLLIN);
  record_certificate(configuration);
}

std::optional<ProcessHandover> Daemon::serve_until_stopped() {
  log_.write_entry(
      LogLevel::kInfo, "started",
      fmt::format("router {}, version {}, links on {}, API on {}", config_.settings.name, POMONA_VERSION,
                  format_endpoint(config_.listen), format_endpoint(config_.api.listen)));
  notify_readiness();
  request_precise_timeouts();
  while (!is_stopping_) {
    host_.run_ready_work();
    records_->run_due_work();
    if (prepare_handover()) {
      return finish_handover();
    }
    http_->set_load_shedding(host_.is_shedding_load());
    loop_.wait_until(
        is_stopping_ ? TimePoint() : std::min(host_.get_next_deadline(), records_->get_next_deadline()),
        host_.get_batching_end());
  }
  log_.write_entry(LogLevel::kInfo, "stopped", "by a signal");
  limit_exit_time(EXIT_SUCCESS);
  notify_stopping();
  return std::nullopt;
}

void Daemon::handle_signal(ReceivedSignal signal) {
  if (signal.number == SIGHUP) {
    acknowledge_reload_request(signal.sender);
    reload_configuration([signal](const Reply& reply) {
      send_reload_verdict(signal.sender, reply ? ReloadVerdict() : tl::unexpected(reply.error().message));
    });
  } else if (signal.number == SIGTERM || signal.number == SIGINT) {
    is_stopping_ = true;
  }
}

void Daemon::publish_events(const std::vector<Event>& events, UnixTime time) {
  if (http_->publish_events(events, time)) {
    loop_.schedule_api_handlers();
  }
  for (const Event& event : events) {
    log_.write_event(event);
  }
  if (std::ranges::any_of(events,
                          [](const Event& event) { return std::holds_alternative<TunnelEvent>(event); })) {
    tunnel_event_time_ = read_monotonic_clock();
  }
}

void Daemon::submit_loads(SetLoads command) {
  if (!command.loads.empty()) {
    host_.submit_command(std::move(command), [this](const Reply& reply) {
      if (!reply) {
        log_.write_entry(LogLevel::kError, "load_refused", reply.error().message);
      }
    });
  }
}

void Daemon::reload_configuration(ReplyHandler handle_reply) {
  waiting_reload_handlers_.push_back(std::move(handle_reply));
  start_waiting_reload();
}

void Daemon::start_waiting_reload() {
  if (!running_reload_handlers_.empty() || waiting_reload_handlers_.empty()) {
    return;
  }
  running_reload_handlers_ = std::exchange(waiting_reload_handlers_, {});
  file_reader_.submit_job([this, current = configuration_, file = config_file_] {
    const TimePoint read_time = read_monotonic_clock();
    auto loaded = load_next_configuration(current, file);
    if (loaded) {
      loaded->transport.read_time = read_time;
    }
    return [this, next = std::move(loaded)] {
      next ? submit_configuration(*next) : refuse_reload({ErrorCode::kInvalidRequest, next.error()});
    };
  });
}

void Daemon::submit_configuration(const Configuration& next) {
  const RouterSettings& settings = next.router.settings;
  if (settings == config_.settings) {
    accept_reload(next);
    return;
  }
  // The verdict on changed links can take seconds.
  if (settings.links != config_.settings.links) {
    reload_recorder_.store_pending_reload();
  }
  // The router may refuse, and then the host's part stays as it is too.
  host_.submit_command(Reconfigure{settings}, [this, next](const Reply& reply) {
    if (reply) {
      accept_reload(next);
      return;
    }
    // A refusal queries the router, which a reply handler must not do.
    file_reader_.submit_job([this, error = reply.error(), refused = next.router] {
      return [this, error, refused] { refuse_reload(error, refused); };
    });
  });
}

Reply Daemon::apply_host_configuration(const Configuration& configuration) {
  configuration_ = configuration;
  log_.set_level(config_.log_level);
  transport_.apply_settings(configuration.transport);
  submit_loads(make_load_command(config_));
  // For an accepted file, this fails only if a TLS file has changed since it was checked.
  if (const auto result = http_->apply_settings(configuration.http); !result) {
    return make_error(ErrorCode::kInvalidRequest,
                      "all but the API's certificate and limits were applied: " + result.error());
  }
  record_certificate(configuration);
  return Done{};
}

void Daemon::record_certificate(const Configuration& configuration) {
  served_certificate_ = configuration.certificate;
  if (const auto error = find_certificate_error(configuration)) {
    log_.write_entry(LogLevel::kError, "certificate_invalid", *error);
  } else if (const auto warning = find_chain_warning(configuration)) {
    log_.write_entry(LogLevel::kWarning, "certificate_invalid", *warning);
  }
}

void Daemon::accept_reload(const Configuration& next) {
  refusal_.reset();
  finish_reload(apply_host_configuration(next));
}

void Daemon::refuse_reload(const CommandError& error, const std::optional<RouterConfig>& refused) {
  // A failure before the router's verdict leaves its earlier refusal in force.
  if (refused || !refusal_ || !refusal_->refused) {
    refusal_ = {error.message, refused};
  }
  Configuration current = configuration_;
  if (refused) {
    update_disconnected_peers(current.router, *refused, get_link_summaries(), get_status().replicas);
  }
  file_reader_.submit_job([this, error, current = std::move(current), file = config_file_] {
    return [this, error, secrets = reload_secrets(current, file)] {
      if (secrets) {
        std::ignore = apply_host_configuration(*secrets);
      }
      finish_reload(tl::unexpected(error));
    };
  });
}

void Daemon::finish_reload(const Reply& reply) {
  configuration_error_ = reply ? "" : reply.error().message;
  if (reply) {
    log_.write_entry(LogLevel::kInfo, "reloaded", config_file_.string());
  } else {
    log_.write_entry(LogLevel::kError, "reload_failed", reply.error().message);
  }
  reload_recorder_.store_verdict(config_, refusal_, [this, reply](const ReloadRecorder::Result& stored) {
    if (!stored) {
      log_.write_entry(LogLevel::kError, "reload_not_recorded", stored.error());
    }
    Reply verdict = reply;
    if (reply && !stored && reload_recorder_.has_record()) {
      verdict =
          make_error(ErrorCode::kStorageFailure,
                     "the file is in force, but a start would return to the previous configuration; reload "
                     "again once the disk works: " +
                         stored.error());
    }
    transport_.wait_for_key_proofs([this, verdict] {
      answer_reload(verdict);
      loop_.schedule_api_handlers();
    });
  });
  loop_.schedule_api_handlers();
}

void Daemon::answer_reload(const Reply& reply) {
  for (const ReplyHandler& handle_reply : std::exchange(running_reload_handlers_, {})) {
    handle_reply(reply);
  }
  start_waiting_reload();
}

}  // namespace pomona
