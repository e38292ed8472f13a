# chain_of_moves_outlasts_convergence
Status: open; one wait is bounded
- **Found by:** the exploration seed 9328464 on `a84e7cd`, the only failure of 45,000 fresh seeds.
- **Symptom:** P4's audit finds the same outdated `unreserved_mbps` for one link in every database.
- **Cause, from the trace:** tunnels return after a start at 24 to 25 s. Drain moves at 28.7 and 30.2 s congest `r3_r4_3`, and congestion relief moves two tunnels off it at 33.06 s.
  The audit then reads the databases before that change has been flooded. The last round is probably the one that follows 2 s after a reservation ([congestion](../congestion.md)).
- **Why it is hard:** each optional move has its own delay, and can cause the next one. Nothing bounds their sum by P4's 10 s.
- **Since then:** the seed passes, because other timings have changed. Nothing bounds the chain yet, and the [cleanup](../head-end-waits.md#cleanup) after a restoration is one more optional move.
- **Partial fix:** In seed 70230493, a started tunnel came up late on a drained path, and its drain move then waited 5 s. That wait now counts from the start, and lasts at least 1.5 s. A common deadline for all optional moves would leave links congested or drained, so it was not built.
- **Test:** `DrainAdmission.TunnelThatReturnsLateToItsSavedPathLeavesItsDrainSoon`, and `tests/known_issues/scripts/chain_of_moves_outlasts_convergence.py`.
