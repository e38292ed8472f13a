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
                                                            double scale, std::optional<char> decimal_mark) {
  const auto parsed = parse_decimal_number(number, decimal_mark);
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

// Before a unit above the base unit, a point marks decimals: format_bandwidth writes 1234 Mbit/s as "1.234G".
std::optional<char> choose_decimal_mark(const std::smatch& match, double scale, const NumberFormat& format) {
  const bool has_decimal_point =
      match.length(2) > 0 && scale > 1 && match.str(1).find('.') != std::string::npos;
  return has_decimal_point ? format.decimal_mark.value_or('.') : format.decimal_mark;
}

tl::expected<Mbps, std::string> parse_bandwidth_with_unit(std::string_view text, const NumberFormat& format) {
  // "B" would mean bytes, so the unit's "b" is case-sensitive.
  static const std::regex pattern(
      R"(\s*([-+]?[\d.,]+(?:[eE][-+]?\d+)?)\s*(?:([MGTmgt])(?:b?E|igE|b|bit|bps|b/s|bit/s)?)?\s*)");
  const std::string input = join_digit_groups(text);
  std::smatch match;
  if (text.size() > kMaxQuantityLength || !std::regex_match(input, match, pattern)) {
    return tl::unexpected(fmt::format(
        "\"{:.80}\" is not a bandwidth; expected Mbit/s or a number with a unit, such as 500M or 2.5G",
        text));
  }
  const std::string prefix =
      match.length(2) > 0 ? absl::AsciiStrToUpper(match.str(2)) : std::string(format.default_unit);
  const double scale = prefix == "T" ? 1e6 : prefix == "G" ? 1e3 : 1;
  return parse_scaled_number(text, match.str(1), scale, choose_decimal_mark(match, scale, format));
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
  static const std::regex ambiguous_pattern(R"([-+]?[1-9]\d{0,2}[.,]\d{3})");
  static const std::regex grouped_pattern(R"([-+]?[1-9]\d{0,2}(,\d{3})+(\.\d+)?)");
  std::string number = text.size() > kMaxQuantityLength ? "" : join_digit_groups(text);
  if (!decimal_mark && std::regex_match(number, ambiguous_pattern)) {
    return tl::unexpected(fmt::format("\"{}\" {}", text, kAmbiguousNumberError));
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
  return parse_scaled_number(text, std::string(text), 1, std::nullopt);
}

tl::expected<Mbps, std::string> parse_bandwidth(std::string_view text) {
  return parse_formatted_bandwidth(text, {});
}

tl::expected<Mbps, std::string> parse_formatted_bandwidth(std::string_view text, const NumberFormat& format) {
  const auto plain_value = format.default_unit.empty() ? parse_plain_integer(text) : std::nullopt;
  auto value = plain_value ? *plain_value : parse_bandwidth_with_unit(text, format);
  if (value && (*value < 0 || *value > kMaxMbps)) {
    return tl::unexpected(fmt::format("\"{:.80}\" is outside the range of 0 to {} Mbit/s", text, kMaxMbps));
  }
  return value;
}

tl::expected<Duration, std::string> parse_delay(std::string_view text, const NumberFormat& format) {
  static const std::regex pattern(R"(\s*([-+]?[\d.,]+(?:[eE][-+]?\d+)?)\s*(us|µs|ms|s)?\s*)");
  const std::string input = join_digit_groups(text);
  std::smatch match;
  if (text.size() > kMaxQuantityLength || !std::regex_match(input, match, pattern) ||
      (match.length(2) == 0 && format.default_unit.empty())) {
    return tl::unexpected(fmt::format("\"{:.80}\" is not a time with a unit, such as 12.5ms or 800us", text));
  }
  const std::string unit = match.length(2) > 0 ? match.str(2) : std::string(format.default_unit);
  const double scale = unit == "s" ? 1e6 : unit == "ms" ? 1e3 : 1;
  return parse_scaled_number(text, match.str(1), scale, choose_decimal_mark(match, scale, format))
      .map([](std::int64_t microseconds) { return Duration(microseconds); });
}

std::string format_bandwidth(Mbps bandwidth_mbps) {
  constexpr Mbps kMbpsPerGbps = 1000;
  if (std::abs(bandwidth_mbps) < kMbpsPerGbps) {
    return fmt::format("{}M", bandwidth_mbps);
  }
  return fmt::format("{}G", static_cast<double>(bandwidth_mbps) / kMbpsPerGbps);
}

}  // namespace pomona
