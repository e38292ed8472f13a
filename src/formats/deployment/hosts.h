// The machines of a network, as a hosts file lists them, and the choice of a machine for each router.
#pragma once

#include <map>
#include <span>

#include "formats/workload/topology.h"

namespace pomona {

struct Host {
  std::string name;
  std::string address;               // An IP address or a DNS name that every other host can reach.
  std::int64_t weight = 1;           // Hosts get routers in proportion to their weights.
  std::vector<std::string> members;  // Routers or sites that must run on this host.
  std::string listen;  // The address that its routers bind. Empty for the default of get_bind_address.

  bool operator==(const Host&) const = default;
};

// A DNS name can resolve to a loopback address on its own host, and a NAT address is on no interface. So the
// default is the wildcard address, unless `host.address` is a loopback address.
std::string get_bind_address(const Host& host);

struct HostTable {
  std::vector<Host> hosts;
  std::vector<std::string> ignored_columns;
};

// Parses a CSV table with the columns host and address, and optionally weight, routers and listen.
tl::expected<HostTable, std::string> parse_hosts(std::string_view text);
tl::expected<HostTable, std::string> read_hosts(const std::filesystem::path& path);

// Returns an index into `hosts` for each router. A router stays on the host that `previous_hosts` names for
// it, unless another lists it as a member. The others join their neighbors, so that few links cross the real
// network, whose delay adds to the emulated one.
tl::expected<std::vector<std::size_t>, std::string> assign_hosts(
    const Topology& topology, std::span<const Host> hosts,
    const std::map<std::string, std::string>& previous_hosts = {});

}  // namespace pomona
