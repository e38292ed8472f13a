// Random failures of links, processes, disks, clocks and the management network. Each one ends by itself
// after a random time, from well below a round trip to well above the hold time.
#pragma once

#include <map>
#include <set>

#include "testbed/checked_sim/checked_simulator.h"
#include "testbed/exploration/loss_budget.h"

namespace pomona {

class FaultInjector {
 public:
  FaultInjector(CheckedSimulator& network, LossBudget& loss_budget, Random& random);

  void cut_link();
  // Cuts a link of a tunnel, which may be on the bypass of an earlier failure.
  void cut_tunnel_link();
  void cut_srlg();
  // Cuts the links that leave a router and its neighbors within a site's delay.
  void cut_site();
  // Cuts a link of a tunnel, and disturbs the repair: other links and routers fail or stall within its first
  // round trips.
  void race_repair();
  void flap_link();
  void partition_links();
  // Silent failures that follow each other toward a head-end, so that each may hide the previous one's
  // notice.
  void cascade_silent_failures();
  void queue_along_path();
  void slow_link();
  // This fault excuses no lost adjacency.
  void disturb_datagrams();
  void set_load();
  void kill_router();
  void kill_many_routers();
  // Several routers fail together, and return on empty disks as far as the loss budget allows.
  void lose_site();
  void pause_router();
  // Restarts a router without an outage, sometimes together with a neighbor, or during a repair. A fault may
  // then keep its next process from finishing.
  void restart_router();
  void snapshot_disk();
  void degrade_disk();
  void jump_clock();
  void partition_management_network();
  void reset_sessions();

  // Ends every fault now. With `keeps_outages`, cuts and dead routers stay, until the next call without it.
  void end_faults(bool keeps_outages);
  // Follows end_faults. Runs until each restart has ended or has been given up.
  void wait_for_restarts();

 private:
  struct Fault {
    std::function<void()> end;
    bool is_outage = false;
  };

  [[nodiscard]] std::string draw_router();
  [[nodiscard]] std::set<std::string> draw_side();
  [[nodiscard]] Duration draw_fault_duration();
  [[nodiscard]] CutMode draw_cut_mode();
  [[nodiscard]] ProcessState get_process_state(const std::string& router) const;

  // Returns the path of an up tunnel, more often a long one, or an empty path.
  [[nodiscard]] verify::Path draw_tunnel_path();

  void disturb_handover(const std::string& router, Duration start_delay);
  void cut_around(const std::set<std::string>& side);
  void begin_impairment(const std::string& link, const LinkConditions& conditions, Duration duration);
  void begin_pause(const std::string& router, Duration duration);
  void begin_cut(const CutTarget& target, CutMode mode, Duration duration);
  void begin_outage(const std::string& router, double disk_loss_probability = 0.5);
  void start_router(const std::string& router, double disk_loss_probability);
  void schedule_end(Duration duration, Fault fault);

  CheckedSimulator& network_;
  LossBudget& loss_budget_;
  Random& random_;
  std::map<std::uint64_t, Fault> faults_;
  std::uint64_t last_fault_number_ = 0;
  bool has_restarts_ = false;
  bool disturbs_handovers_ = false;
};

}  // namespace pomona
