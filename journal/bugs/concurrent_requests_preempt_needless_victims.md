# concurrent_requests_preempt_needless_victims
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** One batch that needed 1 Gbit/s preempted ten tunnels of 1 Gbit/s.
- **Cause:** Each claim took whole victims, and what they freed beyond its need served no concurrent claim.
- **Fix:** The ledger sums the surplus of the claims whose victims are notified. A claim that would take fewer victims, or lower priorities, with that surplus is deferred until it is free, and the part that it waits for is subtracted. A deferred setup can take one more round trip to a victim's head-end.
- **Test:** `BatchVictims.AreAsFewAsThoseOfSequentialRequests` in `tests/scenarios/admission/victims_test.cc`.
