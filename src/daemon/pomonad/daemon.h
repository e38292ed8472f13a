// The pomonad process: it connects the router to its links, its storage, its API and its configuration file.
#pragma once

#include "daemon/http/background_worker.h"
#include "daemon/pomonad/configuration.h"
#include "daemon/pomonad/event_loop.h"
#include "daemon/pomonad/log.h"
#include "daemon/pomonad/process.h"
#include "daemon/pomonad/process_handover.h"
#include "daemon/pomonad/record_service.h"
#include "daemon/pomonad/reload_recorder.h"
#include "daemon/pomonad/router_host.h"

namespace pomona {

class Daemon : private ApiBackend {
 public:
  // Opens the data directory and the listeners, and serves until SIGTERM, SIGINT or a restart. It takes over
  // `handover`, if that is set, which an error leaves unchanged. A restart executes the next program with
  // `arguments`. Only if that fails, it returns with a new `handover`, whose start_error is the cause.
  static tl::expected<void, std::string> run(const std::filesystem::path& config_file,
                                             const RestartConfiguration& configurations,
                                             std::optional<ProcessHandover>& handover,
                                             const SignalReceiver& signals, Log& log, char* const* arguments);

 private:
  // Before a handover, the API accepts no connection, finishes its open requests, and rejects the slow ones.
  enum class ApiPhase : std::uint8_t { kServing, kFinishing, kRejecting };

  struct Resources {
    FileDescriptor listener;
    FileDescriptor datagram_socket;
    Store store;
    StoredState stored_state;
  };

  static tl::expected<Resources, std::string> open_resources(const RouterConfig& config,
                                                             const std::optional<ProcessHandover>& handover);

  Daemon(std::filesystem::path config_file, const Configuration& configuration, Resources resources,
         const SignalReceiver& signals, Log& log);

  // Returns the handover of a restart.
  std::optional<ProcessHandover> serve_until_stopped();
  void handle_signal(ReceivedSignal signal);
  void publish_events(const std::vector<Event>& events, UnixTime time);
  void submit_loads(SetLoads command);
  Reply schedule_emulation(const std::vector<LinkEmulation>& changes, UnixTime due_time);

  void start_waiting_reload();
  void submit_configuration(const Configuration& next);
  Reply apply_host_configuration(const Configuration& configuration);
  void record_certificate(const Configuration& configuration);
  void accept_reload(const Configuration& next);
  // `refused` is the content of a valid file that the router has refused.
  void refuse_reload(const CommandError& error, const std::optional<RouterConfig>& refused = {});
  void finish_reload(const Reply& reply);
  void answer_reload(const Reply& reply);

  // In daemon_restart.cc.
  void begin_restart(ReplyHandler handle_reply);
  // Follows each slice. Returns true once nothing remains that could delay the next program.
  bool prepare_handover();
  void begin_api_phase(ApiPhase phase, Duration duration);
  ProcessHandover finish_handover();
  // The result has no descriptors.
  ProcessHandover export_handover();
  tl::expected<void, std::string> import_handover(const ProcessHandover& handover);

  // ApiBackend.
  void submit_command(Command command, ReplyHandler handle_reply,
                      std::function<bool()> is_abandoned) override;
  void reload_configuration(ReplyHandler handle_reply) override;
  Reply set_emulation(const std::vector<LinkEmulation>& changes, std::optional<UnixTime> due_time) override;
  tl::expected<std::vector<TunnelView>, CommandError> get_tunnel_page(std::string_view after_name,
                                                                      std::size_t max_count) override;
  tl::expected<TunnelView, CommandError> get_tunnel(std::string_view name) override;
  std::vector<LinkView> get_links() override;
  std::vector<LinkSummary> get_link_summaries() override;
  DatabaseView get_database() override;
  std::vector<RouteView> get_routes() override;
  ForwardingView get_forwarding_table() override;
  void start_label_quarantine() override;
  StatusView get_status() override;
  RecordBackend& get_records() override { return *records_; }
  void log_warning(std::string_view event, std::string_view message) override;

  std::filesystem::path config_file_;
  Configuration configuration_;
  const RouterConfig& config_ = configuration_.router;
  Log& log_;
  EventLoop loop_;
  Poller::Watch signal_watch_;
  Transport transport_;
  RouterHost host_;
  std::unique_ptr<HttpServer> http_;
  std::optional<RecordService> records_{std::in_place, loop_, host_, config_, log_};
  bool is_stopping_ = false;
  std::filesystem::path program_path_ = get_program_path();
  std::string rehearsed_program_identity_;  // See read_file_identity.
  bool is_rehearsing_ = false;
  ApiPhase api_phase_ = ApiPhase::kServing;
  TimePoint api_phase_end_;
  TimePoint tunnel_event_time_;  // Of the last one.
  std::string restart_error_;    // Why the last restart has returned to this program.
  std::string configuration_error_;
  std::optional<FileRefusal> refusal_;  // Since the last accepted file.
  std::optional<CertificateValidity> served_certificate_;
  // One reload runs at a time. Requests that arrive meanwhile share the next one, which reads the file again.
  std::vector<ReplyHandler> running_reload_handlers_;
  std::vector<ReplyHandler> waiting_reload_handlers_;
  BackgroundWorker file_reader_{loop_.get_io_context()};  // A read could stall the event loop.
  ReloadRecorder reload_recorder_{loop_.get_io_context(), config_.data_directory};
};

}  // namespace pomona
