# wait_for_partner_ends_before_its_preemption
Status: fixed
- **Found by:** a tester, a model. `310b2db` has it too.
- **Symptom:** On paths of 600 ms, a reload puts two diverse tunnels into one SRLG while one is being resized, and that one's only diverse path needs a preemption. The other goes down for 2.4 s, and returns by itself.
- **Cause:** From the events' times: that resize takes about 4.2 s, and the [wait for a busy partner](wait_for_partner_ends_before_its_second_attempt.md) ends after 3 s.
- **Fix:** The wait lasts as long as a request may, 5 s. It starts when the tunnel's own search has failed, also if the partner's request has no LSP at that moment, as while it waits to preempt. The end of that request ends the wait.
- **Test:** `LongLinks.TunnelThatBreaksItsDiversityWaitsForThePreemptionOfItsPartner` in `tests/scenarios/admission/stale_database_test.cc`.
