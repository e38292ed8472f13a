// Tunnels with their paths. Diversity relates tunnels to each other, so path searches go through the set.
#pragma once

#include "verify/checks/path_search.h"

namespace pomona::verify {

struct RoutedTunnel {
  std::string name;
  RouterIndex head_end = 0;
  RouterIndex tail_end = 0;
  Mbps bandwidth_mbps = 0;
  Priority priority = kLowestPriority;
  Constraints constraints;
  Path path;  // Empty while down.
  Path standby_path;
};

class TunnelSet {
 public:
  // Both arguments must outlive the set.
  TunnelSet(const NetworkGraph& graph, std::span<const RoutedTunnel> tunnels);

  [[nodiscard]] const Path& get_path(std::size_t index) const;
  void set_path(std::size_t index, Path path);

  // Returns the tunnels that this one must be diverse from. The relation binds both tunnels.
  [[nodiscard]] std::span<const std::size_t> get_partners(std::size_t index) const;

  // Returns the best path that meets all constraints of the tunnel, given the current paths of its partners.
  [[nodiscard]] std::optional<Path> find_path(std::size_t index, DirectionFilter is_usable) const;
  // Returns whether a path of the tunnel may use `direction`, given those paths.
  [[nodiscard]] bool is_diverse_from_partners(std::size_t index, DirectionIndex direction) const;
  // Returns what the two partners must not share.
  [[nodiscard]] Diversity get_required_diversity(std::size_t first, std::size_t second) const;

 private:
  const NetworkGraph& graph_;
  std::span<const RoutedTunnel> tunnels_;
  absl::flat_hash_map<std::size_t, Path> changed_paths_;
  absl::flat_hash_map<std::size_t, std::vector<std::size_t>> partners_;
};

}  // namespace pomona::verify
