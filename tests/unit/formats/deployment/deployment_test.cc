#include <gmock/gmock.h>

#include <set>

#include "formats/deployment/certificate.h"
#include "formats/deployment/plan_change.h"
#include "formats/deployment/secrets_directory.h"
#include "formats/files/files.h"
#include "tests/support/bundled_workload.h"
#include "tests/support/temporary_directory.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Deployment : public testing::Test {
 protected:
  DeploymentPlan make_plan(std::string_view hosts_text) {
    return update_plan({.network_id = "test", .hosts = parse_hosts(hosts_text).value().hosts}, topology)
        .value();
  }

  // Every router is out of reach.
  std::optional<std::string> find_data_loss(const DeploymentPlan& before, const DeploymentPlan& after) {
    return make_plan_change(before, {.hosts = after.hosts}, topology, {},
                            [](const RouterApis&) { return RouterReports(); })
        .value()
        .data_loss;
  }

  Topology topology = read_bundled_workload().topology;
  TemporaryDirectory directory;
};

TEST(ParseHosts, NamesTheRowOfAnError) {
  EXPECT_THAT(parse_hosts("host,address\n").error(), HasSubstr("no host"));
  EXPECT_THAT(parse_hosts("host,address\nh,10.0.0.1:80\n").error(), HasSubstr("row 2: address"));
  EXPECT_THAT(parse_hosts("host,address\nh,\"x,DNS:y\"\n").error(), HasSubstr("row 2: address"));
  EXPECT_THAT(parse_hosts("host,address\nh,x\ng,x\n").error(), HasSubstr("row 3: an earlier row"));
  EXPECT_THAT(parse_hosts("host,address,weight\nh,x,0\n").error(), HasSubstr("row 2: weight is 0"));
}

TEST_F(Deployment, SharesRoutersByWeightAndKeepsMostLinksOnOneHost) {
  const DeploymentPlan plan = make_plan("host,address,weight\nh1,x1,1\nh2,x2,2\nh3,x3,\n");
  std::map<std::string, std::size_t> router_counts;
  for (const auto& [router, placement] : plan.routers) {
    ++router_counts[placement.host];
  }
  EXPECT_THAT(router_counts, ElementsAre(std::pair("h1", 15), std::pair("h2", 30), std::pair("h3", 15)));
  const auto is_local = [&](const TopologyLink& link) {
    return plan.routers.at(link.a).host == plan.routers.at(link.b).host;
  };
  // A random assignment would keep 3 links in 8 local.
  EXPECT_GT(std::ranges::count_if(topology.links, is_local), std::ssize(topology.links) * 2 / 3);
}

TEST_F(Deployment, PutsListedRoutersAndSitesOnTheirHost) {
  const DeploymentPlan plan = make_plan("host,address,routers\nh1,x1,s001-2\nh2,x2,s001\n");
  EXPECT_EQ(plan.routers.at("s001-2").host, "h1");
  EXPECT_EQ(plan.routers.at("s001-1").host, "h2");
  EXPECT_THAT(update_plan({.hosts = {{"h", "x", 1, {"typo"}}}}, topology).error(), HasSubstr("\"typo\""));
}

TEST_F(Deployment, ChangesOnlyWhatANewTopologyRequires) {
  const DeploymentPlan before = make_plan("host,address\nh1,x1\nh2,x2\nh3,x3\nh4,x4\n");
  const std::string removed = topology.routers.front().name;
  topology.routers.front().name = "new";
  std::erase_if(topology.links,
                [&](const TopologyLink& link) { return link.a == removed || link.b == removed; });
  const DeploymentPlan after = update_plan(before, topology).value();

  std::set<std::string> endpoints{format_endpoint(get_api_endpoint(before, removed))};
  for (const auto& [router, placement] : after.routers) {
    EXPECT_TRUE(endpoints.insert(format_endpoint(get_api_endpoint(after, router))).second) << router;
    EXPECT_THAT(placement.replicas, testing::AllOf(testing::SizeIs(3), testing::Each(testing::Ne(removed))));
    if (router != "new") {
      std::vector<std::string> kept_replicas = before.routers.at(router).replicas;
      std::erase(kept_replicas, removed);
      EXPECT_THAT(placement.replicas, testing::IsSupersetOf(kept_replicas));
      EXPECT_EQ(get_api_endpoint(after, router), get_api_endpoint(before, router));
    }
  }
}

TEST_F(Deployment, KeepsCopiesApartWhileHostsAreRemoved) {
  DeploymentPlan plan = make_plan("host,address\nh1,x1\nh2,x2\nh3,x3\nh4,x4\nh5,x5\nh6,x6\n");
  while (plan.hosts.size() > 4) {
    const DeploymentPlan before = plan;
    plan.hosts.pop_back();
    plan = update_plan(plan, topology).value();
    EXPECT_EQ(find_data_loss(before, plan), std::nullopt);
    for (const auto& [router, placement] : plan.routers) {
      EXPECT_THAT(list_shared_domains(plan, router, placement.replicas), testing::IsEmpty());
      const auto is_new = [&, &owner = router](const std::string& replica) {
        return std::ranges::count(before.routers.at(owner).replicas, replica) == 0;
      };
      EXPECT_LE(std::ranges::count_if(placement.replicas, is_new), 1);
    }
    EXPECT_EQ(update_plan(plan, topology), plan);
  }
}

TEST_F(Deployment, NamesCopiesThatShareASiteOrAHost) {
  const DeploymentPlan plan =
      make_plan("host,address,routers\nh1,x1,s000-1 s001-1\nh2,x2,s000-2\nh3,x3,s002-1\n");
  EXPECT_THAT(list_shared_domains(plan, "s000-1", {"s000-2", "s001-1", "s002-1"}),
              ElementsAre(HasSubstr("2 copies in the site s000: s000-1, s000-2"),
                          HasSubstr("2 copies in the host h1: s000-1, s001-1")));
}

TEST_F(Deployment, FindsAChangeOfHostsThatLeavesAllCopiesBehind) {
  const DeploymentPlan before = make_plan("host,address\nh1,x1\nh2,x2\nh3,x3\nh4,x4\n");
  const auto change_hosts = [&](std::string_view text) {
    return update_plan(apply_plan_options(before, {.hosts = parse_hosts(text).value().hosts}), topology)
        .value();
  };
  EXPECT_THAT(find_data_loss(before, change_hosts("host,address\nh1,x1\ng2,y2\ng3,y3\ng4,y4\n")),
              testing::Optional(HasSubstr("store the saved requests of")));
  EXPECT_EQ(find_data_loss(before, change_hosts("host,address\nh1,x1\nh2,x2\ng3,y3\ng4,y4\n")), std::nullopt);
  const DeploymentPlan renamed = change_hosts("host,address\ng4,x4\ng3,x3\ng2,x2\ng1,x1\n");
  for (const auto& [router, placement] : before.routers) {
    EXPECT_EQ(get_api_endpoint(renamed, router), get_api_endpoint(before, router));
  }
}

TEST_F(Deployment, GivesAReusedNameAHigherGenerationUnlessItsRouterIsReinstated) {
  topology.routers.push_back({.name = "reused"});
  Topology smaller = topology;
  smaller.routers.pop_back();
  const DeploymentPlan first = make_plan("host,address\nh1,x1\n");
  DeploymentPlan plan = update_plan(first, smaller).value();
  EXPECT_THAT(list_returning_routers(plan, topology), ElementsAre("reused"));
  const auto configs = make_router_configs(topology, update_plan(plan, topology).value(), {}).value();
  EXPECT_EQ(configs.front().settings.generation, 0);
  EXPECT_EQ(configs.back().settings.generation, 1);
  EXPECT_EQ(configs.back().settings.network_id, "test");
  reinstate_router(plan, "reused");
  EXPECT_EQ(update_plan(plan, topology).value().routers.at("reused"), first.routers.at("reused"));
}

TEST_F(Deployment, BindsTheWildcardAddressAndDialsTheHostsAddress) {
  const DeploymentPlan plan = make_plan(
      "host,address,listen,routers\nh1,one.example,,s000-1\nh2,2001:db8::2,,s000-2\nh3,192.0.2.3,10.0.0.3,"
      "s000-3\n"
      "h4,127.0.0.4,,s000-4\n");
  const auto configs = make_router_configs(topology, plan, {}).value();
  std::vector<std::string> addresses;
  for (const RouterConfig& config : std::span(configs).first(4)) {
    EXPECT_EQ(config.api.listen.host, config.listen.host);
    addresses.push_back(config.listen.host + " " + get_link_endpoint(plan, config.settings.name).host);
  }
  EXPECT_THAT(addresses, ElementsAre("0.0.0.0 one.example", ":: 2001:db8::2", "10.0.0.3 192.0.2.3",
                                     "127.0.0.4 127.0.0.4"));
}

TEST_F(Deployment, KeepsTheBindAddressesOfAPlanOfTheFirstRelease) {
  const auto path = directory.get_path() / "plan.json";
  ASSERT_TRUE(
      write_file(path, R"({"base_port": 10000, "hosts": [{"name": "h", "address": "192.0.2.1", "weight": 1,
      "members": []}], "routers": {"a": {"host": "h", "port_index": 0, "replicas": []}}})"));
  const DeploymentPlan plan = apply_plan_options(read_plan(path).value(), {.hosts = {{{"h", "192.0.2.1"}}}});
  EXPECT_EQ(get_bind_address(plan.hosts.at(0)), "192.0.2.1");
}

TEST_F(Deployment, RefusesPortsPastTheLast) {
  EXPECT_TRUE(update_plan({.base_port = 65'416}, topology));
  EXPECT_THAT(update_plan({.base_port = 65'417}, topology).error(), HasSubstr("leaves no ports"));
}

TEST_F(Deployment, ReadsThePlanThatItWrote) {
  const auto path = directory.get_path() / "plan.json";
  EXPECT_EQ(read_plan(path), DeploymentPlan{});
  const DeploymentPlan plan = make_plan("host,address,routers\nh1,x1,s001\nh2,x2,\n");
  ASSERT_TRUE(write_plan(path, plan));
  EXPECT_EQ(read_plan(path), plan);
}

TEST_F(Deployment, KeepsSecretsAndRenewsOnlyTheCertificateOfAMovedHost) {
  const auto read_secrets = [&](const DeploymentPlan& plan) {
    EXPECT_TRUE(create_missing_secrets(directory.get_path(), plan));
    return std::array{make_inventory(topology, plan, directory.get_path()).value().token,
                      read_file(directory.get_path() / "api-h1.crt").value(),
                      read_file(directory.get_path() / "api-h2.crt").value()};
  };
  const auto before = read_secrets(make_plan("host,address\nh1,one.example\nh2,192.0.2.2\n"));
  const auto after = read_secrets(make_plan("host,address\nh1,one.example\nh2,2001:db8::2\n"));
  EXPECT_THAT(after, ElementsAre(before[0], before[1], testing::Ne(before[2])));
  EXPECT_EQ(find_certificate_error(after[2], {.address = "2001:db8::2"}), std::nullopt);

  const auto read_trusted = [&] { return read_file(directory.get_path() / "trusted.pem").value(); };
  EXPECT_EQ(read_trusted(), before[1] + before[2] + after[2]);
  ASSERT_TRUE(prune_trusted_certificates(directory.get_path(),
                                         make_plan("host,address\nh1,one.example\nh2,2001:db8::2\n")));
  EXPECT_EQ(read_trusted(), after[1] + after[2]);
}

}  // namespace
}  // namespace pomona
