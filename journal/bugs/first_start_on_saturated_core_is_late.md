# first_start_on_saturated_core_is_late
Status: fixed
- **Found by:** a developer, a model, in 3 of 20,000 seeds of `sim explore`.
- **Symptom:** With about 75 routers on one core, some are not ready 2 s after their first start.
- **Cause:** The handshakes of the start raise the lag, so each router batches its inputs for up to 200 ms, and the lag takes 2 s to fall. Every
  consecutive step pays that wait. In seed 1114953 the steps are the hops of the topology records, for which a first start waits. In 1127909 and 1129655
  they are the round trips and the syncs of about 40 ms of catch-up; in the latter only the third replica of one router was still late.
- **Fix:** During its first catch-up, for at most 1 s and three hold times, a router batches for at most 20 ms. Of the seeds 1,100,000 to 1,199,999 with 30
  or more routers on one or two cores, 12 had failed the start. With a limit of 100 ms 4 did, and with 50 or 20 ms none. `lab up` of `pomona-600` on 4 cores
  took 13.1 and 12.1 s, against 13.3 and 14.0 s.
- **Test:** `FirstStartOnASaturatedCoreIsInTime` in tests/scenarios/faults/exploration_test.cc.
