#include <fmt/format.h>

#include "cli/records/record_commands.h"
#include "cli/records/record_options.h"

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

void print_changes(const RecordOptions& options, const Json& document) {
  Json rows = document["changes"];
  for (Json& row : rows) {
    row["change"] =
        row.contains("kind") ? row["kind"] : Json(describe_difference(row["before"], row["after"]));
  }
  print_records(options, rows,
                {{"TIME", "/time_unix_us"},
                 {"USER", "/user"},
                 {"ROUTER", "/head_end"},
                 {"ACTION", "/action"},
                 {"NAME", "/name"},
                 {"CHANGE", "/change"},
                 {"REASON", "/reason", /*is_optional=*/true}},
                {"time_unix_us", "user", "head_end", "action", "name", "change", "reason"});
  for (const Json& router : document["incomplete_head_ends"]) {
    print_error_line(fmt::format("pomona: {} has dropped the changes before {}, at limits.max_change_bytes",
                                 format_field("", router["head_end"]),
                                 format_field("_unix_us", router["complete_since_unix_us"])));
  }
}

ExitStatus list_changes(Application& application, const ChangeOptions& options) {
  const RecordSelection selection = select_records(application, options);
  RouterErrors unanswered;
  std::vector<ChangeView> changes;
  Json document = {{"changes", Json::array()}, {"incomplete_head_ends", Json::array()}};
  for (auto& [router, list] :
       query_routers(application, selection.routers, make_changes_call(selection.query), unanswered)) {
    std::ranges::move(list.changes, std::back_inserter(changes));
    if (list.complete_since) {
      document["incomplete_head_ends"].push_back(
          {{"head_end", router},
           {"complete_since_unix_us", list.complete_since->time_since_epoch().count()}});
    }
  }
  check_selection(application, selection, changes.empty(), unanswered);
  std::erase_if(changes, [&](const ChangeView& change) {
    return !options.user.empty() && change.user != options.user;
  });
  std::ranges::stable_sort(changes, {}, &ChangeView::time);
  std::ranges::transform(changes, std::back_inserter(document["changes"]), encode_json<ChangeView>);
  return print_answers(application, std::move(document), unanswered, std::bind_front(print_changes, options));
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
