#include "formats/units/times.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>
#include <optional>

namespace pomona {
namespace {

constexpr std::int64_t kLastUnixUs = 253'402'300'800'000'000;  // The year 10000.

std::optional<std::int64_t> parse_calendar_time(std::string text) {
  std::ranges::replace(text, ' ', 'T');
  for (const char* format : {"%E4Y-%m-%dT%H:%M:%E*S%Ez", "%E4Y-%m-%dT%H:%M:%E*S", "%E4Y-%m-%dT%H:%M%Ez",
                             "%E4Y-%m-%dT%H:%M", "%E4Y-%m-%d", "%E4Y-%m"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return absl::ToUnixMicros(time);
    }
  }
  return std::nullopt;
}

// Each unit covers the years from 1973 to 5138, so the size of the number tells which is meant.
std::optional<std::int64_t> parse_unix_time(const std::string& text) {
  double number = 0;
  const bool is_valid = absl::SimpleAtod(text, &number) && (number == 0 || (number >= 1e8 && number < 1e17));
  if (!is_valid) {
    return std::nullopt;
  }
  return static_cast<std::int64_t>(number * (number < 1e11 ? 1e6 : number < 1e14 ? 1e3 : 1));
}

std::optional<Duration> parse_age(std::string text) {
  const bool counts_days = text.ends_with('d') && text.find_first_not_of("-0123456789.") == text.size() - 1;
  if (counts_days) {
    text.back() = 'h';
  }
  absl::Duration age;
  if (!absl::ParseDuration(text, &age) || age == absl::InfiniteDuration()) {
    return std::nullopt;
  }
  return Duration(absl::ToInt64Microseconds(absl::AbsDuration(age) * (counts_days ? 24 : 1)));
}

}  // namespace

tl::expected<UnixTime, std::string> parse_time(std::string_view text, UnixTime now) {
  const std::string trimmed(absl::StripAsciiWhitespace({text.data(), text.size()}));
  if (trimmed == "now") {
    return now;
  }
  std::optional<std::int64_t> unix_us = parse_calendar_time(trimmed);
  unix_us = unix_us ? unix_us : parse_unix_time(trimmed);
  if (unix_us && *unix_us >= 0 && *unix_us < kLastUnixUs) {
    return UnixTime(Duration(*unix_us));
  }
  if (const std::optional<Duration> age = parse_age(trimmed)) {
    return now - std::min(*age, now.time_since_epoch());
  }
  return tl::unexpected(fmt::format(
      "\"{:.80}\" is not a time; expected one such as 2027-01-10, 2027-01-10T04:05:06Z, 90m, 7d or now",
      text));
}

std::string format_time(UnixTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMicros(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

std::string format_duration(Duration duration) {
  const absl::Duration exact = absl::Microseconds(duration.count());
  return absl::FormatDuration(absl::Ceil(exact, exact < absl::Seconds(1)   ? absl::Microseconds(100)
                                                : exact < absl::Minutes(1) ? absl::Milliseconds(1)
                                                                           : absl::Seconds(1)));
}

}  // namespace pomona
