# aged_record_hides_rebooted_router
Status: fixed
- **Found by:** a tester, a model. `85f90f3` has it too.
- **Symptom:** A site was down for 10 to 20 minutes, and one of its routers returned with an empty disk and an early clock. That router stayed unreachable until its old record aged out.
- **Cause:** A record that has been unreachable for half of `record_max_age` is not announced, but an older announcement was ignored as if it had been. So the router never learned of the version that it had to exceed.
- **Fix:** An older announcement is answered with the record if that is too old to be announced. Cost: the neighbor starts that record's age from 0, once.
- **Test:** `RingTest.AgedRecordReachesItsRebootedOriginAfterAPartition` in tests/unit/core/link_state/convergence_test.cc.
