#include "formats/topology_import/link_values.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <cmath>
#include <regex>
#include <set>

#include "formats/units/quantities.h"

namespace pomona {
namespace {

using Number = tl::expected<double, std::string>;

enum class Dimension : std::uint8_t { kNone, kBandwidth, kTime, kLength };

struct NumericKey {
  std::string_view name;
  std::optional<double> LinkValues::* member;
  Dimension dimension = Dimension::kNone;
  std::string_view unit;  // Empty if the name does not say.
};

constexpr auto kNumericKeys = std::to_array<NumericKey>({
    {"capacity_mbps", &LinkValues::capacity_mbps, Dimension::kBandwidth, "M"},
    {"capacity_gbps", &LinkValues::capacity_mbps, Dimension::kBandwidth, "G"},
    {"capacity_kbps", &LinkValues::capacity_mbps, Dimension::kBandwidth, "k"},
    {"bandwidth_mbps", &LinkValues::capacity_mbps, Dimension::kBandwidth, "M"},
    {"bandwidth_gbps", &LinkValues::capacity_mbps, Dimension::kBandwidth, "G"},
    {"LinkSpeedRaw", &LinkValues::capacity_mbps, Dimension::kBandwidth, "bps"},
    {"capacity", &LinkValues::capacity_mbps, Dimension::kBandwidth},
    {"bandwidth", &LinkValues::capacity_mbps, Dimension::kBandwidth},
    {"speed", &LinkValues::capacity_mbps, Dimension::kBandwidth},
    {"reservable_mbps", &LinkValues::reservable_mbps, Dimension::kBandwidth, "M"},
    {"reservable_gbps", &LinkValues::reservable_mbps, Dimension::kBandwidth, "G"},
    {"reservable", &LinkValues::reservable_mbps, Dimension::kBandwidth},
    {"metric", &LinkValues::metric},
    {"igp_metric", &LinkValues::metric},
    {"cost", &LinkValues::metric},
    {"delay_us", &LinkValues::delay_us, Dimension::kTime, "us"},
    {"delay_ms", &LinkValues::delay_us, Dimension::kTime, "ms"},
    {"latency_us", &LinkValues::delay_us, Dimension::kTime, "us"},
    {"latency_ms", &LinkValues::delay_us, Dimension::kTime, "ms"},
    {"delay", &LinkValues::delay_us, Dimension::kTime},
    {"latency", &LinkValues::delay_us, Dimension::kTime},
    {"length_km", &LinkValues::length_km, Dimension::kLength, "km"},
    {"distance_km", &LinkValues::length_km, Dimension::kLength, "km"},
});

// Returns the number of Mbit/s, microseconds or kilometers in `unit`.
std::optional<double> find_unit_scale(Dimension dimension, const std::string& unit) {
  static const std::map<std::pair<Dimension, std::string>, double> scales{
      {{Dimension::kNone, ""}, 1},          {{Dimension::kBandwidth, ""}, 1e-6},
      {{Dimension::kBandwidth, "k"}, 1e-3}, {{Dimension::kBandwidth, "m"}, 1},
      {{Dimension::kBandwidth, "g"}, 1e3},  {{Dimension::kBandwidth, "t"}, 1e6},
      {{Dimension::kTime, "us"}, 1},        {{Dimension::kTime, "µs"}, 1},
      {{Dimension::kTime, "ms"}, 1e3},      {{Dimension::kTime, "s"}, 1e6},
      {{Dimension::kLength, "km"}, 1}};
  // "B" would mean bytes. "E" is for Ethernet, as in 100GE or 10 GigE.
  static const std::regex bit_suffix("(bit/s|b/s|bps|bit|b?E|igE|b)$");
  const std::string prefix =
      dimension == Dimension::kBandwidth ? std::regex_replace(unit, bit_suffix, "") : unit;
  const auto scale = scales.find({dimension, absl::AsciiStrToLower(prefix)});
  return scale == scales.end() ? std::nullopt : std::optional(scale->second);
}

Number parse_quantity(const std::string& text, const NumericKey& key, const ImportOptions& options) {
  constexpr std::size_t kMaxTextLength = 64;  // std::regex recurses once for each character.
  static const std::regex pattern(R"(([-+]?[\d.,]+(?:[eE][-+]?\d+)?) *(\D*))");
  const std::string input = join_digit_groups(text);
  std::smatch match;
  if (text.size() > kMaxTextLength || !std::regex_match(input, match, pattern)) {
    return tl::unexpected(fmt::format("\"{:.80}\" is not a number", text));
  }
  std::string unit = match.length(2) > 0 ? match.str(2) : std::string(key.unit);
  if (unit.empty() && key.dimension != Dimension::kNone) {
    const bool is_time = key.dimension == Dimension::kTime;
    unit = is_time ? options.delay_unit : options.capacity_unit;
    if (unit.empty()) {
      return tl::unexpected(
          fmt::format("\"{}\" has no unit; pass {}", text,
                      is_time ? "--delay-unit us, ms or s" : "--capacity-unit bps, k, M or G"));
    }
  }
  const std::optional<double> scale = find_unit_scale(key.dimension, unit);
  if (!scale) {
    return tl::unexpected(fmt::format("\"{}\" has the unknown unit \"{}\"", text, unit));
  }
  return parse_decimal_number(match.str(1), options.decimal_mark)
      .map_error([&](const std::string& error) {
        return options.decimal_mark ? error : error + ", or pass --decimal-mark";
      })
      .and_then([&](double value) -> Number {
        if (value < 0 || value * *scale > static_cast<double>(kMaxMbps)) {
          return tl::unexpected(fmt::format("\"{}\" is negative or too large", text));
        }
        return value * *scale;
      });
}

// The Internet Topology Zoo has further attributes that may hold a speed, or else free text.
std::optional<double> read_described_capacity(const SourceElement& edge, const ImportOptions& options,
                                              Assumptions& assumptions) {
  constexpr NumericKey kKey{"", nullptr, Dimension::kBandwidth};
  const std::string speed = edge.get_attribute("LinkSpeed") + edge.get_attribute("LinkSpeedUnits");
  if (const Number value = parse_quantity(speed, kKey, options)) {
    edge.use_attribute("LinkSpeed");
    edge.use_attribute("LinkSpeedUnits");
    return *value;
  }
  constexpr double kOc1Mbps = 51.84;
  constexpr double kStm1Mbps = 155.52;
  static const std::regex carrier_pattern(R"((OC|STM)[- ]?([1-9]\d{0,3})c?)");
  for (const char* key : {"LinkLabel", "LinkType"}) {
    const std::string& text = edge.get_attribute(key);
    std::smatch match;
    const Number value = std::regex_match(text, match, carrier_pattern)
                             ? std::stoi(match.str(2)) * (match.str(1) == "OC" ? kOc1Mbps : kStm1Mbps)
                             : parse_quantity(text, kKey, {.decimal_mark = options.decimal_mark});
    if (value) {
      assumptions.add_case(fmt::format("Links without a capacity get the speed that their {} names", key),
                           edge.use_attribute(key));
      return *value;
    }
  }
  return std::nullopt;
}

// `keys` are the names of one coordinate.
tl::expected<std::optional<double>, std::string> read_coordinate(const SourceElement& node,
                                                                 std::initializer_list<std::string_view> keys,
                                                                 Assumptions& assumptions) {
  for (const std::string_view key : keys) {
    if (const std::string& text = node.use_attribute(key);
        !text.empty() && !skip_placeholder(text, node.get_location(), assumptions)) {
      return parse_decimal_number(text, '.').map_error([&](const std::string& error) {
        return fmt::format("{}: {} {}", node.get_location(), key, error);
      });
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<CsvColumn> list_link_attributes() {
  std::vector<CsvColumn> attributes{kLinkNameAttribute, kCircuitAttribute, kSrlgsAttribute,
                                    kAdminGroupsAttribute};
  for (const NumericKey& key : kNumericKeys) {
    attributes.push_back({key.name});
  }
  attributes.insert(attributes.end(), {{"LinkSpeed"}, {"LinkSpeedUnits"}, {"LinkLabel"}, {"LinkType"}});
  return attributes;
}

bool is_placeholder(const std::string& text) {
  // "NA" is missing from the list, since it is also a group for North America.
  static const std::set<std::string> placeholders{"-",    "--",  "\u2013", "\u2014", "?",    "??",
                                                  "#n/a", "n/a", "n.a.",   "nan",    "none", "null",
                                                  "tba",  "tbc", "tbd",    "unknown"};
  return placeholders.contains(absl::AsciiStrToLower(text));
}

bool skip_placeholder(const std::string& text, const std::string& location, Assumptions& assumptions) {
  const bool is_skipped = is_placeholder(text);
  if (is_skipped) {
    assumptions.add_case(fmt::format("\"{}\" is read as a missing value", text), location);
  }
  return is_skipped;
}

tl::expected<LinkValues, std::string> read_link_values(const SourceElement& edge,
                                                       const ImportOptions& options,
                                                       Assumptions& assumptions) {
  constexpr double kRelativeTolerance = 1e-9;
  LinkValues values;
  for (const NumericKey& key : kNumericKeys) {
    const std::string& text = edge.use_attribute(key.name);
    if (text.empty() || skip_placeholder(text == "NA" ? "N/A" : text, edge.get_location(), assumptions)) {
      continue;
    }
    const Number value = parse_quantity(text, key, options);
    if (!value) {
      return tl::unexpected(fmt::format("{}: {} {}", edge.get_location(), key.name, value.error()));
    }
    std::optional<double>& stored = values.*key.member;
    if (stored && std::abs(*stored - *value) > *value * kRelativeTolerance) {
      return tl::unexpected(fmt::format("{}: {} \"{}\" contradicts another value for the same quantity",
                                        edge.get_location(), key.name, text));
    }
    stored = *value;
  }
  if (!values.capacity_mbps) {
    values.capacity_mbps = read_described_capacity(edge, options, assumptions);
  }
  return values;
}

tl::expected<TopologyRouter, std::string> read_router_values(const SourceElement& node,
                                                             Assumptions& assumptions) {
  const auto latitude = read_coordinate(node, {"latitude", "lat"}, assumptions);
  const auto longitude = read_coordinate(node, {"longitude", "lon", "lng", "long"}, assumptions);
  if (!latitude || !longitude) {
    return tl::unexpected(latitude ? longitude.error() : latitude.error());
  }
  return TopologyRouter{.site = node.use_attribute("site"), .latitude = *latitude, .longitude = *longitude};
}

}  // namespace pomona
