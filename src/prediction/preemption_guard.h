// Predicts whether setups would preempt certain tunnels, directly or through the restorations of their
// victims.
#pragma once

#include "prediction/head_end_model.h"

namespace pomona {

class PreemptionGuard {
 public:
  struct Verdict {
    bool has_path = false;
    bool preempts = false;                      // In the nominal run.
    std::optional<TunnelIndex> guarded_victim;  // Of any run.
  };

  // A down tunnel, and a guarded victim of its restoration.
  using Preemptions = std::set<std::pair<TunnelIndex, TunnelIndex>>;

  struct Forecast {
    Preemptions nominal;   // If the restorations run first, in the order of their setups.
    Preemptions possible;  // In any run.

    // Returns the victim of a preemption that `earlier` lacks.
    [[nodiscard]] std::optional<TunnelIndex> find_new_victim(const Forecast& earlier) const;
  };

  PreemptionGuard(NetworkModel model, std::function<bool(TunnelIndex)> is_guarded)
      : model_(std::move(model)), is_guarded_(std::move(is_guarded)) {}

  // Sets up the tunnel with the request in `view`, which must outlive this object, or else with its saved
  // one.
  Verdict try_setup(TunnelIndex index, SetupKind kind = SetupKind::kRestoration,
                    const TunnelView* view = nullptr);
  // Continues the nominal run of the last try_setup with the restorations of the down tunnels, which may use
  // what it has released. Returns the first guarded victim.
  std::optional<TunnelIndex> try_restorations();
  // Restores all down tunnels. They race with each other, with the moves off drains and with the missing
  // standby paths.
  Forecast predict_restorations(bool has_random_runs = true);
  // Lets later calls see the nominal result of the last try_setup.
  void keep_run();
  // Lets later calls see each missing standby path that has room.
  void build_standbys();
  // Lets later calls see each move off a drain that has room. Returns whether there is one.
  bool move_off_drains();

 private:
  // A tunnel that changes keeps its old path until its write is committed, so its victims may race with that.
  enum class OldPath : std::uint8_t { kReleased, kHeld };

  // In this run, or in one that was kept.
  [[nodiscard]] bool has_released_bandwidth() const;
  Verdict run_setup(const ModelSetup& setup, OldPath old_path = OldPath::kReleased);
  std::optional<TunnelIndex> restore_victims();
  // Serves `indexes` in their order until no path changes, and adds to `preemptions`.
  void run_race(std::span<const TunnelIndex> indexes, Preemptions& preemptions);

  NetworkModel model_;
  HeadEndModel head_ends_{model_};
  std::function<bool(TunnelIndex)> is_guarded_;
  bool has_kept_release_ = false;
};

}  // namespace pomona
