# congestion_relief_declined_on_stale_database
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A link stayed congested beside a path that had been freed just before the load rose.
- **Cause:** The head-end declined from its stale database, and a round asked no tunnel twice.
- **Fix:** If an excess remains 1.5 s after its trigger, the round asks the tunnels that have declined once more. Cost: up to twice the requests on a link that cannot be relieved.
- **Test:** `MovesOnStaleDatabase.TunnelLeavesACongestedLinkForBandwidthThatWasJustFreed` in `tests/scenarios/steering/moves_test.cc`.
