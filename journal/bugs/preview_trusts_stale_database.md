# preview_trusts_stale_database
Status: fixed
- **Found by:** reading, by a model.
- **Symptom:** A dry run was refused, or named a preempting path, although the request then took free bandwidth.
- **Cause:** Only real requests queried the owners of the links.
- **Fix:** Previews query them too. Cost: a round trip, and 503 after 5 s if an owner does not confirm a refusal.
- **Test:** `StaleDatabase.PreviewTakesFreedBandwidthInsteadOf*` in `tests/scenarios/admission/stale_database_test.cc`.
