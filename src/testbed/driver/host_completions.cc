#include "testbed/driver/host_completions.h"

namespace pomona {
namespace {

void add_completion(HostCompletions& hosts, const DriverOptions& options, const std::string& head_end,
                    Duration elapsed) {
  if (const auto host = options.router_hosts.find(head_end); host != options.router_hosts.end()) {
    HostCompletion& completion = hosts[host->second];
    ++completion.tunnel_count;
    completion.last = std::max(completion.last, elapsed);
  }
}

}  // namespace

HostCompletions find_request_completions(const verify::NetworkGraph& graph, const DriverOptions& options,
                                         std::span<const RequestSample> samples, UnixTime start) {
  HostCompletions hosts;
  for (const RequestSample& sample : samples) {
    if (!sample.error) {
      add_completion(hosts, options, graph.get_router_name(sample.head_end),
                     sample.sent + sample.latency - start);
    }
  }
  return hosts;
}

HostCompletions find_cut_completions(const verify::NetworkGraph& graph, const DriverOptions& options,
                                     const CutRecord& record) {
  HostCompletions hosts;
  for (std::size_t index = 0; index < record.tunnels.size(); ++index) {
    if (const std::optional<Duration> elapsed = record.outcomes[index].restore_time) {
      add_completion(hosts, options, graph.get_router_name(record.tunnels[index].head_end), *elapsed);
    }
  }
  return hosts;
}

}  // namespace pomona
