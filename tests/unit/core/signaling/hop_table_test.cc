#include "core/signaling/hop_table.h"

#include <gmock/gmock.h>

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HopTableTest : public testing::Test {
 protected:
  Hop& insert_hop(Upstream upstream, Downstream downstream) {
    return hops.insert({.lsp = {TunnelId{1}, ++last_lsp_id}}, std::move(upstream), std::move(downstream));
  }

  const LinkId west = make_link_id("west");
  const LinkId east = make_link_id("east");
  const LinkId north = make_link_id("north");
  HopTable hops;
  std::uint64_t last_lsp_id = 0;
};

TEST_F(HopTableTest, LinkIndexFollowsTheStates) {
  Hop& eastbound = insert_hop(upstream::Bound{west}, downstream::Bound{{east}, 100});
  Hop& westbound = insert_hop(upstream::Bound{east}, downstream::PathQueued{{{west}}});
  EXPECT_THAT(hops.list_labels(east), ElementsAre(eastbound.in_label, westbound.in_label));
  EXPECT_THAT(hops.list_incoming_hops(east), ElementsAre(&westbound));

  hops.set_downstream(eastbound, downstream::Broken{});
  EXPECT_THAT(hops.list_labels(east), ElementsAre(westbound.in_label));
  EXPECT_EQ(hops.find_by_out_link(eastbound.path.lsp, east), nullptr);
  EXPECT_EQ(eastbound.get_out_label(), 0);

  hops.set_downstream(eastbound, downstream::Bound{{north}, 200});
  hops.set_upstream(eastbound, upstream::Detached{.lost_link = west});
  hops.erase(westbound);
  EXPECT_THAT(hops.list_labels(north), ElementsAre(eastbound.in_label));
  EXPECT_THAT(hops.list_labels(west), IsEmpty());
  EXPECT_THAT(hops.list_labels(east), IsEmpty());
}

TEST_F(HopTableTest, DetachedHopIsNotTakenForTheHeadEnd) {
  Hop& hop = insert_hop(upstream::Bound{west}, downstream::TailEnd{});
  hops.set_upstream(hop, upstream::Detached{.lost_link = west});
  EXPECT_EQ(hops.find_at_head_end(hop.path.lsp), nullptr);
  EXPECT_EQ(hops.find_by_in_link(hop.path.lsp, west), nullptr);
}

TEST_F(HopTableTest, AbortsOnATransitionThatTheStateMachineLacks) {
  Hop& queued = insert_hop(upstream::Bound{west}, downstream::PathQueued{{{east}}});
  EXPECT_DEATH(hops.set_downstream(queued, downstream::Bound{{east}}), "cannot change from downstream");
  EXPECT_DEATH(hops.set_upstream(queued, upstream::Detached{}), "cannot be repaired");

  Hop& head_end = insert_hop(upstream::HeadEnd{}, downstream::Bound{{east}});
  EXPECT_DEATH(hops.set_upstream(head_end, upstream::Detached{}), "cannot change from upstream");

  Hop& broken = insert_hop(upstream::Bound{west}, downstream::Broken{});
  EXPECT_DEATH(hops.set_upstream(broken, upstream::Detached{}), "cannot be repaired");
}

}  // namespace
}  // namespace pomona
