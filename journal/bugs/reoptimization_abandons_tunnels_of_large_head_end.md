# reoptimization_abandons_tunnels_of_large_head_end
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Thousands of tunnels stayed on their detours after a repair or an undrain, and `undrain --wait` succeeded before they had moved.
- **Cause:** A move that was still queued 2.9 s after its trigger expired, and a sustained overload cancelled a pass. Nothing repeated either. The command stopped waiting 1.2 s after the pass.
- **Fix:** No move expires untried. No overload cancels a pass: it [resumes once the lag allows](postponed_reoptimization_outlasts_convergence.md). The command waits for the counter `reoptimizations_finished`. Cost: the moves of a very large head-end go on for longer than 3 s.
- **Test:** `SetupTest.NoMoveExpiresUntried`, `OverloadTest.ReoptimizationAfterARepairFollowsTheEndOfASustainedOverload` and `ReturningLink.CountsAReoptimizationAsFinishedOnlyAfterItsMove`.
- **Also covers:** `undrain_wait_succeeds_although_moves_expired`, `undrain_wait_returns_during_slow_move`, `overload_cancels_return_moves`.
