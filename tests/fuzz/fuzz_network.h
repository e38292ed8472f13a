// The real routers behind the frame and API fuzzers: the diamond topology and a small parallel link in the
// simulator, with a fixed seed.
#pragma once

#include "testbed/sim/simulator.h"

namespace pomona {

class FuzzNetwork {
 public:
  // Returns once the routers have had time to become ready, and to set up a few tunnels from a to d.
  explicit FuzzNetwork(SimulatorObserver observer = {});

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
