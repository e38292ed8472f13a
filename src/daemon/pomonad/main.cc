#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "daemon/pomonad/daemon.h"
#include "daemon/pomonad/reload_request.h"
#include "daemon/transport/sockets.h"
#include "http/server/listener.h"

namespace pomona {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitInvalidInput = 2;

struct Options {
  std::filesystem::path config_file;
  bool is_check_only = false;
  bool checks_handover = false;
  std::optional<pid_t> reloaded_process;
};

// Returns the exit status in place of the options if the arguments are wrong, or ask for a text.
tl::expected<Options, int> parse_options(int argument_count, char** arguments) {
  Options options;
  CLI::App parser("Runs one Pomona router. SIGHUP reloads its configuration.", "pomonad");
  CLI::Option* config =
      parser.add_option("--config", options.config_file, "The router's TOML file")->type_name("FILE");
  parser.add_flag("--check", options.is_check_only, "Validate the file and its secrets, then exit")
      ->needs(config);
  parser.add_flag(kRehearsalOption, options.checks_handover)
      ->needs(config)
      ->group("");  // Only a restart uses it.
  parser
      .add_option("--reload", options.reloaded_process,
                  "Make a running router reload, and report its verdict")
      ->type_name("PID")
      ->check(CLI::Range(1, std::numeric_limits<pid_t>::max()))
      ->excludes(config);
  parser.set_version_flag("--version", "pomonad " POMONA_VERSION);
  try {
    parser.parse(argument_count, arguments);
    if (!options.reloaded_process && config->empty()) {
      throw CLI::RequiredError("--config");
    }
  } catch (const CLI::ParseError& error) {
    return tl::unexpected(parser.exit(error) == 0 ? 0 : kExitInvalidInput);
  }
  return options;
}

int run_reload(pid_t process) {
  const ReloadVerdict verdict = request_reload(process);
  if (!verdict) {
    fmt::print(stderr, "pomonad: {}\n", verdict.error());
  }
  return verdict ? 0 : kExitFailure;
}

int report_invalid_input(std::string_view message) {
  fmt::print(stderr, "pomonad: {}\n", message);
  return kExitInvalidInput;
}

int run_check(const Options& options) {
  const std::optional<ProcessHandover> handover =
      options.checks_handover ? std::optional(read_rehearsed_handover()) : std::nullopt;
  const auto configuration = handover
                                 ? load_restart_configuration(handover->configuration, options.config_file)
                                 : load_configuration(options.config_file);
  if (const auto error = configuration ? find_certificate_error(*configuration) : configuration.error()) {
    return report_invalid_input(*error);
  }
  if (const ApiConfig& api = configuration->router.api;
      const auto error = find_listener_handshake_error(
          {.certificate_file = api.certificate_file, .private_key_file = api.private_key_file})) {
    return report_invalid_input("api: " + *error);
  }
  if (handover) {
    if (const auto result = check_handover(*handover, *configuration); !result) {
      return report_invalid_input(result.error() + "; apply a changed configuration with a reload first");
    }
    fmt::print("{}", kRehearsalSuccess);
    return 0;
  }
  if (const auto warning = find_chain_warning(*configuration)) {
    fmt::print(stderr, "pomonad: warning: {}\n", *warning);
  }
  if (const RouterSettings& settings = configuration->router.settings; settings.is_replica_list_missing) {
    fmt::print(stderr, "pomonad: warning: {} will refuse writes: {}\n", settings.name,
               kMissingReplicaListError);
  }
  fmt::print("{}: valid\n", options.config_file.string());
  return 0;
}

tl::expected<Configuration, std::string> select_configuration(
    const std::filesystem::path& file, const std::optional<ProcessHandover>& handover) {
  if (!handover) {
    return load_start_configuration(file);
  }
  return handover->start_error.empty() ? load_restart_configuration(handover->configuration, file)
                                       : load_running_configuration(handover->configuration, file);
}

// Returns only when the router stops for good. A restart that fails returns to the previous program.
int run_daemon(const Options& options, char* const* arguments) {
  const SignalReceiver signals;
  std::optional<ProcessHandover> handover = take_inherited_handover();
  // The record of a refused reload stores paths, and the next start may have another working directory.
  const std::filesystem::path file = absolute(options.config_file);
  auto configuration = select_configuration(file, handover);
  if (!configuration && !handover) {
    return report_invalid_input(configuration.error());
  }
  raise_descriptor_limit();
  request_short_time_slice();
  Log log;
  for (;; configuration = select_configuration(file, handover)) {
    if (handover && !handover->start_error.empty()) {
      log.write_entry(LogLevel::kError, "restart_failed", handover->start_error);
    }
    const auto result = configuration.and_then([&](const Configuration& loaded) {
      return Daemon::run(file, loaded, handover, signals, log, arguments);
    });
    if (!result && (!handover || !handover->start_error.empty())) {
      log.write_entry(LogLevel::kError, "start_failed", result.error());
      limit_exit_time(kExitFailure);
      return kExitFailure;
    }
    if (!handover) {
      return 0;
    }
    if (!result) {
      handover->start_error = "the new program could not start: " + result.error();
      const std::string cause = execute_program(*handover, arguments);
      handover->start_error += "; " + cause;
    }
  }
}

}  // namespace
}  // namespace pomona

int main(int argument_count, char** arguments) {
  try {
    const auto options = pomona::parse_options(argument_count, arguments);
    if (!options) {
      return options.error();
    }
    if (options->reloaded_process) {
      return pomona::run_reload(*options->reloaded_process);
    }
    return options->is_check_only || options->checks_handover ? pomona::run_check(*options)
                                                              : pomona::run_daemon(*options, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "pomonad: %s\n", error.what());
    return pomona::kExitFailure;
  }
}
