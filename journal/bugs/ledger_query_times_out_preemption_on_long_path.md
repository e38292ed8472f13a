# ledger_query_times_out_preemption_on_long_path
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** On a path of over about 620 ms, a preempting request gets 503 after its victim has gone down.
- **Cause:** The ledger query started only after the 1.5 s before a preemption, and added up to 1 s to the two round trips of the setup and the victim.
- **Fix:** A request searches its preempting path at once, and queries the owners one round trip of that path before the 1.5 s end. A blocked request that may preempt makes more searches.
- **Test:** `LinkShares.PreemptionOnTheLongestPathIsAnsweredInTime` in tests/scenarios/overload/link_shares_test.cc.
