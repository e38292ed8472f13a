// The parts of a head-end "a" on the links "ab" and "bc", without other routers. No Path gets an answer.
#pragma once

#include <gmock/gmock.h>

#include "core/datagram/datagram_forwarder.h"
#include "core/tunnels/tunnel_lifecycle.h"

namespace pomona {

using namespace std::chrono_literals;

class HeadEndFixture : public testing::Test, TransitRouter {
 protected:
  HeadEndFixture() {
    const auto make_link = [](const char* name, const char* neighbor) {
      return AdvertisedLink{{name, neighbor, 1000, 1000}, /*adjacency_id=*/1};
    };
    ledger.configure(std::array{make_link("ab", "b").settings});
    graph.set_router("a", std::array{make_link("ab", "b")});
    graph.set_router("b", std::array{make_link("ab", "a"), make_link("bc", "c")});
    graph.set_router("c", std::array{make_link("bc", "b")});
    ted.handle_graph_changes(graph.take_changes());
    table.start_publishing();
    advance_time(1h);
  }

  void advance_time(Duration duration) {
    context.now = {context.now.monotonic + duration, context.now.wall + duration};
  }

  // Returns a tunnel to "c" that is up.
  Tunnel& add_tunnel(const std::string& name, const std::string& diverse_from = "") {
    Tunnel& tunnel = table.find_or_insert(name);
    tunnel.saved =
        make_demand(table.get_own_id(), {.tail_end = "c", .constraints = {.diverse_from = diverse_from}});
    lifecycle.activate_lsp(tunnel, {{tunnel.id, 1}, tunnel.saved, get_edges(), route}, ChangeCause::kRequest,
                           {});
    return tunnel;
  }

  [[nodiscard]] EdgeList get_edges() const { return ted.resolve_route(table.get_own_id(), route); }

  const Route route{make_link_id("ab"), make_link_id("bc")};
  Context context;
  RouterSettings settings{.name = "a"};
  Graph graph;
  Ledger ledger{context};
  DatagramForwarder datagrams{context};
  TeDatabase ted{context, settings, graph, ledger, datagrams};
  Signaling signaling{context, settings, ledger, *this};
  RequestLog log{context, settings, {}};
  TunnelTable table{context, settings, ted};
  NetworkDiameter diameter{ted.get_graph(), table.get_own_id(), context};
  HeadEndPart part{context, settings, ted, table, diameter};
  SetupQueue queue{part};
  ReviewQueue reviews;
  LinkClaims link_claims{part, signaling.get_hops()};
  LinkUpHoldDown hold_down{part, link_claims};
  DiversityCoordinator diversity{part, queue, reviews, hold_down};
  PathSelector selector{part, diversity};
  SetupSignaler signaler{part, signaling, queue, diversity, 1};
  SetupEngine engine{part, queue, hold_down, diversity, selector, signaler};
  PathHintStore path_hints{part, log};
  TunnelLifecycle lifecycle{part, signaling, queue, diversity, engine, path_hints, reviews};

 private:
  bool route_detour(PathMessage& /*path*/) override { return false; }
  [[nodiscard]] Mbps get_incoming_reservable_mbps(LinkId /*link*/) const override { return kMaxMbps; }
  [[nodiscard]] Duration estimate_round_trip(const PathMessage& /*path*/) const override { return {}; }
};

}  // namespace pomona
