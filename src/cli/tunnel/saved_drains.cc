#include "cli/tunnel/saved_drains.h"

namespace pomona {
namespace {

// The routers that have saved each drain.
using DrainHolders = std::map<Drain, std::set<std::string>>;

// A router reports that a link is drained, but not by which drain. A link that no other drain explains is the
// renamed one. If an SRLG's drain hides that, each drained link between the holders of `drain` may be.
std::set<Drain> list_equivalent_drains(const Drain& drain, const std::vector<LinkView>& links,
                                       const DrainHolders& holders) {
  if (drain.kind != DrainKind::kLink || std::ranges::count(links, drain.name, &LinkView::name) > 0) {
    return {drain};
  }
  const auto is_srlg_drained = [&](const std::string& srlg) {
    return holders.contains({DrainKind::kSrlg, srlg});
  };
  const std::set<std::string>& ends = holders.at(drain);
  std::set<Drain> certain;
  std::set<Drain> possible{drain};  // The link may also have been removed for a while.
  for (const LinkView& link : links) {
    if (!link.is_drained || holders.contains({DrainKind::kLink, link.name}) ||
        (ends.size() > 1 && !ends.contains(link.neighbor))) {
      continue;
    }
    if (std::ranges::none_of(link.srlgs, is_srlg_drained)) {
      certain.insert({DrainKind::kLink, link.name});
    } else if (ends.contains(link.neighbor)) {
      possible.insert({DrainKind::kLink, link.name});
    }
  }
  return certain.empty() ? possible : certain;
}

}  // namespace

std::vector<RouterDrain> read_router_drains(Application& application, const LinksByRouter& links,
                                            RouterErrors& unanswered) {
  DrainHolders holders;
  for (const auto& [router, drains] :
       query_routers(application, list_answering_routers(links), make_drains_call(), unanswered)) {
    for (const Drain& drain : drains) {
      holders[drain].insert(router);
    }
  }
  std::vector<RouterDrain> drains;
  for (const auto& [drain, routers] : holders) {
    for (const std::string& router : routers) {
      drains.push_back({router, drain,
                        links.contains(router) ? list_equivalent_drains(drain, links.at(router), holders)
                                               : std::set{drain}});
    }
  }
  return drains;
}

}  // namespace pomona
