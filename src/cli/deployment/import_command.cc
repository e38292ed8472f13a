#include "cli/deployment/deployment_commands.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/common/decimal_mark_option.h"
#include "cli/common/output.h"
#include "formats/files/files.h"
#include "formats/topology_import/topology_import.h"
#include "formats/units/quantities.h"

namespace pomona {
namespace {

namespace fs = std::filesystem;

struct ImportCommandOptions {
  std::string input_path;
  std::string output_path;
  std::string demands_path;
  std::string tunnel_output_path;
  std::string format;
  std::string group_spaces;
  std::vector<std::string> columns;
  std::string default_capacity = "10G";
  ImportOptions import;
};

// REPETITA keeps the demands of NAME.graph in NAME.demands or NAME.NUMBER.demands.
fs::path find_graph_of_demands(const fs::path& demands) {
  const fs::path stem = demands.stem();
  for (const fs::path& name : {stem, stem.stem()}) {
    if (fs::path graph = demands.parent_path() / (name.string() + ".graph"); exists(graph)) {
      return graph;
    }
  }
  throw CliError(
      ExitStatus::kUsage,
      fmt::format("{} has no .graph file beside it; pass the graph as FILE, and this file as --demands",
                  demands.string()));
}

void complete_options(ImportCommandOptions& options) {
  if (fs::path(options.input_path).extension() == ".demands" && options.demands_path.empty()) {
    options.demands_path = std::exchange(options.input_path, find_graph_of_demands(options.input_path));
  }
  const auto format = options.format.empty() ? find_import_format(options.input_path)
                                             : parse_enum<ImportFormat>(options.format);
  if (!format) {
    if (const auto error = find_import_format_error(read_file(options.input_path).value_or(""));
        error && options.format.empty()) {
      throw CliError(ExitStatus::kUsage, fmt::format("{}: {}", options.input_path, *error));
    }
    throw CliError(ExitStatus::kUsage,
                   fmt::format("the format of {} is unknown; pass --format with one of {}",
                               options.input_path, fmt::join(get_enum_names(ImportFormat{}), ", ")));
  }
  options.import.format = *format;
  if (!options.group_spaces.empty()) {
    options.import.spaces_separate_groups = options.group_spaces == "separator";
  }
  for (const std::string& column : options.columns) {
    const std::size_t separator = column.find('=');
    if (separator == std::string::npos ||
        !options.import.column_titles.emplace(column.substr(0, separator), column.substr(separator + 1))
             .second) {
      throw CliError(ExitStatus::kUsage,
                     fmt::format("--column is \"{}\"; expected NAME=TITLE, once for each NAME", column));
    }
  }
  options.import.default_capacity_mbps = require_value(parse_bandwidth(options.default_capacity));
  if (options.tunnel_output_path.empty()) {
    options.tunnel_output_path = fs::path(options.output_path).replace_extension("tunnels.csv");
  }
  if (fs::weakly_canonical(fs::absolute(options.tunnel_output_path)) ==
      fs::weakly_canonical(fs::absolute(options.output_path))) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("--output and --tunnel-output both name {}", options.output_path));
  }
  std::error_code ignored;
  for (const std::string& output : {options.output_path, options.tunnel_output_path}) {
    if (fs::equivalent(output, options.input_path, ignored) ||
        fs::equivalent(output, options.demands_path, ignored)) {
      throw CliError(ExitStatus::kUsage, fmt::format("the output {} would replace an input file", output));
    }
  }
}

void print_import(const Json& document) {
  print_fields(document, {{"Topology", "/file"},
                          {"Routers", "/routers"},
                          {"Links", "/links"},
                          {"Tunnel file", "/tunnel_file"},
                          {"Tunnels", "/tunnels"}});
  print_line(document["assumptions"].empty() ? "\nNothing was assumed." : "\nAssumed:");
  for (const Json& assumption : document["assumptions"]) {
    print_line("- " + escape_for_terminal(assumption.get<std::string>()));
  }
}

ExitStatus run_import(const Application& application, ImportCommandOptions options) {
  complete_options(options);
  ImportedNetwork network = require_value(parse_file(
      options.input_path, [&](std::string_view text) { return import_topology(text, options.import); }));
  if (network.topology.name.empty()) {
    network.topology.name = fs::path(options.input_path).stem();
  }
  Json document{{"file", options.output_path},
                {"routers", network.topology.routers.size()},
                {"links", network.topology.links.size()}};
  if (!options.demands_path.empty()) {
    require_value(parse_file(options.demands_path,
                             [&](std::string_view text) { return import_demands(text, network); }));
    require_value(write_file(options.tunnel_output_path, format_tunnel_requests(network.tunnels)),
                  ExitStatus::kFailed);
    document.update({{"tunnel_file", options.tunnel_output_path}, {"tunnels", network.tunnels.size()}});
  }
  require_value(write_file(options.output_path, format_topology(network.topology)), ExitStatus::kFailed);
  document["assumptions"] = network.assumptions;
  print_document(application.get_options().is_json, document, print_import);
  return ExitStatus::kDone;
}

}  // namespace

void add_import_command(Application& application) {
  const auto options = std::make_shared<ImportCommandOptions>();
  CLI::App& command =
      application.add_command(application.add_group("topology", "Make topology files"), "import",
                              "Convert GraphML, GML, REPETITA or a CSV of links",
                              [&application, options] { return run_import(application, *options); });
  ImportOptions& import = options->import;
  command.add_option("FILE", options->input_path, "The file to convert")->required();
  command.add_option("--output", options->output_path, "The topology file")->type_name("FILE")->required();
  command.add_option("--format", options->format,
                     "graphml, gml, repetita or csv (default: by the extension)");
  command.add_option("--demands", options->demands_path, "REPETITA demands, which become tunnels")
      ->type_name("FILE");
  command
      .add_option("--tunnel-output", options->tunnel_output_path, "Their file (default: OUTPUT.tunnels.csv)")
      ->type_name("FILE");
  command.add_option("--default-capacity", options->default_capacity, "For links without one")
      ->capture_default_str();
  command.add_option("--capacity-unit", import.capacity_unit, "For capacities without one")
      ->check(CLI::IsMember({"bps", "k", "M", "G"}, CLI::ignore_case));
  command.add_option("--delay-unit", import.delay_unit, "For delays without one")
      ->check(CLI::IsMember({"us", "ms", "s"}));
  command.add_option("--column", options->columns, "The file's own title for a column or an edge attribute")
      ->type_name("NAME=TITLE")
      ->allow_extra_args(false);
  command
      .add_option("--group-spaces", options->group_spaces,
                  "Whether a space among SRLGs or groups is part of a name")
      ->check(CLI::IsMember({"name", "separator"}));
  command.add_flag("--reverse-columns", import.has_reverse_columns,
                   "The second of two columns with one title is for the reverse direction");
  add_decimal_mark_option(command, import.decimal_mark);
  command.add_flag_function(
      "--directed,!--undirected", [&import](std::int64_t count) { import.is_directed = count > 0; },
      "Whether an edge or a row is one direction of a link, or both");
}

}  // namespace pomona
