# audit_flags_retry_of_damped_tunnel
Status: open for the retry of a congested link; the other causes below are fixed
- **Found by:** `pomona sim explore`: seed 6023078 in 0.2.1, and six of 77,213 seeds from 9100000 on `d40cba0`.
- **Symptom:** The audit of a quiet network reports pending work at a router, over 10 s after the last change. No tunnel is affected.
- **Cause:** The audit reads the status once. A router does not count the wait for a timer as pending work, but it counted the check that the timer starts. Printing the terms of `has_pending_work` showed three timers, and no task that the scheduler had failed to wake:
  1. A link's flap penalty ends, and every head-end schedules a reoptimization pass, which waits 0.4 to 0.7 s (seeds 9133065, 9146218 and 9157169). The end of a tunnel's congestion penalty does the same.
  2. A tunnel that cannot leave a drain searches again every 2 s. The review after the failed search waited for the next slice (9161767 and 9162638).
  3. A link that stays congested asks its tunnels again every 20 s (9148985).
- **Fix of 1:** A pass that only such a timer has started counts once it is 2.9 s old, so the audit still finds one that never ends. Its moves always count.
- **Fix of 2:** A drain move that fails in the slice that started it needs no second review. The reviews and searches of a retry that only the timer has started count once they have lasted a move's timeout. With 5,000 tunnels they take several slices.
- **Fix of 3:** A round that only this timer has started counts once it has lasted a move's timeout.
- **Open:** A head-end cannot tell a congested link's periodic request from a first one, so its review and search count while they wait for a slice. In seed 21132812 the audit reads the status 2 ms after a congested link's 20 s retry has asked a tunnel to move.
- **Test:** `Damping.EndOfALinkPenaltyIsNoPendingWorkWithoutAShorterPath`, `DrainAdmission.RetryOfATunnelWithoutAnotherPathIsNoPendingWork` and `CongestionControlTest.PeriodicRetryIsPendingWorkOnlyIfItLastsOrAnotherTriggerJoinsIt` fail without their fixes. `tests/known_issues/scripts/audit_flags_retry_of_damped_tunnel.py` is expected to fail.
