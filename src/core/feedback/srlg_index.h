// The link directions of each SRLG. It is rebuilt on the first use after the graph's structure changed, which
// a cut or a repair does not do.
//
// Besides the configured SRLGs there is an implicit one for each site, with the links that leave it. A site
// is two or more routers that links of negligible delay join, and it can fail as a whole.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "core/database/graph.h"

namespace pomona {

using SrlgList = absl::InlinedVector<GroupId, 8>;

class SrlgIndex {
 public:
  explicit SrlgIndex(const Graph& graph) : graph_(graph) {}

  // Returns whether they were out of date.
  bool update_members();

  // Includes edges that are not usable. The result stays valid until the graph changes.
  [[nodiscard]] std::span<const EdgeIndex> find_edges(GroupId srlg);
  // The SRLGs of the sites that `edge` leaves or enters.
  [[nodiscard]] SrlgList list_site_srlgs(EdgeIndex edge);
  // The same, and the configured SRLGs of `edge`.
  [[nodiscard]] SrlgList list_srlgs(EdgeIndex edge);
  // Whether `srlg` is that of the site of `node`.
  [[nodiscard]] bool encloses(GroupId srlg, NodeIndex node);

 private:
  static constexpr GroupId kNoSite{};

  void update_sites();

  const Graph& graph_;
  std::vector<GroupId> sites_;    // By node.
  std::vector<GroupId> srlgs_;    // Sorted, with one entry for each member.
  std::vector<EdgeIndex> edges_;  // Parallel to srlgs_.
  std::uint64_t structure_version_ = 0;
  std::uint64_t sites_version_ = 0;  // The sites cost far less than the members, and are updated apart.
};

}  // namespace pomona
