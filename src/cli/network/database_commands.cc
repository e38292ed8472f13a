#include "cli/common/router_query.h"
#include "cli/network/network_commands.h"

namespace pomona {
namespace {

struct DatabaseOptions {
  std::string router;
  std::string other_router;
  std::string origin;
  bool shows_records = false;
};

ExitStatus show_database(Application& application, const DatabaseOptions& options) {
  const auto [router, database] =
      query_one_router(application, options.router, make_database_call(options.origin));
  Json document = encode_json(database);
  document["router"] = router;
  print_document(application.get_options().is_json, document, [&](const Json& /*document*/) {
    print_fields(document, {{"Router", "/router"}, {"Digest", "/digest"}});
    if (options.shows_records) {
      print_table(document["records"], {{"ORIGIN", "/origin"},
                                        {"KIND", "/kind"},
                                        {"INCARNATION", "/incarnation"},
                                        {"SEQUENCE", "/sequence"},
                                        {"CONTENT HASH", "/content_hash"}});
      return;
    }
    print_table(document["links"], {{"FROM", "/from"},
                                    {"TO", "/to"},
                                    {"LINK", "/name"},
                                    {"METRIC", "/metric"},
                                    {"DELAY", "/delay_us"},
                                    {"RESERVABLE", "/reservable_mbps"},
                                    {"UNRESERVED", "/unreserved_mbps/7"},
                                    {"LOAD", "/load_mbps"},
                                    {"DRAINED", "/drained"},
                                    {"SRLGS", "/srlgs"},
                                    {"GROUPS", "/admin_groups"}});
  });
  return ExitStatus::kDone;
}

// Pairs the entries of two arrays by two key fields. Each pair that differs gives one row, in which "first"
// and "second" hold the differing fields, or null for a missing entry.
Json find_differences(const Json& first, const Json& second, const std::array<std::string, 2>& key_fields) {
  std::map<std::array<std::string, 2>, std::array<Json, 2>> pairs;
  for (const std::size_t side : {0U, 1U}) {
    for (const Json& entry : side == 0 ? first : second) {
      pairs[{entry[key_fields[0]], entry[key_fields[1]]}].at(side) = entry;
    }
  }
  Json rows = Json::array();
  for (const auto& [key, entries] : pairs) {
    if (entries[0] == entries[1]) {
      continue;
    }
    const auto keep_differing_fields = [&key_fields](Json entry, const Json& other) {
      if (entry.is_object()) {
        std::erase_if(entry.get_ref<Json::object_t&>(), [&](const auto& field) {
          return std::ranges::count(key_fields, field.first) > 0 ||
                 (other.is_object() && other[field.first] == field.second);
        });
      }
      return entry;
    };
    rows.push_back({{key_fields[0], key[0]},
                    {key_fields[1], key[1]},
                    {"first", keep_differing_fields(entries[0], entries[1])},
                    {"second", keep_differing_fields(entries[1], entries[0])}});
  }
  return rows;
}

void print_differences(const Json& document) {
  print_fields(document, {{"Routers", "/routers"}, {"Digests", "/digests"}, {"Identical", "/identical"}});
  const std::string first = escape_for_terminal(document["routers"][0].get<std::string>());
  const std::string second = escape_for_terminal(document["routers"][1].get<std::string>());
  print_table_unless_empty(
      document["records"],
      {{"ORIGIN", "/origin"}, {"KIND", "/kind"}, {first, "/first"}, {second, "/second"}});
  print_table_unless_empty(document["links"],
                           {{"FROM", "/from"}, {"LINK", "/name"}, {first, "/first"}, {second, "/second"}});
}

ExitStatus compare_databases(Application& application, const DatabaseOptions& options) {
  const std::vector<std::string> routers = {options.router, options.other_router};
  auto results = application.get_client().call_routers(routers, make_database_call());
  const Json first = encode_json(require_value(std::move(results[0])));
  const Json second = encode_json(require_value(std::move(results[1])));
  Json document = {{"routers", routers},
                   {"digests", Json::array({first["digest"], second["digest"]})},
                   {"records", find_differences(first["records"], second["records"], {"origin", "kind"})},
                   {"links", find_differences(first["links"], second["links"], {"from", "name"})}};
  const bool is_identical =
      first["digest"] == second["digest"] && document["records"].empty() && document["links"].empty();
  document["identical"] = is_identical;
  print_document(application.get_options().is_json, document, print_differences);
  return is_identical ? ExitStatus::kDone : ExitStatus::kFailed;
}

}  // namespace

void add_database_commands(Application& application) {
  const auto options = std::make_shared<DatabaseOptions>();
  CLI::App& database =
      application.add_command(application.get_root(), "database", "Show a router's link-state database",
                              [&application, options] { return show_database(application, *options); });
  database.add_option("ROUTER", options->router, "Default: the first router that answers");
  database.add_option("--origin", options->origin, "Only what this router advertises")->type_name("ROUTER");
  database.add_flag("--records", options->shows_records,
                    "List the records and their versions instead of the links");

  CLI::App& diff = application.add_command(
      database, "diff", "Compare two routers' databases; exit status 1 if they differ",
      [&application, options] { return compare_databases(application, *options); });
  diff.add_option("FIRST", options->router, "A router")->required();
  diff.add_option("SECOND", options->other_router, "Another router")->required();
}

}  // namespace pomona
