// A simulator whose every call, action and event goes to the history checker as it happens, so P1 to P3 are
// judged after each step. Scenario tests and fault exploration drive it.
#pragma once

#include "testbed/checked_sim/trace.h"
#include "testbed/verify/history_checker.h"
#include "testbed/verify/snapshot.h"

namespace pomona {

using verify::Violation;

class CheckedSimulator {
 public:
  using EventListener = std::function<void(const std::string& router, const Event&)>;

  CheckedSimulator(const Topology& topology, const std::vector<RouterSettings>& settings,
                   const SimulatorOptions& options, const TraceOptions& trace = {});

  void submit_command(const std::string& router, Command command, ReplyHandler handler = {});
  // Lists the router's tunnels in its next slice, and checks them against the client history.
  void submit_listing(const std::string& router);
  void apply_action(const WorkloadAction& action);
  void jump_wall_clock(const std::string& router, Duration amount);

  void run_for(Duration duration);
  void wait_for_replies();

  // Waits for all replies and for P4's deadline, audits the whole network, and checks that it stays
  // unchanged. No router may be paused, and each must have the links of the topology.
  void check_convergence();
  // Deletes every tunnel, and checks that no bandwidth stays reserved.
  void check_release_of_all_tunnels();

  [[nodiscard]] const std::vector<Violation>& get_violations() const { return violations_; }
  [[nodiscard]] const Topology& get_topology() const { return simulator_.get_topology(); }
  // For queries, and for the faults that the checker need not know.
  [[nodiscard]] Simulator& get_simulator() { return simulator_; }
  void write_trace(std::string_view text) const { trace_.write_note(text); }
  void set_event_listener(EventListener listener) { event_listener_ = std::move(listener); }

 private:
  // The latest SetDrain for one drain at one router. A router handles its calls in order.
  struct DrainCall {
    std::uint64_t number = 0;
    std::optional<bool> is_drained;  // nullopt until the call is acknowledged.
  };

  void process_item(const verify::HistoryItem& item);
  void collect_violations();
  void add_violation(std::string_view promise, std::string message,
                     std::source_location check = std::source_location::current());
  void handle_event(const std::string& router, const Event& event);
  void check_loss_of_path(const std::string& router, const TunnelEvent& event);
  void check_diversity(verify::RouterIndex head_end, const std::vector<TunnelView>& tunnels);
  ReplyHandler record_call(const std::string& router, std::uint64_t number, const Command& command);
  ReplyHandler record_tunnel_call(verify::ClientCall call);
  ReplyHandler record_drain(const std::string& router, std::uint64_t number, const SetDrain& command);
  ReplyHandler record_reconfiguration(const RouterSettings& settings);

  [[nodiscard]] std::vector<bool> list_running_routers() const;
  void audit_network();
  void check_drained_links(const verify::NetworkSnapshot& snapshot);
  void check_status(const StatusView& status);
  void check_trace(const TunnelView& tunnel);

  Simulator simulator_;
  Trace trace_;
  verify::NetworkGraph graph_;
  verify::ViolationLog log_;
  verify::HistoryChecker checker_;
  EventListener event_listener_;
  std::size_t collected_count_ = 0;  // Of the violations in `log_`.
  std::vector<Violation> violations_;

  std::uint64_t last_call_number_ = 0;
  std::size_t open_call_count_ = 0;
  std::map<std::string, std::map<Drain, DrainCall>> drain_calls_;  // By router.
  std::set<std::string> routers_with_rewound_clock_;
  // Those that have started since. One whose disk lacks its incarnation restarts below its old records.
  std::set<verify::RouterIndex> routers_with_old_incarnation_;
  // The checker knows only the topology's links, and no drain. These record how the network departs from
  // that.
  bool has_changed_groups_ = false;
  bool has_operator_changes_ = false;
  UnixTime last_fault_time_ = Environment::kStartTime;
};

}  // namespace pomona
