# apply_submits_backup_before_changed_primary
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** A new backup took the link that its changed primary needed, whose row was then refused for good.
- **Cause:** A row waited only for a partner that the table creates.
- **Fix:** It also waits for a changed tunnel that it newly names. The two rows of a saved pair share a wave, since either may have to go first.
- **Test:** `test_apply_changes_a_tunnel_before_its_new_partner` in tests/lab/test_command_answers.py.
