// Keeps injected faults within the documented limit of P2: of the four copies of a request log, at most two
// are lost or rolled back before they have caught up.
#pragma once

#include <map>
#include <set>

#include "testbed/sim/simulator.h"

namespace pomona {

class LossBudget {
 public:
  explicit LossBudget(Simulator& simulator) : simulator_(simulator) {}

  // Counts every copy on the disk of `router` as lost. Returns false, and counts nothing, if a log would then
  // exceed the limit.
  [[nodiscard]] bool try_lose_disk(const std::string& router);
  // The same for the copy of one log that the operator moves from `old_replica` to `new_replica`.
  [[nodiscard]] bool try_replace_replica(const std::string& owner, const std::string& old_replica,
                                         const std::string& new_replica);

  // Asks each owner that has lost a copy whether all its copies have caught up.
  void forget_repaired_losses();

 private:
  struct LogLosses {
    std::set<std::string> routers;
    UnixTime last_loss_time;
  };

  [[nodiscard]] bool can_lose_copy(const std::string& owner, const std::string& router);
  void record_loss(const std::string& owner, const std::string& router);

  Simulator& simulator_;
  std::map<std::string, LogLosses> losses_;  // By owner.
};

}  // namespace pomona
