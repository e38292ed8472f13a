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
  // Starts a nominal run that deletes these tunnels.
  void try_deletions(std::span<const TunnelIndex> indexes);
  // Continues the nominal run of the last try_setup or try_deletions with the restorations of `indexes`,
  // which may use what it has released. Returns the first guarded victim.
  std::optional<TunnelIndex> try_restorations(std::span<const TunnelIndex> indexes);
  // Lets later calls see the nominal result of the last try_setup.
  void keep_run();
  // Lets later calls see each missing standby path that has room.
  void build_standbys();
  // Lets later calls see each move off a drain that has room. Returns whether there is one.
  bool move_off_drains();

 private:
  // A tunnel that changes keeps its old path until its write is committed, so its victims may race with that.
  enum class OldPath : std::uint8_t { kReleased, kHeld };

  Verdict run_setup(const ModelSetup& setup, OldPath old_path = OldPath::kReleased);
  std::optional<TunnelIndex> restore_victims();

  NetworkModel model_;
  HeadEndModel head_ends_{model_};
  std::function<bool(TunnelIndex)> is_guarded_;
};

}  // namespace pomona
