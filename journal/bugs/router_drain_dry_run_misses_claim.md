# router_drain_dry_run_misses_claim
Status: fixed
- **Found by:** a model that read the fix of router_drain_wait_misses_claim.
- **Symptom:** `drain router --dry-run` said that a transit tunnel could leave while its setup held a claim or a reservation there, and called that exact.
- **Cause:** The prediction knows only the paths that head-ends report, and a tunnel without a prediction counted as able to leave.
- **Fix:** Such a tunnel counts as staying, and the answer is not exact, for every kind of drain. The ledgers are read once more, so that a tunnel that has just left does not count. Cost: status 1 if a setup spans both reads.
- **Test:** `test_drain_of_a_router_counts_a_transit_setup_that_holds_only_a_claim` in tests/lab/test_drains.py.
