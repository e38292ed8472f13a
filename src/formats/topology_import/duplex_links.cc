#include "formats/topology_import/duplex_links.h"

#include <fmt/core.h>

#include <functional>

namespace pomona {
namespace {

// The indices of the edges by their source and target.
using EdgesByEnds = std::map<std::pair<std::string, std::string>, std::vector<std::size_t>>;

// A direction takes what it lacks from the other, except that its reservable bandwidth follows its capacity.
void fill_missing_values(LinkValues& values, const LinkValues& other) {
  if (!values.capacity_mbps && !values.reservable_mbps) {
    values.reservable_mbps = other.reservable_mbps;
  }
  for (const auto member :
       {&LinkValues::capacity_mbps, &LinkValues::metric, &LinkValues::delay_us, &LinkValues::length_km}) {
    values.*member = values.*member ? values.*member : other.*member;
  }
}

void merge_reverse_edge(SourceLink& link, SourceLink reverse, Assumptions& assumptions) {
  for (const auto& [edge, other] : {std::pair(&reverse, &link), std::pair(&link, &reverse)}) {
    const LinkValues stated_values = edge->values;
    fill_missing_values(edge->values, other->values);
    if (edge->values != stated_values) {
      assumptions.add_case("Directions take the values that they lack from their reverse", edge->location);
    }
  }
  if (link.name.empty()) {
    link.name = reverse.name;
  } else if (!reverse.name.empty() && reverse.name != link.name) {
    assumptions.add_case("Directions with different names become one link with the first name",
                         fmt::format("{} and {}", link.location, reverse.location));
  }
  if (reverse.values != link.values || reverse.admin_groups != link.admin_groups) {
    link.b_to_a = {reverse.values, std::move(reverse.admin_groups)};
  }
  if (!std::ranges::is_permutation(link.srlgs, reverse.srlgs)) {
    assumptions.add_case("Directions with different SRLGs become one link with the SRLGs of both",
                         fmt::format("{} and {}", link.location, reverse.location));
  }
  for (std::string& srlg : reverse.srlgs) {
    if (std::ranges::count(link.srlgs, srlg) == 0) {
      link.srlgs.push_back(std::move(srlg));
    }
  }
}

class DirectionMatcher {
 public:
  explicit DirectionMatcher(std::span<const SourceLink> edges) : edges_(edges), reverses_(edges.size()) {
    for (std::size_t index = 0; index < edges.size(); ++index) {
      unpaired_[{edges[index].a, edges[index].b}].push_back(index);
    }
  }

  // Pairs each unpaired edge with the first unpaired reverse edge that matches.
  // `guesses` gets the pairs that had an alternative.
  void pair_edges(const std::function<bool(const SourceLink&, const SourceLink&)>& is_match,
                  Assumptions* guesses = nullptr) {
    for (std::size_t index = 0; index < edges_.size(); ++index) {
      const SourceLink& edge = edges_[index];
      std::vector<std::size_t>& siblings = unpaired_[{edge.a, edge.b}];
      std::vector<std::size_t>& candidates = unpaired_[{edge.b, edge.a}];
      const auto reverse =
          reverses_[index] ? candidates.end() : std::ranges::find_if(candidates, [&](std::size_t other) {
            return is_match(edge, edges_[other]);
          });
      if (reverse == candidates.end()) {
        continue;
      }
      if (guesses != nullptr && siblings.size() + candidates.size() > 2) {
        guesses->add_case("Parallel edges without a common name are paired in the order of the file",
                          edge.location);
      }
      reverses_[index] = *reverse;
      reverses_[*reverse] = index;
      candidates.erase(reverse);
      std::erase(siblings, index);
    }
  }

  [[nodiscard]] std::optional<std::size_t> get_reverse(std::size_t index) const { return reverses_[index]; }

 private:
  std::span<const SourceLink> edges_;
  EdgesByEnds unpaired_;
  std::vector<std::optional<std::size_t>> reverses_;
};

}  // namespace

tl::expected<void, std::string> check_link_counts(std::span<const SourceLink> edges,
                                                  std::size_t edges_per_link) {
  std::map<std::string, std::size_t> edge_counts;
  for (const SourceLink& edge : edges) {
    for (const std::string& router : {edge.a, edge.b}) {
      if (++edge_counts[router] > edges_per_link * kMaxLinkCount) {
        return tl::unexpected(
            fmt::format("{}: {} has more than {} links", edge.location, router, kMaxLinkCount));
      }
    }
  }
  return {};
}

tl::expected<std::vector<SourceLink>, std::string> join_repeated_columns(std::vector<SourceLink> edges,
                                                                         bool are_directions,
                                                                         Assumptions& assumptions) {
  std::vector<SourceLink> links;
  for (SourceLink& edge : edges) {
    if (!edge.is_reverse_of_previous) {
      links.push_back(std::move(edge));
      continue;
    }
    SourceLink& link = links.back();
    merge_reverse_edge(link, std::move(edge), assumptions);
    if (link.b_to_a && !are_directions) {
      return tl::unexpected(
          fmt::format("{}: two columns with one title have different values; pass --reverse-columns if the "
                      "second is for the "
                      "direction from {} to {}, or else remove one",
                      link.location, link.b, link.a));
    }
    if (link.b_to_a) {
      assumptions.add_case("Repeated columns give each direction its own values", link.location);
    }
  }
  return links;
}

tl::expected<void, std::string> check_table_rows(std::span<const SourceLink> rows,
                                                 const ImportOptions& options, Assumptions& assumptions) {
  EdgesByEnds earlier_rows;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const SourceLink& row = rows[index];
    if (const auto& reverses = earlier_rows[{row.b, row.a}]; !options.is_directed && !reverses.empty()) {
      return tl::unexpected(
          fmt::format("{} is the reverse of {}; pass --directed if the two are one link, or --undirected if "
                      "they are parallel links",
                      row.location, rows[reverses.front()].location));
    }
    if (options.is_directed == true && row.b_to_a) {
      return tl::unexpected(
          fmt::format("{} has the values of both directions, so --directed does not apply", row.location));
    }
    std::vector<std::size_t>& parallels = earlier_rows[{row.a, row.b}];
    for (const std::size_t parallel : parallels) {
      const SourceLink& earlier = rows[parallel];
      const bool is_equal = row.values == earlier.values && row.srlgs == earlier.srlgs &&
                            row.admin_groups == earlier.admin_groups && row.b_to_a == earlier.b_to_a;
      if (row.name != earlier.name || !is_equal) {
        continue;
      }
      if (!options.is_directed) {
        return tl::unexpected(
            fmt::format("{} repeats {}; remove it, or if they are parallel links, give them different names "
                        "or pass --undirected",
                        row.location, earlier.location));
      }
      assumptions.add_case("Rows that repeat an earlier row are parallel links", row.location);
      break;
    }
    parallels.push_back(index);
  }
  return {};
}

std::vector<SourceLink> join_directions(std::vector<SourceLink> edges, Assumptions& assumptions) {
  DirectionMatcher matcher(edges);
  // Different names do not separate two directions, since they may be those of interfaces.
  matcher.pair_edges([](const SourceLink& edge, const SourceLink& reverse) {
    return !edge.name.empty() && edge.name == reverse.name;
  });
  matcher.pair_edges([](const SourceLink& edge, const SourceLink& reverse) {
    return edge.srlgs == reverse.srlgs && edge.values == reverse.values;
  });
  matcher.pair_edges([](const SourceLink& edge, const SourceLink& reverse) {
    return !edge.srlgs.empty() && edge.srlgs == reverse.srlgs;
  });
  matcher.pair_edges([](const SourceLink& /*edge*/, const SourceLink& /*reverse*/) { return true; },
                     &assumptions);
  std::vector<SourceLink> links;
  for (std::size_t index = 0; index < edges.size(); ++index) {
    const std::optional<std::size_t> reverse = matcher.get_reverse(index);
    if (!reverse) {
      assumptions.add_case("Directed edges without a reverse edge become full-duplex links",
                           edges[index].location);
      links.push_back(std::move(edges[index]));
    } else if (*reverse > index) {
      merge_reverse_edge(links.emplace_back(std::move(edges[index])), std::move(edges[*reverse]),
                         assumptions);
    }
  }
  return links;
}

}  // namespace pomona
