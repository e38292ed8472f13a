// A simulator whose every call, action and event goes to the history checker as it happens, so P1 to P3 are
// judged after each step. Scenario tests and fault exploration drive it.
#pragma once

#include "testbed/checked_sim/simulated_switches.h"
#include "testbed/checked_sim/trace.h"
#include "verify/checks/history_checker.h"

namespace pomona {

using verify::Violation;

class CheckedSimulator {
 public:
  using EventListener = std::function<void(const std::string& router, const Event&)>;
  using HandoverListener = std::function<void(const std::string& router, Duration start_delay)>;
  using OutputHook = std::function<void(const std::string& router, Output&)>;

  CheckedSimulator(const Topology& topology, const std::vector<RouterSettings>& settings,
                   const SimulatorOptions& options, const TraceOptions& trace = {});

  void submit_command(const std::string& router, Command command, ReplyHandler handler = {});
  // Lists the router's tunnels in its next slice, and checks them against the client history.
  void submit_listing(const std::string& router);
  void apply_action(const WorkloadAction& action);
  void jump_wall_clock(const std::string& router, Duration amount);
  void set_link_conditions(const std::string& link, const LinkConditions& conditions);
  void set_disk_health(const std::string& router, DiskHealth health);
  void partition_management_network(const std::set<std::string>& side);
  void reset_sessions(const std::string& router);
  // Gives each router a forwarder, whose delay is the element of `delays` at its index.
  void attach_forwarders(const std::vector<Duration>& delays);

  void run_for(Duration duration);
  void wait_for_replies();

  // Waits for all replies and for P4's deadline, audits the whole network, and checks that it stays
  // unchanged. No router may be paused, and each must have the links of the topology.
  void check_convergence();
  // Checks that every router has become ready in a network without faults.
  void check_startup();
  // Deletes every tunnel, and checks that no bandwidth stays reserved.
  void check_release_of_all_tunnels();
  void add_violation(std::string_view promise, std::string message,
                     std::source_location check = std::source_location::current());

  [[nodiscard]] const std::vector<Violation>& get_violations() const { return violations_; }
  [[nodiscard]] const Topology& get_topology() const { return simulator_.get_topology(); }
  [[nodiscard]] const verify::Exemptions& get_exemptions() const { return checker_.get_exemptions(); }
  [[nodiscard]] const verify::NetworkMirror& get_mirror() const { return checker_.get_mirror(); }
  // Requires attach_forwarders. Reports the mismatches of SimulatedSwitches::audit_tables as violations.
  void check_forwarding_tables();
  // Requires attach_forwarders.
  [[nodiscard]] const SimulatedSwitches& get_switches() const { return switches_.value(); }
  // For queries. The checks would not know of a fault that is injected there.
  [[nodiscard]] Simulator& get_simulator() { return simulator_; }
  void set_event_listener(EventListener listener) { event_listener_ = std::move(listener); }
  // `listener` runs inside the simulator, so it injects a fault only through Simulator::schedule_handler.
  void set_handover_listener(HandoverListener listener) { handover_listener_ = std::move(listener); }
  // `hook` may change a router's output before its host performs it.
  void set_output_hook(OutputHook hook) { output_hook_ = std::move(hook); }
  // The same for each datagram of its liveness thread.
  using LivenessHook = std::function<void(const std::string& router, std::string& bytes)>;
  void set_liveness_hook(LivenessHook hook) { liveness_hook_ = std::move(hook); }

 private:
  void process_item(const verify::HistoryItem& item);
  void collect_violations();
  void handle_event(const std::string& router, const Event& event);
  void handle_handover(const std::string& router, Duration start_delay);
  ReplyHandler record_call(const std::string& router, std::uint64_t number, const Command& command);
  ReplyHandler record_reconfiguration(const RouterSettings& settings);
  // Returns the exemptions, at the current time.
  verify::Exemptions& update_exemptions();

  Simulator simulator_;
  Trace trace_;
  verify::NetworkGraph graph_;
  // Without a limit, so that exempt findings do not displace a later violation.
  verify::ViolationLog log_{std::numeric_limits<std::size_t>::max()};
  verify::HistoryChecker checker_;
  std::optional<SimulatedSwitches> switches_;
  EventListener event_listener_;
  HandoverListener handover_listener_ = [](const std::string& /*router*/, Duration /*start_delay*/) {};
  OutputHook output_hook_ = [](const std::string& /*router*/, Output& /*output*/) {};
  LivenessHook liveness_hook_ = [](const std::string& /*router*/, std::string& /*bytes*/) {};
  std::size_t collected_count_ = 0;  // Of the violations in `log_`.
  std::vector<Violation> violations_;

  std::map<std::string, UnixTime> last_listing_times_;  // The events of one slice share a listing.
  std::map<TunnelName, UnixTime> last_congestion_move_times_;
  std::uint64_t last_call_number_ = 0;
  std::size_t open_call_count_ = 0;
};

}  // namespace pomona
