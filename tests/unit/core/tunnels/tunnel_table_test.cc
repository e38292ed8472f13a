#include "core/tunnels/tunnel_table.h"

#include <gmock/gmock.h>

#include "core/datagram/datagram_forwarder.h"

namespace pomona {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The tunnel "backup" is diverse from the tunnel "primary".
class TunnelTableTest : public testing::Test {
 protected:
  TunnelTableTest() {
    add_tunnel("primary");
    add_tunnel("backup", "primary");
  }

  Tunnel& add_tunnel(const std::string& name, const std::string& diverse_from = "") {
    Tunnel& tunnel = table.find_or_insert(name);
    tunnel.saved = make_demand(table.get_own_id(), {.constraints = {.diverse_from = diverse_from}});
    table.update_diversity(tunnel);
    return tunnel;
  }

  Context context;
  RouterSettings settings{.name = "a"};
  Graph graph;
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase network{context, settings, graph, ledger, datagrams};
  TunnelTable table{context, settings, network};
};

TEST_F(TunnelTableTest, APairOutlivesTheTunnelThatIsNamed) {
  table.erase(table.make_id("primary"));
  EXPECT_THAT(table.find_partners(add_tunnel("primary").id), ElementsAre(table.find_saved("backup")));
}

TEST_F(TunnelTableTest, APairEndsWhenTheTunnelNamesAnotherPartner) {
  const Tunnel& other = add_tunnel("other");
  EXPECT_THAT(table.find_partners(add_tunnel("backup", "other").id), ElementsAre(&other));
  EXPECT_THAT(table.find_partners(table.make_id("primary")), IsEmpty());
}

TEST_F(TunnelTableTest, APairWithADeletedTunnelEndsWhenTheSurvivorNamesAnotherPartner) {
  table.erase(table.make_id("primary"));
  add_tunnel("backup", "other");
  EXPECT_THAT(table.find_partners(add_tunnel("primary").id), IsEmpty());
}

TEST_F(TunnelTableTest, APairEndsWithTheTunnelThatNamesTheOther) {
  table.erase(table.make_id("backup"));
  EXPECT_THAT(table.find_partners(add_tunnel("backup").id), IsEmpty());
  EXPECT_THAT(table.find_partners(table.make_id("primary")), IsEmpty());
}

}  // namespace
}  // namespace pomona
