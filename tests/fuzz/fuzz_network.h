// The real routers behind the frame and API fuzzers: the diamond topology and a small parallel link in the
// simulator, with a fixed seed.
#pragma once

#include "testbed/sim/simulator.h"

namespace pomona {

class FuzzNetwork {
 public:
  // Returns once the routers have had time to become ready, and to set up a few tunnels from a to d.
  // `leaf_count` more routers, leaf0 and so on, each have one link of the same name to a, b, c or d.
  explicit FuzzNetwork(SimulatorObserver observer = {}, std::size_t leaf_count = 0);

  void run_for(Duration duration);
  // Ignores the reply, because any outcome is legitimate after corrupt input.
  void submit_command(const std::string& router, Command command);
  void apply_action(const WorkloadAction& action);
  // Makes every router build each of its views, which reads whatever state the input has left.
  void query_routers();

  Simulator& get_simulator() { return simulator_; }

 private:
  Simulator simulator_;
};

}  // namespace pomona
