// A network of real Router objects in virtual time (docs/simulator.md). Everything that it does follows from
// SimulatorOptions::seed and from the calls that it receives.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "testbed/sim/channel.h"

namespace pomona {

class Simulator final : public Testbed {
 public:
  // Starts a router for each of `topology.routers`, with the element of `settings` at the same index. The
  // settings may omit links of the topology, which a later Reconfigure command can add.
  Simulator(Topology topology, std::vector<RouterSettings> settings, const SimulatorOptions& options = {});

  [[nodiscard]] UnixTime get_time() const override { return environment_.get_unix_time(); }
  bool run_until(UnixTime deadline, const std::function<bool()>& is_done) override;

  void fetch_status(const std::string& router, QueryHandler<StatusView> handler) override;
  void fetch_links(const std::string& router, QueryHandler<std::vector<LinkView>> handler) override;
  void fetch_tunnels(const std::string& router, QueryHandler<std::vector<TunnelView>> handler) override;
  void fetch_database(const std::string& router, QueryHandler<DatabaseView> handler) override;
  void fetch_routes(const std::string& router, QueryHandler<std::vector<RouteView>> handler) override;
  void fetch_events(const std::string& router, std::uint64_t after_number,
                    QueryHandler<EventPage> handler) override;
  void fetch_tunnel(const std::string& router, std::string name, QueryHandler<TunnelView> handler);

  [[nodiscard]] TestbedProperties get_properties() const override;
  void submit_command(const std::string& router, Command command, ReplyHandler handler) override;
  void submit_batch(const std::string& router, std::vector<PutTunnel> requests,
                    BatchReplyHandler handler) override;
  // The action takes effect before this call returns.
  void apply_action(const WorkloadAction& action, ActionHandler handler) override;
  [[nodiscard]] ResourceUsage measure_resources() override;

  // Faults that a lab of real processes cannot inject.
  void jump_wall_clock(const std::string& router, Duration amount);
  // Requires a running router.
  void stall_loop(const std::string& router, LoopStall stall, Duration duration) {
    get_host(router).stall_loop(stall, duration);
  }
  void stall_liveness_thread(const std::string& router, Duration duration) {
    get_host(router).stall_liveness_thread(duration);
  }
  void set_link_conditions(const std::string& link, const LinkConditions& conditions);
  void set_disk_health(const std::string& router, DiskHealth health);
  // Separates `side` from the other routers on the management network. An empty set heals the partition.
  void partition_management_network(std::set<std::string> side);
  void reset_sessions(const std::string& router);
  SimulatedDisk& get_disk(const std::string& router) { return get_host(router).get_disk(); }
  // Replaces the configuration of the router `settings.name`, which must not be running.
  void edit_settings(const RouterSettings& settings) { get_host(settings.name).edit_settings(settings); }

  // Runs `handler` inside run_until, after `delay` of virtual time.
  void schedule_handler(Duration delay, Scheduler::Task handler);
  // Runs `input` inside the router's next slice, where it sees the state between two other inputs.
  void post_input(const std::string& router, SimulatedHost::Input input);
  void set_observer(SimulatorObserver observer) { environment_.observer = std::move(observer); }

  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const FaultState& get_faults() const { return faults_; }
  [[nodiscard]] bool is_running(const std::string& router) const;
  [[nodiscard]] const RouterSettings& get_settings(const std::string& router) const;
  // Also after the call that started the reconfiguration has timed out.
  [[nodiscard]] bool is_reconfiguring(const std::string& router) const {
    return get_host(router).is_reconfiguring();
  }
  [[nodiscard]] std::uint64_t get_boot_id(const std::string& router) const;

 private:
  struct Node {
    std::unique_ptr<SimulatedHost> host;
    std::vector<Channel*> channels;  // Every link and session of which this router is an end.
  };

  [[nodiscard]] std::size_t get_router_index(std::string_view router) const;
  [[nodiscard]] SimulatedHost& get_host(std::string_view router) const;
  std::unique_ptr<Channel> create_channel(Channel::Identity identity, std::string_view initiator,
                                          std::string_view acceptor, Channel::Delays delays);
  void configure_channels(std::size_t router_index);
  void send_frames(const SimulatedHost& host, Output& output);
  void submit_load(std::size_t link_index, const std::string& router);
  [[nodiscard]] bool is_partitioned(const SessionId& session) const;

  tl::expected<void, std::string> apply_process_action(const WorkloadAction& action);
  tl::expected<void, std::string> start_router(const std::string& router, DiskChoice disk);
  void kill_router(const std::string& router);
  static void close_channels(const Node& node, bool is_power_loss);
  void resume_router(const std::string& router);

  Environment environment_;
  Topology topology_;
  FaultState faults_;
  std::deque<Machine> machines_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<LinkId, std::unique_ptr<Channel>> links_;  // Never iterated: its order is not seeded.
  std::map<SessionId, std::unique_ptr<Channel>> sessions_;
  std::set<std::string> management_partition_side_;
};

}  // namespace pomona
