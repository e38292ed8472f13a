# long_suspension_counts_as_up
Status: fixed
- **Found by:** a model that tested real processes.
- **Symptom:** A suspension of 2 h was an outage of 2 s.
- **Cause:** A loss's detection delay was clamped to 32 bits, so the head-end took the loss for an earlier one.
- **Fix:** The field has 64 bits, which is the same on the wire.
- **Test:** `OutageRecords.PauseOfOverAnHourCountsFromItsStart` in tests/scenarios/restoration/outage_records_test.cc.
