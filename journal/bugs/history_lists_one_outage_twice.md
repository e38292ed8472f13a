# history_lists_one_outage_twice
Status: fixed
- **Found by:** a model's review of the design.
- **Symptom:** After a silent cut, a tunnel read `unconfirmed`. Its repair then added a second down entry, which called itself the first notice.
- **Cause:** Each repair wrote a down entry, whatever the state before it.
- **Fix:** The history derives from the transition records. See [head-end-states](../head-end-states.md).
- **Test:** `SlowRepair.OfAnUnconfirmedTunnelAddsNoSecondOutageToItsHistory` and `SlowRepair.ThatFailsAddsNoSecondOutageToTheHistoryOfAnUnconfirmedTunnel` in `tests/scenarios/restoration/repair_test.cc`.
