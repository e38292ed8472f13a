#include "verify/checks/partition_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>

namespace pomona::verify {
namespace {

using namespace std::chrono_literals;
using Answers = std::vector<const StatusView*>;

constexpr std::size_t kMaxExampleCount = 3;

std::uint64_t find_most_common_digest(const Answers& answers, std::uint64_t StatusView::* digest) {
  std::map<std::uint64_t, std::size_t> counts;
  for (const StatusView* status : answers) {
    ++counts[status->*digest];
  }
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
}

// Returns a text such as "5 with pending work (a, b, c, ...)".
std::string describe_routers(const Answers& answers, std::string_view property, const auto& has_property) {
  std::vector<std::string_view> names;
  for (const StatusView* status : answers) {
    if (has_property(*status)) {
      names.push_back(status->name);
    }
  }
  const std::size_t count = names.size();
  if (count == 0) {
    return fmt::format("0 with {}", property);
  }
  names.resize(std::min(count, kMaxExampleCount));
  return fmt::format("{} with {} ({}{})", count, property, fmt::join(names, ", "),
                     count > names.size() ? ", ..." : "");
}

// `time` is the epoch if no router has recorded a change.
std::string describe_last_change(const Answers& answers, UnixTime StatusView::* time, UnixTime now) {
  const StatusView& status = *std::ranges::max(answers, {}, time);
  return status.*time == UnixTime() ? "never"
                                    : fmt::format("{} ms ago on {}", (now - status.*time) / 1ms, status.name);
}

}  // namespace

std::string diagnose_partition(std::span<const QueryResult<StatusView>> statuses, UnixTime now) {
  Answers answers;
  for (const QueryResult<StatusView>& status : statuses) {
    if (status) {
      answers.push_back(&*status);
    }
  }
  std::string total =
      fmt::format("{} of the partition's {} routers answered", answers.size(), statuses.size());
  if (answers.empty()) {
    return total;
  }
  const std::uint64_t topology_digest = find_most_common_digest(answers, &StatusView::topology_digest);
  const std::uint64_t database_digest = find_most_common_digest(answers, &StatusView::database_digest);
  const auto has_other_topology = [&](const StatusView& status) {
    return status.topology_digest != topology_digest;
  };
  const auto has_other_bandwidth = [&](const StatusView& status) {
    return !has_other_topology(status) && status.database_digest != database_digest;
  };
  return fmt::format(
      "{}: {}, {}, {}, {}; the last database change was {}, and the last route change {}", total,
      describe_routers(answers, "another topology", has_other_topology),
      describe_routers(answers, "only other bandwidth records", has_other_bandwidth),
      describe_routers(answers, "unadvertised changes", std::mem_fn(&StatusView::has_unadvertised_changes)),
      describe_routers(answers, "pending work", std::mem_fn(&StatusView::has_pending_work)),
      describe_last_change(answers, &StatusView::database_changed, now),
      describe_last_change(answers, &StatusView::routes_changed, now));
}

}  // namespace pomona::verify
