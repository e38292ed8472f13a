#include "cli/testbed/policy_options.h"

namespace pomona {

void add_policy_options(CLI::App& command, RouterSettings& defaults) {
  const auto names = get_enum_names(FloodingPolicy{});
  command
      .add_option_function<std::string>(
          "--flooding",
          [&defaults](const std::string& name) {
            defaults.flooding = parse_enum<FloodingPolicy>(name).value();
          },
          "The links that carry bandwidth records")
      ->check(CLI::IsMember(std::vector<std::string>(names.begin(), names.end())))
      ->default_str(std::string(get_enum_name(defaults.flooding)));

  RestorationPolicy& policy = defaults.restoration;
  command.add_flag("--feedback,!--no-feedback", policy.feedback,
                   "Replies carry exact free bandwidth, and a head-end retries at once");
  command.add_flag("--detours,!--no-detours", policy.detours,
                   "A transit router routes a blocked setup around its own link");
  command.add_flag("--plans,!--no-plans", policy.plans, "One router per SRLG plans paths that fit together");
}

}  // namespace pomona
