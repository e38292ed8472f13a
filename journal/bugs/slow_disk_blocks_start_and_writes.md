# slow_disk_blocks_start_and_writes
Status: open
- **Found by:** a tester, a model.
- **Symptom:** Routers whose sync takes 1.2 s raise `replica_unresponsive` and close working sessions, so starts are late and writes can get 503. A stalled disk is also the presumed cause of one load that saved only 3,000 of 20,000 tunnels.
- **Cause:** A replica's answer can wait for five syncs, against a timeout of 3 s. See [few-cores.md](../few-cores.md#the-disk).
- **Tried:** Nothing yet.
- **Test:** `tests/known_issues/scripts/slow_disk_blocks_start_and_writes.py`.
