#include <fmt/format.h>

#include "cli/records/record_commands.h"
#include "cli/records/record_table.h"

namespace pomona {
namespace {

struct ChangeOptions : RecordOptions {
  std::string user;
};

// Such as "bandwidth_mbps: 1G -> 2G". For a creation or a deletion, it lists the fields that are set.
std::string describe_difference(const Json& before, const Json& after) {
  std::vector<std::string> parts;
  const Json& body = after.is_null() ? before : after;
  for (const auto& [key, value] : body.items()) {
    const std::string text = format_field(key, value);
    if (before.is_null() || after.is_null()) {
      if (text != format_field(key, Json())) {
        parts.push_back(fmt::format("{}: {}", key, text));
      }
    } else if (before[key] != value) {
      parts.push_back(fmt::format("{}: {} -> {}", key, format_field(key, before[key]), text));
    }
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

struct ChangeRow {
  UnixTime time;
  std::size_t router_index = 0;
  std::string text;  // JSON, which takes less memory than a ChangeView.
};

RecordTable make_change_table(const std::deque<ChangeRow>& rows) {
  return {"changes",
          rows.size(),
          [&rows](std::size_t index) { return Json::parse(rows[index].text); },
          [](Json& row) {
            row["change"] =
                row.contains("kind") ? row["kind"] : Json(describe_difference(row["before"], row["after"]));
          },
          {{"TIME", "/time_unix_us"},
           {"USER", "/user"},
           {"ROUTER", "/head_end"},
           {"ACTION", "/action"},
           {"NAME", "/name"},
           {"CHANGE", "/change"},
           {"REASON", "/reason", /*is_optional=*/true}},
          {"time_unix_us", "user", "head_end", "action", "name", "change", "reason"}};
}

void print_dropped_changes(const Json& document) {
  for (const Json& router : document["incomplete_head_ends"]) {
    print_error_line(fmt::format("pomona: {} has dropped the changes before {}, at limits.max_change_bytes",
                                 format_field("", router["head_end"]),
                                 format_field("_unix_us", router["complete_since_unix_us"])));
  }
}

ExitStatus list_changes(Application& application, const ChangeOptions& options) {
  const RecordSelection selection = select_records(application, options);
  RouterErrors unanswered;
  std::deque<ChangeRow> rows;
  RowMemoryLimit memory;
  bool is_empty = true;
  Json document = {{"incomplete_head_ends", Json::array()}};
  const auto store_changes = [&](const std::string& router, const ChangeList& list) {
    const auto router_index =
        static_cast<std::size_t>(std::ranges::find(selection.routers, router) - selection.routers.begin());
    is_empty &= list.changes.empty();
    for (const ChangeView& change : list.changes) {
      if (options.user.empty() || change.user == options.user) {
        rows.push_back({change.time, router_index, format_as_json(change)});
        memory.add_bytes(sizeof(ChangeRow) + rows.back().text.capacity());
      }
    }
    if (list.complete_since) {
      document["incomplete_head_ends"].push_back(
          {{"head_end", router},
           {"complete_since_unix_us", list.complete_since->time_since_epoch().count()}});
    }
  };
  visit_router_results(application, selection.routers, make_changes_call(selection.query), unanswered,
                       store_changes);
  check_selection(application, selection, is_empty, unanswered);
  std::ranges::stable_sort(rows, {},
                           [](const ChangeRow& row) { return std::pair(row.time, row.router_index); });
  return print_records(application, options, make_change_table(rows), std::move(document), unanswered,
                       print_dropped_changes);
}

}  // namespace

void add_changes_command(Application& application) {
  const auto options = std::make_shared<ChangeOptions>();
  CLI::App& command = application.add_command(
      application.get_root(), "changes", "List who changed which tunnel or drain, and when",
      [&application, options] { return list_changes(application, *options); });
  add_record_options(command, *options, FailureFilters::kOmit);
  command.add_option("--user", options->user, "Only the changes of the token with this name");
}

}  // namespace pomona
