// What all commands of `pomona` share: the parser, the global options and the API client.
//
// A command group is a directory of src/cli with a function `void add_NAME_commands(Application&)`, which
// main.cc calls:
//
//   auto name = std::make_shared<std::string>();
//   CLI::App& command = application.add_command(group, "show", "Show one thing", [&application, name] {...});
//   command.add_option("NAME", *name)->required();
#pragma once

#include <CLI/CLI.hpp>
#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>

#include "cli/common/cli_error.h"
#include "client/api_client.h"

namespace pomona {

// For the options that take a number of seconds.
inline Duration convert_seconds(double seconds) {
  constexpr double kMaxSeconds = 1e9;  // A deadline in nanoseconds must not overflow.
  return std::chrono::round<Duration>(
      std::chrono::duration<double>(std::clamp(seconds, -kMaxSeconds, kMaxSeconds)));
}

// Accepted before or after the subcommand.
struct GlobalOptions {
  std::string lab_directory;
  std::string inventory_file;
  std::string api_url;
  std::string token_file;
  std::string ca_file;
  double timeout_s = 10;
  bool is_json = false;
};

class Application {
 public:
  using Handler = std::function<ExitStatus()>;

  Application();

  // Returns the top-level group `name`, such as "tunnel". The first call for a name creates it.
  CLI::App& add_group(const std::string& name, const std::string& description);
  // `handler` runs after the whole command line is parsed, unless a subcommand of this command was selected.
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        Handler handler);
  CLI::App& get_root() { return root_; }

  // Parses the command line, runs the selected command and returns its exit status.
  int run(int argument_count, const char* const* arguments);

  // The functions below are for handlers. They throw CliError if the options do not provide the result.
  [[nodiscard]] const GlobalOptions& get_options() const { return options_; }
  [[nodiscard]] std::filesystem::path get_lab_directory() const;
  // The inventory's directory, if it has a plan.json: a lab, or the output of `config generate`.
  [[nodiscard]] std::optional<std::filesystem::path> find_deployment_directory() const;
  // From --lab, --inventory or --api, with --token-file, POMONA_TOKEN and --ca-file applied.
  const Inventory& get_inventory();
  // Reads the inventory again, whereas get_inventory keeps the first result.
  [[nodiscard]] Inventory load_inventory() const;
  [[nodiscard]] ClientOptions get_client_options() const;
  // For blocking calls, on an io_context of its own.
  ApiClient& get_client();

 private:
  [[nodiscard]] std::unique_ptr<ApiClient> create_client(const Inventory& inventory) const;
  int run_command_line(std::span<const char* const> arguments);
  ExitStatus run_selected_command();

  CLI::App root_;
  GlobalOptions options_;
  std::map<const CLI::App*, Handler> handlers_;
  std::optional<Inventory> inventory_;
  std::unique_ptr<ApiClient> client_;
};

}  // namespace pomona
