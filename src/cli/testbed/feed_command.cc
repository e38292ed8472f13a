// `lab feed`: sends a simulated load pattern to a running lab.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cli/testbed/command_groups.h"
#include "testbed/lab/lab_testbed.h"
#include "testbed/lab/shutdown.h"
#include "testbed/load_patterns/load_pattern.h"

namespace pomona {
namespace {

struct FeedOptions {
  LoadPatternOptions pattern;
  std::optional<double> base_percent;
  std::optional<double> noise_percent;
  double period_s = 60;
  double duration_s = 60;
  double interval_s = 1;
  bool keeps_loads = false;
};

LoadPatternOptions make_pattern_options(const FeedOptions& options) {
  LoadPatternOptions pattern = options.pattern;
  const bool is_noise = pattern.kind == LoadPatternKind::kNoise;
  const bool loads_every_link = is_noise || pattern.kind == LoadPatternKind::kDailyCycle;
  pattern.base_percent = options.base_percent.value_or(loads_every_link ? 20 : 0);
  pattern.noise_percent = options.noise_percent.value_or(is_noise ? 5 : 0);
  pattern.period = convert_seconds(options.period_s);
  return pattern;
}

// Sends one call to each router. A router that has not answered its previous call is skipped.
class LoadSender {
 public:
  explicit LoadSender(LabTestbed& testbed) : testbed_(&testbed) {}

  void send_loads(const std::vector<SetLoadAction>& loads, std::optional<Duration> expiry) {
    std::map<std::string, SetLoads> commands;
    for (const SetLoadAction& load : loads) {
      commands[load.from].loads.push_back({load.link, load.load_mbps});
    }
    for (auto& [router, command] : commands) {
      command.expiry = expiry;
      if (busy_routers_.insert(router).second) {
        testbed_->submit_command(router, std::move(command), [this, name = router](const Reply& reply) {
          busy_routers_.erase(name);
          if (!reply) {
            add_failed_router(name);
          }
        });
      }
    }
  }

  void wait_for_replies() {
    run_until_done(*testbed_, [this] { return busy_routers_.empty(); });
  }

  void add_failed_router(const std::string& router) { failed_routers_.insert(router); }
  [[nodiscard]] const std::set<std::string>& get_failed_routers() const { return failed_routers_; }

 private:
  LabTestbed* testbed_;
  std::set<std::string> busy_routers_;
  std::set<std::string> failed_routers_;
};

ExitStatus run_feed(const Application& application, const FeedOptions& options) {
  const Lab lab = load_lab(application);
  if (const std::string& center = options.pattern.center;
      !center.empty() && !lab.plan.routers.contains(center)) {
    throw CliError(ExitStatus::kUsage, fmt::format("the topology has no router \"{:.80}\"", center));
  }
  catch_interrupts();
  LabTestbed testbed(lab);
  LoadSender sender(testbed);
  LoadPattern pattern(lab.topology, make_pattern_options(options));
  const Duration interval = convert_seconds(options.interval_s);
  const Duration duration = convert_seconds(options.duration_s);
  const UnixTime start = testbed.get_time();
  std::vector<SetLoadAction> loads;
  Duration elapsed{};
  do {
    loads = pattern.sample_loads(elapsed);
    // The loads of a feed that is killed expire by themselves.
    sender.send_loads(loads, 3 * interval + std::chrono::seconds(5));
    elapsed += interval;
    testbed.run_until(start + std::min(elapsed, duration), is_interrupted);
  } while (elapsed < duration && !is_interrupted());
  sender.wait_for_replies();

  // An action also changes the router's configuration. So it reaches a dead or paused router, and replaces
  // the load that an earlier feed has kept there.
  for (SetLoadAction& load : loads) {
    load.load_mbps = options.keeps_loads ? load.load_mbps : 0;
    testbed.apply_action(load, [&, router = load.from](const auto& result) {
      if (!result) {
        sender.add_failed_router(router);
      }
    });
  }
  testbed.finish_actions();
  if (!sender.get_failed_routers().empty()) {
    throw CliError(ExitStatus::kFailed, fmt::format("these routers missed a sample: {}",
                                                    fmt::join(sender.get_failed_routers(), ", ")));
  }
  return print_result(application, {{"directions", loads.size()}, {"samples", elapsed / interval}},
                      "Sent {samples} samples for {directions} link directions.");
}

}  // namespace

void add_feed_command(Application& application, CLI::App& group) {
  const auto options = std::make_shared<FeedOptions>();
  CLI::App& command =
      add_lab_command(application, group, "feed", "Send a simulated pattern of load outside the tunnels",
                      [&application, options] { return run_feed(application, *options); });
  LoadPatternOptions& pattern = options->pattern;
  const CLI::Range percent(0.0, 1000.0);
  const CLI::Range positive_seconds(0.01, 86'400.0);
  command.option_defaults()->always_capture_default();
  add_enum_option(command, "PATTERN", pattern.kind, "The shape of the load")->required();
  command.add_option("--duration", options->duration_s, "Seconds; 0 sends one sample")
      ->check(CLI::Range(0.0, 1e9));
  command.add_option("--interval", options->interval_s, "Seconds between samples")->check(positive_seconds);
  command.add_option("--period", options->period_s, "Seconds of one day or one flash crowd")
      ->check(positive_seconds);
  command
      .add_option("--base", options->base_percent,
                  "Percent of capacity (default: 20 for daily-cycle and noise, else 0)")
      ->check(percent);
  command.add_option("--peak", pattern.peak_percent, "Percent of capacity")->check(percent);
  command
      .add_option("--noise", options->noise_percent, "Percent of each sample (default: 5 for noise, else 0)")
      ->check(CLI::Range(0.0, 100.0));
  command.add_option("--center", pattern.center,
                     "The router of a hot spot or a flash crowd (default: by the seed)");
  command.add_option("--directions", pattern.direction_count, "The link directions that it loads");
  command.add_option("--seed", pattern.seed, "Determines the noise");
  command.add_flag("--keep", options->keeps_loads, "Leave the last sample in force");
}

}  // namespace pomona
