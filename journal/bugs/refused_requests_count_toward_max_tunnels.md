# refused_requests_count_toward_max_tunnels
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A head-end without tunnels answered `limit_exceeded`.
- **Cause:** Requests that were about to be refused counted.
- **Fix:** A new tunnel waits while such requests decide whether there is room. Its 2 s for a path run from its arrival: with a full wait after the first, fault exploration found timeouts.
- **Test:** `MaxTunnels.OnlyAdmittedRequestsCountAgainstMaxTunnels` in `tests/scenarios/admission/requests_test.cc`.
