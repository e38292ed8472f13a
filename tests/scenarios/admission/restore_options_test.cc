// The options with which `apply` makes room during a restore.
#include "scenario.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RestoreWrites : public Scenario {
 protected:
  Reply restore_tunnel(const TunnelSpec& spec, RestoreOptions options) {
    return run_command("a", PutTunnel{.name = "t", .spec = spec, .restore = std::move(options)});
  }

  const TunnelSpec plain_spec_{.tail_end = "d", .bandwidth_mbps = 600};
  const TunnelSpec protected_spec_{
      .tail_end = "d", .bandwidth_mbps = 600, .protection = Protection::kStandby};
};

TEST_F(RestoreWrites, WriteThatRequiresAFreePathPreemptsNothingAndKeepsTheTunnel) {
  start_network({{"ad"}});
  add_tunnel("a/other", plain_spec_);
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100});

  EXPECT_EQ(get_outcome(restore_tunnel({.tail_end = "d", .bandwidth_mbps = 600, .priority = 0},
                                       {.path = {"ad"}, .requires_free_path = true})),
            "refused: insufficient_bandwidth");
  EXPECT_EQ(get_tunnel("a/t").spec.bandwidth_mbps, 100);
  EXPECT_EQ(get_down_count("a/t") + get_down_count("a/other"), 0);
}

TEST_F(RestoreWrites, WriteThatRequiresAFreePathKeepsTheStandby) {
  start_network(make_diamond());
  add_tunnel("a/other", {.tail_end = "c", .bandwidth_mbps = 600});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100, .protection = Protection::kStandby});
  const RestoreOptions options{
      .path = {"ab", "bd"}, .standby_path = LinkNames{"ac", "cd"}, .requires_free_path = true};

  EXPECT_FALSE(restore_tunnel(protected_spec_, options));
  ASSERT_TRUE(delete_tunnel("a/other"));
  EXPECT_THAT(get_tunnel_result(restore_tunnel(protected_spec_, options)).tunnel.standby_path,
              ElementsAre("ac", "cd"));
}

TEST_F(RestoreWrites, WriteThatKeepsTheStandbyTriesItsTwoPathsFirst) {
  start_network({{"ad"}, {"ad2"}, {"ad3", 1000, 30}, {"ad4", 1000, 40}});
  add_tunnel("a/t", {.tail_end = "d", .bandwidth_mbps = 100, .protection = Protection::kStandby});

  const TunnelView view = get_tunnel_result(restore_tunnel(protected_spec_, {.path = {"ad4"},
                                                                             .standby_path = LinkNames{"ad3"},
                                                                             .requires_free_path = true}))
                              .tunnel;
  EXPECT_THAT(view.path, ElementsAre("ad4"));
  EXPECT_THAT(view.standby_path, ElementsAre("ad3"));
}

TEST_F(RestoreWrites, HeldTunnelReturnsToTheNamedPathByItself) {
  start_network(make_diamond());
  add_tunnel("a/t", plain_spec_);
  ASSERT_TRUE(restore_tunnel(plain_spec_, {.path = {"ac", "cd"}, .hold_down = true}));

  run_for(kShortHoldDownTime - 100ms);
  EXPECT_THAT(get_path("a/t"), IsEmpty());
  run_for(200ms);
  EXPECT_THAT(get_path("a/t"), ElementsAre("ac", "cd"));
}

TEST_F(RestoreWrites, HeldStandbyOutlastsAMoveAndReturnsByItself) {
  start_network({{"ad"}, {"ad2", 1000, 10}, {"ad3", 1000, 10}});
  add_tunnel("a/t", protected_spec_);
  const LinkNames standby_path = get_tunnel("a/t").standby_path;
  ASSERT_TRUE(restore_tunnel(protected_spec_, {.hold_down_standby = true}));
  ASSERT_TRUE(restore_tunnel(protected_spec_,
                             {.path = standby_path, .moves_unchanged = true, .hold_down_standby = true}));

  run_for(kHoldDownTime - 100ms);
  EXPECT_EQ(get_path("a/t"), standby_path);
  EXPECT_EQ(get_tunnel("a/t").standby_reason.value().code, ReasonCode::kHeldDown);
  run_for(200ms);
  EXPECT_FALSE(get_tunnel("a/t").standby_path.empty());
  EXPECT_EQ(get_down_count("a/t"), 0);
}

TEST_F(RestoreWrites, ReturnToTheStandbyPathIsASwitch) {
  start_network(make_diamond());
  add_tunnel("a/t", protected_spec_);

  const TunnelView view =
      get_tunnel_result(restore_tunnel(protected_spec_, {.path = {"ac", "cd"},
                                                         .moves_unchanged = true,
                                                         .standby_path = LinkNames{"ab", "bd"}}))
          .tunnel;
  EXPECT_THAT(view.path, ElementsAre("ac", "cd"));
  EXPECT_THAT(view.standby_path, ElementsAre("ab", "bd"));
}

}  // namespace
}  // namespace pomona
