// A workload: a topology, the tunnels requested before time 0, and timed events (docs/workloads.md).
#pragma once

#include "formats/workload/topology.h"
#include "formats/workload/topology_index.h"
#include "formats/workload/tunnel_requests.h"
#include "formats/workload/workload_events.h"

namespace pomona {

struct Workload {
  Topology topology;
  std::vector<TunnelRequest> tunnels;
  std::vector<WorkloadEvent> events;  // Sorted by time.
  std::vector<std::string> warnings;  // What the reader ignored, to be shown to the user.

  bool operator==(const Workload&) const = default;
};

// Returns a message if `action` names a router, link or SRLG that the topology lacks, or nullopt.
std::optional<std::string> find_reference_error(const WorkloadAction& action, const Topology& topology,
                                                const TopologyIndex& index);

// Reads and validates the three files of a workload directory. An error names the file and the line.
tl::expected<Workload, std::string> read_workload(const std::filesystem::path& directory);

// Adds the tunnels of the table `path` to a workload that has its topology. An error names the file and the
// row.
tl::expected<void, std::string> add_workload_tunnels(Workload& workload, const std::filesystem::path& path);

// Creates `directory` and writes the three files, gzip-compressed if `is_compressed`.
tl::expected<void, std::string> write_workload(const Workload& workload,
                                               const std::filesystem::path& directory, bool is_compressed);

}  // namespace pomona
