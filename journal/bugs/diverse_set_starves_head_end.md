# diverse_set_starves_head_end
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** 10,000 down tunnels with one partner kept their head-end busy for minutes, and starved its other setups.
- **Cause:** Each tried to move the partner, which collected the risks of all 10,000. The queue served these searches first.
- **Fix:** The partner caches the risks of its partners until one of their LSPs changes, and woken restorations take turns with other setups.
- **Test:** `LargeHeadEnd.WorkForADiverseSetWithoutAPathIsLinear` and `LargeHeadEnd.BlockedRestorationsStarveNoRequest` in `tests/scenarios/overload/large_head_end_test.cc`.
