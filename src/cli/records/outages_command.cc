#include <absl/container/node_hash_set.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/records/record_commands.h"
#include "cli/records/record_table.h"
#include "reports/failures.h"

namespace pomona {
namespace {

struct OutageOptions : RecordOptions {
  bool groups_by_failure = false;
};

// Takes 40 bytes for an outage, since the outages share their tunnels and their failures.
class OutageRows {
 public:
  // Returns its index. An `index` replaces that row.
  std::size_t store_outage(const OutageView& outage, std::optional<std::size_t> index) {
    const Row row{
        outage.start, outage.end.value_or(UnixTime::max()), outage.id,
        intern_text(fmt::format("{}\n{}\n{}\n{}", outage.head_end, outage.name, outage.bandwidth_mbps,
                                outage.customer)),
        intern_text(fmt::format("{}\n{}\n{}\n{}\n{:d}\n{}", outage.cause, fmt::join(outage.links, ","),
                                fmt::join(outage.srlgs, ","), fmt::join(outage.routers, ","),
                                outage.ends_with_deletion, outage.message))};
    if (index) {
      rows_[*index] = row;
      return *index;
    }
    memory_.add_bytes(sizeof(Row));
    rows_.push_back(row);
    return rows_.size() - 1;
  }

  void sort_by_start() {
    std::ranges::sort(rows_, {}, [](const Row& row) { return std::tie(row.start, *row.tunnel, row.id); });
  }

  [[nodiscard]] std::size_t get_count() const { return rows_.size(); }
  [[nodiscard]] RowMemoryLimit& get_memory() { return memory_; }

  [[nodiscard]] OutageView get_outage(std::size_t index) const {
    const Row& row = rows_[index];
    const std::vector<std::string> tunnel = absl::StrSplit(*row.tunnel, absl::MaxSplits('\n', 3));
    const std::vector<std::string> failure = absl::StrSplit(*row.failure, absl::MaxSplits('\n', 5));
    const auto split_names = [](const std::string& text) -> std::vector<std::string> {
      return absl::StrSplit(text, ',', absl::SkipEmpty());
    };
    return {.id = row.id,
            .head_end = tunnel[0],
            .name = tunnel[1],
            .customer = tunnel[3],
            .bandwidth_mbps = std::stoll(tunnel[2]),
            .start = row.start,
            .end = row.end == UnixTime::max() ? std::nullopt : std::optional(row.end),
            .cause = failure[0],
            .links = split_names(failure[1]),
            .srlgs = split_names(failure[2]),
            .routers = split_names(failure[3]),
            .message = failure[5],
            .ends_with_deletion = failure[4] == "1"};
  }

 private:
  // Only the last line of each text is free of the rules for names.
  struct Row {
    UnixTime start;
    UnixTime end;
    std::int64_t id = 0;
    const std::string* tunnel = nullptr;
    const std::string* failure = nullptr;
  };

  const std::string* intern_text(const std::string& text) {
    constexpr std::size_t kOverheadBytes = 96;
    const auto [entry, is_new] = texts_.insert(text);
    memory_.add_bytes(is_new ? text.size() + kOverheadBytes : 0);
    return &*entry;
  }

  RowMemoryLimit memory_;
  absl::node_hash_set<std::string> texts_;
  std::deque<Row> rows_;
};

// Returns the outages, oldest first, and adds what they lack to `document`.
OutageRows read_outages(Application& application, const RecordSelection& selection, Json& document,
                        RouterErrors& unanswered) {
  OutageRows rows;
  // By router and ID. An outage that ends between two pages is on both.
  std::map<std::pair<std::string, std::int64_t>, std::size_t> open_indexes;
  std::map<std::string, std::string> cursors;
  const auto store_page = [&](const std::string& router, const OutagePage& page) {
    for (const OutageView& outage : page.outages) {
      const auto open = open_indexes.find({router, outage.id});
      const std::size_t index =
          rows.store_outage(outage, open == open_indexes.end() ? std::nullopt : std::optional(open->second));
      if (!outage.end) {
        open_indexes.emplace(std::pair(router, outage.id), index);
      }
    }
    cursors[router] = page.next_cursor;
  };
  // The first pages of all routers are in memory together.
  constexpr std::size_t kMaxFirstPageRowCount = 200'000;
  std::vector<FormerNeighbor> former_neighbors;
  RecordQuery query = selection.query;
  query.limit =
      std::clamp<std::size_t>(kMaxFirstPageRowCount / (selection.routers.size() + 1), 1, kMaxOutagesPerPage);
  for (const auto& [router, page] :
       query_routers(application, selection.routers, make_outages_call(query), unanswered)) {
    for (const UnixInterval& period : page.unknown_periods) {
      document["unknown_periods"].push_back({{"head_end", router},
                                             {"start_unix_us", period.start.time_since_epoch().count()},
                                             {"end_unix_us", period.end.time_since_epoch().count()}});
    }
    for (const auto& [name, time] : page.unknown_tunnel_periods) {
      document["unknown_tunnel_periods"].push_back({{"head_end", router},
                                                    {"name", name},
                                                    {"start_unix_us", time.start.time_since_epoch().count()},
                                                    {"end_unix_us", time.end.time_since_epoch().count()}});
    }
    store_page(router, page);
    std::ranges::copy(page.former_neighbors, std::back_inserter(former_neighbors));
  }
  document["retired_routers"] = list_retired_routers(application, selection, former_neighbors);
  query.limit = 0;
  for (const auto& [router, cursor] : cursors) {
    while (!cursor.empty()) {
      query.cursor = cursor;
      store_page(router, query_routers(application, {router}, make_outages_call(query), unanswered)[router]);
    }
  }
  rows.sort_by_start();
  return rows;
}

void print_unknown_periods(const Json& document) {
  if (!document["unknown_tunnel_periods"].empty()) {
    print_error_line(
        "pomona: the state of some tunnels is unknown at times, which `availability` sums and --json lists");
  }
  const Json& periods = document["unknown_periods"];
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

RecordTable make_outage_table(const OutageOptions& options, const OutageRows& rows) {
  return {"outages",
          rows.get_count(),
          [&rows](std::size_t index) {
            const OutageView outage = rows.get_outage(index);
            Json row = encode_json(outage);
            row["duration_us"] = outage.end ? Json((*outage.end - outage.start).count()) : Json();
            return row;
          },
          [&options](Json& row) {
            if (!options.prints_csv && row["duration_us"].is_null()) {
              row["duration_us"] = "ongoing";
            }
          },
          {{"START", "/start_unix_us"},
           {"DURATION", "/duration_us"},
           {"HEAD-END", "/head_end"},
           {"NAME", "/name"},
           {"CUSTOMER", "/customer", /*is_optional=*/true},
           {"CAUSE", "/cause"},
           {"LINKS", "/links"},
           {"SRLGS", "/srlgs", /*is_optional=*/true},
           {"ROUTERS", "/routers", /*is_optional=*/true},
           {"DETAILS", "/message", /*is_optional=*/true}},
          {"start_unix_us", "end_unix_us", "duration_us", "head_end", "name", "customer", "bandwidth_mbps",
           "cause", "links", "srlgs", "message"}};
}

RecordTable make_failure_table(OutageRows& rows) {
  const auto failures =
      std::make_shared<std::deque<std::string>>();  // As JSON text, which takes less memory.
  FailureSummarizer summarizer([&](const Json& failure) {
    rows.get_memory().add_bytes(failures->emplace_back(format_json(failure)).capacity() +
                                sizeof(std::string));
  });
  for (std::size_t index = 0; index < rows.get_count(); ++index) {
    summarizer.add_outage(rows.get_outage(index));
  }
  summarizer.finish_failures();
  return {"failures",
          failures->size(),
          [failures](std::size_t index) { return Json::parse((*failures)[index]); },
          [](Json& row) {
            row["longest_us"] = row["end_unix_us"].is_null() || row["median_us"].is_null()
                                    ? Json()
                                    : row["curve"].back()["elapsed_us"];
            row["elements"] = row[row["cause"] == "head_end_down" ? "head_ends" : "links"];
            row.erase("curve");
          },
          {{"START", "/start_unix_us"},
           {"CAUSE", "/cause"},
           {"TUNNELS", "/tunnel_count"},
           {"BANDWIDTH", "/bandwidth_mbps"},
           {"MEDIAN", "/median_us"},
           {"P99", "/p99_us"},
           {"LONGEST", "/longest_us"},
           {"STILL DOWN", "/down_tunnel_count"},
           {"SRLGS", "/srlgs", /*is_optional=*/true},
           {"ROUTERS", "/routers", /*is_optional=*/true},
           {"LINKS OR HEAD-ENDS", "/elements"}},
          {"start_unix_us", "end_unix_us", "cause", "tunnel_count", "bandwidth_mbps", "median_us", "p99_us",
           "longest_us", "down_tunnel_count", "srlgs", "links", "head_ends", "routers"}};
}

ExitStatus list_outages(Application& application, const OutageOptions& options) {
  const RecordSelection selection = select_records(application, options);
  RouterErrors unanswered;
  Json document = {{"unknown_periods", Json::array()}, {"unknown_tunnel_periods", Json::array()}};
  OutageRows rows = read_outages(application, selection, document, unanswered);
  check_selection(application, selection, rows.get_count() == 0, unanswered);
  return print_records(
      application, options,
      options.groups_by_failure ? make_failure_table(rows) : make_outage_table(options, rows),
      std::move(document), unanswered, print_unknown_periods);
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
