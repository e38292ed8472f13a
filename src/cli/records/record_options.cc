#include "cli/records/record_options.h"

#include <fmt/format.h>

#include "cli/tunnel/tunnel_reference.h"
#include "formats/units/times.h"

namespace pomona {
namespace {

CLI::Option* add_time_option(CLI::App& command, const std::string& name, UnixTime& field,
                             const std::string& description) {
  const auto set_field = [&field, name](const std::string& text) {
    const auto time = parse_time(text, std::chrono::floor<Duration>(std::chrono::system_clock::now()));
    if (!time) {
      throw CLI::ValidationError(name, time.error());
    }
    field = *time;
  };
  return command.add_option_function<std::string>(name, set_field, description)->type_name("TIME");
}

void check_elements(Application& application, const RecordQuery& query, RouterErrors& unanswered) {
  for (const Drain& element : {Drain{DrainKind::kLink, query.link}, Drain{DrainKind::kSrlg, query.srlg}}) {
    if (!element.name.empty() &&
        select_links(query_network_links(application, unanswered), element).links.empty() &&
        unanswered.empty()) {
      throw describe_unknown_element(element);
    }
  }
}

void check_tunnel(Application& application, const RecordSelection& selection, RouterErrors& unanswered) {
  const RecordQuery& query = selection.query;
  if (query.name.empty() && query.customer.empty()) {
    return;
  }
  const auto pages = query_routers(
      application, selection.routers,
      make_outages_call({.from = UnixTime::max(), .name = query.name, .customer = query.customer}),
      unanswered);
  if (unanswered.empty() &&
      std::ranges::none_of(pages, [](const auto& entry) { return entry.second.has_tunnel; })) {
    throw CliError(
        {ErrorCode::kNotFound,
         fmt::format(
             "no router has a record of a tunnel{}{}", query.name.empty() ? "" : " " + query.name,
             query.customer.empty() ? "" : fmt::format(" of the customer \"{:.80}\"", query.customer))});
  }
}

}  // namespace

void add_record_options(CLI::App& command, RecordOptions& options, FailureFilters failure_filters) {
  RecordQuery& query = options.query;
  command.add_option("TUNNEL", options.tunnel,
                     "Only HEAD_END/NAME, or every tunnel of this NAME. It may be deleted");
  CLI::Option* from =
      add_time_option(command, "--since,--from", query.from,
                      "Such as 2027-01-10, 2027-01-10T04:05:06Z, or an age such as 90m or 7d");
  CLI::Option* to =
      add_time_option(command, "--until,--to", query.to,
                      "The end, which is excluded. A date means its start in UTC. Default: now");
  const auto set_month = [&query](const std::string& text) {
    const auto start = parse_time(text + "-01", UnixTime());
    // ISO 8601 reads YEAR-01 as a month.
    if (!start || std::ranges::count(text, '-') != 1) {
      throw CLI::ValidationError("--month", fmt::format("\"{:.80}\" is not a month such as 2027-01", text));
    }
    query.from = *start;
    query.to = std::chrono::sys_days(
        std::chrono::year_month_day(std::chrono::floor<std::chrono::days>(*start)) + std::chrono::months(1));
  };
  command.add_option_function<std::string>("--month", set_month, "One month in UTC, such as 2027-01")
      ->type_name("MONTH")
      ->excludes(from, to);
  command.add_option("--customer", query.customer, "Only the tunnels of this customer");
  command.add_option("--head-end", options.head_end, "Only the records of this router")->type_name("ROUTER");
  if (failure_filters == FailureFilters::kInclude) {
    command.add_option("--srlg", query.srlg, "Only the outages that a failed link of this SRLG caused")
        ->type_name("NAME");
    command.add_option("--link", query.link, "The same for one link")->type_name("NAME");
  }
  command.add_flag("--csv", options.prints_csv, "Print a table for a spreadsheet");
}

RecordSelection select_records(Application& application, const RecordOptions& options) {
  if (options.prints_csv && application.get_options().is_json) {
    throw CliError(ExitStatus::kUsage, "--csv excludes --json");
  }
  if (options.query.to <= options.query.from) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("the end {} is not after the start {}", format_time(options.query.to),
                               format_time(options.query.from)));
  }
  const TunnelName tunnel = options.tunnel.empty() ? TunnelName() : split_tunnel_reference(options.tunnel);
  if (!tunnel.head_end.empty() && !options.head_end.empty() && tunnel.head_end != options.head_end) {
    throw CliError(ExitStatus::kUsage,
                   fmt::format("{} contradicts --head-end {}", options.tunnel, options.head_end));
  }
  RecordSelection selection{
      options.query,
      select_routers(application, tunnel.head_end.empty() ? options.head_end : tunnel.head_end)};
  selection.query.name = tunnel.name;
  return selection;
}

void check_selection(Application& application, const RecordSelection& selection, bool is_empty,
                     RouterErrors& unanswered) {
  if (selection.routers.size() == select_routers(application).size()) {
    add_unlisted_neighbors(application, unanswered);
  }
  if (is_empty && unanswered.empty()) {
    check_tunnel(application, selection, unanswered);
    if (application.get_options().api_url.empty()) {  // With --api the other routers are unknown.
      check_elements(application, selection.query, unanswered);
    }
  }
}

}  // namespace pomona
