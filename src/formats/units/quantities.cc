#include "formats/units/quantities.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <regex>

namespace pomona {
namespace {

// std::regex recurses once for each character, so longer text must not reach it.
constexpr std::size_t kMaxQuantityLength = 64;

// Parses `number`, which may have a decimal point or comma, and requires `number * scale` to be whole.
tl::expected<std::int64_t, std::string> parse_scaled_number(std::string_view text, const std::string& number,
                                                            double scale) {
  // Before the unit G or T, a point marks decimals: format_bandwidth writes 1234 Mbit/s as "1.234G".
  const bool has_decimal_point = scale > 1 && number.find('.') != std::string::npos;
  const auto parsed = parse_decimal_number(number, has_decimal_point ? std::optional('.') : std::nullopt);
  if (!parsed) {
    return tl::unexpected(parsed.error());
  }
  constexpr double kMaxExactValue = 1e15;
  constexpr double kTolerance = 1e-6;
  const double value = *parsed;
  if (std::abs(value * scale) > kMaxExactValue) {
    return tl::unexpected(fmt::format("\"{:.80}\" is not a number of at most 15 digits", text));
  }
  if (std::abs(value * scale - std::round(value * scale)) > kTolerance) {
    return tl::unexpected(fmt::format("\"{:.80}\" has a fraction; expected a whole number", text));
  }
  return std::llround(value * scale);
}

std::optional<std::int64_t> parse_plain_integer(std::string_view text) {
  std::int64_t value = 0;
  return absl::SimpleAtoi(std::string(text), &value) ? std::optional(value) : std::nullopt;
}

tl::expected<Mbps, std::string> parse_bandwidth_with_unit(std::string_view text) {
  // "B" would mean bytes, so the unit's "b" is case-sensitive.
  static const std::regex pattern(
      R"(\s*(-?[\d.,]+(?:[eE]\+?\d+)?)\s*(?:([MGTmgt])(?:b|bit|bps|b/s|bit/s)?)?\s*)");
  const std::string input = join_digit_groups(text);
  std::smatch match;
  if (text.size() > kMaxQuantityLength || !std::regex_match(input, match, pattern)) {
    return tl::unexpected(fmt::format(
        "\"{:.80}\" is not a bandwidth; expected Mbit/s or a number with a unit, such as 500M or 2.5G",
        text));
  }
  const std::string prefix = absl::AsciiStrToUpper(match.str(2));
  const double scale = prefix == "T" ? 1e6 : prefix == "G" ? 1e3 : 1;
  return parse_scaled_number(text, match.str(1), scale);
}

// The last separator marks decimals, unless it occurs twice.
char infer_decimal_mark(std::string_view number) {
  const std::size_t last = number.find_last_of(".,");
  if (last == std::string_view::npos) {
    return '.';
  }
  const char other_mark = number[last] == '.' ? ',' : '.';
  return number.find(number[last]) == last ? number[last] : other_mark;
}

}  // namespace

std::string join_digit_groups(std::string_view text) {
  static const std::regex separator_pattern(R"((\d)[ '](?=\d{3}(?!\d)))");
  const std::string spaced = absl::StrReplaceAll(std::string(text), {{"\u00a0", " "}, {"\u202f", " "}});
  return text.size() > kMaxQuantityLength ? spaced : std::regex_replace(spaced, separator_pattern, "$1");
}

tl::expected<double, std::string> parse_decimal_number(std::string_view text,
                                                       std::optional<char> decimal_mark) {
  static const std::regex ambiguous_pattern(R"(-?[1-9]\d{0,2}[.,]\d{3})");
  static const std::regex grouped_pattern(R"(-?[1-9]\d{0,2}(,\d{3})+(\.\d+)?)");
  std::string number = text.size() > kMaxQuantityLength ? "" : join_digit_groups(text);
  if (!decimal_mark && std::regex_match(number, ambiguous_pattern)) {
    return tl::unexpected(fmt::format(
        "\"{}\" is ambiguous: its separator may mark decimals or thousands; write it without one", text));
  }
  const char mark = decimal_mark.value_or(infer_decimal_mark(number));
  // From here on, a point marks decimals and a comma thousands.
  for (char& character : number) {
    if (character == '.' || character == ',') {
      character = character == mark ? '.' : ',';
    }
  }
  if (std::regex_match(number, grouped_pattern)) {
    std::erase(number, ',');
  }
  double value = 0;
  if (!absl::SimpleAtod(number, &value) || !std::isfinite(value)) {
    return tl::unexpected(fmt::format("\"{:.80}\" is not a number", text));
  }
  return value;
}

tl::expected<std::int64_t, std::string> parse_whole_number(std::string_view text) {
  if (const auto value = parse_plain_integer(text)) {
    return *value;
  }
  return parse_scaled_number(text, std::string(text), 1);
}

tl::expected<Mbps, std::string> parse_bandwidth(std::string_view text) {
  const auto plain_value = parse_plain_integer(text);
  auto value = plain_value ? *plain_value : parse_bandwidth_with_unit(text);
  if (value && (*value < 0 || *value > kMaxMbps)) {
    return tl::unexpected(fmt::format("\"{:.80}\" is outside the range of 0 to {} Mbit/s", text, kMaxMbps));
  }
  return value;
}

std::string format_bandwidth(Mbps bandwidth_mbps) {
  constexpr Mbps kMbpsPerGbps = 1000;
  if (std::abs(bandwidth_mbps) < kMbpsPerGbps) {
    return fmt::format("{}M", bandwidth_mbps);
  }
  return fmt::format("{}G", static_cast<double>(bandwidth_mbps) / kMbpsPerGbps);
}

}  // namespace pomona
