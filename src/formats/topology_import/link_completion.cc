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

class LinkCompleter {
 public:
  LinkCompleter(std::span<const SourceLink> sources, const ImportOptions& options, Assumptions& assumptions)
      : sources_(sources), options_(options), assumptions_(assumptions) {
    for (const SourceLink& source : sources) {
      links_.push_back(
          {.a = source.a, .b = source.b, .srlgs = source.srlgs, .admin_groups = source.admin_groups});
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
    for (std::size_t index = 0; index < links_.size(); ++index) {
      TopologyLink& link = links_[index];
      const LinkValues& values = sources_[index].values;
      if (!values.capacity_mbps) {
        assumptions_.add_case(default_statement, link.name);
      }
      link.capacity_mbps =
          round_bandwidth(link, values.capacity_mbps).value_or(options_.default_capacity_mbps);
      link.reservable_mbps = round_bandwidth(link, values.reservable_mbps).value_or(link.capacity_mbps);
    }
  }

  void set_delays(std::span<const TopologyRouter> routers) {
    std::map<std::string_view, const TopologyRouter*> routers_by_name;
    for (const TopologyRouter& router : routers) {
      routers_by_name.emplace(router.name, &router);
    }
    std::vector<Duration> known_delays;
    std::vector<TopologyLink*> remaining_links;
    for (std::size_t index = 0; index < links_.size(); ++index) {
      TopologyLink& link = links_[index];
      const auto distance_km = compute_distance_km(*routers_by_name.at(link.a), *routers_by_name.at(link.b));
      if (const auto delay_us = find_delay_us(link, sources_[index].values, distance_km)) {
        link.delay = known_delays.emplace_back(std::llround(*delay_us));
      } else {
        remaining_links.push_back(&link);
      }
    }
    std::ranges::sort(known_delays);
    const Duration median = known_delays.empty() ? Duration() : known_delays[known_delays.size() / 2];
    const std::string statement =
        fmt::format("Links without a delay, a length or coordinates get {} us{}", median.count(),
                    known_delays.empty() ? "" : ", the median of the others");
    for (TopologyLink* link : remaining_links) {
      link->delay = median;
      assumptions_.add_case(statement, link->name);
    }
  }

  // Metrics derived from delays would not fit the scale of a file's own metrics.
  void set_metrics() {
    const bool has_metrics = std::ranges::any_of(
        sources_, [](const SourceLink& source) { return source.values.metric.has_value(); });
    for (std::size_t index = 0; index < links_.size(); ++index) {
      TopologyLink& link = links_[index];
      if (const std::optional<double> metric = sources_[index].values.metric) {
        link.metric = static_cast<std::uint32_t>(std::llround(*metric));
        if (link.metric != *metric) {
          assumptions_.add_case("Metrics with a fraction are rounded", link.name);
        }
      } else {
        link.metric =
            kBaseMetric + (has_metrics ? 0 : static_cast<std::uint32_t>(link.delay / kDelayPerMetricStep));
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
    for (std::size_t index = 0; index < links_.size(); ++index) {
      const TopologyLink& link = links_[index];
      if (const auto error = find_link_error(link.a, make_link_settings(link, link.a))) {
        return tl::unexpected(fmt::format("{}: {}", sources_[index].location, *error));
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
