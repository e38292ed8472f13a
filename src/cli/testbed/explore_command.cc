#include "cli/testbed/testbed_commands.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/common/output.h"
#include "cli/testbed/seed_processes.h"
#include "testbed/exploration/exploration.h"

namespace pomona {
namespace {

constexpr std::uint64_t kProgressInterval = 10'000;
constexpr std::size_t kMaxJobCount = 1024;

struct ExploreOptions {
  SeedRange range;
  std::size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  std::size_t max_failure_count = 20;
  bool is_traced = false;
  bool includes_frames = false;
};

bool print_violations(const std::vector<Violation>& violations) {
  for (const Violation& violation : violations) {
    print_line(fmt::format("{}: {}", violation.promise, violation.message));
  }
  return violations.empty();
}

ExitStatus trace_seed(const ExploreOptions& options) {
  // An abort must not take the last lines of the trace with it.
  const auto write_line = [](std::string_view line) {
    print_line(line);
    std::fflush(stdout);
  };
  return print_violations(explore_seed(options.range.first_seed, {write_line, options.includes_frames}))
             ? ExitStatus::kDone
             : ExitStatus::kFailed;
}

ExitStatus explore_seeds(const ExploreOptions& options, bool is_json) {
  std::uint64_t finished_count = 0;
  Json failures = Json::array();
  const auto handle_result = [&](const SeedResult& result) {
    if (!result.has_passed) {
      const std::string command = fmt::format("pomona sim explore --first-seed {} --trace", result.seed);
      failures.push_back({{"seed", result.seed}, {"output", result.output}, {"command", command}});
      if (!is_json) {
        fmt::print("seed {} failed; reproduce it with: {}\n{}", result.seed, command, result.output);
      }
    }
    if (++finished_count % kProgressInterval == 0) {
      print_error_line(fmt::format("{} of {} seeds, {} failed", finished_count, options.range.seed_count,
                                   failures.size()));
    }
    return failures.size() < options.max_failure_count;
  };
  run_seed_processes(
      options.range, options.job_count,
      [](std::uint64_t seed) { return print_violations(explore_seed(seed)); }, handle_result);

  print_document(
      is_json,
      {{"first_seed", options.range.first_seed}, {"seed_count", finished_count}, {"failures", failures}},
      [&](const Json& /*document*/) {
        print_line(fmt::format("{} seeds explored, {} failed", finished_count, failures.size()));
      });
  return failures.empty() ? ExitStatus::kDone : ExitStatus::kFailed;
}

}  // namespace

void add_explore_command(Application& application, CLI::App& group) {
  auto options = std::make_shared<ExploreOptions>();
  CLI::App& command = application.add_command(
      group, "explore", "Check the promises on random networks with random faults", [&application, options] {
        return options->is_traced ? trace_seed(*options)
                                  : explore_seeds(*options, application.get_options().is_json);
      });
  command.add_option("--first-seed", options->range.first_seed, "The first seed")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  CLI::Option* seed_count =
      command.add_option("--seed-count", options->range.seed_count, "How many seeds to run")
          ->check(CLI::PositiveNumber)
          ->capture_default_str();
  command.add_option("--jobs", options->job_count, "How many seeds run at once (default: one for each core)")
      ->check(CLI::Range(std::size_t{1}, kMaxJobCount));
  command
      .add_option("--max-failures", options->max_failure_count,
                  "Start no further seed after this many failures")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  CLI::Option* trace = command
                           .add_flag("--trace", options->is_traced,
                                     "Run only the first seed, and print everything that happens")
                           ->excludes(seed_count);
  command.add_flag("--frames", options->includes_frames, "Include every frame in the trace, in hexadecimal")
      ->needs(trace);
}

}  // namespace pomona
