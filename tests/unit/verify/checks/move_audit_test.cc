#include "verify/checks/move_audit.h"

#include <gmock/gmock.h>

#include "tests/support/diamond_topology.h"

namespace pomona::verify {
namespace {

// Each router lists one tunnel, whose path changes all the time until `last_move`.
class MovingTunnelAccess : public RouterAccess {
 public:
  [[nodiscard]] UnixTime get_time() const override { return now; }
  bool run_until(UnixTime deadline, const std::function<bool()>& is_done) override {
    now = is_done() ? now : deadline;
    return is_done();
  }
  void fetch_tunnels(const std::string& /*router*/, QueryHandler<std::vector<TunnelView>> handler) override {
    revision += is_resized ? 1 : 0;
    handler(list_tunnels());
  }
  MOCK_METHOD(void, fetch_status, (const std::string&, QueryHandler<StatusView>), (override));
  MOCK_METHOD(void, fetch_links, (const std::string&, QueryHandler<std::vector<LinkView>>), (override));
  MOCK_METHOD(void, fetch_database, (const std::string&, QueryHandler<DatabaseView>), (override));
  MOCK_METHOD(void, fetch_routes, (const std::string&, QueryHandler<std::vector<RouteView>>), (override));
  MOCK_METHOD(void, fetch_events, (const std::string&, std::uint64_t, QueryHandler<EventPage>), (override));

  [[nodiscard]] std::vector<TunnelView> list_tunnels() const {
    return {{.name = "t", .revision = revision, .is_up = true, .path_changed = std::min(now, last_move)}};
  }

  std::size_t count_violations() {
    ViolationLog log;
    audit_moves(*this, NetworkGraph(make_diamond_topology()), {{.tunnels = list_tunnels()}}, now, log);
    return log.get_violations().size();
  }

  UnixTime now{std::chrono::hours(1)};
  UnixTime last_move = UnixTime::max();
  std::uint64_t revision = 1;
  bool is_resized = false;
};

TEST(MoveAudit, ReportsATunnelThatKeepsMoving) {
  EXPECT_EQ(MovingTunnelAccess().count_violations(), 1);
}

TEST(MoveAudit, AcceptsMovesThatStop) {
  MovingTunnelAccess access;
  access.last_move = access.now + std::chrono::seconds(1);
  EXPECT_EQ(access.count_violations(), 0);
}

TEST(MoveAudit, AcceptsMovesThatClientsRequest) {
  MovingTunnelAccess access;
  access.is_resized = true;
  EXPECT_EQ(access.count_violations(), 0);
}

}  // namespace
}  // namespace pomona::verify
