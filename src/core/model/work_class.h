#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace pomona {

// The classes of a router's work, from the most urgent one.
enum class WorkClass : std::uint8_t {
  kLiveness,     // Leases, keepalives and evidence.
  kRepair,       // Failure notifications and segment repairs.
  kRestoration,  // New LSPs for tunnels that are down.
  kRequest,      // Clients' writes, their signaling, and the request log.
  kFlooding,     // Records, routes and the indexes of the graph.
  kMove,         // Reoptimization, drains and congestion relief.
  kPlanning,     // Inventories and SRLG plans.
};

constexpr auto get_enum_names(WorkClass /*tag*/) {
  return std::to_array<std::string_view>(
      {"liveness", "repair", "restoration", "request", "flooding", "move", "planning"});
}

inline constexpr std::size_t kWorkClassCount = get_enum_names(WorkClass{}).size();

constexpr std::size_t get_class_index(WorkClass work_class) {
  return static_cast<std::size_t>(work_class);
}

}  // namespace pomona
