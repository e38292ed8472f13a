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

TEST(TopologyImport, ReadsAGraphmlValueAcrossCommentsAndCdata) {
  const Topology topology = import_text(R"(<graphml xmlns:y="y">
    <key id="s" for="edge" attr.name="srlgs"><default>canal <!-- c --> road</default></key>
    <key id="c" for="edge" attr.name="capacity_mbps"/>
    <graph edgedefault="undirected">
      <node id="n0"><data key="g"> <y:NodeLabel>no<!-- c -->rth</y:NodeLabel> </data></node><node id="n1"/>
      <edge source="n0" target="n1">
        <data key="s">river <!-- c --> rail<!-- c --> <![CDATA[duct]]> <?p i?>pole</data>
        <data key="c">10<!-- c -->00</data>
      </edge>
      <edge source="n0" target="n1"/>
    </graph></graphml>)",
                                        {.format = ImportFormat::kGraphml})
                                .topology;
  EXPECT_THAT(topology.routers, ElementsAre(has_name("north"), has_name("n1")));
  EXPECT_THAT(topology.links.at(0).srlgs, testing::UnorderedElementsAre("river", "rail", "duct", "pole"));
  EXPECT_EQ(topology.links.at(0).capacity_mbps, 1000);
  EXPECT_THAT(topology.links.at(1).srlgs, testing::UnorderedElementsAre("canal", "road"));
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
  EXPECT_EQ(network.topology.links[0].b_to_a, std::nullopt);
  EXPECT_EQ(network.topology.links[1].metric, 30);
  EXPECT_EQ(network.topology.links[1].b_to_a.value().metric, 40);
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

std::vector<std::vector<std::string>> import_srlgs(std::string_view text, const ImportOptions& options = {}) {
  std::vector<std::vector<std::string>> srlgs;
  for (const TopologyLink& link : import_text(text, options).topology.links) {
    srlgs.push_back(link.srlgs);
  }
  return srlgs;
}

TEST(TopologyImport, KeepsTheValuesOfEachDirection) {
  const TopologyLink link =
      import_text(
          "from,to,capacity,metric,delay_us,admin_groups\nhub,remote,80M,10,7\nremote,hub,20M,500,,uplink\n",
          {.is_directed = true})
          .topology.links.at(0);
  EXPECT_EQ(get_link_direction(link, "hub"), (LinkDirection{80, 80, 10, 7us, {}}));
  EXPECT_EQ(get_link_direction(link, "remote"), (LinkDirection{20, 20, 500, 7us, {"uplink"}}));
}

TEST(TopologyImport, AsksWhetherASpaceSeparatesSrlgs) {
  constexpr std::string_view kNumbered = "from,to,conduit\nx,y,Duct 1\ny,z,Duct 2\n";
  EXPECT_THAT(get_error(kNumbered), HasSubstr("row 2: \"Duct 1\" is ambiguous; pass --group-spaces"));
  EXPECT_THAT(get_error("from,to,conduit\nx,y,I80 West\ny,z,I80 East\n"), HasSubstr("is ambiguous"));
  EXPECT_THAT(import_srlgs(kNumbered, {.spaces_separate_groups = false}),
              ElementsAre(ElementsAre("Duct-1"), ElementsAre("Duct-2")));
  EXPECT_THAT(import_srlgs(kNumbered, {.spaces_separate_groups = true}),
              ElementsAre(ElementsAre("Duct", "1"), ElementsAre("Duct", "2")));
  EXPECT_THAT(
      import_srlgs("from,to,srlgs\nw,x,c1 c2\nx,y,c2 c3;north\ny,z,north river\n"),
      ElementsAre(ElementsAre("c1", "c2"), ElementsAre("c2", "c3", "north"), ElementsAre("north", "river")));
}

TEST(TopologyImport, RefusesTwoSpellingsOfAnSrlg) {
  EXPECT_THAT(get_error("from,to,srlg\nx,y,I80-west\ny,z,i80-West\n"),
              HasSubstr("row 3: \"i80-West\" and the earlier \"I80-west\" may be one SRLG or two"));
}

TEST(TopologyImport, RefusesTwoSpellingsOfANumber) {
  EXPECT_THAT(get_error("from,to,srlg\nx,y,17\ny,z,17.0\n"), HasSubstr("may be one SRLG or two"));
  EXPECT_THAT(get_error("from,to,srlg\nx,y,017\ny,z,17\n"), HasSubstr("may be one SRLG or two"));
  EXPECT_EQ(import_text("from,to,srlg\nw,x,17.1\nx,y,17.10\ny,z,170\n").topology.links.size(), 3);
}

TEST(TopologyImport, ListsDirectionsWhoseSrlgsDiffer) {
  EXPECT_THAT(import_text("name,from,to,srlg\np0,x,y,c1\np0,y,x,c2\n", {.is_directed = true}).assumptions,
              testing::Contains(HasSubstr("Directions with different SRLGs")));
}

TEST(TopologyImport, RefusesALabelThatIsNotMeantAsANewName) {
  EXPECT_THAT(get_error("from,to\nx,y\ny.,z\n"), HasSubstr("may be one router or two"));
  EXPECT_THAT(get_error("from,to\nx,?\n"), HasSubstr("row 2: the router \"?\" has no letter or digit"));
  EXPECT_THAT(get_error("from,to,srlg\nx,y,#REF!\n"), HasSubstr("row 2: \"#REF!\" is an error value"));
}

TEST(TopologyImport, ReadsGigabitEthernetAsACapacity) {
  EXPECT_EQ(import_text("from,to,speed\nx,y,10 GigE\n").topology.links.at(0).capacity_mbps, 10'000);
}

TEST(TopologyImport, ReadsAPlaceholderAsAMissingValue) {
  const ImportedNetwork network = import_text("from,to,srlg,capacity\nx,y,TBD,N/A\ny,z,TBD,100GE\n");
  EXPECT_THAT(network.topology.links, testing::Each(Field(&TopologyLink::srlgs, IsEmpty())));
  EXPECT_EQ(network.topology.links.at(1).capacity_mbps, 100'000);
  EXPECT_THAT(network.assumptions, Contains("\"TBD\" is read as a missing value (2: row 2, row 3)"));
  EXPECT_THAT(network.assumptions, Contains(HasSubstr("--default-capacity (1: x_y)")));
}

TEST(TopologyImport, TakesNoDataRowForTheHeader) {
  constexpr std::string_view kTable = "near,far,cost,capacity_mbps\nA,B,5,400\nB,C,7,400\nC,A,9,100\n";
  EXPECT_THAT(get_error(kTable), HasSubstr("row 1 is \"near, far, cost, capacity_mbps\""));
  EXPECT_THAT(get_error("near,far\nA,B\nB,C\n"), HasSubstr("pass --column"));
  EXPECT_THAT(get_error("A,B,10G\nB,C,10G\n"), HasSubstr("no header row"));
  const auto has_capacity = [](Mbps value) { return Field(&TopologyLink::capacity_mbps, value); };
  EXPECT_THAT(import_text(kTable, {.column_titles = {{"a", "near"}, {"b", "Far"}}}).topology.links,
              ElementsAre(has_capacity(400), has_capacity(400), has_capacity(100)));
  EXPECT_THAT(get_error("from,to\nx,y\n", {.column_titles = {{"metric", "weight"}}}),
              HasSubstr("no column \"weight\""));
}

TEST(TopologyImport, DoublesNoLinkSilently) {
  constexpr std::string_view kOneReverseMissing = "from,to\nx,y\ny,x\ny,z\n";
  EXPECT_THAT(get_error(kOneReverseMissing), HasSubstr("row 3 is the reverse of row 2; pass --directed"));
  EXPECT_THAT(import_text(kOneReverseMissing, {.is_directed = true}).topology.links, SizeIs(2));
  constexpr std::string_view kRepeated = "from,to\nx,y\ny,z\nx,y\n";
  EXPECT_THAT(get_error(kRepeated), HasSubstr("row 4 repeats row 2"));
  EXPECT_THAT(import_text(kRepeated, {.is_directed = false}).assumptions,
              Contains(HasSubstr("repeat an earlier row")));
  EXPECT_THAT(import_text("from,to,name\nx,y,l1\nx,y,l2\n").topology.links, SizeIs(2));
}

TEST(TopologyImport, PairsParallelCircuitsByTheirIdOrSrlgs) {
  EXPECT_THAT(import_srlgs("Circuit ID,from,to,srlg\nl1,x,y,c1\nl2,x,y,c2\nl2,y,x,c3\nl3,y,x,c5\nl1,y,x,c4\n",
                           {.is_directed = true}),
              ElementsAre(ElementsAre("c1", "c4"), ElementsAre("c2", "c3"), ElementsAre("c5")));
  EXPECT_THAT(import_srlgs("from,to,srlg\nx,y,c1\nx,y,c2\ny,x,c2\ny,x,c1\n", {.is_directed = true}),
              ElementsAre(ElementsAre("c1"), ElementsAre("c2")));
}

ImportedNetwork import_gml_edge(const std::string& attributes, ImportOptions options = {}) {
  options.format = ImportFormat::kGml;
  return import_text(
      R"(graph [ node [ id 0 label "K&ouml;ln" Country "DE" ] node [ id 1 ] edge [ source 0 target 1 )" +
          attributes + " ] ]",
      options);
}

TEST(TopologyImport, ReadsTheNamesOfColumnsAsAttributesAndListsTheOthers) {
  const ImportedNetwork network =
      import_gml_edge(R"(link_id "circuit-1" conduits "river" weight 250 bw 40 dist 900 extra [ x 1 ])");
  EXPECT_EQ(network.topology.routers[0].name, "Koln");
  EXPECT_EQ(network.topology.links.at(0).name, "circuit-1");
  EXPECT_THAT(network.topology.links[0].srlgs, ElementsAre("river"));
  EXPECT_THAT(network.assumptions,
              Contains(R"(These edge attributes are ignored (4: "bw", "dist", "extra", "weight"))"));
  EXPECT_THAT(network.assumptions, Contains(R"(These node attributes are ignored (1: "Country"))"));
  EXPECT_EQ(
      import_gml_edge("weight 250", {.column_titles = {{"metric", "weight"}}}).topology.links.at(0).metric,
      250);
}

TEST(TopologyImport, ReadsTheOtherSpeedsOfTheTopologyZoo) {
  for (const auto& [attributes, expected_mbps] :
       {std::pair(R"(LinkSpeed "2.5" LinkSpeedUnits "G")", 2500), std::pair(R"(LinkLabel "622 Mbps")", 622),
        std::pair(R"(LinkType "OC-48")", 2488), std::pair(R"(LinkLabel "Dark Blue")", 10'000)}) {
    EXPECT_EQ(import_gml_edge(attributes).topology.links.at(0).capacity_mbps, expected_mbps) << attributes;
  }
}

TEST(TopologyImport, ReadsTheListsOfNetworkx) {
  EXPECT_THAT(import_gml_edge(R"(srlgs "_networkx_list_start" srlgs "duct-1")").topology.links.at(0).srlgs,
              ElementsAre("duct-1"));
  EXPECT_THAT(import_srlgs("from,to,srlgs\nx,y,[]\ny,z,\"['a', 'b']\"\n"),
              ElementsAre(IsEmpty(), ElementsAre("a", "b")));
}

TEST(TopologyImport, ReadsTheLabelsOfYed) {
  EXPECT_THAT(import_text(R"(<graphml><key for="node" id="d0" yfiles.type="nodegraphics"/><graph>
      <node id="n0"><data key="d0"><y:ShapeNode><y:NodeLabel>core-east</y:NodeLabel></y:ShapeNode></data></node>
      </graph></graphml>)",
                          {.format = ImportFormat::kGraphml})
                  .topology.routers,
              ElementsAre(has_name("core-east")));
}

TEST(TopologyImport, ReadsBothUnicodeFormsOfALabelAsOneRouter) {
  EXPECT_THAT(import_text("from,to\nK\u00f6ln,Αθήνα\nKo\u0308ln,x\n").topology.routers,
              ElementsAre(has_name("Koln"), has_name("Athena"), has_name("x")));
  EXPECT_THAT(get_error("from,to\nKöln,x\nKÖLN,y\n"), HasSubstr("may be one router or two"));
}

TEST(TopologyImport, IgnoresPlanarCoordinates) {
  const ImportedNetwork network = import_text(
      "NODES 2\nlabel x y\na 10 20\nb 850 400\nEDGES 1\nlabel src dest weight bw delay\ne 0 1 1 1000 700\n",
      {.format = ImportFormat::kRepetita});
  EXPECT_EQ(network.topology.routers[0].latitude, std::nullopt);
  EXPECT_EQ(network.topology.links.at(0).delay, 700us);
  EXPECT_THAT(network.assumptions, Contains(HasSubstr(R"(ignored (2: "x", "y"))")));
}

TEST(TopologyImport, FindsTheFormatByExtension) {
  EXPECT_EQ(find_import_format("maps/Net.GraphML.gz"), ImportFormat::kGraphml);
  EXPECT_EQ(find_import_format("links.xlsx"), std::nullopt);
}

}  // namespace
}  // namespace pomona
