// The two reports of `plan`: by failure, and by link.
#pragma once

#include "cli/planning/planning_input.h"

namespace pomona {

struct ReportOptions {
  std::size_t fullest_count = 10;
  std::string customer;

  [[nodiscard]] bool selects(const TunnelView& tunnel) const {
    return matches_customer(customer, tunnel.spec.customer);
  }
};

// Returns {"cuts"}, the worst first.
Json describe_failures(const PlanningInput& input, std::span<const Failure> failures,
                       const ReportOptions& options);
void print_one_failure(const Json& document);
void print_all_failures(const Json& document);

// Returns {"links", "without_route"}. The links that lack the most capacity come first.
Json describe_link_demands(const PlanningInput& input, std::span<const Failure> failures,
                           const ReportOptions& options);
void print_link_demands(const Json& document, const ReportOptions& options);

// In steps of 0.1, rounded down. `reservable_mbps` is positive.
inline double compute_percent(Mbps reserved_mbps, Mbps reservable_mbps) {
  const Mbps permille = 1000 * reserved_mbps / reservable_mbps;
  return static_cast<double>(permille) / 10;
}

}  // namespace pomona
