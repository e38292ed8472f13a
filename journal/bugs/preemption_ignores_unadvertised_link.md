# preemption_ignores_unadvertised_link
Status: fixed
- **Found by:** a tester, a model. Release 0.3.0 has it too.
- **Symptom:** A request preempted a tunnel, although a link that had been up before its arrival had room.
- **Cause:** While another link of a router is down, the record of a returned link waits for 250 ms to 4 s. A preemption waits 150 ms, and asked the owners only about bandwidth.
- **Fix:** Before a request or a preview preempts, it also asks about the down links in its way that could carry it. It waits for the record of one that works, as a refusal does for a [damped link](flapping_link_refuses_request_that_fits.md), until 3.5 s after its arrival. A restoration does not wait.
- **Cost:** One more query for each such link, in the same round trip.
- **Test:** `LateRecords.OfAReturnedLinkCauseNoPreemption`.
