#include "daemon/outages/outage_reader.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sqlite3.h>

#include <algorithm>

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
  const std::filesystem::path path = source.data_directory / kOutageFileName;
  if (std::error_code error; !exists(path, error)) {
    throw SqliteError(SQLITE_CANTOPEN, "the file is missing");
  }
  SqliteConnection connection(path);
  connection.execute_script(
      "PRAGMA busy_timeout = 1000; PRAGMA query_only = ON; PRAGMA temp_store = MEMORY; BEGIN");
  return connection;
}

struct QueryCanceled : std::exception {};

// Reads one snapshot of the file. Its members have the file's time scale: see RecordClock.
class OutageSnapshot {
 public:
  OutageSnapshot(const OutageSource& source, const RecordQuery& query)
      : source_(source), query_(query), connection_(begin_snapshot(source)) {
    SqliteStatement progress =
        connection_.prepare_statement("SELECT complete_since, recorded_until, lead FROM progress, clock");
    if (!progress.read_next_row()) {
      throw SqliteError(SQLITE_CORRUPT, "the table progress or clock is empty");
    }
    lead_ = Duration(progress.get_integer(2));
    const UnixTime now = to_file_time(source.now);
    const UnixTime expiry_time = now - source.max_age;
    complete_since_ = std::max(from_unix_us(progress.get_integer(0)), expiry_time);
    lost_until_ = complete_since_ == expiry_time ? expiry_time : UnixTime();
    window_ = intersect_intervals({to_file_time(query.from), to_file_time(query.to)}, {UnixTime(), now});
    unknown_periods_.push_back({UnixTime(), complete_since_});
    SqliteStatement rows = connection_.prepare_statement(
        "SELECT start, end FROM unknown_periods UNION ALL SELECT ?1, ?2 WHERE ?1 < ?2 ORDER BY start");
    const UnixTime recorded_until = source.write_failure ? std::max(source.write_failure->recorded_until,
                                                                    from_unix_us(progress.get_integer(1)))
                                                         : now;
    for (rows.bind_parameters({to_unix_us(recorded_until), to_unix_us(now)}); read_next_row(rows);) {
      const UnixInterval period = get_row_interval(rows, 0);
      lost_until_ = period.start == UnixTime() ? std::max(lost_until_, period.end) : lost_until_;
      if (UnixTime& last_end = unknown_periods_.back().end; period.start <= last_end) {
        last_end = std::max(last_end, period.end);
      } else if (period.end - period.start > Duration(1)) {  // What RecordClock leaves of a reversed step.
        unknown_periods_.push_back(period);
      }
    }
  }

  OutagePage read_page() {
    OutagePage page{.former_neighbors = read_former_neighbors()};
    // Tunnels may have existed whose rows are lost, or were never written.
    UnixTime first_start =
        window_.start < lost_until_ || source_.write_failure ? UnixTime() : UnixTime::max();
    customer_names_.resize(query_.customer.empty() ? 0 : kNameFilterBitCount);
    visit_periods({}, [&](std::string_view name, std::string_view /*customer*/, UnixInterval period) {
      if (!query_.customer.empty() && period.end >= window_.start && period.start < to_file_time(query_.to)) {
        customer_names_[hash_tunnel_name(name)] = true;
      }
      page.has_tunnel = true;
      first_start = std::min(first_start, period.start);
    });
    for (const UnixInterval& period : unknown_periods_) {
      const UnixInterval part =
          intersect_intervals(intersect_intervals(period, window_), {first_start, UnixTime::max()});
      if (part.start < part.end) {
        page.unknown_periods.push_back({to_wall_time(part.start), to_wall_time(part.end)});
      }
    }
    if (query_.cursor.empty()) {
      append_unknown_tunnel_periods(page);
    }
    append_outages(page);
    return page;
  }

  AvailabilityReport read_report() {
    const bool selects_failures = !query_.link.empty() || !query_.srlg.empty();
    const NameRange names = find_page_names();
    IntervalsByName selected_outages = selects_failures ? read_selected_outages(names) : IntervalsByName();
    std::map<std::pair<std::string, std::string>, AvailabilityView> views;
    visit_periods(names, [&](std::string_view name, std::string_view customer, UnixInterval period) {
      const UnixInterval service = intersect_intervals(period, window_);
      if (service.start == service.end) {
        return;
      }
      AvailabilityView& view = views[{std::string(name), std::string(customer)}];
      view.service_time += service.end - service.start;
      view.unknown_time += measure_unknown_time(service) + measure_unverified_time(name, service);
      view.is_deleted = is_deleted_after(name, period.end);
      const UnixInterval recorded = intersect_intervals(service, {complete_since_, UnixTime::max()});
      for (const UnixInterval outage :
           selects_failures ? selected_outages[std::string(name)] : read_tunnel_outages(name, recorded)) {
        if (outage.end > recorded.start && outage.start < recorded.end) {
          const Duration downtime =
              measure_overlap(outage, recorded) - measure_unknown_time(intersect_intervals(outage, recorded));
          view.downtime += downtime;
          view.longest_outage = std::max(view.longest_outage, downtime);
          ++view.outage_count;
        }
      }
    });
    AvailabilityReport report{.complete_since = to_wall_time(complete_since_),
                              .former_neighbors = read_former_neighbors(),
                              .next_cursor = names.last == NameRange().last ? "" : names.last,
                              .time = source_.now};
    for (auto& [key, view] : views) {
      if (!selects_failures || view.outage_count > 0) {
        std::tie(view.name, view.customer) = key;
        view.head_end = source_.head_end;
        // In a file of 0.3.0, outages overlap after the clock has stepped back.
        view.downtime = std::min(view.downtime, view.service_time);
        view.unknown_time = std::min(view.unknown_time, view.service_time - view.downtime);
        report.tunnels.push_back(std::move(view));
      } else {
        report.unlisted_service_ms +=
            std::chrono::floor<std::chrono::milliseconds>(view.service_time).count();
        report.unlisted_unknown_ms +=
            std::chrono::floor<std::chrono::milliseconds>(view.unknown_time).count();
      }
    }
    return report;
  }

 private:
  using IntervalsByName = std::map<std::string, std::vector<UnixInterval>>;

  struct NameRange {
    std::string previous;
    std::string last = "\xff";  // Above every name.

    bool operator==(const NameRange&) const = default;
  };

  static constexpr std::size_t kNameFilterBitCount = std::size_t{1} << 20U;

  static std::size_t hash_tunnel_name(std::string_view name) {
    return std::hash<std::string_view>()(name) % kNameFilterBitCount;
  }

  // The cursor of a report is the last name of its previous page.
  NameRange find_page_names() {
    NameRange names{query_.cursor};
    SqliteStatement row = connection_.prepare_statement(
        "SELECT name FROM tunnels WHERE name > ? ORDER BY name LIMIT 1 OFFSET ?");
    row.bind_parameters({names.previous, std::int64_t{kMaxPeriodsPerPage} - 1});
    if (query_.name.empty() && row.read_next_row()) {
      names.last = row.get_bytes(0);
    }
    return names;
  }

  [[nodiscard]] UnixTime to_file_time(UnixTime wall) const {
    return wall > UnixTime::max() - lead_ ? UnixTime::max() : wall + lead_;
  }
  [[nodiscard]] UnixTime to_wall_time(UnixTime time) const { return std::max(time - lead_, UnixTime()); }

  bool read_next_row(SqliteStatement& rows) const {
    if (source_.is_canceled != nullptr && *source_.is_canceled) {
      throw QueryCanceled();
    }
    return rows.read_next_row();
  }

  [[nodiscard]] Duration measure_unknown_time(UnixInterval interval) const {
    Duration total{};
    for (auto period = std::ranges::upper_bound(unknown_periods_, interval.start, {}, &UnixInterval::end);
         period != unknown_periods_.end() && period->start < interval.end; ++period) {
      total += measure_overlap(*period, interval);
    }
    return total;
  }

  // `end` is that of a period of `name`. A new customer's period starts at once, and a new tunnel's later.
  bool is_deleted_after(std::string_view name, UnixTime end) {
    if (end != UnixTime::max()) {
      for (later_periods_.bind_parameters({name, to_unix_us(end)});
           later_periods_.read_next_row() && get_row_interval(later_periods_, 0).start <= end;) {
        end = get_row_interval(later_periods_, 0).end;
      }
    }
    return end != UnixTime::max();
  }

  std::vector<FormerNeighbor> read_former_neighbors() {
    std::vector<FormerNeighbor> neighbors;
    SqliteStatement rows =
        connection_.prepare_statement("SELECT name, end FROM neighbors WHERE end > ? AND end < ?");
    for (rows.bind_parameters({to_unix_us(window_.start), kOpenEnd}); rows.read_next_row();) {
      neighbors.push_back({std::string(rows.get_bytes(0)), to_wall_time(from_unix_us(rows.get_integer(1)))});
    }
    return neighbors;
  }

  bool is_deleted_at(std::string_view name, UnixTime time) {
    if (time == UnixTime::max()) {
      return false;
    }
    later_periods_.bind_parameters({name, to_unix_us(time)});
    return !later_periods_.read_next_row() || get_row_interval(later_periods_, 0).start > time;
  }

  // Returns the selected customer who had the tunnel during the part of `outage` in the queried time.
  std::optional<std::string_view> find_selected_customer(std::string_view name,
                                                         std::string_view first_customer,
                                                         UnixInterval outage) {
    if (query_.customer.empty() ||
        (outage.start >= window_.start && matches_customer(query_.customer, first_customer))) {
      return first_customer;
    }
    if (!customer_names_[hash_tunnel_name(name)]) {
      return std::nullopt;
    }
    const UnixInterval part = intersect_intervals(outage, window_);
    for (later_periods_.bind_parameters({name, to_unix_us(part.start)});
         later_periods_.read_next_row() && get_row_interval(later_periods_, 0).start < part.end;) {
      if (measure_overlap(part, get_row_interval(later_periods_, 0)) > Duration{} &&
          matches_customer(query_.customer, later_periods_.get_bytes(2))) {
        return selected_customer_ = later_periods_.get_bytes(2);
      }
    }
    return std::nullopt;
  }

  // The index has all that this reads.
  std::vector<UnixInterval> read_tunnel_outages(std::string_view name, UnixInterval period) {
    std::vector<UnixInterval> outages;
    tunnel_outages_.bind_parameters({name, to_unix_us(period.start)});
    while (read_next_row(tunnel_outages_) && get_row_interval(tunnel_outages_, 0).start < period.end) {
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

  // Those of the queried link and SRLG. For all names, the index by the end is faster, since its order is
  // nearly that of the table's pages.
  IntervalsByName read_selected_outages(const NameRange& names) {
    IntervalsByName outages;
    SqliteStatement rows = connection_.prepare_statement(
        fmt::format("SELECT name, start, end, links, srlgs FROM outages INDEXED BY {} "
                    "WHERE end > ? AND name > ? AND name <= ?",
                    names == NameRange() ? "outages_by_end" : "outages_by_name")
            .c_str());
    for (rows.bind_parameters({to_unix_us(window_.start), names.previous, names.last});
         read_next_row(rows);) {
      if (matches_failure(query_, rows, 3)) {
        outages[std::string(rows.get_bytes(0))].push_back(get_row_interval(rows, 1));
      }
    }
    return outages;
  }

  // Calls `visit(name, customer, period)` for each period of the selected tunnels, oldest first for each.
  void visit_periods(const NameRange& names, const auto& visit) {
    SqliteStatement rows = connection_.prepare_statement(
        fmt::format(
            "SELECT name, customer, start, end FROM tunnels WHERE name {} ? AND name <= ? ORDER BY name, end",
            query_.name.empty() ? ">" : "=")
            .c_str());
    for (rows.bind_parameters({query_.name.empty() ? names.previous : query_.name, names.last});
         read_next_row(rows);) {
      if (matches_customer(query_.customer, rows.get_bytes(1))) {
        visit(rows.get_bytes(0), rows.get_bytes(1), get_row_interval(rows, 2));
      }
    }
  }

  [[nodiscard]] std::size_t get_page_size() const {
    return query_.limit == 0 ? kMaxOutagesPerPage : query_.limit;
  }

  void append_unknown_tunnel_periods(OutagePage& page) {
    SqliteStatement rows = connection_.prepare_statement(
        fmt::format("SELECT name, start, end FROM unverified_periods WHERE end > ?1 AND {} ORDER BY end DESC",
                    query_.name.empty() ? "?2 IS NOT NULL" : "name = ?2")
            .c_str());
    for (rows.bind_parameters({to_unix_us(window_.start), query_.name});
         page.unknown_tunnel_periods.size() < get_page_size() && read_next_row(rows);) {
      const UnixInterval part = intersect_intervals(get_row_interval(rows, 1), window_);
      if (part.start < part.end && find_selected_customer(rows.get_bytes(0), {}, part)) {
        page.unknown_tunnel_periods.push_back(
            {std::string(rows.get_bytes(0)), {to_wall_time(part.start), to_wall_time(part.end)}});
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
        fmt::format(
            "SELECT id, name, customer, bandwidth_mbps, start, end, cause, links, srlgs, message, routers "
            "FROM outages "
            "WHERE end >= ?1 AND end <= ?2 AND (end < ?2 OR id < ?3) AND start < ?4 AND {} "
            "ORDER BY end DESC, id DESC",
            query_.name.empty() ? "?5 IS NOT NULL" : "name = ?5")
            .c_str());
    rows.bind_parameters({to_unix_us(std::max(to_file_time(query_.from), complete_since_)), last_end, last_id,
                          to_unix_us(to_file_time(query_.to)), query_.name});
    while (read_next_row(rows)) {
      const auto customer =
          find_selected_customer(rows.get_bytes(1), rows.get_bytes(2), get_row_interval(rows, 4));
      if (!customer || !matches_failure(query_, rows, 7)) {
        continue;
      }
      if (page.outages.size() == get_page_size()) {
        page.next_cursor = fmt::format("{}.{}", last_end, last_id);
        return;
      }
      const auto [start, end] = get_row_interval(rows, 4);
      last_end = to_unix_us(end);
      last_id = rows.get_integer(0);
      page.outages.push_back({.id = last_id,
                              .head_end = source_.head_end,
                              .name = std::string(rows.get_bytes(1)),
                              .customer = std::string(*customer),
                              .bandwidth_mbps = rows.get_integer(3),
                              .start = to_wall_time(start),
                              .end = end == UnixTime::max() ? std::nullopt : std::optional(to_wall_time(end)),
                              .cause = std::string(rows.get_bytes(6)),
                              .links = split_names(rows.get_bytes(7)),
                              .srlgs = split_names(rows.get_bytes(8)),
                              .routers = split_names(rows.get_bytes(10)),
                              .message = std::string(rows.get_bytes(9)),
                              .ends_with_deletion = is_deleted_at(rows.get_bytes(1), end)});
    }
  }

  const OutageSource& source_;
  const RecordQuery& query_;
  SqliteConnection connection_;
  SqliteStatement tunnel_outages_ =
      connection_.prepare_statement("SELECT start, end FROM outages WHERE name = ? AND end > ? ORDER BY end");
  SqliteStatement unverified_periods_ =
      connection_.prepare_statement("SELECT start, end FROM unverified_periods WHERE name = ? AND start < ?");
  SqliteStatement later_periods_ = connection_.prepare_statement(
      "SELECT start, end, customer FROM tunnels WHERE name = ? AND end > ? ORDER BY end");
  Duration lead_{};
  UnixTime complete_since_;
  UnixTime lost_until_;  // Rows that ended by then were deleted or lost.
  UnixInterval window_;
  std::vector<UnixInterval> unknown_periods_;  // Disjoint and in order.
  std::vector<bool> customer_names_;  // By hash: whether the queried customer may have had that name.
  std::string selected_customer_;     // The last result of find_selected_customer.
};

template <typename Result>
tl::expected<Result, CommandError> read_snapshot(const OutageSource& source, const RecordQuery& query,
                                                 Result (OutageSnapshot::*read)()) {
  try {
    return std::invoke(read, OutageSnapshot(source, query));
  } catch (const std::invalid_argument& error) {
    return make_error(ErrorCode::kInvalidRequest, error.what());
  } catch (const QueryCanceled&) {
    return make_error(ErrorCode::kOverloaded, "the query was canceled");
  } catch (const SqliteError& error) {
    if (error.get_primary_code() == SQLITE_CORRUPT && source.is_corruption_suspected != nullptr) {
      *source.is_corruption_suspected = true;
    }
    return make_error(ErrorCode::kStorageFailure,
                      source.write_failure
                          ? source.write_failure->message
                          : fmt::format("cannot read {}: {}",
                                        (source.data_directory / kOutageFileName).string(), error.what()));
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
