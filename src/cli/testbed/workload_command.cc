#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "cli/testbed/duration_option.h"
#include "cli/testbed/testbed_commands.h"
#include "formats/workload/workload_files.h"
#include "testbed/generator/workload_generator.h"

namespace pomona {
namespace {

constexpr double kMaxDurationS = 86'400;

struct WorkloadOptions {
  std::string topology_path;
  std::string output_directory;
  std::string tunnel_path;
  bool keeps_tunnels = false;
  bool is_compressed = false;
  GeneratorOptions generator;
};

ExitStatus generate_workload_files(const Application& application, const WorkloadOptions& options) {
  Workload source = options.keeps_tunnels
                        ? require_value(read_workload(options.topology_path))
                        : Workload{.topology = require_value(read_topology(options.topology_path))};
  if (!options.tunnel_path.empty()) {
    require_value(add_workload_tunnels(source, options.tunnel_path));
  }
  if ((options.keeps_tunnels || !options.tunnel_path.empty()) && source.tunnels.empty()) {
    throw CliError(ExitStatus::kUsage, "the table of initial tunnels has no rows");
  }
  std::ranges::for_each(source.warnings, print_error_line);
  const Workload workload = require_value(
      generate_workload(std::move(source.topology), std::move(source.tunnels), options.generator));
  require_value(write_workload(workload, options.output_directory, options.is_compressed),
                ExitStatus::kFailed);
  const Duration length = workload.events.empty() ? Duration() : workload.events.back().at;
  const Json document{{"directory", options.output_directory},
                      {"tunnels", workload.tunnels.size()},
                      {"events", workload.events.size()},
                      {"duration_s", std::chrono::ceil<std::chrono::seconds>(length).count()}};
  print_document(application.get_options().is_json, document, [](const Json& fields) {
    print_fields(fields, {{"Workload", "/directory"},
                          {"Tunnels", "/tunnels"},
                          {"Events", "/events"},
                          {"Seconds", "/duration_s"}});
  });
  return ExitStatus::kDone;
}

void add_phase_options(CLI::App& command, GeneratorOptions& options) {
  const auto find_phase_error = [](const std::string& name) {
    const auto phase = parse_phase(name);
    return phase ? std::string() : phase.error();
  };
  const auto store_phases = [&options](const std::vector<std::string>& phases) {
    options.phases.clear();
    for (const std::string& phase : phases) {
      options.phases.push_back(parse_phase(phase).value());
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--phases", store_phases, "What happens, in order (default: cut,cut,silent-cut,burst)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Validator(find_phase_error,
                             fmt::format("{{{},ELEMENT:MOMENT}}", fmt::join(get_enum_names(Phase{}), ","))));
  command
      .add_option("--burst-size", options.burst_size,
                  "Requests of a burst or a wave (default: an eighth of the tunnels)")
      ->check(CLI::Range(1, 1'000'000).description(""));
  add_duration_option<std::chrono::milliseconds>(
      command, "--burst-fault-ms", options.burst_fault_delay, 0, 4000,
      "When burst-cut and burst-kill strike, from the burst's start");
  add_duration_option<std::chrono::milliseconds>(command, "--failure-ms", options.failure_length, 1, 600'000,
                                                 "How long the failure of an ELEMENT:MOMENT phase lasts");
  add_duration_option<std::chrono::milliseconds>(command, "--rest-ms", options.rest_length, 1, 600'000,
                                                 "From its repair to the next phase");
  command.add_option("--hot-spot-directions", options.hot_spot_direction_count, "Link directions with load")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->capture_default_str();
  command.add_option("--hot-spot-load", options.hot_spot_percent, "Their load, in percent of capacity")
      ->check(CLI::Range(0.0, 200.0).description(""))
      ->capture_default_str();
  command.add_option("--faults", options.fault_count, "Faults of the faults phase")
      ->check(CLI::Range(1, 100'000).description(""))
      ->capture_default_str();
  add_duration_option<std::chrono::seconds>(command, "--duration", options.duration, 1, kMaxDurationS,
                                            "Seconds of the noise and soak phases");
  add_duration_option<std::chrono::seconds>(command, "--cut-period", options.cut_period, 1, kMaxDurationS,
                                            "Seconds between the cuts of the soak phase");
}

}  // namespace

void add_workload_command(Application& application) {
  const auto options = std::make_shared<WorkloadOptions>();
  CLI::App& command = application.add_command(
      application.add_group("workload", "Make workloads"), "generate", "Make a workload for a topology",
      [&application, options] { return generate_workload_files(application, *options); });
  GeneratorOptions& generator = options->generator;
  command.add_option("TOPOLOGY", options->topology_path, "A topology file or a workload directory")
      ->required();
  command.add_option("--output", options->output_directory, "The workload's directory")
      ->type_name("DIR")
      ->required();
  command.add_flag("--gzip", options->is_compressed, "Compress the files");
  command.add_option("--seed", generator.seed, "Selects tunnels, requests and faults")->capture_default_str();
  CLI::Option* keep = command.add_flag("--keep-tunnels", options->keeps_tunnels,
                                       "Use the initial tunnels of the workload directory TOPOLOGY");
  CLI::Option* file =
      command.add_option("--tunnel-file", options->tunnel_path, "Use the initial tunnels of a CSV file");
  file->type_name("FILE")->excludes(keep);
  command
      .add_option("--tunnels", generator.tunnel_count, "Initial tunnels (default: 200 for every 3 routers)")
      ->check(CLI::Range(1, 1'000'000).description(""))
      ->excludes(keep, file);
  command.add_option("--protected", generator.protected_count, "Initial tunnels to give a standby path")
      ->check(CLI::Range(0, 1'000'000).description(""));
  command.add_option("--fill", generator.fill_percent, "Percent that the tunnels reserve on busy links")
      ->check(CLI::Range(0.1, 1000.0).description(""))
      ->capture_default_str()
      ->excludes(keep, file);
  command
      .add_option("--churn", generator.churn_per_s, "Requests a second (default: 1 for every 2,000 tunnels)")
      ->check(CLI::Range(0.0, 100'000.0).description(""));
  add_phase_options(command, generator);
}

}  // namespace pomona
