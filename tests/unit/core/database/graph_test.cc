#include "core/database/graph.h"

#include <gmock/gmock.h>

#include "core/database/routes.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::UnorderedElementsAre;

AdvertisedLink make_link(const std::string& name, const std::string& neighbor, std::uint32_t metric = 10) {
  return {.settings = {.name = name,
                       .neighbor = neighbor,
                       .capacity_mbps = 1000,
                       .reservable_mbps = 900,
                       .metric = metric},
          .adjacency_id = 1};
}

class GraphTest : public testing::Test {
 protected:
  GraphTest() {
    graph.set_router("a", links);
    graph.set_router("b", std::vector{make_link("ab", "a")});
    edge = graph.find_edge(graph.find_node(make_router_id("a")), make_link_id("ab"));
    reverse = graph.get_edge(edge).reverse;
    graph.take_changes();
  }

  GraphChanges apply_links() {
    graph.set_router("a", links);
    return graph.take_changes();
  }

  Graph graph;
  std::vector<AdvertisedLink> links{make_link("ab", "b")};
  EdgeIndex edge = kNoEdge;
  EdgeIndex reverse = kNoEdge;
};

TEST_F(GraphTest, SrlgsOfEitherEndApplyToBothDirections) {
  const GroupId duct = make_group_id("duct");
  const GroupId bridge = make_group_id("bridge");
  links[0].settings.srlgs = {"duct"};
  EXPECT_TRUE(apply_links().has_attribute_change);
  AdvertisedLink far_link = make_link("ab", "a");
  far_link.settings.srlgs = {"bridge"};
  const NodeIndex far_node = graph.set_router("b", std::vector{far_link});
  EXPECT_THAT(graph.get_srlgs(edge), UnorderedElementsAre(duct, bridge));
  EXPECT_THAT(graph.get_srlgs(reverse), UnorderedElementsAre(duct, bridge));
  EXPECT_THAT(graph.find_srlg_edges(duct), ElementsAre(edge, reverse));

  links[0].settings.srlgs.clear();
  apply_links();
  EXPECT_THAT(graph.get_srlgs(edge), ElementsAre(bridge));
  EXPECT_THAT(graph.find_srlg_edges(duct), ElementsAre());

  graph.remove_router(far_node);
  EXPECT_THAT(graph.get_srlgs(edge), ElementsAre());
  EXPECT_THAT(graph.find_srlg_edges(bridge), ElementsAre());
}

TEST_F(GraphTest, LinkIsUsableOnlyWithSameAdjacencyIdAtBothEnds) {
  const std::uint64_t structure_version = graph.get_structure_version();
  links[0].adjacency_id = 2;
  EXPECT_THAT(apply_links().lost_edges, UnorderedElementsAre(edge, reverse));
  links[0].adjacency_id = 1;
  EXPECT_THAT(apply_links().gained_edges, UnorderedElementsAre(edge, reverse));
  EXPECT_EQ(graph.get_structure_version(), structure_version);
}

TEST_F(GraphTest, NewSrlgOfADownLinkChangesTheStructure) {
  links[0].adjacency_id = 0;
  apply_links();
  const std::uint64_t structure_version = graph.get_structure_version();
  links[0].settings.srlgs = {"conduit"};
  apply_links();
  EXPECT_NE(graph.get_structure_version(), structure_version);
}

TEST_F(GraphTest, DrainOfEitherEndMarksBothDirections) {
  links[0].is_drained = true;
  EXPECT_TRUE(apply_links().has_set_drain);
  EXPECT_TRUE(graph.get_edge(reverse).is_drained);
  links[0].is_drained = false;
  EXPECT_TRUE(apply_links().has_cleared_drain);
  EXPECT_FALSE(graph.get_edge(reverse).is_drained);
}

TEST_F(GraphTest, ReportsGroupChangeAndKeepsIndexesWhenLinksAreReordered) {
  links[0].settings.srlgs = {"s1", "s2"};
  links[0].settings.admin_groups = {"g"};
  EXPECT_TRUE(apply_links().has_attribute_change);
  links.insert(links.begin(), make_link("ac", "c"));
  EXPECT_FALSE(apply_links().has_attribute_change);
  EXPECT_EQ(graph.get_link_name(edge), "ab");
  EXPECT_TRUE(
      std::ranges::equal(graph.get_srlgs(edge), std::array{make_group_id("s1"), make_group_id("s2")}));
  EXPECT_TRUE(std::ranges::equal(graph.get_admin_groups(edge), std::array{make_group_id("g")}));
}

TEST_F(GraphTest, RemovedIndexIsReusedOnlyAfterChangesAreTaken) {
  graph.set_router("a", {});
  graph.set_router("a", std::vector{make_link("ac", "c")});
  EXPECT_EQ(graph.get_details(edge).link, make_link_id("ab"));
  EXPECT_THAT(graph.take_changes().lost_edges, UnorderedElementsAre(edge, reverse));
  EXPECT_THAT(apply_links().gained_edges, UnorderedElementsAre(edge, reverse));
  EXPECT_EQ(graph.find_node(make_router_id("c")), kNoNode);
}

TEST_F(GraphTest, EdgeRefOutlastsEveryChangeButTheRemovalOfItsEdge) {
  const EdgeRef reference = graph.make_edge_ref(edge);
  links[0].adjacency_id = 0;
  links[0].settings.metric = 20;
  apply_links();
  EXPECT_EQ(graph.resolve_edge(reference), edge);

  links.clear();
  apply_links();
  EXPECT_EQ(graph.resolve_edge(reference), kNoEdge);
  EXPECT_EQ(graph.resolve_edge(graph.make_edge_ref(edge)), kNoEdge);

  links = {make_link("ac", "c")};
  apply_links();
  ASSERT_EQ(graph.get_link_name(edge), "ac");
  EXPECT_EQ(graph.resolve_edge(reference), kNoEdge);
  EXPECT_EQ(graph.resolve_edge(graph.make_edge_ref(edge)), edge);
  EXPECT_EQ(graph.resolve_edge(graph.make_edge_ref(kNoEdge)), kNoEdge);
}

TEST_F(GraphTest, StructuralChangeAffectsOnlyTheEdgesOfItsLink) {
  const auto is_changed_by = [&](EdgeIndex changed_edge, const auto& change_links) {
    const std::uint64_t version = graph.get_structure_version();
    change_links();
    apply_links();
    return !graph.is_unchanged_since(std::array{changed_edge}, version);
  };
  EXPECT_FALSE(is_changed_by(edge, [&] { links.push_back(make_link("ac", "c")); }));
  EXPECT_FALSE(is_changed_by(edge, [&] { links[1].settings.metric = 20; }));
  EXPECT_FALSE(is_changed_by(edge, [&] { links.pop_back(); }));
  EXPECT_FALSE(is_changed_by(edge, [&] { links[0].adjacency_id = 0; }));
  EXPECT_TRUE(is_changed_by(edge, [&] { links[0].settings.metric = 20; }));
  EXPECT_TRUE(is_changed_by(edge, [&] { links[0].settings.delay = Duration(5); }));
  EXPECT_TRUE(is_changed_by(edge, [&] { links[0].settings.admin_groups = {"g"}; }));
  EXPECT_TRUE(is_changed_by(reverse, [&] { links[0].settings.srlgs = {"duct"}; }));
  EXPECT_TRUE(is_changed_by(edge, [&] { links.clear(); }));
}

TEST_F(GraphTest, ReportsFreedBandwidthAndFallingLoad) {
  graph.set_bandwidth(edge, {.unreserved_mbps = {100, 100, 100, 100, 100, 100, 100, 100}, .load_mbps = 300});
  EXPECT_FALSE(graph.take_changes().has_bandwidth_increase);
  EXPECT_EQ(graph.get_edge(edge).free_mbps, 100);
  EXPECT_EQ(graph.get_edge(edge).congestion_offset_mbps, 950 - 300 - 900);
  graph.set_bandwidth(edge, {.unreserved_mbps = {101, 101, 101, 101, 101, 101, 101, 101}, .load_mbps = 0});
  EXPECT_TRUE(graph.get_changes().has_bandwidth_increase);
  EXPECT_THAT(graph.get_changes().relieved_edges, ElementsAre(edge));
}

TEST_F(GraphTest, ReportsNewlyPreemptibleBandwidthAsAnIncrease) {
  graph.set_bandwidth(edge, {.unreserved_mbps = {900, 900, 900, 900, 900, 900, 900, 100}});
  EXPECT_TRUE(graph.take_changes().has_bandwidth_increase);
}

TEST(RoutesTest, ListsEveryEqualCostFirstHopOfReachableRouters) {
  Graph graph;
  const NodeIndex source = graph.set_router("a", std::vector{make_link("ab", "b"), make_link("ac", "c", 15),
                                                             make_link("ad", "d", 21), make_link("ae", "e")});
  graph.set_router("b", std::vector{make_link("ab", "a"), make_link("bd", "d")});
  graph.set_router("c", std::vector{make_link("ac", "a"), make_link("cd", "d", 5)});
  graph.set_router("d", std::vector{make_link("ad", "a"), make_link("bd", "b"), make_link("cd", "c")});
  const std::vector<RouteView> routes = compute_routes(graph, source);
  ASSERT_EQ(routes.size(), 3);
  EXPECT_EQ(routes[2].destination, "d");
  EXPECT_EQ(routes[2].metric, 20);
  EXPECT_THAT(routes[2].next_hops, ElementsAre(Field(&NextHop::link, "ab"), Field(&NextHop::link, "ac")));
}

}  // namespace
}  // namespace pomona
