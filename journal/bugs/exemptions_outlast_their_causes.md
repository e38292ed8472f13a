# exemptions_outlast_their_causes
Status: fixed
- **Found by:** a model, by reading.
- **Symptom:** None was seen. The checkers would have passed a timeout after any earlier drain or new metric, a repair alarm after any restart in a simulation, and the alarms of a lost disk long after it was refilled. The seeded test of the predictions never reported what the checkers found.
- **Cause:** Two exemptions were never reset, a start counted as a crash during a write, and `RandomTrial` is no registered test, so its `TearDown` never ran.
- **Fix:** A drain counts until 2 s after its end, and a metric until the next audit after it is reverted. A lost copy counts until it is seen caught up. In a simulation, a start explains a repair only if the crash lost a write. A lab cannot see that, so there each start still explains one. `RandomTrial` reports the violations. For its reloads, the checkers learned that a limit may rise above the topology's, and that a new delay may take a tunnel on that link down. They still take delays from the topology, so they flag the change trials 6300565 and 6302451 falsely: with the reloaded delay, the path of the first meets its bound, and the free path of the second does not.
- **Test:** `RoutingCountsAsChangedOnlyUntilTheChangeIsReverted`, `StartOnASyncedDiskExplainsNoRepairUnlessAnEarlierCrashDoes` and `LostDiskExplainsNoAlarmOnceItsCopiesHaveCaughtUp` in tests/unit/verify/checks/exemptions_test.cc.
