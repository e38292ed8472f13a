#include <fmt/format.h>

#include <set>

#include "verify/checks/audit.h"
#include "verify/checks/parallel.h"
#include "verify/checks/path_search.h"

namespace pomona::verify {
namespace {

using RecordVersions =
    std::set<std::tuple<std::string, RecordKind, std::uint64_t, std::uint64_t, std::uint64_t>>;

RecordVersions get_record_versions(const DatabaseView& database) {
  RecordVersions versions;
  for (const RecordView& record : database.records) {
    versions.emplace(record.origin, record.kind, record.incarnation, record.sequence, record.content_hash);
  }
  return versions;
}

class DatabaseAudit {
 public:
  DatabaseAudit(const NetworkGraph& graph, const NetworkSnapshot& snapshot, bool is_exact, ViolationLog& log)
      : graph_(graph), snapshot_(snapshot), links_(graph, snapshot), is_exact_(is_exact), log_(log) {}

  void run_checks() {
    for (const auto& partition : links_.find_partitions()) {
      check_agreement(partition);
      check_srlg_drains(partition);
    }
    // The expected databases and routes are unknown if a router that did not answer takes part in the
    // network.
    if (links_.has_unanswered_neighbor()) {
      return;
    }
    std::vector<std::vector<std::string>> errors(graph_.get_router_count());
    run_in_parallel(errors.size(), errors.size(), [&](std::size_t index) {
      errors[index] = find_router_errors(static_cast<RouterIndex>(index));
    });
    for (RouterIndex router = 0; router < errors.size(); ++router) {
      for (const std::string& error : errors[router]) {
        log_.add_violation(kOneMap, fmt::format("{}: {}", graph_.get_router_name(router), error));
      }
    }
  }

  void check_bandwidth_records() {
    for (const auto& partition : links_.find_partitions()) {
      std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> newest_versions;
      for (const RouterIndex router : partition) {
        for (const RecordView* record : list_bandwidth_records(router)) {
          auto& newest = newest_versions[record->origin];
          newest = std::max(newest, {record->incarnation, record->sequence});
        }
      }
      for (const RouterIndex router : partition) {
        std::set<std::string> stale_origins = find_stale_origins(router);
        for (const RecordView* record : list_bandwidth_records(router)) {
          if (stale_origins.erase(record->origin) > 0 ||
              std::pair(record->incarnation, record->sequence) < newest_versions[record->origin]) {
            log_.add_violation(kOneMap, fmt::format("{}: the bandwidth record {}.{} of {} is stale",
                                                    graph_.get_router_name(router), record->incarnation,
                                                    record->sequence, record->origin));
          }
        }
        for (const std::string& origin : stale_origins) {
          log_.add_violation(kOneMap, fmt::format("{}: the bandwidth record of {} is missing",
                                                  graph_.get_router_name(router), origin));
        }
      }
    }
  }

 private:
  [[nodiscard]] std::vector<const RecordView*> list_bandwidth_records(RouterIndex router) const {
    std::vector<const RecordView*> records;
    if (const auto& database = snapshot_[router].database) {
      for (const RecordView& record : database->records) {
        if (record.kind == RecordKind::kBandwidth) {
          records.push_back(&record);
        }
      }
    }
    return records;
  }

  [[nodiscard]] std::set<std::string> find_stale_origins(RouterIndex router) const {
    std::set<std::string> origins;
    const auto& database = snapshot_[router].database;
    for (const DatabaseLinkView& entry :
         database ? std::span(database->links) : std::span<const DatabaseLinkView>()) {
      const auto from = graph_.find_router(entry.from);
      const auto direction = from ? graph_.find_direction(*from, entry.name) : std::nullopt;
      if (direction && links_.is_up_at_both_ends(*direction) && find_bandwidth_error(*direction, entry)) {
        origins.insert(entry.from);
      }
    }
    return origins;
  }

  void check_agreement(const std::vector<RouterIndex>& partition) {
    std::set<std::uint64_t> digests;
    std::set<RecordVersions> versions;
    for (const RouterIndex router : partition) {
      if (const auto& status = snapshot_[router].status) {
        digests.insert(is_exact_ ? status->database_digest : status->topology_digest);
      }
      if (const auto& database = snapshot_[router].database; database && is_exact_) {
        versions.insert(get_record_versions(*database));
      }
    }
    if (digests.size() > 1 || versions.size() > 1) {
      log_.add_violation(kOneMap, fmt::format("the {} routers in the partition of {} have different {}",
                                              partition.size(), graph_.get_router_name(partition.front()),
                                              digests.size() > 1 ? "digests" : "record versions"));
    }
  }

  // The drain of an SRLG covers each of its links, wherever in the partition it is saved.
  void check_srlg_drains(const std::vector<RouterIndex>& partition) {
    std::set<Drain> drains;
    for (const RouterIndex router : partition) {
      if (const auto& status = snapshot_[router].status) {
        drains.insert(status->drains.begin(), status->drains.end());
      }
    }
    const auto is_drained = [&](const std::string& srlg) {
      return drains.contains({DrainKind::kSrlg, srlg});
    };
    for (const RouterIndex router : partition) {
      for (const DirectionIndex direction : graph_.get_outgoing(router)) {
        if (const LinkView* link = links_.find_view(direction);
            link != nullptr && !link->is_drained && std::ranges::any_of(link->srlgs, is_drained)) {
          log_.add_violation(kSavedRequests, fmt::format("{} is not drained, although one of its SRLGs is",
                                                         graph_.format_direction(direction)));
        }
      }
    }
  }

  [[nodiscard]] std::vector<std::int64_t> compute_metrics(RouterIndex source) const {
    return compute_distances(graph_, {&source, 1}, Weight::kMetric,
                             [&](DirectionIndex direction) { return links_.is_up_at_both_ends(direction); });
  }

  // Returns at most one error for the database and one for the routes.
  [[nodiscard]] std::vector<std::string> find_router_errors(RouterIndex router) const {
    const RouterSnapshot& state = snapshot_[router];
    std::vector<std::string> errors;
    if (auto error = state.database ? find_database_error(router, *state.database) : std::nullopt) {
      errors.push_back(std::move(*error));
    }
    if (auto error = state.routes ? find_route_error(router, *state.routes) : std::nullopt) {
      errors.push_back(std::move(*error));
    }
    return errors;
  }

  [[nodiscard]] std::optional<std::string> find_database_error(RouterIndex router,
                                                               const DatabaseView& database) const {
    std::vector<const DatabaseLinkView*> entries(graph_.get_direction_count());
    for (const DatabaseLinkView& entry : database.links) {
      const auto from = graph_.find_router(entry.from);
      const auto direction = from ? graph_.find_direction(*from, entry.name) : std::nullopt;
      if (!direction) {
        return fmt::format("the database has the unknown link {} from {}", entry.name, entry.from);
      }
      entries[*direction] = &entry;
    }
    const std::vector<std::int64_t> metrics = compute_metrics(router);
    for (DirectionIndex direction = 0; direction < entries.size(); ++direction) {
      const bool is_expected = links_.is_up_at_both_ends(direction) &&
                               metrics[graph_.get_direction(direction).from] != kUnreachable;
      if (is_expected != (entries[direction] != nullptr)) {
        return fmt::format("the database {} {}", is_expected ? "lacks" : "has the unusable link",
                           graph_.format_direction(direction));
      }
      if (const auto error = is_expected ? find_entry_error(direction, *entries[direction]) : std::nullopt) {
        return fmt::format("the database gives {} {}", graph_.format_direction(direction), *error);
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<std::string> find_entry_error(DirectionIndex direction,
                                                            const DatabaseLinkView& entry) const {
    if (const std::uint32_t metric = graph_.get_direction(direction).metric; entry.metric != metric) {
      return fmt::format("metric {}, expected {}", entry.metric, metric);
    }
    const LinkView& link = *links_.find_view(direction);
    const LinkView& reverse = *links_.find_view(get_reverse_direction(direction));
    if (const Duration delay = link.measured_delay.value_or(link.delay); entry.delay != delay) {
      return fmt::format("delay_us {}, expected {}", entry.delay.count(), delay.count());
    }
    if (!std::ranges::is_permutation(entry.admin_groups, link.admin_groups)) {
      return fmt::format("admin_groups [{}], expected [{}]", fmt::join(entry.admin_groups, ", "),
                         fmt::join(link.admin_groups, ", "));
    }
    if (entry.srlgs != link.srlgs || entry.srlgs != reverse.srlgs) {
      std::set<std::string> srlgs(link.srlgs.begin(), link.srlgs.end());
      srlgs.insert(reverse.srlgs.begin(), reverse.srlgs.end());
      if (std::set(entry.srlgs.begin(), entry.srlgs.end()) != srlgs) {
        return fmt::format("srlgs [{}], expected [{}]", fmt::join(entry.srlgs, ", "), fmt::join(srlgs, ", "));
      }
    }
    if (const bool is_drained = link.is_drained || reverse.is_drained; entry.is_drained != is_drained) {
      return fmt::format("is_drained {}, expected {}", entry.is_drained, is_drained);
    }
    return is_exact_ ? find_bandwidth_error(direction, entry) : std::nullopt;
  }

  [[nodiscard]] std::optional<std::string> find_bandwidth_error(DirectionIndex direction,
                                                                const DatabaseLinkView& entry) const {
    const LinkView& ledger = *links_.find_view(direction);
    std::array<Mbps, kPriorityCount> expected_mbps{};
    expected_mbps.fill(graph_.get_direction(direction).reservable_mbps);
    for (const ReservationView& reservation : ledger.reservations) {
      for (std::size_t priority = reservation.priority; priority < kPriorityCount; ++priority) {
        expected_mbps.at(priority) -= reservation.bandwidth_mbps;
      }
    }
    if (entry.unreserved_mbps != expected_mbps || entry.load_mbps != ledger.load_mbps) {
      return fmt::format("unreserved_mbps [{}] and load_mbps {}, expected [{}] and {}",
                         fmt::join(entry.unreserved_mbps, ", "), entry.load_mbps,
                         fmt::join(expected_mbps, ", "), ledger.load_mbps);
    }
    return std::nullopt;
  }

  // Next hops that all lie on shortest paths cannot form a loop, because metrics are positive.
  [[nodiscard]] std::optional<std::string> find_route_error(RouterIndex router,
                                                            const std::vector<RouteView>& routes) const {
    using NextLinks = std::set<std::string_view>;
    const std::vector<std::int64_t> metrics = compute_metrics(router);
    std::vector<NextLinks> expected(graph_.get_router_count());
    for (const DirectionIndex direction : graph_.get_outgoing(router)) {
      if (!links_.is_up_at_both_ends(direction)) {
        continue;
      }
      const Direction& first_hop = graph_.get_direction(direction);
      const std::vector<std::int64_t> remaining = compute_metrics(first_hop.to);
      for (RouterIndex destination = 0; destination < expected.size(); ++destination) {
        if (remaining[destination] == metrics[destination] - first_hop.metric) {
          expected[destination].insert(graph_.get_link(direction).name);
        }
      }
    }
    std::vector<NextLinks> actual(graph_.get_router_count());
    for (const RouteView& route : routes) {
      const auto destination = graph_.find_router(route.destination);
      if (!destination || std::cmp_not_equal(route.metric, metrics[*destination])) {
        return fmt::format("the route to {} has the wrong metric {}", route.destination, route.metric);
      }
      for (const NextHop& hop : route.next_hops) {
        actual[*destination].insert(hop.link);
      }
    }
    const auto [found, required] = std::ranges::mismatch(actual, expected);
    if (found == actual.end()) {
      return std::nullopt;
    }
    return fmt::format("the next hops to {} are [{}], expected [{}]",
                       graph_.get_router_name(static_cast<RouterIndex>(found - actual.begin())),
                       fmt::join(*found, ", "), fmt::join(*required, ", "));
  }

  const NetworkGraph& graph_;
  const NetworkSnapshot& snapshot_;
  ReportedLinks links_;
  bool is_exact_;
  ViolationLog& log_;
};

}  // namespace

void audit_databases(const NetworkGraph& graph, const NetworkSnapshot& snapshot,
                     bool requires_exact_databases, ViolationLog& log) {
  DatabaseAudit(graph, snapshot, requires_exact_databases, log).run_checks();
}

void audit_bandwidth_records(const NetworkGraph& graph, const NetworkSnapshot& snapshot, ViolationLog& log) {
  DatabaseAudit(graph, snapshot, /*is_exact=*/false, log).check_bandwidth_records();
}

}  // namespace pomona::verify
