# witness_on_lost_disk_confirms_former_replicas
Status: open
- **Found by:** a developer (a model), from the [safety argument](../replica-set-witnesses.md); then reproduced on real processes.
- **Symptom:** A router loses acknowledged writes if all of this holds: a quorum of its replicas has missed its replacement, its file is reverted to them, its disk is lost, **a witness has lost its disk too**,
  and the start reads that witness before any router that knows of the change.
- **Cause:** A start reads one witness, and a witness cannot tell that its disk is old. Every router that the start hears is then as it was before the change, when the same start had to succeed.
- **Tried:** A start on a visibly lost disk first tries the census for 3.4 s, which finds any reachable successor or other witness. Reading two witnesses would tolerate one such disk, but not the restore of a machine that runs both,
  and would block the start of each router with one live link.
  A retained replica that returns now saves the overwritten requests as a backup, and raises `log_entries_overwritten`. Successors outside the file keep their copies.
- **Related:** The [safety argument](../replica-set-witnesses.md#what-remains) names two more gaps, which were not reproduced: a log without witnesses, and two lost disks around an unconfirmed change.
- **Regression:** With two replicas and a visibly lost disk, the census had no timeout and covered this case. Old disks that agreed with the former replicas lost writes without any second lost disk, which was worse.
- **Workaround:** After the loss of a disk, start the router with its current file. Erase the data directory of a replaced replica before it returns.
- **Test:** `tests/known_issues/scripts/witness_on_lost_disk_confirms_former_replicas.py`.
