#include "core/feedback/failure_diagnosis.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr TimePoint kFailureTime{std::chrono::seconds(100)};

// Parallel links between a and b, which differ only in their conduits.
class FailureDiagnosisTest : public testing::Test {
 protected:
  FailureDiagnosisTest() {
    for (const auto& [router, neighbor] : {std::pair{"a", "b"}, std::pair{"b", "a"}}) {
      std::vector<AdvertisedLink> links;
      links.reserve(srlgs_by_link.size());
      for (const auto& [name, srlgs] : srlgs_by_link) {
        links.push_back({{.name = name, .neighbor = neighbor, .srlgs = srlgs}, 1});
      }
      graph.set_router(router, links);
    }
  }

  FailureDiagnosis diagnose(const std::vector<std::string>& links) {
    std::vector<LinkFailure> failures;
    failures.reserve(links.size());
    for (const std::string& link : links) {
      failures.push_back(
          {graph.find_edge(graph.find_node(make_router_id("a")), make_link_id(link)), kFailureTime});
    }
    return diagnose_failures(graph, srlg_index, failures, graph.find_node(make_router_id("a")));
  }

  const std::map<std::string, std::vector<std::string>> srlgs_by_link{{"east", {"east"}},
                                                                      {"express-1", {"east", "west"}},
                                                                      {"express-2", {"east", "west"}},
                                                                      {"west", {"west"}},
                                                                      {"alone", {"own"}},
                                                                      {"indoor", {}}};
  Graph graph;
  SrlgIndex srlg_index{graph};
};

TEST_F(FailureDiagnosisTest, OneFailureSuspectsNothingAndWaitsForMore) {
  const FailureDiagnosis diagnosis = diagnose({"east"});
  EXPECT_THAT(diagnosis.suspects, IsEmpty());
  EXPECT_GT(diagnosis.evidence_deadline, kFailureTime);
}

TEST_F(FailureDiagnosisTest, TheCommonConduitOfTwoFailuresIsCertain) {
  const FailureDiagnosis diagnosis = diagnose({"express-1", "west"});
  EXPECT_THAT(diagnosis.suspects, ElementsAre(make_group_id("west")));
  EXPECT_LT(diagnosis.evidence_deadline, kFailureTime);
}

TEST_F(FailureDiagnosisTest, AmbiguousFailuresSuspectBothConduits) {
  const FailureDiagnosis diagnosis = diagnose({"express-1", "express-2"});
  EXPECT_THAT(diagnosis.suspects, UnorderedElementsAre(make_group_id("east"), make_group_id("west")));
  EXPECT_GT(diagnosis.evidence_deadline, kFailureTime);
}

TEST_F(FailureDiagnosisTest, ALinkThatSharesNothingNeedsNoWait) {
  EXPECT_THAT(diagnose({"alone"}).suspects, ElementsAre(make_group_id("own")));
  EXPECT_LT(diagnose({"alone"}).evidence_deadline, kFailureTime);
  EXPECT_LT(diagnose({"indoor"}).evidence_deadline, kFailureTime);
}

TEST_F(FailureDiagnosisTest, FailuresInDifferentConduitsSuspectTheirCommonRouter) {
  const FailureDiagnosis diagnosis = diagnose({"east", "west", "indoor"});
  EXPECT_THAT(diagnosis.suspects, IsEmpty());
  EXPECT_EQ(diagnosis.suspected_routers.size(), 1);
}

// Router a shares a site with b and d, and x shares one with y. The other routers stand alone.
class SiteDiagnosisTest : public testing::Test {
 protected:
  SiteDiagnosisTest() {
    const std::map<std::string, std::vector<std::string>> srlgs_by_link{
        {"ab", {}},        {"bd", {}},        {"xy", {}},       {"ax", {"north"}}, {"by", {"north"}},
        {"bx", {"south"}}, {"be", {"north"}}, {"cy", {"west"}}, {"ac", {"east"}}};
    std::map<std::string, std::vector<AdvertisedLink>> links_by_router;
    for (const auto& [name, srlgs] : srlgs_by_link) {
      for (const std::size_t end : {0, 1}) {
        links_by_router[name.substr(end, 1)].push_back({{.name = name,
                                                         .neighbor = name.substr(1 - end, 1),
                                                         .delay = Duration(srlgs.empty() ? 10 : 1000),
                                                         .srlgs = srlgs},
                                                        1});
      }
    }
    for (const auto& [router, links] : links_by_router) {
      graph.set_router(router, links);
    }
    direct_failures = {make_failure("a", "ax"), make_failure("b", "by")};
  }

  NodeIndex find_node(const std::string& router) { return graph.find_node(make_router_id(router)); }
  LinkFailure make_failure(const std::string& reporter, const std::string& link) {
    return {graph.find_edge(find_node(reporter), make_link_id(link)), kFailureTime};
  }
  GroupId find_site(const std::string& reporter, const std::string& link) {
    return srlg_index.list_site_srlgs(make_failure(reporter, link).edge).front();
  }
  FailureDiagnosis diagnose(const std::vector<LinkFailure>& failures) {
    return diagnose_failures(graph, srlg_index, failures, find_node("a"));
  }

  Graph graph;
  SrlgIndex srlg_index{graph};
  std::vector<LinkFailure> direct_failures;
};

TEST_F(SiteDiagnosisTest, AConduitThatTiesWithTheFarSiteWaits) {
  const FailureDiagnosis diagnosis = diagnose(direct_failures);
  EXPECT_THAT(diagnosis.suspects, ElementsAre(make_group_id("north")));
  EXPECT_GT(diagnosis.evidence_deadline, kFailureTime);
}

TEST_F(SiteDiagnosisTest, ALinkToAThirdSiteConfirmsTheConduit) {
  direct_failures.push_back(make_failure("b", "be"));
  EXPECT_LT(diagnose(direct_failures).evidence_deadline, kFailureTime);
}

TEST_F(SiteDiagnosisTest, AReportOfTheFarSiteConfirmsTheConduit) {
  direct_failures.front().has_both_reports = true;
  EXPECT_LT(diagnose(direct_failures).evidence_deadline, kFailureTime);
}

TEST_F(SiteDiagnosisTest, AFailureOfAnotherNeighborConfirmsTheSite) {
  direct_failures.push_back(make_failure("c", "cy"));
  const FailureDiagnosis diagnosis = diagnose(direct_failures);
  EXPECT_THAT(diagnosis.suspects, ElementsAre(find_site("y", "cy")));
  EXPECT_LT(diagnosis.evidence_deadline, kFailureTime);
}

TEST_F(SiteDiagnosisTest, NeitherAReporterNorItsSiteIsSuspectedBeforeTheFarSite) {
  const FailureDiagnosis diagnosis = diagnose({make_failure("b", "by"), make_failure("b", "bx")});
  EXPECT_THAT(diagnosis.suspects, ElementsAre(find_site("y", "cy")));
  EXPECT_THAT(diagnosis.suspected_routers, IsEmpty());
}

TEST_F(SiteDiagnosisTest, ALinkWithinTheSiteWaitsForTheOtherNeighborsOfItsFarEnd) {
  EXPECT_GT(diagnose({make_failure("a", "ab")}).evidence_deadline, kFailureTime);

  const FailureDiagnosis diagnosis = diagnose({make_failure("a", "ab"), make_failure("d", "bd")});
  EXPECT_THAT(diagnosis.suspected_routers, ElementsAre(find_node("b")));
  EXPECT_LT(diagnosis.evidence_deadline, kFailureTime);
}

TEST_F(SiteDiagnosisTest, TheOwnSiteIsSuspectedUntilAnotherSiteReports) {
  direct_failures.push_back(make_failure("a", "ac"));
  EXPECT_THAT(diagnose(direct_failures).suspects, ElementsAre(find_site("a", "ac")));
  direct_failures.front().has_both_reports = true;
  EXPECT_THAT(diagnose(direct_failures).suspects, ElementsAre(make_group_id("north"), make_group_id("east")));
}

// The survivors s0 to s9 form a line, and so do the routers r0 to r9. A link joins sN to rN.
class RegionDiagnosisTest : public testing::Test {
 protected:
  static constexpr int kLineLength = 10;

  RegionDiagnosisTest() {
    std::map<std::string, std::vector<AdvertisedLink>> links_by_router;
    const auto add_link = [&](const std::string& first, const std::string& second) {
      links_by_router[first].push_back(
          {{.name = first + second, .neighbor = second, .delay = Duration(1000)}, 1});
      links_by_router[second].push_back(
          {{.name = first + second, .neighbor = first, .delay = Duration(1000)}, 1});
    };
    for (int index = 0; index < kLineLength; ++index) {
      add_link(get_name("s", index), get_name("r", index));
      for (const char* line : {"s", "r"}) {
        if (index > 0) {
          add_link(get_name(line, index - 1), get_name(line, index));
        }
      }
    }
    for (const auto& [router, links] : links_by_router) {
      graph.set_router(router, links);
    }
    for (int index = 0; index < kLineLength; ++index) {
      const LinkId link = make_link_id(get_name("s", index) + get_name("r", index));
      failures.push_back({graph.find_edge(find_node(get_name("s", index)), link), kFailureTime});
    }
  }

  static std::string get_name(const char* line, int index) { return line + std::to_string(index); }
  NodeIndex find_node(const std::string& router) { return graph.find_node(make_router_id(router)); }
  FailureDiagnosis diagnose() { return diagnose_failures(graph, srlg_index, failures, find_node("s0")); }

  Graph graph;
  SrlgIndex srlg_index{graph};
  std::vector<LinkFailure> failures;
};

TEST_F(RegionDiagnosisTest, RoutersAreLostOnceAllLinksToThemHaveFailed) {
  EXPECT_THAT(diagnose().lost_routers,
              testing::AllOf(testing::SizeIs(kLineLength), testing::Contains(find_node("r4"))));

  failures.pop_back();
  EXPECT_TRUE(diagnose().is_region_loss);
  EXPECT_THAT(diagnose().lost_routers, IsEmpty());
}

TEST_F(RegionDiagnosisTest, AFailureThatIsNamedFromItsLostEndCountsToo) {
  failures.back().edge = graph.get_edge(failures.back().edge).reverse;
  EXPECT_THAT(diagnose().lost_routers, testing::SizeIs(kLineLength));
}

TEST_F(RegionDiagnosisTest, FailuresThatBothEndsReportAreNoRegion) {
  for (LinkFailure& failure : failures) {
    failure.has_both_reports = true;
  }
  EXPECT_FALSE(diagnose().is_region_loss);
}

TEST(SrlgIndexTest, SitesFollowTheDeclaredDelays) {
  const auto make_link = [](const char* name, const char* neighbor, int delay_us) {
    return AdvertisedLink{.settings = {.name = name, .neighbor = neighbor, .delay = Duration(delay_us)},
                          .adjacency_id = 1,
                          .measured_delay = std::chrono::milliseconds(100)};
  };
  Graph graph;
  graph.set_router("a", std::vector{make_link("ab", "b", 5), make_link("ac", "c", 1000)});
  graph.set_router("b", std::vector{make_link("ab", "a", 5)});
  graph.set_router("c", std::vector{make_link("ac", "a", 1000)});

  const EdgeIndex edge = graph.find_edge(graph.find_node(make_router_id("a")), make_link_id("ac"));
  EXPECT_EQ(SrlgIndex(graph).list_site_srlgs(edge).size(), 1);
}

}  // namespace
}  // namespace pomona
