#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "daemon/pomonad/daemon.h"
#include "daemon/pomonad/rehearsal.h"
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

[[noreturn]] void run_rehearsal(const Options& options) {
  const std::optional<std::string> error = rehearse_takeover(absolute(options.config_file));
  const int status = error ? report_invalid_input(*error) : 0;
  fmt::print("{}", error ? "" : kRehearsalSuccess);
  std::fflush(stdout);
  std::_Exit(status);
}

int run_check(const Options& options) {
  const auto configuration = load_configuration(options.config_file);
  if (const auto error = configuration ? find_certificate_error(*configuration) : configuration.error()) {
    return report_invalid_input(*error);
  }
  if (const ApiConfig& api = configuration->router.api;
      const auto error = find_listener_handshake_error(
          {.certificate_file = api.certificate_file, .private_key_file = api.private_key_file})) {
    return report_invalid_input("api: " + *error);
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

tl::expected<RestartConfiguration, std::string> select_configuration(
    const std::filesystem::path& file, const std::optional<ProcessHandover>& handover) {
  if (!handover) {
    return load_start_configuration(file).map([](const Configuration& configuration) {
      return RestartConfiguration{configuration, std::nullopt, make_load_command(configuration.router)};
    });
  }
  const std::string api_address = convert_to_endpoint(find_own_address(handover->api_socket).value()).host;
  return handover->start_error.empty()
             ? load_restart_configuration(handover->configuration, file, api_address)
             : load_running_configuration(handover->configuration, file, api_address);
}

// Returns only when the router stops for good. A restart that fails returns to the previous program.
int run_daemon(const Options& options, char* const* arguments) {
  const SignalReceiver signals;
  std::optional<ProcessHandover> handover = take_inherited_handover(arguments);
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
    const auto result =
        configuration.and_then([&](const RestartConfiguration& loaded) -> tl::expected<void, std::string> {
          try {
            return Daemon::run(file, loaded, handover, signals, log, arguments);
          } catch (const std::exception& error) {
            return tl::unexpected(error.what());
          }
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
    if (options->checks_handover) {
      pomona::run_rehearsal(*options);
    }
    return options->is_check_only ? pomona::run_check(*options) : pomona::run_daemon(*options, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "pomonad: %s\n", error.what());
    return pomona::kExitFailure;
  }
}
