# preview_counts_pending_setup_twice
Status: fixed
- **Found by:** a model, in the simulator, from a tester's lead.
- **Symptom:** While a setup over a long path awaited its Resv, a preview of a tunnel that fitted beside it was refused.
- **Cause:** The head-end subtracted its unanswered setups from bandwidth that the owner had reported without them already. Only real requests searched again without that estimate.
- **Fix:** A preview does so too once it has asked the owners. The cost: at most one more search for a preview that is refused or preempts.
- **Test:** `StaleDatabase.PreviewCountsAnUnansweredSetupOnce` in `tests/scenarios/admission/stale_database_test.cc`.
