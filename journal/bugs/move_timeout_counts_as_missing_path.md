# move_timeout_counts_as_missing_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** After an SRLG change, a head-end that runs for 1 ms in every 91 ms took about 2,700 of 4,000 tunnels down beside an empty detour. Beside busy loops, a congested link also stayed congested, and a reload was refused. `85f90f3` does the same there. With enough CPU time, one refusal on a path with a round trip over 1.2 s took a tunnel down too.
- **Cause:** Four fixed timeouts counted as verdicts. A move that was 1.2 s old had "no path", even if it had never searched. A request to move expired before its review. The owner of a link took 1.2 s of silence for a decline, and ended its round after 2.5 s. A reload was refused after 4 s while tunnels were still leaving.
- **Fix:** The 1.2 s end a move only after its attempts have failed; a reoptimization is still dropped. No request expires while its head-end has a backlog. Each answer of a head-end restarts the timeouts of its other requests, and extends the round. A reload waits while tunnels keep leaving, and gets 503 after 14 s. With only that, the script's head-end lost its adjacency in 4 of 6 runs: over 1,000 Resvs arrived in one slice, which took 10 ms of CPU time, or 900 ms. So a late head-end also limits its unanswered moves. That made `LateMoves.LetTheFarEndRemoveALink` fail, and its throttle and that of `LetALinkShrink` were wrongly cut from 12 s to 8 s. Both are 12 s again, and pass since a repeated request no longer costs a review of a tunnel that is already moving. The cost: such a reload can take 14 s instead of 4 s, a late head-end may make a congestion move whose load has gone, and one that is silent for 1.2 s is asked for more moves than needed, and makes them all.
- **Test:** `LateMoves.*` in `tests/scenarios/steering/late_moves_test.cc`, and `CongestionControlTest.ACapacityDecreaseTimesOutIfTunnelsAreStillLeavingAfter14Seconds`.
