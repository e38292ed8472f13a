# overload_does_not_end
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Six minutes after a machine's loss, 600 routers still saturated 8 cores, with 100,000 keepalives a second.
- **Cause:** Overdue evidence made each link send its whole list every 50 ms or sooner, which kept the evidence overdue. And the lab started the returning routers in the driver's scheduler group, with 1/29 of the weight of the others, so they kept losing their adjacencies.
- **Fix:** The [liveness thread](../liveness-thread.md) keeps the evidence recent, and makes at most 25 passes a second on a saturated machine. A returning router gets a scheduler group with four times its share of the lab's weight. With 152 routers on one core, the load is back at its idle level about 20 s after the loss. The run with 600 routers was not repeated.
- **Test:** `LivenessAgentTest.OverdueEvidenceOnASaturatedMachineTakesAtMost25KeepalivesASecond`. `test_router_that_starts_again_gets_its_share_of_the_cores` in `tests/lab/test_overload.py` checks the weight, which differs only for root. In the 2 s after 38 of 152 routers returned on 4 cores, each of them ran for 31 ms and each other router for 32; with 0.3.0 that was 24 and 41.
