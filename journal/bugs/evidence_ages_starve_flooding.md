# evidence_ages_starve_flooding
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** With 18,000 idle tunnels on a link of 110 ms, no record crossed it, so databases stayed different without an alarm.
- **Cause:** 72 kB of ages were always in flight, and records stopped at 64 KiB in flight. On a slow link, ages or signaling could likewise fill the whole window for good, and plans waited for all signaling.
- **Fix:** Ages do not count against the 64 KiB. Records, signaling and plans each get a share beyond a full window once the link has delivered a window of other payload. Fault exploration then found that ages can also keep a socket unwritable, so that state ends after a window of them. A share for every kind with nothing in flight was tried first: its small frames cost a link of 64 kbit/s so much that 1,000 restorations took over 30 s. They now take 16 to 30 s over 48 seeds; one seed took 22 s before.
- **Test:** `LinkShares.RecordsCross*` in tests/scenarios/overload/link_shares_test.cc; `AdjacencyTest.AgesThatKeepASocketFullDoNotStarvePayload` in tests/unit/core/adjacency/adjacency_test.cc; `FramePacerTest.RecordsAndPlansGetAShareOfAWindowThatOtherPayloadKeepsFull` in frame_pacer_test.cc beside it. The test of the long link fails without the exemption of ages, and that of `FramePacer` without the shares. `RecordsCrossASlowLinkThatAgesFill` passes without either, as did 20 other combinations of rate, delay and tunnel count, so it is only a guard.
