# late_routers_preempt_victim_without_result
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** On 8 links between routers that ran 30 ms late, each request took its victim down and then got 503.
- **Cause:** With a batching delay of 200 ms, a claim outlasted its own timeout and the request's.
- **Fix:** A late head-end starts no claim that its own batching delay, taken for each hop, would carry past the request's timeout. Such a request gets 503 until the load ends. The claim's timeout grows with the lag. A head-end that runs on time does not know that others are late.
- **Test:** `OverloadTest.RequestThatTimesOutOnLateRoutersLeavesItsVictimUp` in `tests/scenarios/overload/overload_test.cc`.
