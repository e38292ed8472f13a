// Simulates a hot spot on a workload's initial tunnels, and prints the report as JSON.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "formats/placement/router_settings.h"
#include "testbed/driver/driver.h"
#include "testbed/load_patterns/load_pattern.h"
#include "testbed/sim/simulator.h"

namespace pomona {
namespace {

tl::expected<Report, std::string> run_hot_spot(Workload workload, const LoadPatternOptions& options,
                                               int sample_count) {
  LoadPattern pattern(workload.topology, options);
  workload.events.clear();
  for (int sample = 0; sample < sample_count; ++sample) {
    const Duration at = std::chrono::seconds(1 + sample);
    for (const SetLoadAction& action : pattern.sample_loads(at)) {
      workload.events.push_back({at, action});
    }
  }
  Simulator simulator(workload.topology, make_router_settings(workload.topology), {.seed = options.seed});
  return run_workload(simulator, workload, {});
}

int run_benchmark(int argument_count, char** arguments) {
  std::string directory;
  LoadPatternOptions options{.kind = LoadPatternKind::kHotSpot};
  int sample_count = 1;
  CLI::App parser;
  parser.add_option("workload", directory)->required();
  parser.add_option("--peak-percent", options.peak_percent, "The load, in percent of capacity");
  parser.add_option("--noise-percent", options.noise_percent);
  parser.add_option("--directions", options.direction_count);
  parser.add_option("--samples", sample_count, "The number of loads per direction, one a second");
  parser.add_option("--seed", options.seed);
  CLI11_PARSE(parser, argument_count, arguments);

  const auto report = read_workload(directory).and_then(
      [&](const Workload& workload) { return run_hot_spot(workload, options, sample_count); });
  if (!report) {
    fmt::print(stderr, "{}\n", report.error());
    return 2;
  }
  fmt::print("{}\n", format_report_json(*report));
  return report->violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace pomona

// NOLINTNEXTLINE(bugprone-exception-escape): only a failed allocation throws here.
int main(int argument_count, char** arguments) {
  return pomona::run_benchmark(argument_count, arguments);
}
