#include "prediction/failure_catalog.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

namespace pomona {

std::vector<EdgeIndex> list_failed_edges(const Graph& graph, const Failure& failure) {
  absl::flat_hash_set<LinkId> links;
  for (const std::string& link : failure.links) {
    links.insert(make_link_id(link));
  }
  std::vector<EdgeIndex> edges;
  for (EdgeIndex edge = 0; edge < graph.get_edges().size(); ++edge) {
    if (links.contains(graph.get_details(edge).link)) {
      edges.push_back(edge);
    }
  }
  return edges;
}

FailureCatalog::FailureCatalog(const ReportedNetwork& state) {
  for (const auto& [router, links] : state.links) {
    links_by_router_.try_emplace(router);
    for (const LinkView& link : links) {
      has_srlg_by_link_[link.name] |= !link.srlgs.empty();
      links_by_router_[router].insert(link.name);
      links_by_router_[link.neighbor].insert(link.name);
      for (const std::string& srlg : link.srlgs) {
        links_by_srlg_[srlg].insert(link.name);
      }
    }
  }
}

tl::expected<std::optional<Failure>, std::string> FailureCatalog::find_element(const std::string& name,
                                                                               bool has_routers) const {
  const std::size_t separator = name.find('/');
  const std::string kind = separator == std::string::npos ? "" : name.substr(0, separator);
  const std::string element = separator == std::string::npos ? name : name.substr(separator + 1);
  std::vector<Failure> matches;
  if ((kind.empty() || kind == "link") && has_srlg_by_link_.contains(element)) {
    matches.push_back({"link/" + element, {element}});
  }
  if ((kind.empty() || kind == "srlg") && links_by_srlg_.contains(element) &&
      (matches.empty() || matches.front().links != links_by_srlg_.at(element))) {
    matches.push_back({"srlg/" + element, links_by_srlg_.at(element)});
  }
  if ((kind.empty() ? has_routers : kind == "router") && links_by_router_.contains(element)) {
    matches.push_back({"router/" + element, links_by_router_.at(element), {element}});
  }
  if (matches.size() > 1) {
    return tl::unexpected(
        fmt::format("\"{}\" is ambiguous; expected {} or {}", name, matches[0].name, matches[1].name));
  }
  return matches.empty() ? std::nullopt : std::optional(matches.front());
}

// The kinds with the largest failures come first, so that parallel predictions end together.
std::vector<Failure> FailureCatalog::list_single_failures(FailureKinds kinds) const {
  std::vector<Failure> failures;
  if (kinds.has_srlgs) {
    for (const auto& [srlg, links] : links_by_srlg_) {
      failures.push_back({srlg, links});
    }
  }
  if (kinds.has_routers) {
    for (const auto& [router, links] : links_by_router_) {
      failures.push_back({"router/" + router, links, {router}});
    }
  }
  for (const auto& [link, has_srlg] : has_srlg_by_link_) {
    if (kinds.has_links || (kinds.has_srlgs && !has_srlg)) {
      failures.push_back({links_by_srlg_.contains(link) ? "link/" + link : link, {link}});
    }
  }
  return failures;
}

}  // namespace pomona
