# repeated_pending_drain_is_recorded_twice
Status: fixed
- **Found by:** a model that tested real processes.
- **Symptom:** A drain with a reason that was repeated before its commit left two change records.
- **Cause:** The state came from the pending command, but the reason from the committed note.
- **Fix:** Both come from the pending commands.
- **Test:** `ChangeRecords.DrainThatIsRepeatedBeforeItsCommitIsRecordedOnce` in tests/scenarios/records.
