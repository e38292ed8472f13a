#include "daemon/transport/preamble.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "core/model/identifiers.h"

namespace pomona {
namespace {

constexpr std::string_view kPrefix = "pomona/1 ";
constexpr std::string_view kTrialPrefix = "pomona-trial/1 ";

}  // namespace

std::string format_preamble(const Preamble& preamble) {
  return fmt::format("{}{} {} {}{}{}", preamble.is_trial ? kTrialPrefix : kPrefix, preamble.key_id,
                     preamble.dialer, preamble.acceptor, preamble.link.empty() ? "" : " ", preamble.link);
}

std::optional<Preamble> parse_preamble(std::string_view text) {
  const bool is_trial = text.starts_with(kTrialPrefix);
  const std::string_view prefix = is_trial ? kTrialPrefix : kPrefix;
  if (!text.starts_with(prefix)) {
    return std::nullopt;
  }
  std::vector<std::string> fields = absl::StrSplit(std::string(text.substr(prefix.size())), ' ');
  if (fields.size() < 3 || fields.size() > 4 || !std::ranges::all_of(fields, is_valid_name)) {
    return std::nullopt;
  }
  fields.resize(4);
  return Preamble{.key_id = fields[0],
                  .dialer = fields[1],
                  .acceptor = fields[2],
                  .link = fields[3],
                  .is_trial = is_trial};
}

}  // namespace pomona
