// Random operator actions: live changes of links and replicas, and drains.
#pragma once

#include <set>

#include "testbed/checked_sim/checked_simulator.h"
#include "testbed/exploration/loss_budget.h"

namespace pomona {

class Reconfigurer {
 public:
  Reconfigurer(CheckedSimulator& network, LossBudget& loss_budget, Random& random);

  // Changes the metric, capacity or groups of one link, or removes it or adds it again, at one or both ends.
  void change_link();
  // Asks a new tunnel to leave the link by which it enters its loose hop. It may then leave that router by
  // the same link.
  void shrink_link_before_loose_hop();
  // Gives one router other flooding and restoration policies than its neighbors have.
  void change_policies();
  void replace_replica();
  void toggle_drain();

  // Gives every router the links of the topology again. The final checks compare with them.
  void restore_links();
  [[nodiscard]] bool has_changed_links() const { return has_changed_links_; }
  void clear_drains();

  void submit_settings(RouterSettings settings);
  void submit_drain(const Drain& drain, bool is_drained);

 private:
  void wait_for_reconfigurations();

  CheckedSimulator& network_;
  LossBudget& loss_budget_;
  Random& random_;
  std::map<std::string, std::vector<LinkSettings>> original_links_;  // By router.
  bool has_changed_links_ = false;
  std::set<Drain> used_drains_;
};

}  // namespace pomona
