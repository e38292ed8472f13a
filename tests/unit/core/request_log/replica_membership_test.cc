// The transitions between Stable, Probing and Switching.
#include "owner_component_fixture.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

class ReplicaMembershipTest : public OwnerComponentTest {
 protected:
  using Stable = ReplicaMembership::Stable;
  using Probing = ReplicaMembership::Probing;
  using Switching = ReplicaMembership::Switching;

  ReplicaMembershipTest() {
    std::ranges::for_each(settings.replicas, [this](const std::string& name) { connect_replica(name); });
  }

  template <typename State>
  bool is_in_state() {
    return std::holds_alternative<State>(membership.get_state());
  }

  // Returns whether the active set has changed.
  bool advance_change() {
    const bool has_changed =
        membership.advance_change(&ReplicaSession::has_answered, &ReplicaSession::is_connected);
    membership.remove_unused_sessions();
    return has_changed;
  }

  void send_probes_for_replacement() {
    membership.set_configured_replicas({"a", "b", "d"});
    connect_replica("d");
    ASSERT_FALSE(advance_change());
  }

  void answer_probes() {
    for (const std::string& name : membership.get_configured_replicas()) {
      exchange_frames(name);
    }
  }

  void begin_switch() {
    send_probes_for_replacement();
    answer_probes();
    ASSERT_TRUE(advance_change());
  }

  void expect_active_replicas(const Names& expected) {
    EXPECT_EQ(membership.get_active_replicas(), expected);
    Names session_names;
    std::ranges::transform(membership.get_active_sessions(), std::back_inserter(session_names),
                           &ReplicaSession::get_name);
    EXPECT_THAT(session_names, testing::UnorderedElementsAreArray(expected));
  }
};

TEST_F(ReplicaMembershipTest, ReorderedConfigurationStaysStable) {
  membership.set_configured_replicas({"b", "c", "a"});
  EXPECT_FALSE(advance_change());
  EXPECT_TRUE(is_in_state<Stable>());
  EXPECT_THAT(context.output.session_frames, IsEmpty());
  expect_active_replicas({"a", "b", "c"});
}

TEST_F(ReplicaMembershipTest, ProbingSendsNoProbeUntilEveryConfiguredReplicaIsWritable) {
  membership.set_configured_replicas({"a", "b", "d"});
  EXPECT_FALSE(advance_change());
  EXPECT_TRUE(is_in_state<Probing>());
  EXPECT_THAT(context.output.session_frames, IsEmpty());
  EXPECT_THAT(membership.list_dialed_replicas(), ElementsAre("a", "b", "d", "c"));
  expect_active_replicas({"a", "b", "c"});
}

TEST_F(ReplicaMembershipTest, SwitchingNeedsTheAnswerToEveryProbe) {
  send_probes_for_replacement();
  for (const char* name : {"a", "b", "d"}) {
    EXPECT_FALSE(advance_change());
    exchange_frames(name);
  }
  EXPECT_TRUE(advance_change());
  EXPECT_THAT(std::get<Switching>(membership.get_state()).previous, ElementsAre("a", "b", "c"));
  expect_active_replicas({"a", "b", "d"});
}

TEST_F(ReplicaMembershipTest, UnwritableReplicaOrReloadVoidsTheAnswersToProbes) {
  send_probes_for_replacement();
  answer_probes();
  get_session("d").handle_closed();
  EXPECT_FALSE(advance_change());
  connect_replica("d");
  EXPECT_FALSE(advance_change());

  answer_probes();
  membership.set_configured_replicas({"a", "b", "d"});
  EXPECT_FALSE(advance_change());
  answer_probes();
  EXPECT_TRUE(advance_change());
}

TEST_F(ReplicaMembershipTest, WithdrawnChangeReturnsToStable) {
  send_probes_for_replacement();
  membership.set_configured_replicas({"a", "b", "c"});
  EXPECT_FALSE(advance_change());
  EXPECT_TRUE(is_in_state<Stable>());
  EXPECT_THAT(context.output.session_closes, ElementsAre(SessionId{kOwner, "d"}));
}

TEST_F(ReplicaMembershipTest, PreviousSetKeepsItsSessionsUntilTheEpochIsPromised) {
  begin_switch();
  EXPECT_FALSE(advance_change());
  EXPECT_THAT(context.output.session_closes, IsEmpty());

  membership.handle_epoch_promised();
  EXPECT_FALSE(advance_change());
  EXPECT_TRUE(is_in_state<Stable>());
  EXPECT_THAT(context.output.session_closes, ElementsAre(SessionId{kOwner, "c"}));
  EXPECT_THAT(membership.list_dialed_replicas(), ElementsAre("a", "b", "d"));
}

TEST_F(ReplicaMembershipTest, FailureWhileSwitchingRestoresThePreviousSet) {
  begin_switch();
  get_session("d").handle_closed();
  EXPECT_TRUE(advance_change());
  EXPECT_TRUE(is_in_state<Probing>());
  expect_active_replicas({"a", "b", "c"});
}

TEST_F(ReplicaMembershipTest, ReloadWhileSwitchingRestoresThePreviousSet) {
  begin_switch();
  membership.set_configured_replicas({"a", "b", "e"});
  EXPECT_TRUE(advance_change());
  EXPECT_TRUE(is_in_state<Probing>());
  EXPECT_THAT(membership.list_dialed_replicas(), ElementsAre("a", "b", "e", "c"));
  expect_active_replicas({"a", "b", "c"});
}

TEST_F(ReplicaMembershipTest, SecondRemovalIsRefusedUntilTheSwitchHasEnded) {
  begin_switch();
  EXPECT_THAT(membership.find_unsafe_change({"a", "d", "e"}, &ReplicaSession::is_connected),
              Optional(HasSubstr("with the pending change it removes b, c")));
  EXPECT_FALSE(membership.find_unsafe_change({"a", "b", "c"}, &ReplicaSession::is_connected));
  membership.handle_epoch_promised();
  EXPECT_FALSE(membership.find_unsafe_change({"a", "d", "e"}, &ReplicaSession::is_connected));
}

TEST_F(ReplicaMembershipTest, StartWithAnotherSetDialsOnlyConfiguredReplicas) {
  EXPECT_FALSE(membership.activate_replicas({"a", "b", "c"}));
  EXPECT_TRUE(membership.activate_replicas({"a", "b", "e"}));
  membership.handle_epoch_promised();
  EXPECT_TRUE(is_in_state<Probing>());
  EXPECT_THAT(membership.list_dialed_replicas(), ElementsAre("c", "a", "b"));
  expect_active_replicas({"a", "b", "e"});
}

}  // namespace
}  // namespace pomona
