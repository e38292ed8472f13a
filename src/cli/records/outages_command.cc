#include <fmt/format.h>

#include "cli/records/record_commands.h"
#include "cli/records/record_options.h"
#include "reports/failures.h"

namespace pomona {
namespace {

struct OutageOptions : RecordOptions {
  bool groups_by_failure = false;
};

// Returns the outages, oldest first, and adds each period without a record to `unknown_periods`.
std::vector<OutageView> read_outages(Application& application, const RecordSelection& selection,
                                     Json& unknown_periods, RouterErrors& unanswered) {
  std::vector<OutageView> outages;
  for (auto& [router, page] :
       query_routers(application, selection.routers, make_outages_call(selection.query), unanswered)) {
    for (const UnixInterval& period : page.unknown_periods) {
      unknown_periods.push_back({{"head_end", router},
                                 {"start_unix_us", period.start.time_since_epoch().count()},
                                 {"end_unix_us", period.end.time_since_epoch().count()}});
    }
    std::map<std::int64_t, OutageView> outages_by_id;  // One that ends between two pages is on both.
    for (RecordQuery query = selection.query;;) {
      for (OutageView& outage : page.outages) {
        outages_by_id[outage.id] = std::move(outage);
      }
      if (query.cursor = page.next_cursor; query.cursor.empty()) {
        break;
      }
      page = query_routers(application, {router}, make_outages_call(query), unanswered)[router];
    }
    for (auto& [id, outage] : outages_by_id) {
      outages.push_back(std::move(outage));
    }
  }
  std::ranges::stable_sort(outages, {}, &OutageView::start);
  return outages;
}

void print_unknown_periods(const Json& periods) {
  constexpr std::size_t kMaxPrintedCount = 10;
  for (std::size_t index = 0; index < std::min(periods.size(), kMaxPrintedCount); ++index) {
    const Json& period = periods[index];
    const auto format_bound = [&](const char* key) { return format_field(key, period[key]); };
    print_error_line(
        fmt::format("pomona: {} has no record {} {}", format_bound("head_end"),
                    period["start_unix_us"] == 0 ? "before" : "from " + format_bound("start_unix_us") + " to",
                    format_bound("end_unix_us")));
  }
  if (periods.size() > kMaxPrintedCount) {
    print_error_line(fmt::format("pomona: {} more periods have no record, which --json lists",
                                 periods.size() - kMaxPrintedCount));
  }
}

// A table says "ongoing" in place of a duration.
Json encode_outages(std::span<const OutageView> outages, bool is_table) {
  Json rows = Json::array();
  for (const OutageView& outage : outages) {
    const Json missing_duration = is_table ? Json("ongoing") : Json();
    rows.emplace_back(encode_json(outage))["duration_us"] =
        outage.end ? Json((*outage.end - outage.start).count()) : missing_duration;
  }
  return rows;
}

void print_outages(const OutageOptions& options, const Json& rows) {
  print_records(options, rows,
                {{"START", "/start_unix_us"},
                 {"DURATION", "/duration_us"},
                 {"HEAD-END", "/head_end"},
                 {"NAME", "/name"},
                 {"CUSTOMER", "/customer", /*is_optional=*/true},
                 {"CAUSE", "/cause"},
                 {"LINKS", "/links"},
                 {"SRLGS", "/srlgs", /*is_optional=*/true},
                 {"DETAILS", "/message", /*is_optional=*/true}},
                {"start_unix_us", "end_unix_us", "duration_us", "head_end", "name", "customer",
                 "bandwidth_mbps", "cause", "links", "srlgs", "message"});
}

void print_failures(const OutageOptions& options, Json rows) {
  for (Json& row : rows) {
    row["longest_us"] = row["end_unix_us"].is_null() ? Json() : row["curve"].back()["elapsed_us"];
    row["elements"] = row[row["cause"] == "head_end_down" ? "head_ends" : "links"];
  }
  print_records(options, rows,
                {{"START", "/start_unix_us"},
                 {"CAUSE", "/cause"},
                 {"TUNNELS", "/tunnel_count"},
                 {"BANDWIDTH", "/bandwidth_mbps"},
                 {"MEDIAN", "/median_us"},
                 {"P99", "/p99_us"},
                 {"LONGEST", "/longest_us"},
                 {"STILL DOWN", "/down_tunnel_count"},
                 {"SRLGS", "/srlgs", /*is_optional=*/true},
                 {"LINKS OR HEAD-ENDS", "/elements"}},
                {"start_unix_us", "end_unix_us", "cause", "tunnel_count", "bandwidth_mbps", "median_us",
                 "p99_us", "longest_us", "down_tunnel_count", "srlgs", "links", "head_ends"});
}

ExitStatus list_outages(Application& application, const OutageOptions& options) {
  const RecordSelection selection = select_records(application, options);
  RouterErrors unanswered;
  Json document = {{"unknown_periods", Json::array()}};
  const std::vector<OutageView> outages =
      read_outages(application, selection, document["unknown_periods"], unanswered);
  check_selection(application, selection, outages.empty(), unanswered);
  if (options.groups_by_failure) {
    document["failures"] = summarize_failures(outages);
  } else {
    document["outages"] = encode_outages(outages, !options.prints_csv && !application.get_options().is_json);
  }
  return print_answers(application, std::move(document), unanswered, [&](const Json& answer) {
    options.groups_by_failure ? print_failures(options, answer["failures"])
                              : print_outages(options, answer["outages"]);
    print_unknown_periods(answer["unknown_periods"]);
  });
}

}  // namespace

void add_outages_command(Application& application) {
  const auto options = std::make_shared<OutageOptions>();
  CLI::App& command =
      application.add_command(application.get_root(), "outages", "List when tunnels were down, and why",
                              [&application, options] { return list_outages(application, *options); });
  add_record_options(command, *options, FailureFilters::kInclude);
  command.add_flag("--by-failure", options->groups_by_failure,
                   "One row for the outages that started together, with their restoration times");
}

}  // namespace pomona
