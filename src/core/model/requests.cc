#include "core/model/requests.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <set>

#include "core/model/field_checks.h"
#include "core/model/ipv4_prefix.h"

namespace pomona {
namespace {

template <typename Value>
void replace_if_given(Value& field, const std::optional<Value>& replacement) {
  if (replacement) {
    field = *replacement;
  }
}

ErrorMessage find_explicit_hop_error(std::string_view head_end, const TunnelSpec& spec) {
  std::vector<std::string> routers;
  std::set<std::string_view> visited{head_end};
  for (const ExplicitHop& hop : spec.constraints.explicit_hops) {
    if (visited.contains(spec.tail_end) || !visited.insert(hop.router).second) {
      return fmt::format("explicit_hops visits \"{:.80}\" twice or after the tail-end", hop.router);
    }
    routers.push_back(hop.router);
  }
  return find_list_error("explicit_hops", routers, kMaxConstraintListSize);
}

ErrorMessage find_prefix_error(const std::vector<std::string>& prefixes) {
  if (prefixes.size() > kMaxPrefixCount) {
    return fmt::format("prefixes has {} entries; the limit is {}", prefixes.size(), kMaxPrefixCount);
  }
  for (const std::string& text : prefixes) {
    if (const auto prefix = parse_ipv4_prefix(text); !prefix) {
      return "prefixes: " + prefix.error();
    }
  }
  return std::nullopt;
}

}  // namespace

TunnelSpec apply_patch(TunnelSpec spec, const TunnelPatch& patch) {
  replace_if_given(spec.tail_end, patch.tail_end);
  replace_if_given(spec.bandwidth_mbps, patch.bandwidth_mbps);
  replace_if_given(spec.priority, patch.priority);
  replace_if_given(spec.constraints.max_delay, patch.max_delay);
  replace_if_given(spec.constraints.max_hops, patch.max_hops);
  replace_if_given(spec.constraints.include_admin_groups, patch.include_admin_groups);
  replace_if_given(spec.constraints.exclude_admin_groups, patch.exclude_admin_groups);
  replace_if_given(spec.constraints.exclude_srlgs, patch.exclude_srlgs);
  replace_if_given(spec.constraints.explicit_hops, patch.explicit_hops);
  replace_if_given(spec.constraints.diverse_from, patch.diverse_from);
  if (spec.constraints.diverse_from.empty()) {
    spec.constraints.diversity = Diversity::kLink;
  }
  replace_if_given(spec.constraints.diversity, patch.diversity);
  replace_if_given(spec.protection, patch.protection);
  replace_if_given(spec.description, patch.description);
  replace_if_given(spec.prefixes, patch.prefixes);
  replace_if_given(spec.customer, patch.customer);
  return spec;
}

bool needs_new_lsp(TunnelSpec spec, const TunnelSpec& saved) {
  spec.description = saved.description;
  spec.prefixes = saved.prefixes;
  spec.customer = saved.customer;
  return spec != saved;
}

bool matches_customer(std::string_view filter, std::string_view customer) {
  const auto fold_case = [](unsigned char byte) { return std::tolower(byte); };
  return filter.empty() || std::ranges::equal(filter, customer, {}, fold_case, fold_case);
}

std::optional<std::string> find_spec_error(std::string_view head_end, std::string_view name,
                                           const TunnelSpec& spec) {
  const Constraints& constraints = spec.constraints;
  if (spec.tail_end == head_end) {
    return fmt::format("tail_end \"{}\" is the head-end itself", head_end);
  }
  if (!name.empty() && constraints.diverse_from == name) {
    return fmt::format("diverse_from \"{:.80}\" is the tunnel itself", name);
  }
  if (constraints.diversity == Diversity::kNode && constraints.diverse_from.empty()) {
    return "diversity \"node\" requires diverse_from";
  }
  constexpr Duration kMaxDelayBound = std::chrono::hours(1);
  for (const ErrorMessage& error : {
           find_name_error("name", name),
           find_name_error("tail_end", spec.tail_end),
           find_range_error("bandwidth_mbps", spec.bandwidth_mbps, 1, kMaxMbps),
           find_range_error("priority", spec.priority, 0, kLowestPriority),
           find_range_error("max_delay_us", constraints.max_delay.value_or(Duration{}).count(), 0,
                            kMaxDelayBound.count()),
           find_range_error("max_hops", constraints.max_hops.value_or(1), 1, kMaxHopCount),
           find_range_error("description length in bytes", std::ssize(spec.description), 0,
                            kMaxDescriptionBytes),
           find_range_error("customer length in bytes", std::ssize(spec.customer), 0, kMaxCustomerBytes),
           find_list_error("include_admin_groups", constraints.include_admin_groups, kMaxConstraintListSize),
           find_list_error("exclude_admin_groups", constraints.exclude_admin_groups, kMaxConstraintListSize),
           find_list_error("exclude_srlgs", constraints.exclude_srlgs, kMaxConstraintListSize),
           find_explicit_hop_error(head_end, spec),
           find_prefix_error(spec.prefixes),
       }) {
    if (error) {
      return error;
    }
  }
  return constraints.diverse_from.empty() ? std::nullopt
                                          : find_name_error("diverse_from", constraints.diverse_from);
}

}  // namespace pomona
