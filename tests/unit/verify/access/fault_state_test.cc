#include "verify/access/fault_state.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FaultStateTest : public testing::Test {
 protected:
  const CutTarget link_target{CutTargetKind::kLink, "ab"};
  const CutTarget srlg_target{CutTargetKind::kSrlg, "conduit"};
  const Topology topology{.routers = {{"a"}, {"b"}, {"c"}},
                          .links = {{.name = "ab", .a = "a", .b = "b", .srlgs = {"conduit"}},
                                    {.name = "bc", .a = "b", .b = "c", .srlgs = {"conduit"}}}};
  FaultState faults{topology};
};

TEST_F(FaultStateTest, OneWayCutSilencesOnlyEndA) {
  EXPECT_THAT(faults.apply_action(CutAction{link_target, CutMode::kOneWay}),
              ElementsAre(LinkEndChange{"a", "ab", EmulationState::kSilent}));
  EXPECT_FALSE(faults.is_link_live(0));
  EXPECT_TRUE(faults.is_link_live(1));
}

TEST_F(FaultStateTest, LinkStaysDownUntilAllItsCutsAreRepaired) {
  faults.apply_action(CutAction{link_target, CutMode::kSilent});
  EXPECT_EQ(faults.apply_action(CutAction{srlg_target, CutMode::kSignal}).size(), 4);
  EXPECT_THAT(faults.apply_action(RepairAction{srlg_target}),
              ElementsAre(LinkEndChange{"a", "ab", EmulationState::kSilent},
                          LinkEndChange{"b", "ab", EmulationState::kSilent},
                          LinkEndChange{"b", "bc", EmulationState::kUp},
                          LinkEndChange{"c", "bc", EmulationState::kUp}));
  EXPECT_THAT(faults.apply_action(RepairAction{srlg_target}), IsEmpty());
  faults.apply_action(RepairAction{link_target});
  EXPECT_TRUE(faults.is_link_live(0));
}

TEST_F(FaultStateTest, OnlyAStartRevivesAKilledRouter) {
  faults.apply_action(PauseRouterAction{"a"});
  EXPECT_FALSE(faults.is_link_live(0));
  faults.apply_action(KillRouterAction{"a"});
  faults.apply_action(ResumeRouterAction{"a"});
  EXPECT_EQ(faults.get_process_state(0), ProcessState::kDead);
  faults.apply_action(StartRouterAction{"a"});
  EXPECT_TRUE(faults.is_link_live(0));
}

TEST_F(FaultStateTest, ListsEachCutAndLoadOnce) {
  const WorkloadAction cut = CutAction{srlg_target, CutMode::kOneWay};
  const WorkloadAction load = SetLoadAction{"bc", "c", 500};
  faults.apply_action(cut);
  faults.apply_action(load);
  EXPECT_THAT(faults.list_link_actions(), ElementsAre(cut, load));
  EXPECT_EQ(faults.get_load(1, "b"), 0);
}

TEST_F(FaultStateTest, DrainGoesToTheOwnersOfItsLinks) {
  EXPECT_THAT(find_drain_routers({DrainKind::kSrlg, "conduit"}, topology, faults.get_index()),
              ElementsAre("a", "b", "c"));
  EXPECT_THAT(find_drain_routers({DrainKind::kRouter, "b"}, topology, faults.get_index()), ElementsAre("b"));
}

}  // namespace
}  // namespace pomona
