# restore_victim_preempts_working_tunnel
Status: fixed
- **Found by:** a tester, a model, restoring backups after link failures.
- **Symptom:** After links had flapped, a restored row preempted a tunnel that was down in the backup. That victim then preempted a working tunnel for about 2 ms. `apply` exited with 0, and did not list the second victim.
- **Cause:** A tunnel that changes keeps its old path until its write is committed, and its victims search sooner. The model released that path first, and gave it to the victim. The first guess, that the model lacked the unstable links, was wrong: the flaps had only left the tunnels on other paths.
- **Fix:** If a row of an up tunnel has victims, `PreemptionGuard` also restores them while the row's old path is still reserved. The row is then refused, and `apply` exits with 1.
- **Test:** `BackupRestores.VictimOfARowCannotCountOnTheOldPathOfThatRow`.
