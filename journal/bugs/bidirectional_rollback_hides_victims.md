# bidirectional_rollback_hides_victims
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A refused `tunnel add --bidirectional` preempted another tunnel, and did not name it.
- **Cause:** The forward direction was written before anything was known of the reverse.
- **Fix:** If the tunnel can preempt, the reverse direction is previewed first. If it fails all the same, the victims are named.
- **Test:** `test_bidirectional_add_that_cannot_fit_in_reverse_preempts_nothing` in tests/lab/test_command_reports.py.
