# briefly_late_head_end_abandons_preempting_request
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A preempting request got 503 after 5 s, although its head-end had been late only for its first 0.7 s.
- **Cause:** A request whose preemption could not end in time was put aside for a whole request timeout.
- **Fix:** It looks again every 100 ms.
- **Test:** `OverloadTest.PreemptingRequestGoesOnOnceItsHeadEndRunsOnTime`.
