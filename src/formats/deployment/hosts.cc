#include "formats/deployment/hosts.h"

#include <fmt/core.h>

#include <numeric>
#include <set>

#include "core/model/field_checks.h"
#include "formats/config/endpoint.h"
#include "formats/csv/csv_table.h"
#include "formats/files/files.h"
#include "formats/units/quantities.h"
#include "formats/workload/topology_index.h"

namespace pomona {
namespace {

using Assignment = std::vector<std::optional<std::size_t>>;  // The host of each router.

constexpr std::int64_t kMaxWeight = 1'000'000;

tl::expected<Host, std::string> parse_host_row(const std::vector<std::string>& cells) {
  const auto weight = parse_whole_number(cells[2].empty() ? "1" : cells[2]);
  if (!weight) {
    return tl::unexpected("weight " + weight.error());
  }
  const auto address = parse_host(cells[1]);
  const auto listen = cells[4].empty() ? cells[4] : parse_host(cells[4]);
  if (!address || !listen) {
    return tl::unexpected(address ? "listen: " + listen.error() : "address: " + address.error());
  }
  Host host{cells[0], *address, *weight, split_csv_list(cells[3]), *listen};
  for (const ErrorMessage& error :
       {find_name_error("host", host.name), find_range_error("weight", host.weight, 1, kMaxWeight)}) {
    if (error) {
      return tl::unexpected(*error);
    }
  }
  return host;
}

tl::expected<HostTable, std::string> convert_table(const CsvTable& table) {
  for (const SkippedCsvRow& row : table.skipped_rows) {
    if (parse_host_row(row.cells)) {
      return tl::unexpected(
          fmt::format("row {}: {} reads as a host, but is above the header; move the header to the top, or "
                      "remove the row",
                      row.number, row.excerpt));
    }
  }
  std::vector<Host> hosts;
  std::set<std::string> names;
  std::set<std::string> addresses;
  for (const CsvRow& row : table.rows) {
    auto host = parse_host_row(row.cells);
    if (host && !(names.insert(host->name).second && addresses.insert(host->address).second)) {
      host = tl::unexpected<std::string>("an earlier row has the same host or address");
    }
    if (!host) {
      return tl::unexpected(fmt::format("row {}: {}", row.number, host.error()));
    }
    hosts.push_back(std::move(*host));
  }
  if (hosts.empty()) {
    return tl::unexpected<std::string>("the table lists no host");
  }
  return HostTable{std::move(hosts), table.ignored_columns};
}

// Returns the hosts of the routers that a `members` list or `previous_hosts` determines.
tl::expected<Assignment, std::string> find_fixed_hosts(
    const Topology& topology, std::span<const Host> hosts,
    const std::map<std::string, std::string>& previous_hosts) {
  std::map<std::string, std::size_t> host_indices;
  std::map<std::string, std::size_t> member_hosts;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    host_indices.emplace(hosts[index].name, index);
    for (const std::string& member : hosts[index].members) {
      if (!member_hosts.emplace(member, index).second) {
        return tl::unexpected(fmt::format("the hosts file lists \"{:.80}\" twice", member));
      }
    }
  }
  Assignment assignment;
  auto unused_members = member_hosts;
  for (const TopologyRouter& router : topology.routers) {
    std::optional<std::size_t>& host = assignment.emplace_back();
    const auto previous = previous_hosts.find(router.name);
    if (previous != previous_hosts.end() && host_indices.contains(previous->second)) {
      host = host_indices.at(previous->second);
    }
    for (const std::string& member : {router.site, router.name}) {
      if (member_hosts.contains(member)) {
        host = member_hosts.at(member);
        unused_members.erase(member);
      }
    }
  }
  if (!unused_members.empty()) {
    return tl::unexpected(
        fmt::format("the hosts file lists \"{:.80}\", which is no router or site of the topology",
                    unused_members.begin()->first));
  }
  return assignment;
}

// Assigns routers to `host` until it has `quota`. Each step takes the router that adds the fewest links to
// unassigned routers beyond those that it makes local (greedy graph growing).
void grow_region(const NeighborLists& neighbors, std::size_t host, std::size_t quota,
                 Assignment& assignment) {
  // Whether the router is apart from the region, its cost, and its index.
  const auto compute_rank = [&](std::size_t router) {
    const auto count_links_to = [&](std::optional<std::size_t> target) {
      return std::ranges::count(neighbors[router], target,
                                [&](std::size_t neighbor) { return assignment[neighbor]; });
    };
    return std::tuple(count_links_to(host) == 0, count_links_to(std::nullopt) - count_links_to(host), router);
  };
  std::set<std::invoke_result_t<decltype(compute_rank), std::size_t>> candidates;
  for (std::size_t router = 0; router < assignment.size(); ++router) {
    if (!assignment[router]) {
      candidates.insert(compute_rank(router));
    }
  }
  for (std::size_t size = std::ranges::count(assignment, host); size < quota && !candidates.empty(); ++size) {
    const std::size_t router = std::get<2>(candidates.extract(candidates.begin()).value());
    for (const std::size_t neighbor : neighbors[router]) {
      candidates.erase(compute_rank(neighbor));
    }
    assignment[router] = host;
    for (const std::size_t neighbor : neighbors[router]) {
      if (!assignment[neighbor]) {
        candidates.insert(compute_rank(neighbor));
      }
    }
  }
}

}  // namespace

std::string get_bind_address(const Host& host) {
  if (!host.listen.empty()) {
    return host.listen;
  }
  if (is_loopback({.host = host.address})) {
    return host.address;
  }
  return host.address.find(':') == std::string::npos ? "0.0.0.0" : "::";
}

tl::expected<HostTable, std::string> parse_hosts(std::string_view text) {
  constexpr std::array kColumns{CsvColumn{"host", true, "name"}, CsvColumn{"address", true},
                                CsvColumn{"weight"}, CsvColumn{"routers", false, "router"},
                                CsvColumn{"listen", false, "bind"}};
  return parse_csv_table(text, kColumns).and_then(convert_table);
}

tl::expected<HostTable, std::string> read_hosts(const std::filesystem::path& path) {
  return parse_file(path, parse_hosts);
}

tl::expected<std::vector<std::size_t>, std::string> assign_hosts(
    const Topology& topology, std::span<const Host> hosts,
    const std::map<std::string, std::string>& previous_hosts) {
  return find_fixed_hosts(topology, hosts, previous_hosts).map([&](Assignment assignment) {
    const NeighborLists neighbors = list_neighbors(topology);
    auto remaining_weight = std::transform_reduce(hosts.begin(), hosts.end(), std::int64_t{0}, std::plus(),
                                                  std::mem_fn(&Host::weight));
    std::int64_t remaining_count = std::ssize(assignment);
    for (std::size_t host = 0; host < hosts.size(); ++host) {
      // Rounded up, so the last host takes all that remain.
      const std::int64_t quota =
          (remaining_count * hosts[host].weight + remaining_weight - 1) / remaining_weight;
      grow_region(neighbors, host, quota, assignment);
      remaining_count -= std::ranges::count(assignment, host);
      remaining_weight -= hosts[host].weight;
    }
    std::vector<std::size_t> host_indices(assignment.size());
    std::ranges::transform(assignment, host_indices.begin(), [](auto host) { return host.value(); });
    return host_indices;
  });
}

}  // namespace pomona
