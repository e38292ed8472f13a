// Times the model of `apply --dry-run`, without routers: for a workload's tunnels on its empty network, and
// for changes to the network that results.
//
// Usage: dry_run_time WORKLOAD
#include <fmt/core.h>

#include <ctime>

#include "cli/tunnel/dry_run.h"
#include "formats/workload/workload.h"

namespace pomona {
namespace {

ReportedNetwork make_empty_network(const Topology& topology) {
  ReportedNetwork network;
  for (const TopologyLink& link : topology.links) {
    for (const std::string& router : {link.a, link.b}) {
      const LinkSettings settings = make_link_settings(link, router);
      network.links[router].push_back({.name = settings.name,
                                       .neighbor = settings.neighbor,
                                       .is_up = true,
                                       .capacity_mbps = settings.capacity_mbps,
                                       .reservable_mbps = settings.reservable_mbps,
                                       .srlgs = settings.srlgs,
                                       .admin_groups = settings.admin_groups,
                                       .metric = settings.metric,
                                       .delay = settings.delay});
    }
  }
  return network;
}

// Creates the tunnels one at a time, in the order of the workload.
ReportedNetwork fill_network(const ReportedNetwork& empty, std::span<const TunnelRequest> tunnels) {
  RequestModelOptions options;
  for (const TunnelRequest& tunnel : tunnels) {
    options.new_tunnels.push_back({tunnel.head_end, tunnel.name});
  }
  RequestModel model(empty, std::move(options));
  for (const TunnelRequest& tunnel : tunnels) {
    RouterRequest request{tunnel.head_end, PutTunnel{tunnel.name, tunnel.spec}};
    model.answer_requests(std::array{&request});
  }
  return {.links = model.read_links(), .tunnels = model.read_tunnels()};
}

void time_dry_run(std::string_view title, const ReportedNetwork& reported,
                  std::span<const TunnelRequest> rows, const ChangeOptions& options = {}) {
  NetworkState network{.links = reported.links};
  for (const auto& [router, links] : reported.links) {
    network.names.routers.insert(router);
    std::ranges::for_each(links, [&](const LinkView& link) { network.names.add_link_groups(link); });
  }
  for (const TunnelView& tunnel : reported.tunnels) {
    network.tunnels.emplace(TunnelName{tunnel.head_end, tunnel.name}, tunnel);
  }
  TunnelRequestTable table{.columns = list_all_tunnel_columns()};
  for (const TunnelRequest& row : rows) {
    table.rows.push_back({.request = row});
  }
  const ChangePlan plan = plan_changes(table, network, options).value();
  const std::clock_t start = std::clock();
  const ChangeResults results = predict_changes({plan, network, options}, reported, {}, {});
  fmt::print("{:<12} {:>6} rows {:>7.2f} s of CPU time {:>6} refused {:>6} down {:>6} uncertain\n", title,
             rows.size(), static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC,
             results.row_errors.size(), results.down_reasons.size(), results.uncertain_rows.size());
  std::fflush(stdout);
}

void time_workload(const Workload& workload) {
  const ReportedNetwork empty = make_empty_network(workload.topology);
  time_dry_run("create", empty, workload.tunnels);
  const ReportedNetwork full = fill_network(empty, workload.tunnels);
  std::vector<TunnelRequest> rows;
  ChangeOptions backup{.is_backup = true};
  for (const TunnelView& tunnel : full.tunnels) {
    rows.push_back({tunnel.name, tunnel.head_end, tunnel.spec});
    if (tunnel.is_up) {
      backup.paths[{tunnel.head_end, tunnel.name}] = tunnel.path;
    }
  }
  time_dry_run("restore", empty, rows, backup);
  for (TunnelRequest& row : rows) {
    row.spec.bandwidth_mbps += (row.spec.bandwidth_mbps / 10) + 1;
  }
  for (const std::size_t row_count : {std::size_t{1}, rows.size() / 40, rows.size()}) {
    time_dry_run("grow by 10%", full, std::span(rows).first(row_count));
  }
}

}  // namespace
}  // namespace pomona

int main(int argument_count, char** arguments) try {
  const auto workload = argument_count == 2 ? pomona::read_workload(arguments[1])
                                            : tl::unexpected(std::string("usage: dry_run_time WORKLOAD"));
  if (!workload) {
    fmt::print(stderr, "{}\n", workload.error());
    return 2;
  }
  pomona::time_workload(*workload);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
