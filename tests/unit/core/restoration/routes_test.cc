#include <gmock/gmock.h>

#include "core/datagram/datagram_forwarder.h"
#include "core/restoration/compact_route.h"
#include "core/restoration/srlg_planning.h"
#include "core/restoration/ted_transit_router.h"

namespace pomona {
namespace {

using testing::ElementsAre;

// Router b of a - b = c. Three links of 1000 Mbit/s join b and c: "cut" in a conduit, "near" and "far".
class RoutesTest : public testing::Test {
 protected:
  RoutesTest() {
    const auto make_link = [](const std::string& name, const std::string& neighbor) {
      return LinkSettings{.name = name,
                          .neighbor = neighbor,
                          .capacity_mbps = name == "ab" ? 10'000 : 1000,
                          .reservable_mbps = name == "ab" ? 10'000 : 1000,
                          .metric = name == "far" ? 13U : 10U,
                          .delay = Duration(name == "near" ? 500 : 100),
                          .srlgs = {name == "cut" ? "conduit" : name}};
    };
    settings.links = {make_link("ab", "a"), make_link("cut", "c"), make_link("near", "c"),
                      make_link("far", "c")};
    set_router("b", settings.links);
    set_router("a", {make_link("ab", "b")});
    set_router("c", {make_link("cut", "b"), make_link("near", "b"), make_link("far", "b")});
    ledger.configure(settings.links);
  }

  void set_router(const std::string& name, const std::vector<LinkSettings>& links) {
    std::vector<AdvertisedLink> advertised;
    advertised.reserve(links.size());
    for (const LinkSettings& link : links) {
      advertised.push_back({link, 1});
    }
    graph.set_router(name, advertised);
  }

  // Returns the link of b's detour, or "none".
  std::string find_detour(Mbps bandwidth_mbps, const ResolvedConstraints& constraints) {
    PathMessage path{.head_end = make_router_id("a"),
                     .tail_end = make_router_id("c"),
                     .bandwidth_mbps = bandwidth_mbps,
                     .hop_index = 1,
                     .explicit_route = blocked_route,
                     .constraints = std::make_shared<ResolvedConstraints>(constraints)};
    return detours.route_detour(path)
               ? ted.get_link_names(ted.resolve_route(path.head_end, path.explicit_route)).back()
               : "none";
  }

  const Route blocked_route{make_link_id("ab"), make_link_id("cut")};
  RouterSettings settings{.name = "b"};
  Context context;
  Graph graph;
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase ted{context, settings, graph, ledger, datagrams};
  TedTransitRouter detours{ted};
};

TEST_F(RoutesTest, DetourSearchesOfOneSliceAreBounded) {
  ASSERT_NE(find_detour(0, {}), "none");
  int detour_count = 1;
  while (detour_count < 100'000 && find_detour(0, {}) != "none") {
    ++detour_count;
  }
  EXPECT_GT(detour_count, 1000);
  EXPECT_LT(detour_count, 100'000);
  context.budget.begin_slice();
  EXPECT_NE(find_detour(0, {}), "none");
}

TEST_F(RoutesTest, CompactRouteTakesOneByteForALink) {
  const EdgeList edges = ted.resolve_route(make_router_id("a"), blocked_route);
  CompactRoute route;
  encode_compact_route(graph, edges, route);

  EXPECT_THAT(route, ElementsAre(testing::Lt(128), testing::Lt(128)));
  EXPECT_EQ(decode_compact_route(graph, graph.find_node(make_router_id("a")), route), edges);
  EXPECT_THAT(decode_compact_route(graph, graph.find_node(make_router_id("c")), route), testing::IsEmpty());
  EXPECT_THAT(decode_compact_route(graph, kNoNode, route), testing::IsEmpty());
}

TEST_F(RoutesTest, CompactRouteDistinguishesMoreLinksThanOneByteHolds) {
  std::vector<LinkSettings> links(200);
  for (std::size_t index = 0; index < links.size(); ++index) {
    links[index] = {.name = "parallel" + std::to_string(index), .neighbor = "c"};
  }
  set_router("b", links);

  for (const EdgeIndex edge : graph.get_node(ted.get_own_node()).out_edges) {
    CompactRoute route;
    encode_compact_route(graph, EdgeList{edge}, route);
    EXPECT_THAT(decode_compact_route(graph, ted.get_own_node(), route), ElementsAre(edge));
  }
}

TEST_F(RoutesTest, DetourTakesTheBestOtherLink) {
  EXPECT_EQ(find_detour(100, {}), "near");
}

TEST_F(RoutesTest, DetourObeysWhatRemainsOfTheConstraints) {
  EXPECT_EQ(find_detour(100, {.max_delay = Duration(599)}), "far");
  EXPECT_EQ(find_detour(100, {.exclude_srlgs = {make_group_id("near")}}), "far");
  EXPECT_EQ(find_detour(100, {.max_hops = 1}), "none");
  EXPECT_EQ(find_detour(1001, {}), "none");
}

}  // namespace
}  // namespace pomona
