# restart_closes_open_trace_without_answer
Status: fixed
- **Found by:** A model, on real processes. It also covers `restart_closes_open_drain_without_answer`.
- **Symptom:** A restart closed the connection of a trace, a drain or a report that took over 100 ms, without a response.
- **Cause:** Only the writes of tunnels delayed the handover, and nothing answered the other requests.
- **Fix:** The API answers every request that is still open after those 100 ms with 503, whatever its kind. A read also gets `Retry-After`. The restart waits until every entry of the request log is committed, which includes the drains.
- **Test:** `test_a_running_query_gets_503_and_delays_nothing` and `Restart.WaitsForADrainThatIsBeingSaved` fail without the fix.
