# large_head_end_restart_expires_evidence
Status: fixed
- **Found by:** A model, in a stress test and on real processes.
- **Symptom:** A restart made tunnels `unconfirmed` at a head-end with 20,000 protected tunnels of many prefixes, and at a transit router with 100,000.
- **Cause:** The silence grows with the state, and the check assumed 300 ms for it. The rehearsal had a sample, and was not timed.
- **Fix:** A forked copy of the process exports the whole state, and the new program times all steps up to its first slice. The restart gets 409 unless the evidence would outlast a quarter more. For the sample of 0.3.0, the time is extrapolated from the database and the assigned labels.
- **Cost:** Such a router cannot restart without an outage. [The design](../restart.md#slow-work-before-the-silence) has the sizes.
- **Test:** `test_a_slow_or_crashing_start_interrupts_no_tunnel` fails without the fix.
