// A network as a file describes it: routers and the full-duplex links between them (docs/workloads.md).
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "core/model/settings.h"

namespace pomona {

struct TopologyRouter {
  std::string name;
  std::string site;  // Empty if unknown.
  std::optional<double> latitude;
  std::optional<double> longitude;

  bool operator==(const TopologyRouter&) const = default;
};

// The values that the sending end of a link configures.
struct LinkDirection {
  Mbps capacity_mbps = 0;
  Mbps reservable_mbps = 0;
  std::uint32_t metric = 10;
  Duration delay{};
  std::vector<std::string> admin_groups;

  bool operator==(const LinkDirection&) const = default;
};

// The values are those from a to b. Read a direction with get_link_direction.
struct TopologyLink {
  std::string name;
  std::string a;
  std::string b;
  Mbps capacity_mbps = 0;
  Mbps reservable_mbps = 0;
  std::uint32_t metric = 10;
  Duration delay{};  // One way.
  std::vector<std::string> srlgs;
  std::vector<std::string> admin_groups;
  std::optional<LinkDirection> b_to_a;  // Set only if the directions differ.
  LinkTimers timers;

  bool operator==(const TopologyLink&) const = default;
};

struct Topology {
  std::string name;
  std::vector<TopologyRouter> routers;
  std::vector<TopologyLink> links;

  bool operator==(const Topology&) const = default;
};

inline constexpr std::size_t kMaxTopologyRouters = 100'000;
inline constexpr std::size_t kMaxTopologyLinks = 1'000'000;
inline constexpr std::size_t kMaxTopologyValues = 20'000'000;  // Of its JSON.

std::optional<std::string> find_topology_size_error(std::size_t router_count, std::size_t link_count);

// Returns the direction of `link` that leaves the router `from`.
LinkDirection get_link_direction(const TopologyLink& link, std::string_view from);
void set_link_directions(TopologyLink& link, const LinkDirection& a_to_b, const LinkDirection& b_to_a);

// Returns `link` as its end `router` sees it.
LinkSettings make_link_settings(const TopologyLink& link, const std::string& router);

// Returns a message if a coordinate of `router` is outside the range of degrees.
std::optional<std::string> find_position_error(const TopologyRouter& router);

// Returns a message that names the first invalid router or link, or nullopt.
std::optional<std::string> find_topology_error(const Topology& topology);

// Parses and validates the text of topology.json, and fills in the defaults.
tl::expected<Topology, std::string> parse_topology(std::string_view text);

// `path` is a topology file, which may be gzip-compressed, or a workload directory.
tl::expected<Topology, std::string> read_topology(const std::filesystem::path& path);

// Returns the text of topology.json, with every default written out.
std::string format_topology(const Topology& topology);

}  // namespace pomona
