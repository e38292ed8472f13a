# preempting_batch_turns_refusals_into_timeouts
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Most entries of a preempting batch that could not fit got 503.
- **Cause:** Those of `steady_requests_turn_refusal_into_timeout` and `steady_preemptions_turn_refusal_into_timeout`.
- **Fix:** As for those two.
- **Test:** `LateRecords.OfSteadyRequestsVoidNoConfirmedShortage` and `Scenario.SteadyPreemptionsDelayNoRefusal`.
