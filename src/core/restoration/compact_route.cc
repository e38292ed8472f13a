#include "core/restoration/compact_route.h"

#include <algorithm>

namespace pomona {
namespace {

// The values that a varint holds in one byte.
constexpr std::uint64_t kAbbreviationCount = 128;

std::uint64_t get_link_id(const Graph& graph, EdgeIndex edge) {
  return to_integer(graph.get_details(edge).link);
}

bool matches_code(const Graph& graph, EdgeIndex edge, std::uint64_t code) {
  const std::uint64_t id = get_link_id(graph, edge);
  return id == code || id % kAbbreviationCount == code;
}

}  // namespace

void encode_compact_route(const Graph& graph, std::span<const EdgeIndex> edges, CompactRoute& route) {
  for (const EdgeIndex edge : edges) {
    const std::uint64_t id = get_link_id(graph, edge);
    const auto match_count = std::ranges::count_if(
        graph.get_node(graph.get_edge(edge).from).out_edges,
        [&](EdgeIndex sibling) { return matches_code(graph, sibling, id % kAbbreviationCount); });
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
    const auto& out_edges = graph.get_node(node).out_edges;
    const auto match =
        std::ranges::find_if(out_edges, [&](EdgeIndex edge) { return matches_code(graph, edge, code); });
    if (match == out_edges.end()) {
      return {};
    }
    edges.push_back(*match);
    node = graph.get_edge(*match).to;
  }
  return edges;
}

}  // namespace pomona
