# flow_deletions_stall_switch
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a drain or a cut moves thousands of tunnels, whose old flows are deleted 2 s later.
- **Symptom:** the switch forwards no packet of any tunnel for 3 to 43 s.
- **Cause:** each deletion had a cookie mask of only ones, with which Open vSwitch compares it with every flow of that cookie.
- **Fix:** deletions have no mask. A round has at most 250 expired flows, and a bundle at most 500 changes unless it changes prefixes.
- **Test:** `OpenFlow.DeletionHasNoCookieMask`, `FlowReconcilerTest.SplitsLabelsButNotPrefixesIntoBundles`. `benchmarks/large_drain.py` measures it: with 20,000 tunnels, the longest gap of two other tunnels fell from 7,862 ms to 28 ms, against 25 ms without a change.
- **Cost:** the label flows of a large batch no longer change in one step.
