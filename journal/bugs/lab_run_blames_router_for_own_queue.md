# lab_run_blames_router_for_own_queue
Status: fixed
- **Found by:** a model, in a run of `lab run`.
- **Symptom:** `lab run` reported late answers for requests that had waited for one of the driver's 128 connections.
- **Cause:** That wait counted as the router's latency, and against the call's timeout.
- **Fix:** It counts as the client's delay. A waiting call times out only if the router answers no other call either. The deadline of a call that has been sent is unchanged.
- **Test:** `Client.ItsDelayCountsTheWaitForAConnection` in tests/unit/client/api_client_test.cc.
