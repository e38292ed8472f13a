// The fixture of all scenarios: a small simulated network, and blocking calls that advance virtual time.
//
// The promises are checked throughout. After each test the network must converge, and must release all
// bandwidth once its tunnels are deleted, so a test asserts only what is particular to it.
#pragma once

#include <gmock/gmock.h>

#include "testbed/checked_sim/checked_simulator.h"

namespace pomona {

using namespace std::chrono_literals;

// Router names are single letters, and a link's name starts with its two ends: "ab", or "ab2" beside it.
// An underscore separates longer router names: "a_leaf1".
struct ScenarioLink {
  std::string name;
  Mbps capacity_mbps = 1000;  // All of it is reservable.
  std::uint32_t metric = 10;
  Duration delay = 1ms;
  std::vector<std::string> srlgs;
  std::vector<std::string> admin_groups;
  LinkTimers timers;
};

// Two disjoint paths from a to d: the shorter one over b, and one over c.
std::vector<ScenarioLink> make_diamond();

using LinkNames = std::vector<std::string>;

// The outcome of a reply as text: "ok", or an error code followed by its reason code, such as
// "refused: max_delay".
std::string get_outcome(const Reply& reply);
TunnelResult get_tunnel_result(const Reply& reply);

class Scenario : public testing::Test {
 protected:
  // Returns once every router is ready and the databases agree.
  void start_network(const std::vector<ScenarioLink>& links, const RouterSettings& defaults = {},
                     const SimulatorOptions& options = {});
  void TearDown() override;

  // The returned reply is empty until the router has answered.
  using PendingReply = std::shared_ptr<std::optional<Reply>>;
  PendingReply submit_command(const std::string& router, Command command);
  Reply wait_for_reply(const PendingReply& pending);
  Reply run_command(const std::string& router, Command command);

  // `tunnel` is HEAD_END/NAME.
  PendingReply submit_put(std::string_view tunnel, TunnelSpec spec);
  Reply put_tunnel(std::string_view tunnel, TunnelSpec spec);
  // Like put_tunnel, but fails the test unless the request is acknowledged.
  void add_tunnel(std::string_view tunnel, TunnelSpec spec);
  Reply resize_tunnel(std::string_view tunnel, Mbps bandwidth_mbps);
  Reply delete_tunnel(std::string_view tunnel);

  void set_drain(const Drain& drain, bool is_drained);
  // Reconfigures the first router of `link`'s name.
  Reply reconfigure_link(const std::string& link, const std::function<void(LinkSettings&)>& edit);

  void apply_action(const WorkloadAction& action) { network_->apply_action(action); }
  void cut_link(const std::string& link, CutMode mode = CutMode::kSignal);
  void repair_link(const std::string& link);
  // Sets the load on the direction that leaves the first router of `link`'s name.
  void set_load(const std::string& link, Mbps load_mbps);
  void restart_router(const std::string& router, DiskChoice disk = DiskChoice::kKept);
  void run_for(Duration duration) { network_->run_for(duration); }
  // Runs for the 10 s within which every reaction to a change ends.
  void wait_for_convergence() { network_->check_convergence(); }

  QueryResult<TunnelView> find_tunnel(std::string_view tunnel);
  TunnelView get_tunnel(std::string_view tunnel) { return find_tunnel(tunnel).value(); }
  LinkNames get_path(std::string_view tunnel) { return get_tunnel(tunnel).path; }
  // The direction that leaves the first router of `link`'s name.
  LinkView get_link(const std::string& link);
  StatusView get_status(const std::string& router);

  // Every event of `tunnel` so far, oldest first, and how many of them report it down.
  [[nodiscard]] std::vector<TunnelEvent> get_events(std::string_view tunnel) const;
  [[nodiscard]] std::size_t get_down_count(std::string_view tunnel) const;

  // For a fault that the checkers do not know of: accepts the violations whose message contains `text`.
  void allow_violations(std::string text) { allowed_violation_texts_.push_back(std::move(text)); }

  Simulator& get_simulator() { return network_->get_simulator(); }
  CheckedSimulator& get_network() { return *network_; }

 private:
  std::optional<CheckedSimulator> network_;
  std::vector<std::string> allowed_violation_texts_;
  std::map<TunnelName, std::vector<TunnelEvent>> events_;
};

}  // namespace pomona
