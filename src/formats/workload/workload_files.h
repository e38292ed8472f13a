// Locates the files of a workload directory.
#pragma once

#include <fmt/core.h>

#include "formats/files/files.h"

namespace pomona {

inline constexpr std::string_view kTopologyFileName = "topology.json";
inline constexpr std::string_view kTunnelsFileName = "tunnels.csv";
inline constexpr std::string_view kEventsFileName = "events.jsonl";

// Returns the path of `name` or of `name`.gz. Exactly one of them must exist.
tl::expected<std::filesystem::path, std::string> find_workload_file(const std::filesystem::path& directory,
                                                                    std::string_view name);

}  // namespace pomona
