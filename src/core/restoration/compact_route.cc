#include "core/restoration/compact_route.h"

#include <algorithm>

namespace pomona {
namespace {

// The values that a varint holds in one byte.
constexpr std::uint64_t kAbbreviationCount = 128;

bool matches_code(LinkId link, std::uint64_t code) {
  return to_integer(link) == code || to_integer(link) % kAbbreviationCount == code;
}

}  // namespace

void encode_compact_route(const Graph& graph, std::span<const EdgeIndex> edges, CompactRoute& route) {
  for (const EdgeIndex edge : edges) {
    const std::uint64_t id = to_integer(graph.get_details(edge).link);
    const auto match_count =
        std::ranges::count_if(graph.get_node(graph.get_edge(edge).from).out_links,
                              [&](LinkId sibling) { return matches_code(sibling, id % kAbbreviationCount); });
    route.Add(match_count == 1 ? id % kAbbreviationCount : id);
  }
}

EdgeList decode_compact_route(const Graph& graph, NodeIndex source, const CompactRoute& route) {
  if (source == kNoNode || std::cmp_greater(route.size(), kMaxHopCount)) {
    return {};
  }
  EdgeList edges;
  NodeIndex node = source;
  for (const std::uint64_t code : route) {
    const Node& router = graph.get_node(node);
    const auto match =
        std::ranges::find_if(router.out_links, [&](LinkId link) { return matches_code(link, code); });
    if (match == router.out_links.end()) {
      return {};
    }
    edges.push_back(router.out_edges[match - router.out_links.begin()]);
    node = graph.get_edge(edges.back()).to;
  }
  return edges;
}

}  // namespace pomona
