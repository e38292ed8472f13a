#include <fmt/format.h>

#include <cmath>

#include "cli/records/record_commands.h"
#include "cli/records/record_table.h"
#include "formats/units/times.h"

namespace pomona {
namespace {

// Rounds down, so that only a period without any downtime has 100.
Json compute_up_percent(double up_us, double total_us) {
  constexpr double kScale = 1e6;
  return total_us > 0 ? Json(std::floor(100 * kScale * (up_us / total_us)) / kScale) : Json();
}

// The sums are doubles, because the time of a large network overflows 64 bits of microseconds.
struct AvailabilityTotal {
  double service_us = 0;
  double downtime_us = 0;
  double unknown_us = 0;
  std::uint64_t outage_count = 0;

  void add_tunnel(const AvailabilityView& tunnel) {
    service_us += static_cast<double>(tunnel.service_time.count());
    downtime_us += static_cast<double>(tunnel.downtime.count());
    unknown_us += static_cast<double>(tunnel.unknown_time.count());
    outage_count += tunnel.outage_count;
  }

  void add_percentages(Json& row) const {
    const double up_us = service_us - downtime_us - unknown_us;
    row["availability_percent"] = compute_up_percent(up_us, service_us);
    row["recorded_availability_percent"] = compute_up_percent(up_us, service_us - unknown_us);
  }
};

RecordTable make_availability_table(const std::deque<AvailabilityView>& tunnels, bool has_unknown_time) {
  std::vector<Column> columns = {{"HEAD-END", "/head_end"},
                                 {"NAME", "/name"},
                                 {"CUSTOMER", "/customer", /*is_optional=*/true},
                                 {"IN SERVICE", "/service_us"},
                                 {"OUTAGES", "/outage_count"},
                                 {"DOWNTIME", "/downtime_us"},
                                 {"LONGEST", "/longest_outage_us"},
                                 {"UNKNOWN", "/unknown_us"},
                                 {"AVAILABILITY %", "/availability_percent"},
                                 {"DELETED", "/deleted"}};
  if (has_unknown_time) {
    columns.insert(columns.end() - 1, {"OF RECORDED TIME %", "/recorded_availability_percent"});
  }
  const auto encode_row = [&tunnels](std::size_t index) {
    Json row = encode_json(tunnels[index]);
    AvailabilityTotal own;
    own.add_tunnel(tunnels[index]);
    own.add_percentages(row);
    return row;
  };
  return {.key = "tunnels",
          .row_count = tunnels.size(),
          .encode_row = encode_row,
          .columns = std::move(columns),
          .csv_keys = {"head_end", "name", "customer", "service_us", "outage_count", "downtime_us",
                       "longest_outage_us", "unknown_us", "availability_percent",
                       "recorded_availability_percent", "deleted"}};
}

void print_availability_notes(const RecordOptions& options, const Json& document) {
  const Json& total = document["total"];
  const bool has_unknown_time = total["unknown_us"] > 0;
  if (!options.prints_csv && total["service_us"] > 0) {
    print_line(fmt::format("\nIn all: {}% available{}. Downtime: {}. Outages: {}",
                           format_json(total["availability_percent"]),
                           has_unknown_time ? ", where unknown time is not up" : "",
                           format_duration(Duration(total["downtime_us"].get<std::int64_t>())),
                           format_json(total["outage_count"])));
  }
  if (const Json& routers = document["incomplete_head_ends"]; !routers.empty()) {
    const auto latest = std::ranges::max_element(
        routers, {}, [](const Json& router) { return router["complete_since_unix_us"].get<std::int64_t>(); });
    print_error_line(
        fmt::format("pomona: head-ends whose records start within this time: {}, last {} at {}. Tunnels that "
                    "they deleted earlier are missing",
                    routers.size(), format_field("", (*latest)["head_end"]),
                    format_field("_unix_us", (*latest)["complete_since_unix_us"])));
  }
}

ExitStatus report_availability(Application& application, const RecordOptions& options) {
  const CLI::App& command = *application.get_root().get_subcommand("availability");
  if (command.count("--from") + command.count("--month") == 0) {
    throw CliError(ExitStatus::kUsage, "availability needs --from TIME or --month MONTH");
  }
  const RecordSelection selection = select_records(application, options);
  RouterErrors unanswered;
  std::deque<AvailabilityView> rows;
  Json incomplete_head_ends = Json::array();
  std::vector<FormerNeighbor> former_neighbors;
  AvailabilityTotal total;
  for (auto& [router, report] :
       query_routers(application, selection.routers, make_availability_call(selection.query), unanswered)) {
    for (AvailabilityView& tunnel : std::exchange(report.tunnels, {})) {
      total.add_tunnel(rows.emplace_back(std::move(tunnel)));
    }
    total.service_us += 1000 * static_cast<double>(report.unlisted_service_ms);
    total.unknown_us += 1000 * static_cast<double>(report.unlisted_unknown_ms);
    std::ranges::copy(report.former_neighbors, std::back_inserter(former_neighbors));
    if (report.complete_since > selection.query.from) {
      incomplete_head_ends.push_back(
          {{"head_end", router},
           {"complete_since_unix_us", report.complete_since.time_since_epoch().count()}});
    }
  }
  check_selection(application, selection, rows.empty(), unanswered);
  Json document = {{"incomplete_head_ends", std::move(incomplete_head_ends)},
                   {"retired_routers", list_retired_routers(application, selection, former_neighbors)},
                   {"total",
                    {{"service_us", total.service_us},
                     {"downtime_us", total.downtime_us},
                     {"unknown_us", total.unknown_us},
                     {"outage_count", total.outage_count}}}};
  total.add_percentages(document["total"]);
  return print_records(application, options, make_availability_table(rows, total.unknown_us > 0),
                       std::move(document), unanswered, std::bind_front(print_availability_notes, options));
}

}  // namespace

void add_availability_command(Application& application) {
  const auto options = std::make_shared<RecordOptions>();
  CLI::App& command = application.add_command(
      application.get_root(), "availability", "Report each tunnel's downtime, unknown time and availability",
      [&application, options] { return report_availability(application, *options); });
  add_record_options(command, *options, FailureFilters::kInclude);
}

}  // namespace pomona
