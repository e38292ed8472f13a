# apply_calls_saved_partner_missing_while_head_end_silent
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** `apply` exited with 2 and denied a silent head-end's tunnel.
- **Cause:** A head-end that was not read counted as one without tunnels.
- **Fix:** Its partners are not judged, and an SRLG, group or hop that a silent router may have is a warning. The command names the router, exits with 1, and applies the other rows.
- **Test:** `test_apply_does_not_deny_the_tunnels_of_a_silent_head_end` in `tests/lab/test_preconditions.py`.
