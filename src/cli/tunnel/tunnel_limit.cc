#include "cli/tunnel/tunnel_limit.h"

#include <fmt/core.h>

#include <ranges>

namespace pomona {
namespace {

// `row_indexes` are the new rows of `head_end`, in the order of their submission. Returns whether they
// compete.
bool refuse_excess_rows(const std::string& head_end, std::size_t kept_count,
                        std::span<const std::size_t> row_indexes, ChangeResults& results) {
  const auto limit = results.max_tunnels.find(head_end);
  const std::size_t max_tunnels = limit == results.max_tunnels.end() ? SIZE_MAX : limit->second;
  std::size_t admitted_count = 0;
  std::size_t possible_count = 0;
  bool has_excess = false;
  for (const std::size_t row_index : row_indexes) {
    if (const auto error = results.row_errors.find(row_index); error != results.row_errors.end()) {
      has_excess = has_excess || error->second.code == ErrorCode::kLimitExceeded;
      possible_count += results.uncertain_rows.count(row_index);
    } else if (kept_count + admitted_count < max_tunnels) {
      ++admitted_count;
      ++possible_count;
    } else {
      has_excess = true;
      results.down_reasons.erase(row_index);
      results.row_errors.emplace(
          row_index, ChangeError{{ErrorCode::kLimitExceeded,
                                  fmt::format("{} would exceed max_tunnels, {}", head_end, max_tunnels)}});
    }
  }
  return (has_excess && possible_count > 0) || kept_count + possible_count > max_tunnels;
}

}  // namespace

void apply_tunnel_limits(const ChangePlan& plan, const NetworkState& network, ChangeResults& results) {
  std::map<std::string, std::size_t> kept_counts;
  for (const auto& [name, tunnel] : network.tunnels) {
    kept_counts[name.head_end] += std::ranges::binary_search(plan.deletions, name) ? 0 : 1;
  }
  std::map<std::string, std::vector<std::size_t>> new_rows;
  for (const Submission& submission : plan.waves | std::views::join) {
    const TunnelRequest& request = plan.rows[submission.row_index].request;
    if (!submission.omits_partner && !network.tunnels.contains({request.head_end, request.name})) {
      new_rows[request.head_end].push_back(submission.row_index);
    }
  }
  std::set<TunnelName> competing;
  for (const auto& [head_end, row_indexes] : new_rows) {
    if (refuse_excess_rows(head_end, kept_counts[head_end], row_indexes, results)) {
      for (const std::size_t row_index : row_indexes) {
        competing.insert({head_end, plan.rows[row_index].request.name});
      }
    }
  }
  for (const Submission& submission : plan.waves | std::views::join) {
    const TunnelRequest& request = plan.rows[submission.row_index].request;
    if (competing.contains({request.head_end, request.name}) ||
        competing.contains({request.head_end, request.spec.constraints.diverse_from})) {
      results.uncertain_rows.insert(submission.row_index);
    }
  }
}

}  // namespace pomona
