# slow_disk_blocks_start_and_writes
Status: fixed
- **Found by:** a tester, a model.
- **Symptom:** Routers whose sync takes 1.2 s raise `replica_unresponsive` and close working sessions, so starts are late and writes can get 503. A stalled disk is also the presumed cause of one load that saved only 3,000 of 20,000 tunnels.
- **Cause:** A replica's answer can wait for five syncs, against a timeout of 3 s. See [few-cores.md](../few-cores.md#the-disk).
- **Fix:** The timeout now measures progress. A replica reports each sync that its disk completes while an answer waits, and a checkpoint is a step of its own, after its commit is reported.
  No step has more than two syncs, so a sync may take about 1.3 s, up from 0.6 s. A stalled disk is still noticed after 3 s. Four routers with syncs of 1.2 s start without an alarm.
- **Cost:** Two added fields, which routers of 0.3.0 neither send nor receive. A write still gets 503 if its own syncs take over 5 s in all.
- **Test:** `RequestLogTest.SessionTimesOutOnlyIfTheDiskOfItsReplicaCompletesNoWrite` and `StorageThreadTest.CommitIsReportedBeforeItsCheckpoint`.
