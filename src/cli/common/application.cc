#include "cli/common/application.h"

#include "cli/common/argument_checks.h"
#include "cli/common/output.h"
#include "formats/config/secrets.h"

namespace pomona {
namespace {

constexpr double kMinTimeoutS = 0.001;
constexpr double kMaxTimeoutS = 86'400;

std::string read_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

Application::Application() : root_("Operates and tests a network of Pomona routers.", "pomona") {
  // Subcommands inherit these settings.
  root_.fallthrough();
  root_.require_subcommand(0, 1);
  root_.set_version_flag("--version", "pomona " POMONA_VERSION);

  CLI::Option* lab =
      root_.add_option("--lab", options_.lab_directory, "A lab's directory (default: $POMONA_LAB)");
  CLI::Option* inventory =
      root_.add_option("--inventory", options_.inventory_file, "A file that lists the routers");
  CLI::Option* api = root_.add_option("--api", options_.api_url, "The API of one router");
  lab->type_name("DIR")->excludes(inventory)->excludes(api);
  inventory->type_name("FILE")->excludes(api);
  api->type_name("URL");
  root_
      .add_option("--token-file", options_.token_file,
                  "The API token (default: the inventory's, then $POMONA_TOKEN)")
      ->type_name("FILE");
  root_.add_option("--ca-file", options_.ca_file, "The certificates that verify https routers")
      ->type_name("FILE");
  root_.add_option("--api-timeout", options_.timeout_s, "Seconds to wait for a router's answer")
      ->check(CLI::Range(kMinTimeoutS, kMaxTimeoutS).description(""))
      ->capture_default_str();
  root_.add_flag("--json", options_.is_json, "Print JSON instead of text");
}

CLI::App& Application::add_group(const std::string& name, const std::string& description) {
  const auto existing = root_.get_subcommands([&](CLI::App* command) { return command->get_name() == name; });
  return existing.empty() ? *root_.add_subcommand(name, description) : *existing.front();
}

CLI::App& Application::add_command(CLI::App& parent, const std::string& name, const std::string& description,
                                   Handler handler) {
  CLI::App* command = parent.add_subcommand(name, description);
  handlers_.emplace(command, std::move(handler));
  return *command;
}

int Application::run(int argument_count, const char* const* arguments) {
  const int status = run_command_line({arguments, static_cast<std::size_t>(argument_count)});
  if (std::cout.flush() && std::ferror(stdout) == 0) {
    return status;
  }
  print_error_line("pomona: a write to standard output failed, so the output is incomplete");
  return std::max(status, static_cast<int>(ExitStatus::kFailed));
}

int Application::run_command_line(std::span<const char* const> arguments) {
  try {
    parse_arguments(root_, arguments);
  } catch (const CLI::Success& request) {
    return root_.exit(request);  // --help or --version
  } catch (const CLI::ParseError& error) {
    print_error(root_.count("--json") > 0, {.message = std::string(error.what()) + "; see --help"});
    return static_cast<int>(ExitStatus::kUsage);
  }
  if (options_.lab_directory.empty() && options_.inventory_file.empty() && options_.api_url.empty()) {
    options_.lab_directory = read_environment("POMONA_LAB");
  }
  try {
    return static_cast<int>(run_selected_command());
  } catch (const CliError& error) {
    print_error(options_.is_json, error.get_error());
    return static_cast<int>(error.get_status());
  }
}

ExitStatus Application::run_selected_command() {
  const CLI::App* command = &root_;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
  }
  const auto handler = handlers_.find(command);
  if (handler == handlers_.end()) {
    std::cerr << root_.help();
    throw CliError(ExitStatus::kUsage, "a subcommand is required");
  }
  try {
    return handler->second();
  } catch (const std::system_error& error) {
    throw CliError(ExitStatus::kFailed, error.what());
  } catch (const std::bad_alloc&) {
    throw CliError(ExitStatus::kFailed, "out of memory");
  }
}

std::filesystem::path Application::get_lab_directory() const {
  if (options_.lab_directory.empty()) {
    throw CliError(ExitStatus::kUsage, "this command needs --lab DIR");
  }
  return options_.lab_directory;
}

std::optional<std::filesystem::path> Application::find_deployment_directory() const {
  if (!options_.api_url.empty()) {
    return std::nullopt;
  }
  const std::filesystem::path directory =
      options_.inventory_file.empty() ? get_lab_directory()
                                      : std::filesystem::absolute(options_.inventory_file).parent_path();
  return exists(directory / "plan.json") ? std::optional(directory) : std::nullopt;
}

const Inventory& Application::get_inventory() {
  if (!inventory_) {
    inventory_ = load_inventory();
  }
  return *inventory_;
}

ApiClient& Application::get_client() {
  if (!client_) {
    client_ = create_client(get_inventory());
  }
  return *client_;
}

ClientOptions Application::get_client_options() const {
  return {.timeout = convert_seconds(options_.timeout_s)};
}

std::unique_ptr<ApiClient> Application::create_client(const Inventory& inventory) const {
  return require_value(ApiClient::create(inventory, get_client_options()));
}

Inventory Application::load_inventory() const {
  Inventory inventory;
  if (!options_.api_url.empty()) {
    inventory.routers = {{.name = "the router", .api = options_.api_url}};
  } else if (!options_.inventory_file.empty()) {
    inventory = require_value(read_inventory(options_.inventory_file));
  } else if (!options_.lab_directory.empty()) {
    inventory = require_value(read_inventory(get_lab_directory() / "inventory.json"));
  } else {
    throw CliError(ExitStatus::kUsage, "this command needs --lab DIR, --inventory FILE or --api URL");
  }
  if (!options_.ca_file.empty()) {
    inventory.ca_file = options_.ca_file;
  }
  if (!options_.token_file.empty()) {
    inventory.token = require_value(read_secret_file(options_.token_file)).front();
  } else if (inventory.token.empty()) {
    inventory.token = read_environment("POMONA_TOKEN");
  }
  if (inventory.token.empty()) {
    throw CliError(ExitStatus::kUsage, "no API token: give --token-file FILE or set POMONA_TOKEN");
  }
  if (!options_.api_url.empty()) {
    std::string& name = inventory.routers.front().name;
    name = require_value(create_client(inventory)->call_router(name, make_status_call())).name;
  }
  return inventory;
}

}  // namespace pomona
