#include <nlohmann/json.hpp>

#include "cli/common/output.h"
#include "cli/testbed/duration_option.h"
#include "cli/testbed/testbed_commands.h"
#include "formats/files/files.h"
#include "formats/units/quantities.h"
#include "testbed/generator/ring_topology.h"

namespace pomona {
namespace {

struct RingCommandOptions {
  std::string output_path;
  std::string capacity = "400G";
  RingOptions ring;
};

ExitStatus generate_ring_file(const Application& application, RingCommandOptions options) {
  options.ring.capacity_mbps = require_value(parse_bandwidth(options.capacity));
  const Topology topology = make_ring_topology(options.ring);
  if (const auto error = find_topology_error(topology)) {
    throw CliError(ExitStatus::kUsage, *error);
  }
  require_value(write_file(options.output_path, format_topology(topology)), ExitStatus::kFailed);
  const Json document{
      {"file", options.output_path}, {"routers", topology.routers.size()}, {"links", topology.links.size()}};
  print_document(application.get_options().is_json, document, [](const Json& fields) {
    print_fields(fields, {{"Topology", "/file"}, {"Routers", "/routers"}, {"Links", "/links"}});
  });
  return ExitStatus::kDone;
}

}  // namespace

void add_ring_command(Application& application) {
  const auto options = std::make_shared<RingCommandOptions>();
  CLI::App& command = application.add_command(
      application.add_group("topology", "Make topology files"), "ring", "Make a ring of sites",
      [&application, options] { return generate_ring_file(application, *options); });
  command.add_option("--output", options->output_path, "The topology file")->type_name("FILE")->required();
  command.add_option("--sites", options->ring.site_count, "Sites on the ring")
      ->check(CLI::Range(3, 10'000).description(""))
      ->capture_default_str();
  command
      .add_option("--routers-per-site", options->ring.routers_per_site, "Fully meshed routers of each site")
      ->check(CLI::Range(1, 10).description(""))
      ->capture_default_str();
  command.add_option("--capacity", options->capacity, "Of each link")->capture_default_str();
  add_duration_option<Duration>(command, "--delay-us", options->ring.delay, 0, 200'000,
                                "One-way delay between neighboring sites");
}

}  // namespace pomona
