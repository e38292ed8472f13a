// Predicts whether setups would preempt certain tunnels, directly or through the restorations of their
// victims.
#pragma once

#include "prediction/head_end_model.h"

namespace pomona {

class PreemptionGuard {
 public:
  struct Verdict {
    bool has_path = false;
    std::optional<TunnelIndex> guarded_victim;  // Of any run.
  };

  PreemptionGuard(NetworkModel model, std::function<bool(TunnelIndex)> is_guarded)
      : model_(std::move(model)), is_guarded_(std::move(is_guarded)) {}

  // Sets up the tunnel with the request in `view`, which must outlive this object, or else with its saved
  // one.
  Verdict try_setup(TunnelIndex index, SetupKind kind = SetupKind::kRestoration,
                    const TunnelView* view = nullptr);
  // Lets later calls see the nominal result of the last try_setup.
  void keep_run();
  // Lets later calls see each missing standby path that has room.
  void build_standbys();

 private:
  Verdict run_setup(const ModelSetup& setup);

  NetworkModel model_;
  HeadEndModel head_ends_{model_};
  std::function<bool(TunnelIndex)> is_guarded_;
};

}  // namespace pomona
