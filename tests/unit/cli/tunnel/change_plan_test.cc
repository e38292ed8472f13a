#include "cli/tunnel/change_plan.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

TunnelRequestTable parse_rows(const std::string& text) {
  return parse_tunnel_table("name,head_end,tail_end,bandwidth,priority,diverse_from,exclude_srlgs\n" + text)
      .value();
}

NetworkState make_network(const std::string& tunnels = "") {
  NetworkState network{.names = {.routers = {"a", "b"}, .srlgs = {"north"}}};
  for (const TunnelRow& row : parse_rows(tunnels).rows) {
    network.tunnels[{row.request.head_end, row.request.name}].spec = row.request.spec;
  }
  return network;
}

// Returns the names of each wave as one string, with "*" after a tunnel that is submitted without its
// partner.
std::vector<std::string> plan_waves(const std::string& table, const std::string& existing = "",
                                    const ChangeOptions& options = {}) {
  const ChangePlan plan = plan_changes(parse_rows(table), make_network(existing), options).value();
  std::vector<std::string> waves;
  for (const auto& wave : plan.waves) {
    std::string& names = waves.emplace_back();
    for (const Submission& submission : wave) {
      names += plan.rows[submission.row_index].request.name + (submission.omits_partner ? "*" : "");
    }
  }
  return waves;
}

TEST(ChangePlan, OrdersByPriorityThenSize) {
  EXPECT_THAT(plan_waves("p,a,b,1,7\nq,a,b,9,7\nr,a,b,1,0\n"), ElementsAre("r", "qp"));
}

TEST(ChangePlan, StopsAtTheLimitOfRowsThatNameUnknownRouters) {
  std::string rows;
  for (int index = 0; index < 1500; ++index) {
    rows += "t" + std::to_string(index) + ",x,y,1\n";
  }
  EXPECT_THAT(plan_changes(parse_rows(rows), make_network(), {}).error(),
              testing::EndsWith("checking ends at row 1001, at the limit of 1000 invalid rows"));
}

TEST(ChangePlan, PutsAPartnerFirstWhateverItsPriority) {
  EXPECT_THAT(plan_waves("p,a,b,1,0,q\nq,a,b,1,7,r\nr,a,b,1,7\ns,a,b,1,3\n"),
              ElementsAre("r", "q", "p", "s"));
}

TEST(ChangePlan, PutsAChangedTunnelBeforeItsNewPartner) {
  EXPECT_THAT(plan_waves("p,a,b,1,0,q\nq,a,b,2,7\n", "q,a,b,1,7\n"), ElementsAre("q", "p"));
}

TEST(ChangePlan, ChangesASavedPairInOneWave) {
  EXPECT_THAT(plan_waves("p,a,b,2,0\nq,a,b,2,7,p\n", "p,a,b,1,0\nq,a,b,1,7,p\n"), ElementsAre("pq"));
}

TEST(ChangePlan, ChangesAPairThatTheTableDissolvesInOneWave) {
  EXPECT_THAT(plan_waves("p,a,b,2,0\nq,a,b,2,7\n", "p,a,b,1,0\nq,a,b,1,7,p\n"), ElementsAre("pq"));
}

TEST(ChangePlan, ChangesASavedPairTogetherAfterANewPartner) {
  EXPECT_THAT(plan_waves("p,a,b,2,7,r\nq,a,b,2,7,p\nr,a,b,1\n", "p,a,b,1\nq,a,b,1,7,p\n"),
              ElementsAre("r", "pq"));
}

TEST(ChangePlan, ChangesSavedTunnelsThatNewlyNameEachOtherInOneWave) {
  EXPECT_THAT(plan_waves("p,a,b,1,0,q\nq,a,b,1,7,p\n", "p,a,b,1\nq,a,b,1\n"), ElementsAre("pq"));
}

TEST(ChangePlan, ChangesAChainOfSavedTunnelsInOneWave) {
  EXPECT_THAT(plan_waves("p,a,b,1,7,q\nq,a,b,1,7,r\n", "p,a,b,1\nq,a,b,1\nr,a,b,1\n"), ElementsAre("pq"));
}

TEST(ChangePlan, WritesNoSavedTunnelWithoutItsPartner) {
  EXPECT_THAT(plan_waves("q,a,b,1,7,p\np,a,b,1,7,q,north\n", "p,a,b,1\n"), ElementsAre("q", "p"));
  EXPECT_THAT(plan_waves("q,a,b,1,7,p\np,a,b,1,7,q\n", "p,a,b,1\n"), ElementsAre("q", "p"));
}

TEST(ChangePlan, PostponesNoChangeOfAGroupThatAnotherWaitsFor) {
  EXPECT_THAT(plan_waves("p,a,b,2\nq,a,b,2,7,r\nr,a,b,2,7,s\ns,a,b,2\nt,a,b,2,7,p\n",
                         "p,a,b,1\nq,a,b,1,7,p\nr,a,b,1\n"),
              ElementsAre("pqs", "rt"));
}

TEST(ChangePlan, EndsNoWaveWithinASavedPair) {
  std::string table = "p,a,b,9\nq,a,b,2,7,p\nz,a,b,3\n";
  for (std::size_t index = 1; index < kMaxWaveSize; ++index) {
    table += "t" + std::to_string(index) + ",a,b,10\n";
  }
  EXPECT_THAT(plan_waves(table, "p,a,b,1\nq,a,b,1,7,p\n"), ElementsAre(testing::EndsWith("pq"), "z"));
}

TEST(ChangePlan, ChangesAPairInOneWaveWithItsNewPartner) {
  EXPECT_THAT(plan_waves("p,a,b,2,7\nq,a,b,2,7,p\nr,a,b,1,3,q\n", "p,a,b,1\nq,a,b,1,7,p\n"),
              ElementsAre("pqr"));
}

TEST(ChangePlan, BreaksACycleWithASavedTunnelWithoutAProvisionalWrite) {
  EXPECT_THAT(plan_waves("s,a,b,1,7,p\np,a,b,1,7,q\nq,a,b,1,7,r\nr,a,b,1,7,p\n", "q,a,b,1\n"),
              ElementsAre("p", "sr", "q"));
}

TEST(ChangePlan, BreaksACycleOfPartners) {
  EXPECT_THAT(plan_waves("p,a,b,1,7,q\nq,a,b,1,0,p\n"), ElementsAre("p*", "q", "p"));
}

TEST(ChangePlan, SkipsUnchangedTunnels) {
  EXPECT_THAT(plan_waves("p,a,b,1\nq,a,b,2\nr,a,b,1,7,p\n", "p,a,b,1\nq,a,b,1\n"), ElementsAre("qr"));
}

TEST(ChangePlan, KeepsTheSavedValueOfAnAbsentColumnAndClearsThatOfAnEmptyCell) {
  NetworkState network = make_network("p,a,b,1,0,q,retired\nq,a,b,1\n");
  network.tunnels[{"a", "p"}].revision = 9;
  const ChangePlan plan =
      plan_changes(parse_tunnel_table("name,from,to,bandwidth,diverse_from\np,a,b,5,\n").value(), network, {})
          .value();
  EXPECT_EQ(plan.rows.at(0).request.spec, (TunnelSpec{"b", 5, 0, {.exclude_srlgs = {"retired"}}}));
  EXPECT_THAT(plan.waves, ElementsAre(ElementsAre(Submission{.expected_revision = 9})));
}

TEST(ChangePlan, ExpectsTheRevisionsThatItReadAlsoForATableWithAllColumns) {
  TunnelRequestTable table = parse_rows("new,a,b,2\nsaved,a,b,1\n");
  table.columns = list_all_tunnel_columns();
  NetworkState network = make_network("saved,a,b,5\n");
  network.tunnels[{"a", "saved"}].revision = 9;
  EXPECT_THAT(plan_changes(table, network, {}).value().waves,
              ElementsAre(ElementsAre(Submission{.expected_revision = kNoRevision},
                                      Submission{.row_index = 1, .expected_revision = 9})));
}

TEST(ChangePlan, RefusesATunnelAboveTheHeader) {
  const std::string rows = "name,from,to,bandwidth,priority\nq,a,b,1\n";
  EXPECT_THAT(parse_tunnel_table("p,a,b,1G,high\n" + rows).error(),
              HasSubstr("row 1: the tunnel \"p, a, b, 1G, high\" is above"));
  const TunnelRequestTable table = parse_tunnel_table("Orders,2027\np,a,b,TBD\n" + rows).value();
  EXPECT_THAT(table.skipped_rows, SizeIs(2));
  EXPECT_THAT(plan_changes(table, make_network("p,a,b,1\n"), {.prunes = true}).error(),
              HasSubstr("row 2: the tunnel"));
}

TEST(ChangePlan, WarnsOfAPrunedPartnerOrReverseDirection) {
  EXPECT_THAT(plan_changes(parse_rows("p,a,b,1,7,q\n"), make_network("p,a,b,1,7,q\nq,a,b,1\np,b,a,1\n"),
                           {.prunes = true})
                  ->warnings,
              ElementsAre(HasSubstr("diverse from a/q"), HasSubstr("reverse direction, b/p")));
}

TEST(ChangePlan, LimitsTheSizeOfAWave) {
  std::string table;
  for (std::size_t index = 0; index <= kMaxWaveSize; ++index) {
    table += "t" + std::to_string(index) + ",a,b,1\n";
  }
  EXPECT_THAT(plan_changes(parse_rows(table), make_network(), {})->waves,
              ElementsAre(SizeIs(kMaxWaveSize), SizeIs(1)));
}

TEST(ChangePlan, DeletesOnlyWithPrune) {
  const NetworkState network = make_network("p,a,b,1\np,b,a,1\n");
  EXPECT_THAT(plan_changes(parse_rows("p,a,b,1\n"), network, {})->deletions, IsEmpty());
  EXPECT_THAT(plan_changes(parse_rows("p,a,b,1\n"), network, {.prunes = true})->deletions,
              ElementsAre(TunnelName{"b", "p"}));
}

TEST(ChangePlan, ListsEveryUnknownNameWithItsRow) {
  const auto plan = plan_changes(parse_rows("p,x,b,1\nq,a,b,1,7,old\nr,a,b,1,7,,nort\n"),
                                 make_network("old,a,b,1\n"), {.prunes = true});
  EXPECT_THAT(plan.error(),
              AllOf(HasSubstr("row 2: head_end names \"x\""), HasSubstr("row 3: diverse_from names \"old\""),
                    HasSubstr("row 4: exclude_srlgs names \"nort\"")));
}

TEST(ChangePlan, RestoresATunnelWhosePartnerWasDeleted) {
  EXPECT_THAT(plan_waves("p,a,b,1,7,gone\n", "", {.is_backup = true}), ElementsAre("p"));
}

TEST(ChangePlan, RestoresATunnelAfterTheOneThatLeavesItsPath) {
  NetworkState network = make_network("p,a,b,6\nq,a,b,6\nstays,a,b,6\n");
  for (const auto& [link, tunnel] : {std::pair("l1", "p"), {"l2", "q"}, {"l3", ""}, {"l4", "stays"}}) {
    LinkView& view = network.links["a"].emplace_back(LinkView{.name = link, .neighbor = "b"});
    view.is_up = true;
    view.reservable_mbps = 10;
    if (const auto saved = network.tunnels.find({"a", tunnel}); saved != network.tunnels.end()) {
      saved->second.is_up = true;
      saved->second.path = {link};
      view.reserved_mbps = 6;
    }
  }
  const ChangeOptions options{
      .is_backup = true,
      .paths = {{{"a", "p"}, {"l2"}}, {{"a", "q"}, {"l3"}}, {{"a", "r"}, {"l1"}}, {{"a", "s"}, {"l4"}}}};
  const auto plan_order = [&](const std::string& row) {
    const ChangePlan plan =
        plan_changes(parse_rows(row + "s,a,b,7\np,a,b,7\nq,a,b,7\n"), network, options).value();
    std::string names;
    for (const auto& wave : plan.waves) {
      EXPECT_THAT(wave, SizeIs(1));
      names += plan.rows[wave.front().row_index].request.name;
    }
    return names;
  };
  EXPECT_EQ(plan_order("r,a,b,7\n"), "qprs");
  EXPECT_EQ(plan_order("r,a,b,1\n"), "qrps");
  EXPECT_EQ(plan_order("r,a,b,1,7,p\n"), "qprs");
}

TEST(ChangePlan, RestoresTunnelsWithAPathFirst) {
  EXPECT_THAT(plan_waves("down,a,b,9,0\np,a,b,1,7,q\nq,a,b,1,7,p\n", "",
                         {.is_backup = true, .paths = {{{"a", "p"}, {"l1"}}, {{"a", "q"}, {"l2"}}}}),
              ElementsAre("pq", "down"));
}

}  // namespace
}  // namespace pomona
