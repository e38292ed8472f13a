#include "cli/records/record_table.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "formats/csv/csv_table.h"
#include "formats/units/times.h"

namespace pomona {
namespace {

constexpr std::size_t kMaxRowMemoryMib = 640;
// A table aligns its columns, and repeats its header, for this many rows at a time.
constexpr std::size_t kRowsPerChunk = 20'000;

bool is_duration_key(std::string_view key) {
  return key.ends_with("_us") && !key.ends_with("_unix_us");
}

std::string format_csv_value(const std::string& key, const Json& value) {
  if (value.is_string()) {
    return value;
  }
  if (value.empty()) {
    return "";
  }
  if (is_duration_key(key)) {
    return fmt::format("{:.6f}", value.get<double>() / 1e6);
  }
  return key.ends_with("_mbps") ? format_json(value) : format_field(key, value);
}

// Calls `print_chunk(rows, is_last)` at least once.
void visit_chunks(const RecordTable& table, bool is_text,
                  const std::function<void(Json&, bool)>& print_chunk) {
  std::size_t index = 0;
  do {
    Json rows = Json::array();
    for (; index < table.row_count && rows.size() < kRowsPerChunk; ++index) {
      Json& row = rows.emplace_back(table.encode_row(index));
      if (is_text && table.add_text_fields) {
        table.add_text_fields(row);
      }
    }
    print_chunk(rows, index == table.row_count);
  } while (index < table.row_count);
}

void print_csv_records(const RecordTable& table) {
  std::vector<std::string> cells(table.csv_keys.size());
  std::ranges::transform(table.csv_keys, cells.begin(), [](const std::string& key) {
    return is_duration_key(key) ? key.substr(0, key.size() - 2) + "s"
                                : absl::StrReplaceAll(key, {{"_unix_us", ""}});
  });
  std::string text = format_csv_row(cells);
  visit_chunks(table, /*is_text=*/true, [&](Json& rows, bool /*is_last*/) {
    for (Json& row : rows) {
      std::ranges::transform(table.csv_keys, cells.begin(),
                             [&](const std::string& key) { return format_csv_value(key, row[key]); });
      text += format_csv_row(cells);
    }
    text.pop_back();
    print_line(std::exchange(text, {}));
  });
}

void print_table_records(const RecordTable& table) {
  visit_chunks(table, /*is_text=*/true, [&](Json& rows, bool /*is_last*/) {
    for (Json& row : rows) {
      for (const auto& field : row.items()) {
        if (is_duration_key(field.key()) && field.value().is_number()) {
          field.value() = format_duration(Duration(field.value().get<std::int64_t>()));
        }
      }
    }
    print_table(rows, table.columns);
  });
}

void print_json_records(const RecordTable& table, const Json& document) {
  print_line(fmt::format("{{\n  \"{}\": [", table.key));
  visit_chunks(table, /*is_text=*/false, [](const Json& rows, bool is_last) {
    if (!rows.empty()) {
      const std::string array = absl::StrReplaceAll(format_json(rows, /*indent=*/2), {{"\n", "\n  "}});
      const std::size_t start = array.find('\n') + 1;
      print_line(array.substr(start, array.rfind('\n') - start) + (is_last ? "" : ","));
    }
  });
  print_line("  ]," + format_json(document, /*indent=*/2).substr(1));
}

}  // namespace

void RowMemoryLimit::add_bytes(std::size_t byte_count) {
  byte_count_ += byte_count;
  if (byte_count_ > kMaxRowMemoryMib << 20U) {
    throw CliError(
        ExitStatus::kFailed,
        fmt::format("the selected rows exceed the limit of {} MiB; narrow the query with --since, --until, "
                    "--customer or --head-end",
                    kMaxRowMemoryMib));
  }
}

Json list_retired_routers(Application& application, const RecordSelection& selection,
                          const std::vector<FormerNeighbor>& former_neighbors) {
  const std::vector<std::string> routers = select_routers(application);
  std::map<std::string, UnixTime> removal_times;
  // Otherwise the query concerns one head-end.
  if (application.get_options().api_url.empty() && selection.routers.size() == routers.size()) {
    for (const auto& [router, time] : former_neighbors) {
      if (std::ranges::count(routers, router) == 0) {
        removal_times[router] = std::max(removal_times[router], time);
      }
    }
  }
  Json retired = Json::array();
  for (const auto& [router, time] : removal_times) {
    retired.push_back({{"router", router}, {"removal_time_unix_us", time.time_since_epoch().count()}});
  }
  return retired;
}

ExitStatus print_records(Application& application, const RecordOptions& options, const RecordTable& table,
                         Json document, const RouterErrors& unanswered,
                         const std::function<void(const Json&)>& print_notes) {
  if (application.get_options().is_json) {
    document["unanswered"] = encode_unanswered_routers(unanswered);
    print_json_records(table, document);
  } else {
    options.prints_csv ? print_csv_records(table) : print_table_records(table);
    print_notes(document);
    for (const Json& retired : document.value("retired_routers", Json::array())) {
      print_error_line(fmt::format("pomona: incomplete without the records of {}, which was retired at {}",
                                   format_field("", retired["router"]),
                                   format_field("_unix_us", retired["removal_time_unix_us"])));
    }
    print_unanswered_routers(unanswered);
  }
  return unanswered.empty() ? ExitStatus::kDone : ExitStatus::kFailed;
}

}  // namespace pomona
