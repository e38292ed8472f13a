# postponed_reoptimization_outlasts_convergence
Status: fixed
- **Found by:** a developer, a model, in two runs of [6,000 routers](../many-machines.md).
- **Symptom:** After a machine's return, the databases still changed 12 and 31 s after the last reply, although no machine was saturated any more. That broke P4.
- **Cause:** After 10 s of overload, a head-end cancelled the pass that returning links had triggered, and repeated it 20 s after the overload. Most passes had ended 16 s after the return, and the cancelled ones began 10 s or more later. The rule dates from when idle routers kept 4 cores saturated, so that a pass never ended.
- **Fix:** The rule is deleted. A pass resumes whenever the lag admits moves.
- **Cost:** On a machine that stays saturated, the databases first agree only after the moves. 600 routers on 4 cores were idle 50 s after the last event. With the rule they rested for a few seconds after 22 s, were saturated again twice, and were idle after 70 s. Each is one run, and both missed P4. The next run of 6,000 routers, which had other changes too, kept P4.
- **Test:** `OverloadTest.ReoptimizationAfterARepairFollowsTheEndOfASustainedOverload`.
- **Also covers:** `overload_cancels_return_moves`.
