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

int run_daemon(const Options& options) {
  const SignalReceiver signals;
  // The record of a refused reload stores paths, and the next start may have another working directory.
  const std::filesystem::path file = absolute(options.config_file);
  auto configuration =
      options.is_check_only ? load_configuration(options.config_file) : load_start_configuration(file);
  if (!configuration) {
    fmt::print(stderr, "pomonad: {}\n", configuration.error());
    return kExitInvalidInput;
  }
  if (options.is_check_only) {
    if (const auto error = find_certificate_error(*configuration)) {
      fmt::print(stderr, "pomonad: {}\n", *error);
      return kExitInvalidInput;
    }
    if (const ApiConfig& api = configuration->router.api;
        const auto error = find_listener_handshake_error(
            {.certificate_file = api.certificate_file, .private_key_file = api.private_key_file})) {
      fmt::print(stderr, "pomonad: api: {}\n", *error);
      return kExitInvalidInput;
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
  raise_descriptor_limit();
  request_short_time_slice();
  Log log;
  const auto result = Daemon::run(file, *configuration, signals, log);
  if (!result) {
    log.write_entry(LogLevel::kError, "start_failed", result.error());
    limit_exit_time(kExitFailure);
  }
  return result ? 0 : kExitFailure;
}

}  // namespace
}  // namespace pomona

int main(int argument_count, char** arguments) {
  try {
    const auto options = pomona::parse_options(argument_count, arguments);
    if (!options) {
      return options.error();
    }
    return options->reloaded_process ? pomona::run_reload(*options->reloaded_process)
                                     : pomona::run_daemon(*options);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "pomonad: %s\n", error.what());
    return pomona::kExitFailure;
  }
}
