// Routers that run only core/signaling. A test delivers their batches and advances their clocks by hand.
#pragma once

#include <gmock/gmock.h>

#include "core/signaling/message_codec.h"
#include "core/signaling/signaling.h"

namespace pomona {

class FakeTransitRouter : public TransitRouter {
 public:
  bool route_detour(PathMessage& /*path*/) override { return false; }
  [[nodiscard]] Mbps get_incoming_reservable_mbps(LinkId /*link*/) const override { return 500; }
  [[nodiscard]] Duration estimate_round_trip(const PathMessage& /*path*/) const override {
    return round_trip;
  }

  Duration round_trip{};
};

// Link ab holds 1000 Mbit/s, and each other link 500.
struct TestRouter {
  TestRouter(const std::string& name, const std::vector<std::string>& link_names) : settings{.name = name} {
    for (const std::string& link : link_names) {
      settings.links.push_back(
          {.name = link, .capacity_mbps = 1000, .reservable_mbps = link == "ab" ? 1000 : 500});
      signaling.handle_adjacency_up(make_link_id(link));
    }
    ledger.configure(settings.links);
  }

  RouterSettings settings;
  Context context;
  Ledger ledger{context};
  FakeTransitRouter transit_router;
  Signaling signaling{context, settings, ledger, transit_router};
};

// Returns whether `sender` had anything for `link`.
inline bool deliver_batch(TestRouter& sender, LinkId link, TestRouter& receiver) {
  if (!sender.signaling.has_messages_for(link)) {
    return false;
  }
  wire::SignalingBatch batch;
  sender.signaling.fill_batch(link, batch, kMaxFrameBytes / 4);
  EXPECT_EQ(find_batch_error(batch, link), std::nullopt);
  receiver.signaling.handle_batch(link, batch);
  return true;
}

}  // namespace pomona
