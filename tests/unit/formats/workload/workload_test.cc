#include "formats/workload/workload.h"

#include <gmock/gmock.h>

#include "formats/files/files.h"
#include "tests/support/bundled_workload.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using ErrorCases = std::initializer_list<std::pair<std::string, const char*>>;  // The input, and its error.

class WorkloadDirectory : public testing::Test {
 protected:
  void SetUp() override {
    write_text("topology.json", make_topology_text(R"("capacity_mbps": 100, "srlgs": ["duct"])"));
    write_text("tunnels.csv", "name,head_end,tail_end,bandwidth_mbps\n");
    write_text("events.jsonl", "");
  }

  static std::string make_topology_text(const std::string& link_fields) {
    return R"({"routers": [{"name": "a"}, {"name": "b"}, {"name": "c"}],
               "links": [{"name": "ab", "a": "a", "b": "b", )" +
           link_fields + "}]}";
  }

  void write_text(const char* name, std::string_view text) {
    ASSERT_TRUE(write_file(directory.get_path() / name, text));
  }

  tl::expected<Workload, std::string> read_with(const char* name, std::string_view text) {
    write_text(name, text);
    return read_workload(directory.get_path());
  }

  void expect_errors(const char* name, ErrorCases cases) {
    for (const auto& [text, expected_error] : cases) {
      const auto workload = read_with(name, text);
      ASSERT_FALSE(workload) << text;
      EXPECT_THAT(workload.error(), testing::AllOf(HasSubstr(name), HasSubstr(expected_error)));
    }
  }

  void expect_round_trip(const Workload& workload) {
    for (const bool is_compressed : {true, false}) {
      ASSERT_TRUE(write_workload(workload, directory.get_path(), is_compressed));
      EXPECT_TRUE(read_workload(directory.get_path()).value() == workload);
    }
  }

  TemporaryDirectory directory;
};

TEST_F(WorkloadDirectory, ReadsAndWritesTheBundledWorkload) {
  const Workload workload = read_bundled_workload();
  EXPECT_EQ(workload.topology.links.size(), 240);
  EXPECT_EQ(workload.tunnels.size(), 4000);
  expect_round_trip(workload);
}

TEST_F(WorkloadDirectory, FillsInTheDefaults) {
  const Workload workload =
      read_with("tunnels.csv", "name,head_end,tail_end,bandwidth_mbps\nt,a,b,5\n").value();
  EXPECT_THAT(workload.topology.links, ElementsAre(TopologyLink{"ab", "a", "b", 100, 100, 10, {}, {"duct"}}));
  EXPECT_THAT(workload.tunnels, ElementsAre(TunnelRequest{"t", "a", {"b", 5, 7}}));
}

TEST_F(WorkloadDirectory, ReadsAndWritesTheValuesOfEachDirection) {
  const Workload workload =
      read_with("topology.json", make_topology_text(R"("capacity_mbps": 80, "delay_us": 5,
      "metric": null, "b_to_a": {"capacity_mbps": 20, "admin_groups": ["uplink"]})"))
          .value();
  const TopologyLink& link = workload.topology.links.at(0);
  EXPECT_EQ(get_link_direction(link, "a"), (LinkDirection{80, 80, 10, Duration(5), {}}));
  EXPECT_EQ(get_link_direction(link, "b"), (LinkDirection{20, 20, 10, Duration(5), {"uplink"}}));
  expect_round_trip(workload);
}

TEST_F(WorkloadDirectory, ReadsAndWritesEveryTunnelColumn) {
  const Workload workload =
      read_with("tunnels.csv",
                "Name;Head End;Tail End;Bandwidth;Priority;max_delay_us;max_hops;include_admin_groups;"
                "exclude_admin_groups;exclude_srlgs;explicit_hops;diverse_from;description\n"
                "t;a;c;2,5G;3;9000;4;red, blue;old;duct;b c:loose;u;=a, b\n")
          .value();
  const Constraints constraints{
      Duration(9000), 4, {"red", "blue"}, {"old"}, {"duct"}, {{"b", true}, {"c", false}}, "u"};
  EXPECT_THAT(workload.tunnels, ElementsAre(TunnelRequest{"t", "a", {"c", 2500, 3, constraints, "=a, b"}}));
  expect_round_trip(workload);
}

TEST_F(WorkloadDirectory, WarnsOfAnIgnoredColumn) {
  EXPECT_THAT(read_with("tunnels.csv", "name,head_end,tail_end,bandwidth_mbps,contract\n").value().warnings,
              ElementsAre(HasSubstr("contract")));
}

TEST_F(WorkloadDirectory, ReadsAndWritesEveryEventType) {
  const Workload workload = read_with("events.jsonl", R"(
      {"at_ms": 0, "type": "add_tunnel", "name": "t", "head_end": "a", "tail_end": "b", "bandwidth_mbps": 5, "max_hops": 2}
      {"at_ms": 1.5, "type": "resize_tunnel", "name": "t", "head_end": "a", "bandwidth_mbps": 6}
      {"at_ms": 2, "type": "delete_tunnel", "name": "t", "head_end": "a"}
      {"at_ms": 2, "type": "cut", "link": "ab", "mode": "one_way"}
      {"at_ms": 2, "type": "repair", "srlg": "duct"}
      {"at_ms": 2, "type": "set_load", "link": "ab", "from": "b", "load_mbps": 7}
      {"at_ms": 2, "type": "snapshot_disk", "router": "a"}
      {"at_ms": 2, "type": "kill_router", "router": "a"}
      {"at_ms": 2, "type": "start_router", "router": "a", "disk": "snapshot"}
      {"at_ms": 2, "type": "pause_router", "router": "b"}
      {"at_ms": 2, "type": "resume_router", "router": "b"}
      {"at_ms": 2, "type": "drain", "router": "c"}
      {"at_ms": 2, "type": "undrain", "srlg": "duct"})")
                                .value();
  std::vector<WorkloadAction> actions(workload.events.size());
  std::ranges::transform(workload.events, actions.begin(), &WorkloadEvent::action);
  const std::vector<WorkloadAction> expected_actions{
      AddTunnelAction{{"t", "a", {"b", 5, 7, {.max_hops = 2}}}},
      ResizeTunnelAction{"t", "a", 6},
      DeleteTunnelAction{"t", "a"},
      CutAction{{CutTargetKind::kLink, "ab"}, CutMode::kOneWay},
      RepairAction{{CutTargetKind::kSrlg, "duct"}},
      SetLoadAction{"ab", "b", 7},
      SnapshotDiskAction{"a"},
      KillRouterAction{"a"},
      StartRouterAction{"a", DiskChoice::kSnapshot},
      PauseRouterAction{"b"},
      ResumeRouterAction{"b"},
      DrainAction{{DrainKind::kRouter, "c"}, true},
      DrainAction{{DrainKind::kSrlg, "duct"}, false}};
  EXPECT_EQ(actions, expected_actions);
  EXPECT_EQ(workload.events[1].at, Duration(1500));
  expect_round_trip(workload);
}

TEST_F(WorkloadDirectory, RefusesAnInvalidTopology) {
  expect_errors(
      "topology.json",
      {
          {"{\n\"routers\": [,]}", "line 2"},
          {"[]", "expected an object"},
          {R"({"routers": [], "links": []})", "routers has 0 entries"},
          {R"({"routers": [{"name": "a"}, {"name": "a"}], "links": []})", "\"a\" occurs twice"},
          {R"({"routers": [{"name": "../a"}], "links": []})", "does not match"},
          {make_topology_text(R"("metric": 1)"), "links[0].capacity_mbps: the field is required"},
          {make_topology_text(R"("capacity_mbps": "10G")"),
           "capacity_mbps: expected a whole number, got \"10G\""},
          {make_topology_text(R"("capacity_mbps": 1, "metric": 0)"), "link \"ab\": metric is 0"},
          {make_topology_text(R"("capacity_mbps": 1, "b_to_a": {"metric": 0})"),
           "b_to_a of link \"ab\": metric is 0"},
          {R"({"routers": [{"name": "a", "latitude": 91}], "links": []})", "latitude is 91"},
          {make_topology_text(R"("capacity_mbps": 1, "srlg": ["duct"])"), "unknown field \"srlg\""},
          {R"({"routers": [{"name": "a"}], "links": [{"name": "l", "a": "a", "b": "z", "capacity_mbps": 1}]})",
           "\"z\" is not in routers"},
      });
}

TEST_F(WorkloadDirectory, RefusesAnInvalidTunnel) {
  const std::string header = "name,head_end,tail_end,bandwidth_mbps,priority\n";
  expect_errors("tunnels.csv",
                {
                    {header + "t,a,z,5\n", "row 2: the topology has no router \"z\""},
                    {header + "t,a,b,5\nt,a,c,5\n", "row 3: the tunnel a/t is already in row 2"},
                    {header + "t,a,b,\"2,500\"\n", "row 2: bandwidth_mbps \"2,500\" is ambiguous"},
                    {header + "t,a,b,5,8\n", "row 2: priority is 8"},
                    {header + "t,a,b,5,4294967296\n", "row 2: priority 4294967296 is out of range"},
                });
}

TEST_F(WorkloadDirectory, RefusesAnInvalidEvent) {
  const std::string first = "{\"at_ms\": 5, \"type\": \"cut\", \"link\": \"ab\"}\n";
  expect_errors(
      "events.jsonl",
      {
          {first + "{", "line 2: "},
          {first + R"({"at_ms": 4, "type": "repair", "link": "ab"})", "line 2: at_ms is less"},
          {R"({"type": "cut", "link": "ab"})", "line 1: at_ms: the field is required"},
          {R"({"at_ms": 0, "type": "snip"})", "type: expected add_tunnel or"},
          {R"({"at_ms": 0, "type": "cut", "link": "ab", "srlg": "duct"})",
           "exactly one of the fields link, srlg"},
          {R"({"at_ms": 0, "type": "cut", "link": "ab", "mod": "silent"})", "unknown field \"mod\""},
          {R"({"at_ms": 0, "type": "cut", "srlg": "pipe"})", "no SRLG \"pipe\""},
          {R"({"at_ms": 0, "type": "drain", "link": "bc"})", "no link \"bc\""},
          {R"({"at_ms": 0, "type": "set_load", "link": "ab", "from": "c", "load_mbps": 1})", "joins a and b"},
          {R"({"at_ms": 0, "type": "start_router", "router": "a", "disk": "snapshot"})",
           "no earlier snapshot_disk"},
          {R"({"at_ms": 0, "type": "add_tunnel", "name": "t", "head_end": "a", "tail_end": "a", "bandwidth_mbps": 1})",
           "head-end itself"},
      });
}

TEST_F(WorkloadDirectory, RefusesAFileThatIsMissingOrExistsTwice) {
  EXPECT_THAT(read_with("events.jsonl.gz", "").error(), HasSubstr("both events.jsonl and events.jsonl.gz"));
  remove(directory.get_path() / "tunnels.csv");
  EXPECT_THAT(read_workload(directory.get_path()).error(), HasSubstr("tunnels.csv or tunnels.csv.gz"));
}

}  // namespace
}  // namespace pomona
