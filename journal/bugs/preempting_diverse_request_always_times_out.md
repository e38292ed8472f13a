# preempting_diverse_request_always_times_out
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** On paths of four links of 150 ms, a request that must both move its partner and preempt gets 503 on every repeat, and can take its victim down each time. With links of 100 ms it gets 201.
- **Cause:** Its steps are serial, and exceed the request timeout: the wait of 1.5 s, the partner's move, the owners' confirmation, the Path, and the victim's teardown.
- **Rejected:** Starting no claim whose round trip outlasts the request was tried, and the victim still went down: it is the victim's round trip that exceeds the timeout. The head-end does not know where the victim starts, so an estimate would also fail requests that now succeed.
- **Fix:** The steps overlap. The partner moves during the 1.5 s wait, and one round of queries confirms both the room for the move and the need to preempt. A request that still times out leaves its partner moved, so its repeat only preempts. Only a refusal moves partners back.
- **Test:** `PreemptionWithPartnerMove.*` in `tests/scenarios/admission/stale_database_test.cc`.
