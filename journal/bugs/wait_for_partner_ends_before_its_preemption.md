# wait_for_partner_ends_before_its_preemption
Status: open; there was no time to try a fix
- **Found by:** the tester `epilogue`, a model. `310b2db` has it too.
- **Symptom:** On paths of 600 ms, a reload puts two diverse tunnels into one SRLG while one is being resized, and that one's only diverse path needs a preemption. The other goes down for 2.4 s, and returns by itself.
- **Cause:** From the events' times: that resize takes about 4.2 s, and the [wait for a busy partner](wait_for_partner_ends_before_its_second_attempt.md) ends after 3 s.
- **Test:** `tests/known_issues/scripts/wait_for_partner_ends_before_its_preemption.py`, expected to fail.
