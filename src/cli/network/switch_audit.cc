#include "cli/network/switch_audit.h"

#include <fmt/core.h>

namespace pomona {
namespace {

// A forwarder need not report on its switch, but then acknowledges each boot's table.
bool has_forwarder(const StatusView& status) {
  const auto count = status.counters.find("forwarder_acknowledgments");
  return status.switch_error || (count != status.counters.end() && count->second > 0);
}

}  // namespace

std::vector<verify::Violation> list_unverified_switches(const std::map<std::string, StatusView>& statuses) {
  std::vector<verify::Violation> violations;
  for (const auto& [router, status] : statuses) {
    if (!status.switch_error.value_or("").empty()) {
      violations.push_back({std::string(verify::kForwarding),
                            fmt::format("the switch of {} is unverified: {}", router, *status.switch_error)});
    }
  }
  return violations;
}

std::vector<verify::Violation> list_missing_forwarders(const std::map<std::string, StatusView>& statuses,
                                                       const ReportedNetwork& network) {
  if (std::ranges::none_of(statuses,
                           [](const auto& entry) { return entry.second.switch_error.has_value(); })) {
    return {};
  }
  std::map<std::string_view, const TunnelView*> tunnels_by_link;
  for (const TunnelView& tunnel : network.tunnels) {
    if (!tunnel.spec.prefixes.empty()) {
      for (const auto* path : {&tunnel.path, &tunnel.standby_path}) {
        for (const std::string& link : *path) {
          tunnels_by_link.emplace(link, &tunnel);
        }
      }
    }
  }
  std::vector<verify::Violation> violations;
  for (const auto& [router, links] : network.links) {
    const auto link = std::ranges::find_if(
        links, [&](const LinkView& own_link) { return tunnels_by_link.contains(own_link.name); });
    if (const auto status = statuses.find(router);
        link != links.end() && status != statuses.end() && !has_forwarder(status->second)) {
      const TunnelView& tunnel = *tunnels_by_link.at(link->name);
      violations.push_back({std::string(verify::kForwarding),
                            fmt::format("{} has no forwarder, so it drops the packets of {}/{}", router,
                                        tunnel.head_end, tunnel.name)});
    }
  }
  return violations;
}

}  // namespace pomona
