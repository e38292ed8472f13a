// The data plane of `lab up --forwarding`. Each router has a forwarder, and a private Open vSwitch in a
// network namespace of its own. A veth pair joins the two switches of each link, and another each switch to
// the namespace of the hosts. No namespace has a name, so each ends with its processes, and takes its
// interfaces with it.
#pragma once

#include "testbed/lab/lab.h"

namespace pomona {

// In the directory of a router's switch.
inline constexpr const char* kBridgeSocketName = "bridge.mgmt";

// Throws, with what is missing, unless this process can start the switches of `topology`.
void require_switch_support(const Topology& topology);
// Throws if `lab` has switches, and `topology` would need other switches or veth pairs.
void require_same_wiring(const Lab& lab, const Topology& topology);

// Returns once every forwarder has programmed its bridge. Requires that the routers answer.
void start_switches(const Lab& lab);

// A router's name may be too long for an interface, so this uses its index in the topology.
std::string get_host_interface_name(std::size_t router_index);

std::filesystem::path get_switch_directory(const Lab& lab, const std::string& router);
std::filesystem::path get_hosts_directory(const Lab& lab);

// `directory` is one of those two. Runs a program there, where Open vSwitch's tools find only that instance.
// Throws with its output if it fails.
void run_switch_command(const std::filesystem::path& directory, std::vector<std::string> arguments);
// Returns a socket of the network namespace of `directory`. Throws if that has ended.
FileDescriptor open_namespace_socket(const std::filesystem::path& directory, int domain, int type,
                                     int protocol);

int find_interface_index(const FileDescriptor& socket, const std::string& name);

// While it exists, the creating thread runs before the switches. Routers then learn of a loss of signal as
// their packets stop.
class RealTimePriority {
 public:
  RealTimePriority();
  ~RealTimePriority();
  RealTimePriority(const RealTimePriority&) = delete;
  RealTimePriority& operator=(const RealTimePriority&) = delete;
};

// Makes each end of `link_indices` drop what it sends if `faults` has a cut there, and otherwise pass it.
void apply_cuts_to_switches(const Lab& lab, const FaultState& faults,
                            std::span<const std::size_t> link_indices);

}  // namespace pomona
