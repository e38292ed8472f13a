#include "core/feedback/srlg_index.h"

#include <algorithm>

namespace pomona {

void SrlgIndex::prepare() {
  if (structure_version_ == graph_.get_structure_version()) {
    return;
  }
  structure_version_ = graph_.get_structure_version();
  std::vector<std::pair<GroupId, EdgeIndex>> members;
  for (const Node& node : graph_.get_nodes()) {
    for (const EdgeIndex edge : node.out_edges) {
      for (const GroupId srlg : graph_.get_srlgs(edge)) {
        members.emplace_back(srlg, edge);
      }
    }
  }
  std::ranges::sort(members);
  srlgs_.resize(members.size());
  edges_.resize(members.size());
  for (std::size_t index = 0; index < members.size(); ++index) {
    std::tie(srlgs_[index], edges_[index]) = members[index];
  }
}

std::span<const EdgeIndex> SrlgIndex::find_edges(GroupId srlg) {
  prepare();
  const auto range = std::ranges::equal_range(srlgs_, srlg);
  return std::span(edges_).subspan(static_cast<std::size_t>(range.begin() - srlgs_.begin()), range.size());
}

}  // namespace pomona
