# tunnels_return_to_link_that_failed_twice
Status: fixed
- **Found by:** a model.
- **Symptom:** After a link's second failure, its tunnels moved back onto it, and its third failure took them down a third time.
- **Cause:** A link became unstable only above a penalty of 2.5, which takes three losses.
- **Fix:** The second loss within a minute makes it unstable too, until the penalty has decayed to 1.25, which takes about 3.4 minutes. Two restarts of a router within a minute count alike.
- **Test:** `Damping.TunnelReturnsToALinkAfterOneFailureButNotSoonAfterTwo` in `tests/scenarios/restoration/damping_test.cc`.
