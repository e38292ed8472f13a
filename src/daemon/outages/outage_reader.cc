#include "daemon/outages/outage_reader.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "daemon/outages/outage_file.h"
#include "daemon/storage/sqlite_connection.h"

namespace pomona {
namespace {

UnixInterval intersect_intervals(UnixInterval first, UnixInterval second) {
  const UnixTime start = std::max(first.start, second.start);
  return {start, std::max(start, std::min(first.end, second.end))};
}

Duration measure_overlap(UnixInterval first, UnixInterval second) {
  const UnixInterval overlap = intersect_intervals(first, second);
  return overlap.end - overlap.start;
}

// Returns the part of `window` that at least one of `intervals` covers.
Duration measure_union(std::vector<UnixInterval> intervals, UnixInterval window) {
  std::ranges::sort(intervals, {}, &UnixInterval::start);
  Duration total{};
  for (const UnixInterval& interval : intervals) {
    total += measure_overlap(interval, window);
    window.start = std::max(window.start, interval.end);
  }
  return total;
}

UnixInterval get_row_interval(const SqliteStatement& row, int start_column) {
  return {from_unix_us(row.get_integer(start_column)), from_unix_us(row.get_integer(start_column + 1))};
}

std::vector<std::string> split_names(std::string_view text) {
  return absl::StrSplit(absl::string_view(text.data(), text.size()), ',', absl::SkipEmpty());
}

bool matches_failure(const RecordQuery& query, const SqliteStatement& row, int links_column) {
  const auto has_name = [&](const std::string& name, int column) {
    return name.empty() || (row.get_bytes(column).find(name) != std::string_view::npos &&
                            std::ranges::count(split_names(row.get_bytes(column)), name) > 0);
  };
  return has_name(query.link, links_column) && has_name(query.srlg, links_column + 1);
}

SqliteConnection begin_snapshot(const OutageSource& source) {
  SqliteConnection connection(source.data_directory / kOutageFileName);
  connection.execute_script(
      "PRAGMA busy_timeout = 1000; PRAGMA query_only = ON; PRAGMA temp_store = MEMORY; BEGIN");
  return connection;
}

// Reads one snapshot of the file.
class OutageSnapshot {
 public:
  OutageSnapshot(const OutageSource& source, const RecordQuery& query)
      : source_(source), query_(query), connection_(begin_snapshot(source)) {
    complete_since_ =
        std::max(from_unix_us(std::stoll(connection_.query_value("SELECT complete_since FROM progress"))),
                 source.now - source.max_age);
    window_ = intersect_intervals({query.from, query.to}, {UnixTime(), source.now});
    unknown_periods_.push_back({UnixTime(), complete_since_});
    SqliteStatement rows =
        connection_.prepare_statement("SELECT start, end FROM unknown_periods ORDER BY start");
    while (rows.read_next_row()) {
      const UnixInterval period = get_row_interval(rows, 0);
      if (UnixTime& last_end = unknown_periods_.back().end; period.start <= last_end) {
        last_end = std::max(last_end, period.end);
      } else {
        unknown_periods_.push_back(period);
      }
    }
  }

  OutagePage read_page() {
    OutagePage page;
    UnixTime first_start = UnixTime::max();
    visit_periods([&](std::string_view name, std::string_view customer, UnixInterval period) {
      if (!query_.customer.empty()) {
        customer_periods_.emplace(name, CustomerPeriod{std::string(customer), period});
      }
      page.has_tunnel = true;
      first_start = std::min(first_start, period.start);
    });
    for (const UnixInterval& period : unknown_periods_) {
      const UnixInterval part =
          intersect_intervals(intersect_intervals(period, window_), {first_start, UnixTime::max()});
      if (part.start < part.end) {
        page.unknown_periods.push_back(part);
      }
    }
    append_outages(page);
    return page;
  }

  AvailabilityReport read_report() {
    const bool selects_failures = !query_.link.empty() || !query_.srlg.empty();
    IntervalsByName selected_outages = selects_failures ? read_selected_outages() : IntervalsByName();
    std::map<std::pair<std::string, std::string>, AvailabilityView> views;
    visit_periods([&](std::string_view name, std::string_view customer, UnixInterval period) {
      const UnixInterval service = intersect_intervals(period, window_);
      if (service.start == service.end) {
        return;
      }
      AvailabilityView& view = views[{std::string(name), std::string(customer)}];
      view.service_time += service.end - service.start;
      for (const UnixInterval& unknown : unknown_periods_) {
        view.unknown_time += measure_overlap(service, unknown);
      }
      view.unknown_time += measure_unverified_time(name, service);
      const UnixInterval recorded = intersect_intervals(service, {complete_since_, UnixTime::max()});
      for (const UnixInterval outage :
           selects_failures ? selected_outages[std::string(name)] : read_tunnel_outages(name, recorded)) {
        if (outage.end > recorded.start && outage.start < recorded.end) {
          const Duration downtime = measure_overlap(outage, recorded);
          view.downtime += downtime;
          view.longest_outage = std::max(view.longest_outage, downtime);
          ++view.outage_count;
        }
      }
    });
    AvailabilityReport report{.complete_since = complete_since_};
    SqliteStatement present =
        connection_.prepare_statement("SELECT 1 FROM tunnels WHERE name = ? AND end = ?");
    for (auto& [key, view] : views) {
      if (!selects_failures || view.outage_count > 0) {
        std::tie(view.name, view.customer) = key;
        view.head_end = source_.head_end;
        present.bind_parameters({view.name, kOpenEnd});
        view.is_deleted = !present.read_next_row();
        // Outages can overlap after the clock has stepped back.
        view.downtime = std::min(view.downtime, view.service_time);
        view.unknown_time = std::min(view.unknown_time, view.service_time - view.downtime);
        report.tunnels.push_back(std::move(view));
      }
    }
    return report;
  }

 private:
  using IntervalsByName = std::map<std::string, std::vector<UnixInterval>>;

  struct CustomerPeriod {
    std::string customer;
    UnixInterval period;
  };

  // Returns the selected customer whom `outage` concerns: `first_customer`, or one who got the tunnel before
  // its end.
  [[nodiscard]] std::optional<std::string_view> find_selected_customer(std::string_view name,
                                                                       std::string_view first_customer,
                                                                       UnixInterval outage) const {
    if (matches_customer(query_.customer, first_customer)) {
      return first_customer;
    }
    for (auto [entry, end] = customer_periods_.equal_range(name); entry != end; ++entry) {
      if (measure_overlap(outage, entry->second.period) > Duration{}) {
        return entry->second.customer;
      }
    }
    return std::nullopt;
  }

  // The index has all that this reads.
  std::vector<UnixInterval> read_tunnel_outages(std::string_view name, UnixInterval period) {
    std::vector<UnixInterval> outages;
    tunnel_outages_.bind_parameters({name, to_unix_us(period.start)});
    while (tunnel_outages_.read_next_row() && get_row_interval(tunnel_outages_, 0).start < period.end) {
      outages.push_back(get_row_interval(tunnel_outages_, 0));
    }
    return outages;
  }

  // Returns the time on unverified switches that is neither an outage nor unknown for another reason.
  Duration measure_unverified_time(std::string_view name, UnixInterval service) {
    std::vector<UnixInterval> intervals;
    for (unverified_periods_.bind_parameters({name, to_unix_us(service.end)});
         unverified_periods_.read_next_row();) {
      intervals.push_back(get_row_interval(unverified_periods_, 0));
    }
    if (intervals.empty()) {
      return {};
    }
    std::vector<UnixInterval> other_intervals = read_tunnel_outages(name, service);
    other_intervals.insert(other_intervals.end(), unknown_periods_.begin(), unknown_periods_.end());
    intervals.insert(intervals.end(), other_intervals.begin(), other_intervals.end());
    return measure_union(std::move(intervals), service) - measure_union(std::move(other_intervals), service);
  }

  // Those of the queried link and SRLG. The order of their ends is nearly that of the table's pages.
  IntervalsByName read_selected_outages() {
    IntervalsByName outages;
    SqliteStatement rows =
        connection_.prepare_statement("SELECT name, start, end, links, srlgs FROM outages WHERE end > ?");
    for (rows.bind_parameters({to_unix_us(window_.start)}); rows.read_next_row();) {
      if (matches_failure(query_, rows, 3)) {
        outages[std::string(rows.get_bytes(0))].push_back(get_row_interval(rows, 1));
      }
    }
    return outages;
  }

  // Calls `visit(name, customer, period)` for each period of the selected tunnels.
  void visit_periods(const auto& visit) {
    SqliteStatement rows = connection_.prepare_statement(
        query_.name.empty() ? "SELECT name, customer, start, end FROM tunnels WHERE ? IS NOT NULL"
                            : "SELECT name, customer, start, end FROM tunnels WHERE name = ?");
    for (rows.bind_parameters({query_.name}); rows.read_next_row();) {
      if (matches_customer(query_.customer, rows.get_bytes(1))) {
        visit(rows.get_bytes(0), rows.get_bytes(1), get_row_interval(rows, 2));
      }
    }
  }

  // The cursor is the end and the ID of the last outage. One that ends between two pages can be on both.
  void append_outages(OutagePage& page) {
    std::int64_t last_end = kOpenEnd;
    std::int64_t last_id = INT64_MAX;
    if (const std::pair<std::string, std::string> parts =
            absl::StrSplit(query_.cursor, absl::MaxSplits('.', 1));
        !query_.cursor.empty() &&
        !(absl::SimpleAtoi(parts.first, &last_end) && absl::SimpleAtoi(parts.second, &last_id))) {
      throw std::invalid_argument(
          fmt::format("cursor: expected the next_cursor of a page, got \"{:.80}\"", query_.cursor));
    }
    SqliteStatement rows = connection_.prepare_statement(
        fmt::format("SELECT id, name, customer, bandwidth_mbps, start, end, cause, links, srlgs, message "
                    "FROM outages "
                    "WHERE end >= ?1 AND end <= ?2 AND (end < ?2 OR id < ?3) AND start < ?4 AND {} "
                    "ORDER BY end DESC, id DESC",
                    query_.name.empty() ? "?5 IS NOT NULL" : "name = ?5")
            .c_str());
    rows.bind_parameters({to_unix_us(std::max(query_.from, complete_since_)), last_end, last_id,
                          to_unix_us(query_.to), query_.name});
    const std::size_t limit = query_.limit == 0 ? kMaxOutagesPerPage : query_.limit;
    while (rows.read_next_row()) {
      const auto customer =
          find_selected_customer(rows.get_bytes(1), rows.get_bytes(2), get_row_interval(rows, 4));
      if (!customer || !matches_failure(query_, rows, 7)) {
        continue;
      }
      if (page.outages.size() == limit) {
        const OutageView& last = page.outages.back();
        page.next_cursor = fmt::format("{}.{}", to_unix_us(last.end.value_or(UnixTime::max())), last.id);
        return;
      }
      const auto [start, end] = get_row_interval(rows, 4);
      page.outages.push_back({.id = rows.get_integer(0),
                              .head_end = source_.head_end,
                              .name = std::string(rows.get_bytes(1)),
                              .customer = std::string(*customer),
                              .bandwidth_mbps = rows.get_integer(3),
                              .start = start,
                              .end = end == UnixTime::max() ? std::nullopt : std::optional(end),
                              .cause = std::string(rows.get_bytes(6)),
                              .links = split_names(rows.get_bytes(7)),
                              .srlgs = split_names(rows.get_bytes(8)),
                              .message = std::string(rows.get_bytes(9))});
    }
  }

  const OutageSource& source_;
  const RecordQuery& query_;
  SqliteConnection connection_;
  SqliteStatement tunnel_outages_ =
      connection_.prepare_statement("SELECT start, end FROM outages WHERE name = ? AND end > ? ORDER BY end");
  SqliteStatement unverified_periods_ =
      connection_.prepare_statement("SELECT start, end FROM unverified_periods WHERE name = ? AND start < ?");
  UnixTime complete_since_;
  UnixInterval window_;
  std::vector<UnixInterval> unknown_periods_;  // Disjoint and in order.
  std::multimap<std::string, CustomerPeriod, std::less<>>
      customer_periods_;  // By name, for a query with a customer.
};

template <typename Result>
tl::expected<Result, CommandError> read_snapshot(const OutageSource& source, const RecordQuery& query,
                                                 Result (OutageSnapshot::*read)()) {
  try {
    return std::invoke(read, OutageSnapshot(source, query));
  } catch (const std::invalid_argument& error) {
    return make_error(ErrorCode::kInvalidRequest, error.what());
  } catch (const SqliteError& error) {
    return make_error(
        ErrorCode::kStorageFailure,
        fmt::format("cannot read {}: {}", (source.data_directory / kOutageFileName).string(), error.what()));
  }
}

}  // namespace

tl::expected<OutagePage, CommandError> read_outages(const OutageSource& source, const RecordQuery& query) {
  return read_snapshot(source, query, &OutageSnapshot::read_page);
}

tl::expected<AvailabilityReport, CommandError> read_availability(const OutageSource& source,
                                                                 const RecordQuery& query) {
  return read_snapshot(source, query, &OutageSnapshot::read_report);
}

}  // namespace pomona
