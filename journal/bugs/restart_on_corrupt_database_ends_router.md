# restart_on_corrupt_database_ends_router
Status: fixed
- **Found by:** A model, on real processes. It also covers `crash_after_rehearsal_ends_router`.
- **Symptom:** One flipped byte in `state.db` ended a working router at its next restart. So did a crash of the new program on anything outside the sample of its rehearsal.
- **Cause:** The rehearsal had neither the database nor more than 500 hops. Only an error, and no crash, returned to the previous program, which then failed on the same database.
- **Fix:** The rehearsal verifies a copy of the database, and imports the whole state. Until its first slice, the new program executes the previous one on a fatal signal or an exception.
- **Cost:** A restart needs disk space for a copy of the database.
- **Test:** `test_a_corrupt_database_is_refused` and `test_a_slow_or_crashing_start_interrupts_no_tunnel` fail without the fix.
