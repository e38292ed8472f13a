// What operators ask for: tunnels and drains. This is the only state that a router cannot recompute.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "core/model/enum_names.h"
#include "core/model/units.h"

namespace pomona {

struct ExplicitHop {
  std::string router;
  bool strict = true;  // A strict hop is a neighbor of the previous hop; a loose hop is reached by any path.

  bool operator==(const ExplicitHop&) const = default;
};

// What the paths of two tunnels do not share.
enum class Diversity : std::uint8_t {
  kLink,  // Links and SRLGs.
  kNode,  // Also transit routers.
};

constexpr auto get_enum_names(Diversity /*tag*/) {
  return std::to_array<std::string_view>({"link", "node"});
}

enum class Protection : std::uint8_t {
  kNone,
  kStandby,  // A second reserved path shares no link, SRLG or transit router with the active one.
};

constexpr auto get_enum_names(Protection /*tag*/) {
  return std::to_array<std::string_view>({"none", "standby"});
}

struct Constraints {
  std::optional<Duration> max_delay;
  std::optional<std::uint32_t> max_hops;
  std::vector<std::string> include_admin_groups;  // Every link has at least one of these groups.
  std::vector<std::string> exclude_admin_groups;
  std::vector<std::string> exclude_srlgs;
  std::vector<ExplicitHop> explicit_hops;  // Routers to visit in order. The tail-end is a final loose hop.
  std::string diverse_from;                // A tunnel of the same head-end, or empty.
  Diversity diversity = Diversity::kLink;  // The least diversity from that tunnel.

  bool operator==(const Constraints&) const = default;
};

struct TunnelSpec {
  std::string tail_end;
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  Constraints constraints;
  std::string description;
  std::vector<std::string> prefixes;  // The IPv4 destinations that the head-end sends into the tunnel.
  std::string customer;
  Protection protection = Protection::kNone;

  bool operator==(const TunnelSpec&) const = default;
};

// The fields of a TunnelSpec to replace. An inner nullopt removes that bound.
struct TunnelPatch {
  std::optional<std::string> tail_end;
  std::optional<Mbps> bandwidth_mbps;
  std::optional<Priority> priority;
  std::optional<std::optional<Duration>> max_delay;
  std::optional<std::optional<std::uint32_t>> max_hops;
  std::optional<std::vector<std::string>> include_admin_groups;
  std::optional<std::vector<std::string>> exclude_admin_groups;
  std::optional<std::vector<std::string>> exclude_srlgs;
  std::optional<std::vector<ExplicitHop>> explicit_hops;
  std::optional<std::string> diverse_from;
  std::optional<std::string> description;
  std::optional<std::vector<std::string>> prefixes;
  std::optional<std::string> customer;
  std::optional<Diversity> diversity;  // By default it returns to kLink if diverse_from is removed.
  std::optional<Protection> protection;
};

inline constexpr std::size_t kMaxDescriptionBytes = 1024;
inline constexpr std::size_t kMaxCustomerBytes = 256;
inline constexpr std::size_t kMaxConstraintListSize = 64;
inline constexpr std::size_t kMaxPrefixCount = 64;

TunnelSpec apply_patch(TunnelSpec spec, const TunnelPatch& patch);

// Whether `spec` differs from `saved` in a field that its path or its reservation depends on.
bool needs_new_lsp(TunnelSpec spec, const TunnelSpec& saved);

// Whether `filter` is empty, or equals `customer` in any case of its ASCII letters.
bool matches_customer(std::string_view filter, std::string_view customer);

// Returns a message that names the first invalid field of the tunnel `name` at `head_end`, or nullopt.
std::optional<std::string> find_spec_error(std::string_view head_end, std::string_view name,
                                           const TunnelSpec& spec);

enum class DrainKind : std::uint8_t { kLink, kRouter, kSrlg };

constexpr auto get_enum_names(DrainKind /*tag*/) {
  return std::to_array<std::string_view>({"link", "router", "srlg"});
}

// Each drain is saved by itself, so overlapping drains clear independently.
struct Drain {
  DrainKind kind = DrainKind::kLink;
  std::string name;

  auto operator<=>(const Drain&) const = default;
};

}  // namespace pomona
