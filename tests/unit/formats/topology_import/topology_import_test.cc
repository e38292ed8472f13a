#include "formats/topology_import/topology_import.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr std::string_view kGraphml = R"(<?xml version="1.0"?>
<graphml xmlns="http://graphml.graphdrawing.org/xmlns">
  <key id="k0" for="node" attr.name="label"/>
  <key id="k1" for="edge" attr.name="label"/>
  <key id="k2" for="node" attr.name="Latitude"><default>0</default></key>
  <key id="k3" for="node" attr.name="Longitude"/>
  <key id="k4" for="edge" attr.name="LinkSpeedRaw"/>
  <key id="k5" for="node" attr.name="id"/>
  <graph edgedefault="undirected">
    <node id="n0"><data key="k0">Old Town</data><data key="k3">0</data><data key="k5">7</data></node>
    <node id="n1"><data key="k0">Port</data><data key="k3">1.000</data></node>
    <node id="n2"><data key="k0">Port</data></node>
    <edge source="n0" target="n1"><data key="k4">2500000000.0</data><data key="k1">blue</data></edge>
    <edge source="n1" target="n0"/>
    <edge source="n1" target="n2"/>
    <edge source="n2" target="n2"/>
  </graph>
</graphml>)";

constexpr std::string_view kGml = R"(# A comment
Creator "a test"
graph [
  label "two [cités]"
  node [ id 1 label "R&amp;D" graphics [ label "ignored" x 1.5 ] ]
  node [ id 2 label "None" hyperedge 1 ]
  edge [ source 1 target 2 capacity_mbps 4.0e4 delay_ms 1.250 srlgs "x" srlgs "y" ]
])";

constexpr std::string_view kRepetita = R"(NODES 3
label x y
a 0.0 0.0
b,+c 9.5 45.5
d 0.0 0.0

EDGES 4
label src dest weight bw delay
e0 0 1 20 2766233 12
e1 1 2 30 1000000 3
e2 1 0 20 2766233 12
e3 2 1 40 1000000 3
)";

ImportedNetwork import_text(std::string_view text, const ImportOptions& options = {}) {
  auto network = import_topology(text, options);
  EXPECT_TRUE(network) << network.error();
  return std::move(network).value();
}

std::string get_error(std::string_view text, const ImportOptions& options = {}) {
  const auto network = import_topology(text, options);
  return network ? "no error" : network.error();
}

auto has_name(const std::string& name) {
  return Field(&TopologyRouter::name, name);
}

TEST(TopologyImport, ReadsGraphmlAndNamesItsAssumptions) {
  const ImportedNetwork network = import_text(kGraphml, {.format = ImportFormat::kGraphml});
  EXPECT_THAT(network.topology.routers,
              ElementsAre(has_name("Old-Town"), has_name("Port"), has_name("Port-2")));
  const std::vector<TopologyLink>& links = network.topology.links;
  ASSERT_THAT(links, SizeIs(3));
  EXPECT_EQ(links[0].capacity_mbps, 2500);
  EXPECT_EQ(links[0].delay, 708us);  // One degree of the equator is 111.2 km.
  EXPECT_EQ(links[0].metric, 17);
  EXPECT_EQ(links[0].srlgs, links[1].srlgs);
  EXPECT_NE(links[0].srlgs, links[2].srlgs);
  for (const char* text :
       {"get 10G, the value of --default-capacity (2: ", "get 708 us, the median of the others (1: ",
        "to itself are left out (1: Port-2)", "\"Old Town\" to Old-Town", "\"Port\" to Port-2"}) {
    EXPECT_THAT(network.assumptions, Contains(HasSubstr(text)));
  }
}

TEST(TopologyImport, ReadsGml) {
  const Topology topology = import_text(kGml, {.format = ImportFormat::kGml}).topology;
  EXPECT_EQ(topology.name, "two [cités]");
  EXPECT_THAT(topology.routers, ElementsAre(has_name("R-D"), has_name("junction-2")));
  ASSERT_THAT(topology.links, SizeIs(1));
  EXPECT_EQ(topology.links[0].capacity_mbps, 40'000);
  EXPECT_EQ(topology.links[0].delay, 1250us);
  EXPECT_THAT(topology.links[0].srlgs, ElementsAre("x", "y"));
}

TEST(TopologyImport, RefusesEveryTruncatedFile) {
  for (const auto& [text, format] :
       {std::pair(kGraphml, ImportFormat::kGraphml), std::pair(kGml, ImportFormat::kGml),
        std::pair(kRepetita, ImportFormat::kRepetita)}) {
    for (std::size_t size = 0; size + 1 < text.size(); ++size) {
      EXPECT_FALSE(import_topology(text.substr(0, size), {.format = format})) << text.substr(0, size);
    }
  }
}

TEST(TopologyImport, NamesTheLocationOfAGmlError) {
  const ImportOptions options{.format = ImportFormat::kGml};
  EXPECT_THAT(get_error("graph [\nnode [ id 1 lat 4,5 ] ]", options), HasSubstr("line 2"));
  EXPECT_THAT(get_error("graph [ node [ id 1 ] edge [ source 1 target 9 ] ]", options),
              HasSubstr("edge 1: target \"9\" is not a node"));
  EXPECT_THAT(get_error("graph [ node [ id 1 ] node [ id 1 ] ]", options), HasSubstr("node 2: the ID"));
  EXPECT_THAT(get_error("graph [ node [ id 1 ] ]\ngraph [ ]", options), HasSubstr("line 2"));
}

TEST(TopologyImport, JoinsTheDirectionsOfARepetitaGraph) {
  const ImportedNetwork network = import_text(kRepetita, {.format = ImportFormat::kRepetita});
  EXPECT_EQ(network.topology.routers[0].latitude, std::nullopt);
  EXPECT_EQ(network.topology.routers[1].latitude, 45.5);
  ASSERT_THAT(network.topology.links, SizeIs(2));
  EXPECT_EQ(network.topology.links[0].capacity_mbps, 2766);
  EXPECT_EQ(network.topology.links[0].delay, 12us);
  EXPECT_EQ(network.topology.links[1].metric, 40);
  EXPECT_THAT(network.assumptions, Contains(HasSubstr("directions differ")));
  EXPECT_THAT(network.assumptions, Contains(HasSubstr("--delay-unit ms")));
  EXPECT_EQ(
      import_text(kRepetita, {.format = ImportFormat::kRepetita, .delay_unit = "ms"}).topology.links[0].delay,
      12ms);
}

TEST(TopologyImport, TurnsDemandsIntoTunnels) {
  ImportedNetwork network = import_text(kRepetita, {.format = ImportFormat::kRepetita});
  ASSERT_TRUE(import_demands("DEMANDS 3\nlabel src dest bw\nd0 0 1 300\nd1 0 2 0\nd2 2 0 7000\n", network));
  EXPECT_THAT(network.tunnels, ElementsAre(TunnelRequest{"t000000", "a", {"b-c", 1}},
                                           TunnelRequest{"t000001", "d", {"a", 7}}));
  EXPECT_THAT(network.assumptions, Contains(HasSubstr("Demands of 0 are left out (1: line 4)")));
  EXPECT_THAT(import_demands("DEMANDS 1\nlabel src dest bw\nd0 0 3 1\n", network).error(),
              HasSubstr("line 3"));
}

TEST(TopologyImport, AssumesNothingAboutACompleteTable) {
  const ImportedNetwork network = import_text(
      "\xEF\xBB\xBFLinks\r\n\r\nLink;From;To;Capacity;Reservable (Gbps);Metric;Delay (ms);SRLG;Admin "
      "groups\r\n"
      "l1; x ;y;100 Gbit/s;92,5;7;2,9;c1, c2;gold\r\n;;\r\n");
  EXPECT_THAT(network.assumptions, IsEmpty());
  EXPECT_THAT(network.topology.links,
              ElementsAre(TopologyLink{"l1", "x", "y", 100'000, 92'500, 7, 2900us, {"c1", "c2"}, {"gold"}}));
}

TEST(TopologyImport, ReadsNoBreakSpacesAsSpaces) {
  const Topology topology = import_text("a,b,capacity_mbps\nx,y,400\u00a0000\ny\u00a0,z,1\n").topology;
  EXPECT_THAT(topology.routers, SizeIs(3));
  EXPECT_EQ(topology.links[0].capacity_mbps, 400'000);
}

TEST(TopologyImport, ReadsLinkIdAndIgpMetricColumns) {
  const Topology topology = import_text("Link ID,A End,Z End,IGP Metric\ncore-7,x,y,31\n").topology;
  EXPECT_EQ(topology.links[0].name, "core-7");
  EXPECT_EQ(topology.links[0].metric, 31);
}

TEST(TopologyImport, RefusesAnAmbiguousTableUntilAnOptionDecides) {
  constexpr std::string_view kNoUnit = "a,b,capacity\nx,y,100\n";
  EXPECT_THAT(get_error(kNoUnit), HasSubstr("row 2: capacity \"100\" has no unit; pass --capacity-unit"));
  EXPECT_EQ(import_text(kNoUnit, {.capacity_unit = "G"}).topology.links[0].capacity_mbps, 100'000);

  constexpr std::string_view kSeparator = "a;b;delay_us\nx;y;2.900\n";
  EXPECT_THAT(get_error(kSeparator), HasSubstr("--decimal-mark"));
  EXPECT_EQ(import_text(kSeparator, {.decimal_mark = ','}).topology.links[0].delay, 2900us);
  EXPECT_EQ(import_text(kSeparator, {.decimal_mark = '.'}).topology.links[0].delay, 3us);

  constexpr std::string_view kBothDirections = "a,b\nx,y\ny,x\n";
  EXPECT_THAT(get_error(kBothDirections), HasSubstr("--directed"));
  EXPECT_THAT(import_text(kBothDirections, {.is_directed = true}).topology.links, SizeIs(1));
  EXPECT_THAT(import_text(kBothDirections, {.is_directed = false}).topology.links, SizeIs(2));
}

TEST(TopologyImport, NamesTheRowOfAnInvalidValue) {
  EXPECT_THAT(get_error("a,b\nx,y\nX,z\n"), HasSubstr("row 3: \"X\" and the earlier \"x\""));
  EXPECT_THAT(get_error("a,b,capacity\nx,y,10 GB\n"),
              HasSubstr("row 2: capacity \"10 GB\" has the unknown unit"));
  EXPECT_THAT(get_error("a,b,metric\nx,y,0\n"), HasSubstr("row 2: link \"x_y\": metric"));
  EXPECT_THAT(get_error("a,b,delay_us,delay_ms\nx,y,5,5\n"), HasSubstr("row 2: delay_ms \"5\" contradicts"));
}

TEST(TopologyImport, FindsTheFormatByExtension) {
  EXPECT_EQ(find_import_format("maps/Net.GraphML.gz"), ImportFormat::kGraphml);
  EXPECT_EQ(find_import_format("links.xlsx"), std::nullopt);
}

}  // namespace
}  // namespace pomona
