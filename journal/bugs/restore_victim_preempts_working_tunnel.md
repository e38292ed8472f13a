# restore_victim_preempts_working_tunnel
Status: open
- **Found by:** a tester, a model, restoring backups after link failures.
- **Symptom:** After links had flapped, a restored row preempted a tunnel that was down in the backup. That victim then preempted a working tunnel for about 2 ms. `apply` exited with 0, and did not list the second victim.
- **Cause:** Not confirmed. Without the flaps the row is refused. The model of `PreemptionGuard` does not know which links are unstable, so it probably gives the victim another path than its head-end does.
- **Fix:** None was tried. The next step is to give the model the unstable links, or to hold each predicted victim down before the row is written.
- **Test:** `tests/known_issues/scripts/restore_victim_preempts_working_tunnel.py`.
