# slow_switches_time_out_request_that_fits
Status: fixed
- **Found by:** a tester (a model), on `7e74a84c`, with real processes.
- **Trigger:** a protected tunnel has two paths of 15 links, and each switch takes 180 ms.
- **Symptom:** every attempt gets 503.
- **Cause:** each hop held the Resv in turn.
- **Fix:** the Resv carries the total wait. From 200 ms on, hops pass it at once and mark it, and the last hop before the head-end holds a marked Resv for 200 ms. Every switch still gets its 200 ms, and a path waits at most 600 ms.
- **Test:** `Forwarding.WaitsForSlowForwardersDoNotAddUpAndDropNoPacket`.
- **Cost:** two added fields of the Resv. A router of 0.3.0 drops them, so a move over it and over slow switches can lose packets.
