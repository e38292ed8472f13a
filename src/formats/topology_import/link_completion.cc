#include "formats/topology_import/link_completion.h"

#include <fmt/core.h>

#include <cmath>
#include <numbers>

#include "formats/topology_import/names.h"
#include "formats/units/quantities.h"

namespace pomona {
namespace {

constexpr double kFiberDelayUsPerKm = 4.9;
constexpr double kRouteStretch = 1.3;  // A fiber's length over the great-circle distance.
constexpr std::uint32_t kBaseMetric = 10;
constexpr Duration kDelayPerMetricStep = std::chrono::microseconds(100);
constexpr double kRoundingTolerance = 1e-6;

std::optional<double> compute_distance_km(const TopologyRouter& a, const TopologyRouter& b) {
  if (!a.latitude || !a.longitude || !b.latitude || !b.longitude) {
    return std::nullopt;
  }
  constexpr double kEarthRadiusKm = 6371;
  constexpr double kRadiansPerDegree = std::numbers::pi / 180;
  const auto compute_haversine = [](double degrees) {
    return std::pow(std::sin(degrees * kRadiansPerDegree / 2), 2);
  };
  const double haversine =
      compute_haversine(*a.latitude - *b.latitude) +
      (std::cos(*a.latitude * kRadiansPerDegree) * std::cos(*b.latitude * kRadiansPerDegree) *
       compute_haversine(*a.longitude - *b.longitude));
  return 2 * kEarthRadiusKm * std::asin(std::sqrt(std::clamp(haversine, 0.0, 1.0)));
}

struct CompletedDirection {
  std::size_t link_index = 0;
  LinkValues values;
  LinkDirection result;
};

class LinkCompleter {
 public:
  LinkCompleter(std::span<const SourceLink> sources, const ImportOptions& options, Assumptions& assumptions)
      : sources_(sources), options_(options), assumptions_(assumptions) {
    for (const SourceLink& source : sources) {
      directions_.push_back({links_.size(), source.values, {.admin_groups = source.admin_groups}});
      if (source.b_to_a) {
        directions_.push_back(
            {links_.size(), source.b_to_a->values, {.admin_groups = source.b_to_a->admin_groups}});
      }
      links_.push_back({.a = source.a, .b = source.b, .srlgs = source.srlgs});
    }
  }

  void set_names() {
    std::vector<std::string> labels(sources_.size());
    std::ranges::transform(sources_, labels.begin(), [](const SourceLink& source) {
      return source.name.empty() ? fmt::format("{}_{}", source.a, source.b) : source.name;
    });
    const std::vector<std::string> names = make_distinct_names(labels);
    for (std::size_t index = 0; index < links_.size(); ++index) {
      links_[index].name = names[index];
      if (!sources_[index].name.empty() && names[index] != labels[index]) {
        assumptions_.add_case("Links whose name is invalid or repeated are renamed",
                              fmt::format("\"{:.80}\" to {}", labels[index], names[index]));
      }
    }
  }

  void set_bandwidths() {
    const std::string default_statement =
        fmt::format("Links without a capacity get {}, the value of --default-capacity",
                    format_bandwidth(options_.default_capacity_mbps));
    for (auto& [index, values, direction] : directions_) {
      const TopologyLink& link = links_[index];
      if (!values.capacity_mbps) {
        assumptions_.add_case(default_statement, link.name);
      }
      direction.capacity_mbps =
          round_bandwidth(link, values.capacity_mbps).value_or(options_.default_capacity_mbps);
      direction.reservable_mbps =
          round_bandwidth(link, values.reservable_mbps).value_or(direction.capacity_mbps);
    }
  }

  void set_delays(std::span<const TopologyRouter> routers) {
    std::map<std::string_view, const TopologyRouter*> routers_by_name;
    for (const TopologyRouter& router : routers) {
      routers_by_name.emplace(router.name, &router);
    }
    std::vector<Duration> known_delays;
    std::vector<CompletedDirection*> remaining_directions;
    for (CompletedDirection& direction : directions_) {
      const TopologyLink& link = links_[direction.link_index];
      const auto distance_km = compute_distance_km(*routers_by_name.at(link.a), *routers_by_name.at(link.b));
      if (const auto delay_us = find_delay_us(link, direction.values, distance_km)) {
        direction.result.delay = known_delays.emplace_back(std::llround(*delay_us));
      } else {
        remaining_directions.push_back(&direction);
      }
    }
    std::ranges::sort(known_delays);
    const Duration median = known_delays.empty() ? Duration() : known_delays[known_delays.size() / 2];
    const std::string statement =
        fmt::format("Links without a delay, a length or coordinates get {} us{}", median.count(),
                    known_delays.empty() ? "" : ", the median of the others");
    for (CompletedDirection* direction : remaining_directions) {
      direction->result.delay = median;
      assumptions_.add_case(statement, links_[direction->link_index].name);
    }
  }

  // Metrics derived from delays would not fit the scale of a file's own metrics.
  void set_metrics() {
    const bool has_metrics = std::ranges::any_of(
        sources_, [](const SourceLink& source) { return source.values.metric.has_value(); });
    for (auto& [index, values, direction] : directions_) {
      const TopologyLink& link = links_[index];
      if (values.metric) {
        direction.metric = static_cast<std::uint32_t>(std::llround(*values.metric));
        if (direction.metric != *values.metric) {
          assumptions_.add_case("Metrics with a fraction are rounded", link.name);
        }
      } else {
        direction.metric =
            kBaseMetric +
            (has_metrics ? 0 : static_cast<std::uint32_t>(direction.delay / kDelayPerMetricStep));
        assumptions_.add_case(has_metrics ? "Links without a metric get 10"
                                          : "Links get the metric 10, plus 1 for every 100 us of delay",
                              link.name);
      }
    }
  }

  // An edge of a map is a fiber route. A table has a column for SRLGs, so none are added to it.
  void set_conduits() {
    if (options_.format == ImportFormat::kCsv ||
        std::ranges::any_of(links_, [](const TopologyLink& link) { return !link.srlgs.empty(); })) {
      return;
    }
    std::map<std::pair<std::string, std::string>, std::size_t> conduits;
    for (TopologyLink& link : links_) {
      const auto [conduit, is_new] = conduits.emplace(std::minmax(link.a, link.b), conduits.size());
      link.srlgs = {fmt::format("conduit-{}", conduit->second)};
      if (is_new) {
        assumptions_.add_case("The links between two routers share an SRLG, and no others do",
                              link.srlgs.front());
      }
    }
  }

  tl::expected<std::vector<TopologyLink>, std::string> take_links() {
    auto direction = directions_.begin();
    for (std::size_t index = 0; index < links_.size(); ++index, ++direction) {
      TopologyLink& link = links_[index];
      const LinkDirection& a_to_b = direction->result;
      set_link_directions(link, a_to_b, sources_[index].b_to_a ? (++direction)->result : a_to_b);
      for (const std::string& router : {link.a, link.b}) {
        if (const auto error = find_link_error(router, make_link_settings(link, router))) {
          return tl::unexpected(fmt::format("{}{}: {}", router == link.a ? "" : "the reverse of ",
                                            sources_[index].location, *error));
        }
      }
    }
    return std::move(links_);
  }

 private:
  // Rounding down never promises bandwidth that the link lacks.
  std::optional<Mbps> round_bandwidth(const TopologyLink& link, std::optional<double> bandwidth_mbps) {
    if (!bandwidth_mbps) {
      return std::nullopt;
    }
    const double whole_mbps = std::floor(*bandwidth_mbps + kRoundingTolerance);
    if (*bandwidth_mbps - whole_mbps > kRoundingTolerance) {
      assumptions_.add_case("Bandwidths are rounded down to whole Mbit/s, and up to 1 if they are less",
                            link.name);
      return std::max<Mbps>(std::llround(whole_mbps), 1);
    }
    return std::llround(whole_mbps);
  }

  std::optional<double> find_delay_us(const TopologyLink& link, const LinkValues& values,
                                      std::optional<double> distance_km) {
    if (values.delay_us) {
      return values.delay_us;
    }
    if (values.length_km) {
      assumptions_.add_case("Links without a delay get 4.9 us for each km of their length", link.name);
      return *values.length_km * kFiberDelayUsPerKm;
    }
    if (distance_km) {
      assumptions_.add_case("Links without a delay get that of a fiber 1.3 times as long as the great circle",
                            link.name);
      return *distance_km * kRouteStretch * kFiberDelayUsPerKm;
    }
    return std::nullopt;
  }

  std::span<const SourceLink> sources_;
  const ImportOptions& options_;
  Assumptions& assumptions_;
  std::vector<TopologyLink> links_;
  std::vector<CompletedDirection> directions_;  // For each link, a to b, and then b to a if it differs.
};

}  // namespace

tl::expected<std::vector<TopologyLink>, std::string> complete_links(std::span<const SourceLink> links,
                                                                    std::span<const TopologyRouter> routers,
                                                                    const ImportOptions& options,
                                                                    Assumptions& assumptions) {
  LinkCompleter completer(links, options, assumptions);
  completer.set_names();
  completer.set_bandwidths();
  completer.set_delays(routers);
  completer.set_metrics();
  completer.set_conduits();
  return completer.take_links();
}

}  // namespace pomona
