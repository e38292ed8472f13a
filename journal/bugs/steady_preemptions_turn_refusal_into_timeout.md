# steady_preemptions_turn_refusal_into_timeout
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A request that could not fit got 503 while other requests kept preempting.
- **Cause:** A refusal waited for all that claims held, although they would leave it nothing.
- **Fix:** The owner reports, for each priority, what the end of its claims can add. Above priority 7, a claim that may still fail counts in full.
- **Test:** `Scenario.SteadyPreemptionsDelayNoRefusal` in `tests/scenarios/admission/competing_setups_test.cc`.
