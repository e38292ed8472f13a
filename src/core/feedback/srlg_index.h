// The link directions of each SRLG.
//
// Besides the configured SRLGs, which the graph indexes as records arrive, there is an implicit one for each
// site, with the links that leave it. A site is two or more routers that links of negligible delay join, and
// it can fail as a whole. Each site is found on its first use after the graph's structure changed, so no call
// costs more than the size of a site.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "core/database/graph.h"

namespace pomona {

using SrlgList = absl::InlinedVector<GroupId, 8>;

class SrlgIndex {
 public:
  explicit SrlgIndex(const Graph& graph) : graph_(graph) {}

  // In ascending order, with edges that are not usable. The result stays valid until the graph changes.
  [[nodiscard]] std::span<const EdgeIndex> find_edges(GroupId srlg);
  // The SRLGs of the sites that `edge` leaves or enters.
  [[nodiscard]] SrlgList list_site_srlgs(EdgeIndex edge);
  // The same, and the configured SRLGs of `edge`.
  [[nodiscard]] SrlgList list_srlgs(EdgeIndex edge);
  // Empty unless `srlg` is that of a site.
  [[nodiscard]] std::vector<NodeIndex> list_site_members(GroupId srlg);
  // Whether `srlg` is that of the site of `node`.
  [[nodiscard]] bool encloses(GroupId srlg, NodeIndex node) { return find_site(node) == srlg; }
  // A router without a site shares it only with itself.
  [[nodiscard]] bool share_site(NodeIndex first, NodeIndex second) {
    return first == second || (find_site(first) != kNoSite && find_site(first) == find_site(second));
  }

 private:
  static constexpr GroupId kNoSite{};

  struct Site {
    std::vector<NodeIndex> members;
    std::vector<EdgeIndex> edges;
  };

  // Returns nullptr unless `srlg` is that of a site.
  [[nodiscard]] const Site* find_site_of_srlg(GroupId srlg);
  [[nodiscard]] GroupId find_site(NodeIndex node);
  void add_site(NodeIndex start);

  const Graph& graph_;
  std::optional<std::uint64_t> structure_version_;  // Of the graph that the sites describe.
  std::vector<bool> is_visited_;                    // By node: whether its entry of `sites_` is valid.
  std::vector<GroupId> sites_;                      // By node.
  absl::flat_hash_map<GroupId, Site> sites_by_srlg_;
};

}  // namespace pomona
